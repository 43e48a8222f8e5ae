package upgrade

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	pb "quorate/api/coordinationpb"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// primitivesArchivePath names what release 0.5 wrote of the state that cluster version 5 adds: the data directories of
// recordedDirectories with their NAME.txt, which is describePrimitives of that release, and a backup and an archive of
// the last one.
const primitivesArchivePath = "testdata/version5-primitives.tar.gz"

// The recorded leases have fixed IDs.
const (
	holderLease int64 = 1 + iota
	successorLease
	waiterLease
	setWaiterLease
)

func newCoordinationClient(c *cluster.Cluster) pb.CoordinationClient {
	return pb.NewCoordinationClient(c.NewClient().ActiveConnection())
}

// writePrimitives leaves every form of contender, a queue with a claim and a dead letter, and a closed barrier.
func writePrimitives(t *testing.T, c *cluster.Cluster) {
	ctx, client, coordination := t.Context(), c.NewClient(), newCoordinationClient(c)
	for leaseID := holderLease; leaseID <= setWaiterLease; leaseID++ {
		request := &etcdserverpb.LeaseGrantRequest{ID: leaseID, TTL: recordedLockTTLSeconds}
		testutil.RequireResult(etcdserverpb.NewLeaseClient(client.ActiveConnection()).LeaseGrant(ctx, request))(t)
	}
	for _, leaseID := range []int64{holderLease, waiterLease} {
		request := &pb.AcquireRequest{Name: []byte("slots"), Lease: leaseID, Share: &pb.Share{Capacity: 3, Weight: 2}}
		testutil.RequireResult(coordination.Acquire(ctx, request))(t)
		group := &pb.AcquireAllRequest{Lease: leaseID, Value: []byte("owner"),
			Resources: []*pb.Resource{{Name: []byte("a")}, {Name: []byte("b")}}}
		first := testutil.RequireResult(coordination.AcquireAll(ctx, group))(t).Contenders[0]
		if leaseID == holderLease {
			transfer := &pb.TransferRequest{Key: first.Key, Lease: leaseID, Token: first.Token, NewLease: successorLease}
			testutil.RequireResult(coordination.Transfer(ctx, transfer))(t)
		}
	}
	set := &pb.AcquireAnyRequest{Names: [][]byte{[]byte("a"), []byte("b")}, Lease: setWaiterLease}
	testutil.RequireResult(coordination.AcquireAny(ctx, set))(t)

	for priority, id := range []string{"waiting", "claimed", "dead"} {
		item := &pb.Item{Id: []byte(id), Value: []byte(id + " value"), Priority: int32(priority)}
		request := &pb.SubmitRequest{Name: []byte("jobs"), Items: []*pb.Item{item}, MaxAttempts: int32(3 - priority)}
		testutil.RequireResult(coordination.Submit(ctx, request))(t)
	}
	claim := &pb.ClaimRequest{Name: []byte("jobs"), Lease: holderLease}
	worker := testutil.RequireResult(coordination.Claim(ctx, claim))(t).Contender
	release := &pb.ReleaseRequest{Key: worker.Key, Lease: holderLease, Token: worker.Token}
	testutil.RequireResult(coordination.Release(ctx, release))(t)
	testutil.RequireResult(coordination.Claim(ctx, claim))(t)

	arrival := &pb.ArriveRequest{Name: []byte("barrier"), Participant: []byte("first"), ParticipantCount: 2}
	testutil.RequireResult(coordination.Arrive(ctx, arrival))(t)
	// These fill the log beyond the smaller --snapshot-log-size.
	for range 40 {
		testutil.RequireResult(client.Put(ctx, "padding", strings.Repeat("x", 64<<10)))(t)
	}
	testutil.RequireResult(coordination.Add(ctx, &pb.AddRequest{Key: []byte("counter"), Delta: 7}))(t)
}

func describePrimitives(t *testing.T, c *cluster.Cluster) string {
	var description strings.Builder
	ctx, coordination := testutil.NewContext(t), newCoordinationClient(c)
	for _, stored := range testutil.RequireResult(c.NewClient().Get(ctx, "", clientv3.WithPrefix()))(t).Kvs {
		fmt.Fprintf(&description, "%s is %.80q, from revision %d to %d, on lease %x\n",
			stored.Key, stored.Value, stored.CreateRevision, stored.ModRevision, stored.Lease)
	}
	for leaseID := holderLease; leaseID <= setWaiterLease; leaseID++ {
		listing := testutil.RequireResult(coordination.ListContenders(ctx, &pb.ListContendersRequest{Lease: leaseID}))(t)
		for _, contender := range listing.Contenders {
			fmt.Fprintln(&description, string(contender.Key), contender.Token, contender.State, contender.Form,
				contender.Share.GetCapacity(), contender.Share.GetWeight(), contender.GroupSize)
		}
	}
	for _, queue := range testutil.RequireResult(coordination.ListQueues(ctx, &pb.ListQueuesRequest{}))(t).Queues {
		fmt.Fprintln(&description, string(queue.Name), queue.WaitingItems, queue.ClaimedItems, queue.WaitingWorkers)
	}
	return description.String()
}

func recordPrimitives(t *testing.T) {
	directory := t.TempDir()
	for index, recorded := range recordedDirectories {
		options := cluster.Options{ReplicaCount: 1, Flags: []string{"--snapshot-log-size", recorded[1]}}
		c := coordinationRelease.startCluster(t, options)
		archivePath := t.TempDir()
		archiver := cluster.NewProcess(t, "archiver", "archive", "run", "--archive", archivePath, "--endpoints", c.GetEndpoints()[0])
		archiver.CommandPrefix = coordinationRelease.getCommandPrefix(t)
		archiver.Start()
		archiver.WaitForLog("archived a base")
		writePrimitives(t, c)
		path := filepath.Join(directory, recorded[0])
		testutil.RequireNoError(t, os.WriteFile(path+".txt", []byte(describePrimitives(t, c)), 0o600))
		revision := testutil.RequireResult(c.NewClient().Get(t.Context(), "counter"))(t).Header.Revision
		cluster.WaitUntil(t, "the archive has every write", func() error {
			return cluster.BuildCommand(t.Context(), archiver.CommandPrefix, "archive", "restore", "--archive", archivePath,
				"--data-dir", t.TempDir(), "--to-revision", fmt.Sprint(revision)).Run()
		})
		archiver.Stop()
		if index == len(recordedDirectories)-1 {
			testutil.RequireResult(coordinationRelease.runQuorate(t, c, "snapshot", "save", filepath.Join(directory, "backup")))(t)
			testutil.RequireNoError(t, os.Rename(archivePath, filepath.Join(directory, "archive")))
		}
		c.Replicas[0].Stop()
		testutil.RequireNoError(t, os.Rename(c.Replicas[0].CopyDisk(), path))
		// The witness belongs to the recording machine.
		testutil.RequireNoError(t, os.RemoveAll(filepath.Join(path, "witness-path")))
	}
	testutil.RequireNoError(t, exec.Command("tar", "--owner=0", "--group=0", "-czf", primitivesArchivePath, "-C", directory, ".").Run())
}

func TestRecordedPrimitivesOpenWhole(t *testing.T) {
	t.Parallel()
	if *shouldRecord {
		recordPrimitives(t)
	}
	directory := t.TempDir()
	testutil.RequireNoError(t, exec.Command("tar", "-xzf", primitivesArchivePath, "-C", directory).Run())
	for _, recorded := range recordedDirectories {
		t.Run("serve "+recorded[0], func(t *testing.T) {
			c := cluster.New(t, cluster.Options{ReplicaCount: 1})
			c.Replicas[0].RestoreDisk(filepath.Join(directory, recorded[0]))
			expected := string(testutil.RequireResult(os.ReadFile(filepath.Join(directory, recorded[0]+".txt")))(t))
			for range 2 {
				c.StartAll()
				if actual := describePrimitives(t, c); actual != expected {
					t.Fatalf("state is\n%sexpected\n%s", actual, expected)
				}
				finalizeUpgrade(t, c)
				c.Replicas[0].Stop()
			}
			c.StartAll()
			for _, leaseID := range []int64{holderLease, successorLease} {
				testutil.RequireResult(c.NewClient().Revoke(t.Context(), clientv3.LeaseID(leaseID)))(t)
			}
			listing := testutil.RequireResult(newCoordinationClient(c).ListContenders(t.Context(), &pb.ListContendersRequest{Lease: waiterLease}))(t)
			if len(listing.Contenders) != 3 || strings.Count(fmt.Sprint(listing.Contenders), "STATE_GRANTED") != 3 {
				t.Errorf("the waiter has %v, expected a granted share and a granted group of two", listing.Contenders)
			}
			testutil.RequireResult(c.NewClient().Revoke(t.Context(), clientv3.LeaseID(waiterLease)))(t)
			cluster.WaitForKeyCount(t, c.NewClient(), fmt.Sprintf("a/%x", setWaiterLease), 1)
			checkRecordedWork(t, c)
		})
	}
	for source, arguments := range map[string][]string{
		"backup":  {"snapshot", "restore", filepath.Join(directory, "backup")},
		"archive": {"archive", "restore", "--archive", filepath.Join(directory, "archive")},
	} {
		t.Run("restore "+source, func(t *testing.T) {
			c := cluster.New(t, cluster.Options{ReplicaCount: 1})
			testutil.RequireResult(cluster.RunQuorate(append(arguments, "--restore-delay", "0s",
				"--name", c.Replicas[0].Name, "--data-dir", c.Replicas[0].DataDirectory, "--cluster", c.FormatSeeds())...))(t)
			c.StartAll()
			checkRecordedWork(t, c)
		})
	}
}

// checkRecordedWork follows the end of the recorded claim.
func checkRecordedWork(t *testing.T, c *cluster.Cluster) {
	for _, step := range [][2]string{
		{"queue work jobs --jobs 2 --wait-timeout 1m", "claimed valuewaiting value"},
		{"get jobs/dead/dead --raw", "dead value"},
		{"barrier barrier --participants 2 --participant second --wait-timeout 1m", ""},
		{"add counter", "8\n"},
	} {
		arguments := append(strings.Fields(step[0]), "--endpoints", c.GetEndpoints()[0])
		if arguments[0] == "queue" {
			arguments = append(arguments, "--", "cat")
		}
		if output := testutil.RequireResult(cluster.RunQuorate(arguments...))(t); output != step[1] {
			t.Errorf("%s printed %q, expected %q", step[0], output, step[1])
		}
	}
}
