package fsm

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"quorate/internal/platform/memory"
	"quorate/internal/state/auth"
	"quorate/internal/state/session"
	"quorate/internal/transport/wire"
)

const (
	mixUserCount    = 3000
	mixSessionCount = 100
	mixLeaseCount   = 10 * fleetLeaseCount
	mixLockCount    = 10 * fleetLockCount
	mixKeyCount     = 2_000_000
)

// mixGenerator generates the writes of ten times the reference fleet.
type mixGenerator struct {
	*testMachine
	random    *rand.Rand
	callers   [mixUserCount]auth.Identity
	numbers   [mixSessionCount]wire.WriteNumber
	isHeld    [mixLockCount]bool
	heldLocks []int
}

func formatDataKey(index int) []byte { return fmt.Appendf(nil, "a/data/%08d", index) }

func newMixGenerator(b *testing.B) *mixGenerator {
	g := &mixGenerator{testMachine: newTestMachine(b), random: rand.New(rand.NewPCG(1, 2))}
	g.RaiseVersion(Version2)
	value := make([]byte, 128)
	for index := range mixKeyCount {
		transaction := g.store.Begin()
		transaction.Put(formatDataKey(index), value, 0)
		transaction.Commit()
	}
	for id := int64(1); id <= mixLeaseCount; id++ {
		g.applyRequest(&pb.LeaseGrantRequest{ID: id << 40, TTL: 10})
	}
	g.enableAuth()
	for index := range g.callers {
		name := fmt.Sprint("host-", index)
		permission := auth.Permission{Type: authpb.Permission_READWRITE, Key: []byte(name + "/"), End: []byte(name + "0")}
		g.changeAuth(auth.Change{Operation: auth.AddUser, User: name}, auth.Change{Operation: auth.AddRole, Role: name},
			auth.Change{Operation: auth.GrantPermission, Role: name, Permission: permission},
			auth.Change{Operation: auth.GrantRole, User: name, Role: name}, auth.Change{Operation: auth.GrantRole, User: name, Role: "jobs"})
		g.callers[index].Name = name
	}
	for index := range g.numbers {
		g.numbers[index] = wire.WriteNumber{SessionID: g.sessions.Register(session.Name{byte(index)}, 1, "proxy", 0), Secret: 1}
	}
	return g
}

// generateCommand returns renewals, lock attempts, conditional deletes and puts in the ratio 200:120:60:25.
func (g *mixGenerator) generateCommand() []byte {
	worker := g.random.IntN(mixLeaseCount)
	leaseID := int64(worker+1) << 40
	g.caller = g.callers[worker%mixUserCount]
	var request proto.Message
	switch choice := g.random.IntN(405); {
	case choice < 200:
		return g.buildCommand(&pb.LeaseKeepAliveRequest{ID: leaseID})
	case choice < 225:
		request = &pb.PutRequest{Key: formatDataKey(g.random.IntN(mixKeyCount)), Value: make([]byte, 128)}
	case choice < 285 && len(g.heldLocks) > 0:
		key := formatLockKey(g.heldLocks[0])
		g.isHeld[g.heldLocks[0]], g.heldLocks = false, g.heldLocks[1:]
		release := buildTxn(&pb.DeleteRangeRequest{Key: key})
		release.Compare = []*pb.Compare{{Key: key, Target: pb.Compare_CREATE, Result: pb.Compare_GREATER}}
		request = release
	default:
		lockIndex := g.random.IntN(mixLockCount)
		if !g.isHeld[lockIndex] {
			g.isHeld[lockIndex], g.heldLocks = true, append(g.heldLocks, lockIndex)
		}
		key := formatLockKey(lockIndex)
		acquire := buildTxn(buildPut(string(key), leaseID))
		acquire.Compare, acquire.Failure = []*pb.Compare{{Key: key, Target: pb.Compare_CREATE}}, buildTxn(&pb.RangeRequest{Key: key}).Success
		request = acquire
	}
	number := &g.numbers[worker%mixSessionCount]
	command := append(AppendWriteNumber(nil, *number), g.buildCommand(request)...)
	number.Sequence++
	number.FirstUnanswered = number.Sequence &^ 15
	return command
}

// BenchmarkFleetMix reports the median time per command over batches of 1,024. Its ns/op includes their generation.
func BenchmarkFleetMix(b *testing.B) {
	memory.RequestHugePages(2 << 30)
	g := newMixGenerator(b)
	commands := make([][]byte, 1024)
	var durations []time.Duration
	var result Result
	for b.Loop() {
		for index := range commands {
			commands[index] = g.generateCommand()
		}
		start := time.Now()
		for group := range slices.Chunk(commands, MaxPrefetchedCommands) {
			g.Prefetch(group)
			for _, command := range group {
				if g.Apply(command, &result); result.Err != nil {
					b.Fatalf("apply %q: %v", command, result.Err)
				}
			}
		}
		durations = append(durations, time.Since(start))
	}
	slices.Sort(durations)
	b.ReportMetric(float64(durations[len(durations)/2])/float64(len(commands)), "ns/command")
}
