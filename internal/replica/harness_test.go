package replica

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"quorate/internal/platform/clock"
	"quorate/internal/raft"
	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/testutil"
	"quorate/test/memfs"
)

// noPeers is the transport of a cluster of one member.
type noPeers struct{ Transport }

func (noPeers) SetMembership(raft.Membership) {}
func (noPeers) Send(raft.MemberID, []byte)    {}

type manualClock struct{ now time.Duration }

func (c *manualClock) ReadBoot() time.Duration { return c.now }

func (c *manualClock) ReadSample() clock.Sample { return clock.Sample{Boot: c.now, Raw: c.now} }

// steppedReplica is the only member of a cluster. The test's goroutine steps it.
type steppedReplica struct {
	*Replica
	t testing.TB
}

func newTestConfig() Config {
	return Config{
		ClusterID: 1, MemberID: 1, InitialMembership: raft.Membership{{ID: 1, Name: "n1", InitialVersion: 2}},
		FS: memfs.New(rand.New(rand.NewPCG(1, 2))), DataDirectory: "/data", Witness: &memfs.Witness{},
		Transport: noPeers{}, Clock: &manualClock{now: time.Second}, Logger: slog.New(slog.DiscardHandler),
	}
}

func startReplica(t testing.TB, config Config) steppedReplica {
	r := steppedReplica{testutil.RequireResult(Open(config))(t), t}
	r.stepUntilAvailable()
	return r
}

func (r steppedReplica) stepUntilAvailable() {
	for !r.IsAvailable() {
		r.advanceClock(100 * time.Millisecond)
		r.stepUntilIdle()
	}
}

func (r steppedReplica) advanceClock(duration time.Duration) {
	r.config.Clock.(*manualClock).now += duration
	r.signalStage(StageConsensus)
}

func (r steppedReplica) stepUntilIdle() {
	for hasWork := true; hasWork; {
		hasWork = false
		for stage := range StageCount {
			if r.TakeSignal(stage) {
				hasWork = true
				testutil.RequireNoError(r.t, r.Step(stage))
			}
		}
	}
}

func encodePut(t testing.TB, request *pb.PutRequest) []byte {
	return command.Append(nil, command.KindPut, auth.Identity{}, testutil.RequireResult(proto.Marshal(request))(t))
}

// testGroup records the outcome of each of its commands.
type testGroup struct {
	ProposalGroup
	canceledIndexes map[int]bool
	substitute      []byte
	refusals        map[int]error
	isComplete      bool
}

func newTestGroup() *testGroup {
	return &testGroup{canceledIndexes: map[int]bool{}, refusals: map[int]error{}}
}

func (g *testGroup) IsCanceled(index int) bool          { return g.canceledIndexes[index] }
func (g *testGroup) BuildSubstitute(int) []byte         { return g.substitute }
func (g *testGroup) RefuseCommand(index int, err error) { g.refusals[index] = err }
func (g *testGroup) CompleteGroup()                     { g.isComplete = true }

func (g *testGroup) addCommands(client ClientKey, priority Priority, count int, data []byte) *testGroup {
	for range count {
		g.AddCommand(client, priority, data)
	}
	return g
}

func (r steppedReplica) proposeGroup(g *testGroup) *testGroup {
	r.ProposeGroup(&g.ProposalGroup, g)
	return g
}

func (r steppedReplica) proposePuts(client ClientKey, priority Priority, count, valueBytes int) *testGroup {
	put := encodePut(r.t, &pb.PutRequest{Key: []byte("key"), Value: make([]byte, valueBytes)})
	return r.proposeGroup(newTestGroup().addCommands(client, priority, count, put))
}

// requireNoPendingCost checks that every admitted command has been refunded, once completedGroups are reset as their waiter must.
func (r steppedReplica) requireNoPendingCost(completedGroups ...*testGroup) {
	r.t.Helper()
	for _, g := range completedGroups {
		g.Reset()
	}
	for priority := range priorityCount {
		if cost, isEmpty := r.admission.pendingCosts[priority].Load(), r.admission.shares[priority].IsEmpty(); cost != 0 || !isEmpty {
			r.t.Fatalf("priority %d has pending cost %d and empty shares %t, expected 0 and true", priority, cost, isEmpty)
		}
	}
}
