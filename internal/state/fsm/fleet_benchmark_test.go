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
	"quorate/internal/state/command"
	"quorate/internal/state/session"
	"quorate/internal/wire"
)

const (
	mixUserCount      = 3000
	mixConfigKeyCount = 10 * mixUserCount
	mixHistoryBytes   = 64 << 20
	// mixStepLength commands are applied between two reclamations.
	mixStepLength = 256
)

// writeMix describes a workload. Each lock that is acquired is also released.
type writeMix struct {
	name                                              string
	renewalWeight, lockWeight, putWeight, swapWeight  int
	leaseCount, lockCount, dataKeyCount, sessionCount int
	keyDigitCount, valueBytes, messageLength          int
	hasRolePerUser, isUniform                         bool
	// hasAcquiredLocks gives each lease a lock from Acquire, which the workload does not touch.
	hasAcquiredLocks bool
}

var writeMixes = []writeMix{
	{name: "fleet", renewalWeight: 200, lockWeight: 210, putWeight: 25, keyDigitCount: 10, valueBytes: 128,
		leaseCount: fleetLeaseCount, lockCount: fleetLockCount, dataKeyCount: 4_000_000, sessionCount: 40, messageLength: 16},
	{name: "acquired", renewalWeight: 200, lockWeight: 210, putWeight: 25, keyDigitCount: 10, valueBytes: 128,
		leaseCount: fleetLeaseCount, lockCount: fleetLockCount, dataKeyCount: 4_000_000, sessionCount: 40, messageLength: 16,
		hasAcquiredLocks: true},
	{name: "large", renewalWeight: 100, lockWeight: 200, putWeight: 100, keyDigitCount: 80, valueBytes: 1024, hasRolePerUser: true, isUniform: true,
		leaseCount: 10 * fleetLeaseCount, lockCount: 10 * fleetLockCount, dataKeyCount: 500_000, sessionCount: mixUserCount, messageLength: 1},
	{name: "swaps", swapWeight: 1, keyDigitCount: 10, valueBytes: 16, leaseCount: 100, dataKeyCount: 100_000, isUniform: true},
}

type mixGenerator struct {
	*testMachine
	writeMix
	random     *rand.Rand
	zipf       *rand.Zipf
	identities [mixUserCount]auth.Identity
	numbers    []wire.WriteNumber
	isHeld     []bool
	heldLocks  []int
	// writeCount selects the session. A proxy sends several writes in a message.
	writeCount int
}

func (g *mixGenerator) formatKey(class string, index int) []byte {
	return fmt.Appendf(nil, "a/%s/%0*d", class, g.keyDigitCount, index)
}

func getMixLeaseID(worker int) int64 { return int64(uint64(worker+1) * 0x9e3779b97f4a7c15 >> 1) }

func newMixGenerator(b *testing.B, mix writeMix) *mixGenerator {
	g := &mixGenerator{testMachine: newTestMachine(b), writeMix: mix, random: rand.New(rand.NewPCG(1, 2)), isHeld: make([]bool, mix.lockCount)}
	g.zipf = rand.NewZipf(g.random, 1.01, 1, uint64(mix.dataKeyCount-1))
	g.RaiseVersion(NewestVersion)
	g.SetIdentity(1<<63, 1<<62)
	g.store.AdvanceRevision(1 << 28)
	value := make([]byte, mix.valueBytes)
	for index := range mix.dataKeyCount {
		transaction := g.store.Begin()
		transaction.Put(g.formatKey("data", index), value, 0)
		transaction.Commit()
	}
	g.applyRequest(&pb.CompactionRequest{Revision: g.store.GetRevision()})
	for hasMore := true; hasMore; {
		hasMore = g.ReclaimMemory()
	}
	for worker := range mix.leaseCount {
		g.applyRequest(&pb.LeaseGrantRequest{ID: getMixLeaseID(worker), TTL: 10})
		if mix.hasAcquiredLocks {
			g.acquireLock(string(g.formatKey("acquired", worker)), getMixLeaseID(worker))
		}
	}
	g.enableAuth()
	for index := range g.identities {
		name := fmt.Sprint("host-", index)
		g.identities[index].Name = name
		g.changeAuth(auth.Change{Operation: auth.AddUser, User: name}, auth.Change{Operation: auth.GrantRole, User: name, Role: "jobs"})
		if mix.hasRolePerUser {
			permission := auth.Permission{Type: authpb.Permission_READWRITE, Key: []byte(name + "/"), End: []byte(name + "0")}
			g.changeAuth(auth.Change{Operation: auth.AddRole, Role: name}, auth.Change{Operation: auth.GrantPermission, Role: name, Permission: permission},
				auth.Change{Operation: auth.GrantRole, User: name, Role: name})
		}
	}
	for index := range mix.sessionCount {
		g.numbers = append(g.numbers, wire.WriteNumber{SessionID: g.sessions.Register(session.Name{byte(index), byte(index >> 8)}, 1, "proxy", 0), Secret: 1})
	}
	return g
}

func (g *mixGenerator) generateLockRequest(leaseID int64) *pb.TxnRequest {
	if len(g.heldLocks) > g.lockCount/8 {
		key := g.formatKey("lock", g.heldLocks[0])
		g.isHeld[g.heldLocks[0]], g.heldLocks = false, g.heldLocks[1:]
		release := buildTxn(&pb.DeleteRangeRequest{Key: key})
		release.Compare = []*pb.Compare{{Key: key, Target: pb.Compare_CREATE, Result: pb.Compare_GREATER}}
		return release
	}
	lockIndex := g.random.IntN(g.lockCount)
	if !g.isHeld[lockIndex] {
		g.isHeld[lockIndex], g.heldLocks = true, append(g.heldLocks, lockIndex)
	}
	key := g.formatKey("lock", lockIndex)
	acquire := buildTxn(&pb.PutRequest{Key: key, Value: make([]byte, 24), Lease: leaseID})
	acquire.Compare, acquire.Failure = []*pb.Compare{{Key: key, Target: pb.Compare_CREATE}}, buildTxn(&pb.RangeRequest{Key: key}).Success
	return acquire
}

func (g *mixGenerator) generatePut() *pb.PutRequest {
	put := &pb.PutRequest{Value: make([]byte, g.valueBytes)}
	switch {
	case g.isUniform:
		put.Key = g.formatKey("data", g.random.IntN(g.dataKeyCount))
	case g.random.IntN(5) == 0:
		put.Key = g.formatKey("data", int(g.zipf.Uint64())*7919%g.dataKeyCount)
	default:
		put.Key = g.formatKey("config", g.random.IntN(mixConfigKeyCount))
	}
	return put
}

func (g *mixGenerator) appendCommand(buffer []byte) []byte {
	worker := g.random.IntN(g.leaseCount)
	g.caller = g.identities[worker%mixUserCount]
	var request proto.Message
	switch choice := g.random.IntN(g.renewalWeight + g.lockWeight + g.putWeight + g.swapWeight); {
	case choice < g.renewalWeight:
		return append(buffer, g.buildCommand(&pb.LeaseKeepAliveRequest{ID: getMixLeaseID(worker)})...)
	case choice < g.renewalWeight+g.lockWeight:
		request = g.generateLockRequest(getMixLeaseID(worker))
	case choice < g.renewalWeight+g.lockWeight+g.putWeight:
		request = g.generatePut()
	default:
		put := g.generatePut()
		swap := buildTxn(put)
		swap.Compare = []*pb.Compare{{Key: put.Key, Target: pb.Compare_MOD, Result: pb.Compare_LESS, TargetUnion: &pb.Compare_ModRevision{ModRevision: 1 << 30}}}
		swap.Failure = buildTxn(&pb.RangeRequest{Key: put.Key}).Success
		request = swap
	}
	if g.sessionCount > 0 {
		g.writeCount++
		number := &g.numbers[g.writeCount/g.messageLength%g.sessionCount]
		buffer = command.AppendWriteNumber(buffer, *number)
		number.Sequence++
		number.FirstUnanswered = number.Sequence &^ 15
	}
	return append(buffer, g.prepareCommand(request)...)
}

// applyStep builds every response, like a leader behind proxies.
func (g *mixGenerator) applyStep(b *testing.B, unpacker *command.Unpacker) {
	for range mixStepLength / MaxDecodedCommands {
		for range MaxDecodedCommands {
			g.DecodePacked(unpacker)
		}
		g.PrefetchState()
		g.ApplyDecoded(MaxDecodedCommands, func(result *Result) {
			if result.Err != nil {
				b.Fatalf("apply command: %v", result.Err)
			}
		})
	}
}

func (g *mixGenerator) reclaimStep() {
	if compaction := g.BuildCompactionCommand(mixHistoryBytes); compaction != nil {
		g.Apply(compaction, nil)
	}
	g.ReclaimMemoryIncrementally()
}

// BenchmarkWriteMix reports the median time of apply, and the mean and 99th percentile of reclamation,
// per command of a step. The history is full. Its ns/op includes the generation of the commands.
func BenchmarkWriteMix(b *testing.B) {
	memory.RequestHugePages(2 << 30)
	for _, mix := range writeMixes {
		b.Run(mix.name, func(b *testing.B) {
			g := newMixGenerator(b, mix)
			commands, buffer := make([][]byte, mixStepLength), make([]byte, 0, 1<<20)
			var applyTimes, reclamationTimes []time.Duration
			runStep := func() {
				remaining := buffer
				for index := range commands {
					commands[index] = g.appendCommand(remaining)
					remaining = commands[index][len(commands[index]):]
				}
				unpacker := packCommands(commands)
				start := time.Now()
				g.applyStep(b, unpacker)
				applyTime := time.Since(start)
				g.reclaimStep()
				applyTimes, reclamationTimes = append(applyTimes, applyTime), append(reclamationTimes, time.Since(start)-applyTime)
			}
			for revision := g.store.GetCompactRevision(); g.store.GetCompactRevision() == revision; {
				runStep()
			}
			applyTimes, reclamationTimes = nil, nil
			for b.Loop() {
				runStep()
			}
			slices.Sort(applyTimes)
			slices.Sort(reclamationTimes)
			// The slowest steps were preempted.
			p99Time, totalTime := reclamationTimes[b.N*99/100], time.Duration(0)
			for _, duration := range reclamationTimes {
				totalTime += min(duration, p99Time)
			}
			b.ReportMetric(float64(applyTimes[b.N/2])/mixStepLength, "apply-ns")
			b.ReportMetric(float64(totalTime)/float64(b.N)/mixStepLength, "reclaim-ns")
			b.ReportMetric(float64(p99Time)/mixStepLength, "reclaim-p99-ns")
		})
	}
}
