package e2e

import (
	"encoding/json"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

const exitNoRestart = 78

func runInBothReadModes(t *testing.T, test func(t *testing.T, options cluster.Options)) {
	t.Parallel()
	for _, readMode := range []string{"read-index", "lease"} {
		t.Run(readMode, func(t *testing.T) { test(t, cluster.Options{Flags: []string{"--read-mode", readMode}}) })
	}
}

// waitForVoters waits until the members are exactly the voters in expected.
func waitForVoters(t *testing.T, c *cluster.Cluster, expected []*cluster.Replica) {
	t.Helper()
	type member struct {
		Name          string `json:"name"`
		Role          string `json:"role"`
		PeerAddress   string `json:"peer_address"`
		ClientAddress string `json:"client_address"`
	}
	cluster.WaitUntil(t, "the member list is complete", func() error {
		var members []member
		output := requireOutput(t, "", c.RunQuorate, "member", "list", "--json")
		testutil.RequireNoError(t, json.Unmarshal([]byte(output), &members))
		for _, replica := range expected {
			if len(members) != len(expected) || !slices.Contains(members, member{replica.Name, "voter", replica.PeerAddress, replica.ClientAddress}) {
				return fmt.Errorf("members are %s", output)
			}
		}
		return nil
	})
}

func getMemberID(t *testing.T, replica *cluster.Replica) uint64 {
	t.Helper()
	return testutil.RequireResult(replica.NewClient().Status(newTestContext(t), replica.ClientAddress))(t).Header.MemberId
}

func requireNoRestartExit(t *testing.T, replica *cluster.Replica) {
	t.Helper()
	if exitCode := replica.WaitForExit(); exitCode != exitNoRestart {
		t.Fatalf("exit code of %s is %d, expected %d", replica.Name, exitCode, exitNoRestart)
	}
}

func TestGrowFromThreeToFiveUnderLoad(t *testing.T) {
	runInBothReadModes(t, func(t *testing.T, options cluster.Options) {
		c := cluster.Start(t, options)
		original := c.Replicas
		load := startLoad(t, c)

		// One replica starts before it is added, and the other afterwards.
		fourth := c.AddReplica("n4")
		fourth.Start()
		fourth.WaitForLog("quorate member add")
		requireOutput(t, "", c.RunQuorate, "member", "add", "n4", fourth.PeerAddress)
		fifth := c.AddReplica("n5")
		requireOutput(t, "learner", c.RunQuorate, "member", "add", "--learner", "n5", fifth.PeerAddress)
		fifth.Start()
		requireOutput(t, "", c.RunQuorate, "member", "promote", fifth.PeerAddress)
		waitForVoters(t, c, c.Replicas)
		load.SetEndpoints(c.GetEndpoints())
		load.waitForProgress()

		// Only five voters survive this.
		original[0].Kill()
		original[1].Kill()
		load.finishLoad(c.Replicas[2:])
	})
}

func TestReplaceLeaderMachineUnderLoad(t *testing.T) {
	runInBothReadModes(t, func(t *testing.T, options cluster.Options) {
		options.UseTLS = true
		c := cluster.Start(t, options)
		load := startLoad(t, c)
		for _, isMachineDead := range []bool{true, false} {
			old := c.WaitForLeader()
			if isMachineDead {
				old.Kill()
			}
			replacement := c.AddReplica(old.Name)
			replacement.Start()
			requireOutput(t, "\n"+old.Name+" ", c.RunQuorate, "member", "replace", old.Name, replacement.PeerAddress)
			waitForVoters(t, c, c.Replicas)
			load.SetEndpoints(c.GetEndpoints())
			if isMachineDead {
				// The old machine returns, unaware of its removal.
				old.Start()
			}
			requireNoRestartExit(t, old)
			load.waitForProgress()
		}
		load.finishLoad(c.Replicas)
	})
}

func TestEmptyReplicaTakesNoRemovedIDFromStalePeer(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 5})
	stale, replaced := c.Replicas[0], c.Replicas[4]
	stale.Stop()
	requireOutput(t, "", c.RunQuorate, "member", "remove", replaced.Name)
	requireNoRestartExit(t, replaced)
	requireOutput(t, "learner", c.RunQuorate, "member", "add", "--learner", replaced.Name, replaced.PeerAddress)
	for _, replica := range c.Replicas[1:4] {
		replica.Kill()
	}

	replaced.WipeDisk()
	stale.Start()
	replaced.Start()
	replaced.WaitForLog("no peer has a quorum that confirms the membership")
	c.StartAll()
	requireOutput(t, "", c.RunQuorate, "member", "promote", replaced.PeerAddress)
	waitForVoters(t, c, c.Replicas)
}

func TestRollingRestartUnderLoadFailsNoRequest(t *testing.T) {
	runInBothReadModes(t, func(t *testing.T, options cluster.Options) {
		c := cluster.Start(t, options)
		load := startLoad(t, c)
		for _, replica := range c.Replicas {
			requireOutput(t, "", c.RunQuorate, "member", "move-leader", replica.Name)
			replica.Stop()
			load.waitForProgress()
			replica.Start()
			replica.WaitUntilReady()
			load.waitForProgress()
		}
		if failures := load.finishLoad(c.Replicas); len(failures) > 0 {
			t.Errorf("%d requests failed, expected none", len(failures))
		}
	})
}

func TestEtcdctlRemovesLeaderUnderLoad(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	load := startLoad(t, c)
	leader := c.WaitForLeader()
	requireOutput(t, "removed from cluster", leader.RunEtcdctl, "member", "remove", fmt.Sprintf("%x", getMemberID(t, leader)))
	requireNoRestartExit(t, leader)
	load.finishLoad(c.ListReplicasExcept(leader))

	// The same machine can rejoin as a new member.
	leader.WipeDisk()
	requireOutput(t, "added to cluster", c.WaitForLeader().RunEtcdctl, "member", "add", leader.Name, "--peer-urls", "http://"+leader.PeerAddress)
	c.StartAll()
	waitForVoters(t, c, c.Replicas)
	requireEqualHashes(t, c.Replicas)
}

func TestUpdateMovesMemberToAnotherPeerAddress(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	moved := c.Replicas[2]
	moved.Stop()
	oldAddress := moved.PeerAddress
	moved.PeerAddress = net.JoinHostPort(moved.Host, fmt.Sprint(cluster.PeerPort+1))
	requireOutput(t, moved.PeerAddress, c.RunQuorate, "member", "update", moved.Name, moved.PeerAddress)
	putValue(t, c.NewClient(), "key", "value")
	for index, argument := range moved.Arguments {
		moved.Arguments[index] = strings.ReplaceAll(argument, oldAddress, moved.PeerAddress)
	}
	moved.WipeDisk()
	c.StartAll()
	requireValue(t, moved.NewClient(), "key", "value")
}

func TestUpdatesToDeadAddressesKeepQuorum(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	formatDeadAddress := func(replica *cluster.Replica) string {
		return net.JoinHostPort(replica.Host, fmt.Sprint(cluster.PeerPort+1))
	}
	first, second := c.Replicas[0], c.Replicas[1]
	requireOutput(t, formatDeadAddress(first), c.RunQuorate, "member", "update", first.Name, formatDeadAddress(first))
	requireFailure(t, "leaves no quorum", c.RunQuorate, "member", "update", second.Name, formatDeadAddress(second))
	requireOutput(t, first.PeerAddress, c.RunQuorate, "member", "update", first.Name, first.PeerAddress)
	requireOutput(t, formatDeadAddress(second), c.RunQuorate, "member", "update", second.Name, formatDeadAddress(second))
}

func TestConcurrentUpdatesToDeadAddressesKeepQuorum(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	ctx := newTestContext(t)
	var successCount atomic.Int32
	var calls []func()
	for _, replica := range c.Replicas {
		client, id := replica.NewClient(), testutil.RequireResult(replica.GetStatus())(t).Header.MemberId
		testutil.RequireResult(client.MemberList(ctx))(t)
		// Each check waits for this listener, which never answers, so the checks overlap.
		listener := testutil.RequireResult(net.Listen("tcp", net.JoinHostPort(replica.Host, fmt.Sprint(cluster.PeerPort+1))))(t)
		defer listener.Close()
		calls = append(calls, func() {
			if _, err := client.MemberUpdate(ctx, id, []string{"http://" + listener.Addr().String()}); err == nil {
				successCount.Add(1)
			} else if !strings.Contains(err.Error(), "leaves no quorum") {
				t.Errorf("the update of %s failed with %v, expected a refusal for the quorum", replica.Name, err)
			}
		})
	}
	var updates sync.WaitGroup
	for _, call := range calls {
		updates.Go(call)
	}
	if updates.Wait(); successCount.Load() != 1 {
		t.Errorf("%d updates succeeded, expected 1", successCount.Load())
	}
}

func TestMembershipRefusals(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	ctx, leader := newTestContext(t), c.WaitForLeader()
	followers, client := c.ListReplicasExcept(leader), leader.NewClient()
	absent := c.AddReplica("n4")

	_, err := client.MemberAdd(ctx, []string{"http://" + leader.PeerAddress})
	requireError(t, err, rpctypes.ErrPeerURLExist.Error())
	_, err = client.MemberAdd(ctx, []string{"http://0.0.0.0:1"})
	requireError(t, err, rpctypes.ErrMemberBadURLs.Error())
	_, err = client.MemberRemove(ctx, 12345)
	requireError(t, err, rpctypes.ErrMemberNotFound.Error())
	learner, err := client.MemberAddAsLearner(ctx, []string{"http://" + absent.PeerAddress})
	testutil.RequireNoError(t, err)
	_, err = client.MemberPromote(ctx, learner.Member.ID)
	requireError(t, err, rpctypes.ErrMemberLearnerNotReady.Error())
	_, err = client.MoveLeader(ctx, learner.Member.ID)
	requireError(t, err, rpctypes.ErrBadLeaderTransferee.Error())
	_, err = followers[0].NewClient().MoveLeader(ctx, learner.Header.MemberId)
	requireError(t, err, rpctypes.ErrNotLeader.Error())
	requireFailure(t, "no member has the name", c.RunQuorate, "member", "remove", "n9")
	requireFailure(t, "quorate member replace", c.RunQuorate, "member", "add", leader.Name, absent.Host+":1")

	followers[0].Kill()
	requireFailure(t, "degraded: 2 of 4", c.RunQuorate, "status")
	requireFailure(t, "too few healthy voters", c.RunQuorate, "member", "remove", followers[1].Name)
	putValue(t, client, "key", "value")

	single := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	requireFailure(t, "cannot grow in place", single.RunQuorate, "member", "add", "n2", single.AddReplica("n2").PeerAddress)
}

func TestRemovalThatLeavesOneReplicaNeedsForce(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 2})
	leader := c.WaitForLeader()
	arguments := append(c.BuildClientFlags(leader.ClientAddress), c.ListReplicasExcept(leader)[0].Name)
	requireFailure(t, "pass --force", cluster.RunQuorate, append([]string{"member", "remove"}, arguments...)...)
	requireOutput(t, "2 of 2 voters", c.RunQuorate, "status")
	requireOutput(t, leader.Name, cluster.RunQuorate, append([]string{"member", "remove", "--force"}, arguments...)...)
	requireNoRestartExit(t, c.ListReplicasExcept(leader)[0])
}

func TestRemovalRightAfterAnotherVoterFreezesIsRefused(t *testing.T) {
	t.Parallel()
	// Its last heartbeat response keeps the frozen voter healthy during half of this timeout.
	c := cluster.Start(t, cluster.Options{Flags: []string{"--election-timeout", "3s"}})
	leader := c.WaitForLeader()
	followers, client := c.ListReplicasExcept(leader), leader.NewClient()
	removedID := getMemberID(t, followers[1])
	putValue(t, client, "key", "before")
	followers[0].Pause()
	_, err := client.MemberRemove(newTestContext(t), removedID)
	requireError(t, err, "too few healthy voters")
	putValue(t, client, "key", "after")
}

func TestRemovalThatLeavesOneVoterNeedsForce(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 2})
	requireOutput(t, "learner", c.RunQuorate, "member", "add", "--learner", "unused", c.Replicas[0].Host+":1")
	requireFailure(t, "would leave one voter", c.RunQuorate, "member", "remove", "n2")
}
