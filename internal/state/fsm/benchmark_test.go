package fsm

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"quorate/internal/state/auth"
	"quorate/internal/wire"
)

const (
	fleetLeaseCount = 60000
	fleetLockCount  = 8000
)

func formatLockKey(index int) []byte {
	return fmt.Appendf(nil, "a/locks/job-%06d", index)
}

// buildFleetMachine returns a machine with leaseCount leases of one key each.
func buildFleetMachine(t testing.TB, leaseCount int64, usesAuth bool) *testMachine {
	m := newTestMachine(t)
	m.SetIdentity(1<<63, 1<<62)
	if usesAuth {
		m.enableAuth()
		m.caller = auth.Identity{Name: "alice"}
	}
	for id := int64(1); id <= leaseCount; id++ {
		m.applyRequest(&pb.LeaseGrantRequest{ID: id << 40, TTL: 10})
		m.applyRequest(buildPut(fmt.Sprint("a/workers/", id), id<<40))
	}
	return m
}

func TestHotPathsDoNotAllocate(t *testing.T) {
	for _, usesAuth := range []bool{false, true} {
		m := buildFleetMachine(t, 10, usesAuth)
		key := []byte("a/workers/1")
		failedLock := buildTxn(buildPut("a", 1<<40))
		failedLock.Compare, failedLock.Failure = []*pb.Compare{{Key: key}}, buildTxn(&pb.RangeRequest{Key: key}).Success
		renewal, txn := m.buildCommand(&pb.LeaseKeepAliveRequest{ID: 1 << 40}), m.buildCommand(failedLock)
		result, query, options, request := new(Result), m.NewQuery(), &QueryOptions{Identity: m.caller, Budget: UnlimitedBudget}, &wire.RangeRequest{Key: key}
		for name, run := range map[string]func(){
			"renewal":     func() { m.Apply(renewal, result) },
			"failed lock": func() { m.Apply(txn, result) },
			"point read":  func() { _, result.Err = query.ReadRange(options, request) },
		} {
			if count := testing.AllocsPerRun(100, run); count != 0 || result.Err != nil {
				t.Errorf("%s with usesAuth %v: %v allocations and error %v, expected none", name, usesAuth, count, result.Err)
			}
		}
	}
}

// BenchmarkApply applies the fleet's writes. One command in five builds a response, as on one of five replicas.
func BenchmarkApply(b *testing.B) {
	for _, workload := range []string{"renewals", "locks", "puts"} {
		for _, usesAuth := range []bool{false, true} {
			b.Run(fmt.Sprintf("%s/auth=%v", workload, usesAuth), func(b *testing.B) {
				m := buildFleetMachine(b, fleetLeaseCount, usesAuth)
				commands := m.generateCommands(workload)
				results := [5]*Result{new(Result)}
				b.ReportAllocs()
				for index := 0; b.Loop(); index++ {
					m.Apply(commands[index%len(commands)], results[index%5])
					m.reclaimPeriodically(index)
				}
			})
		}
	}
}

func (m *testMachine) reclaimPeriodically(stepIndex int) {
	if stepIndex%256 != 0 {
		return
	}
	if compaction := m.BuildCompactionCommand(64 << 20); compaction != nil {
		m.Apply(compaction, nil)
	}
	m.ReclaimMemory()
}

func (m *testMachine) generateCommands(workload string) (commands [][]byte) {
	random := rand.New(rand.NewPCG(1, 2))
	for index := range 200000 {
		id := (1 + random.Int64N(fleetLeaseCount)) << 40
		switch workload {
		case "renewals":
			commands = append(commands, m.buildCommand(&pb.LeaseKeepAliveRequest{ID: id}))
		case "puts":
			commands = append(commands, m.buildCommand(&pb.PutRequest{Key: formatLockKey(random.IntN(fleetLockCount)), Value: make([]byte, 128)}))
		default:
			// Each acquisition is followed by the release of the lock that was acquired 900 steps earlier.
			acquiredKey, releasedKey := formatLockKey((index+900)*7919%fleetLockCount), formatLockKey(index*7919%fleetLockCount)
			acquire, release := buildTxn(buildPut(string(acquiredKey), id)), buildTxn(&pb.DeleteRangeRequest{Key: releasedKey})
			acquire.Compare = []*pb.Compare{{Key: acquiredKey, Target: pb.Compare_CREATE}}
			release.Compare = []*pb.Compare{{Key: releasedKey, Target: pb.Compare_CREATE, Result: pb.Compare_GREATER}}
			commands = append(commands, m.buildCommand(acquire), m.buildCommand(release))
		}
	}
	return commands
}

// BenchmarkPointRead reads keys with auth while apply writes other keys as fast as it can.
func BenchmarkPointRead(b *testing.B) {
	m := buildFleetMachine(b, fleetLeaseCount, true)
	commands, state := m.generateCommands("puts"), m.GetAuthState()
	requests := make([]wire.RangeRequest, fleetLockCount)
	for index := range requests {
		requests[index].Key = fmt.Append(nil, "a/workers/", 1+index*7919%fleetLeaseCount)
	}
	go func() {
		for index := 0; b.Context().Err() == nil; index++ {
			m.Apply(commands[index%len(commands)], nil)
		}
	}()
	for _, isGrouped := range []bool{false, true} {
		b.Run(fmt.Sprint("grouped=", isGrouped), func(b *testing.B) {
			query, options := m.NewQuery(), &QueryOptions{Identity: m.caller, Budget: UnlimitedBudget, OmitsHeader: true}
			for index := 0; b.Loop(); index++ {
				if isGrouped && index%64 == 0 {
					options.SetCaller(auth.Resolution{Claims: auth.Claims{Identity: m.caller}, User: state.Users.Find(m.caller.Name), StateVersion: state.Version})
					query.ReleaseResponse()
					query.PinRevision()
				}
				if _, err := query.ReadRange(options, &requests[index%len(requests)]); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func BenchmarkCapture(b *testing.B) {
	m := buildFleetMachine(b, fleetLeaseCount, false)
	for b.Loop() {
		capture := m.Capture()
		b.StopTimer()
		capture.BuildImage()
		b.StartTimer()
	}
}

// BenchmarkMassExpiry expires 20,000 leases of one key each.
func BenchmarkMassExpiry(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		m := buildFleetMachine(b, 20000, false)
		b.StartTimer()
		for hasLeases := true; hasLeases; _, hasLeases = m.GetExpiryDeadline() {
			m.setLogTime(time.Minute)
		}
	}
}

// BenchmarkLargeWrite reports how long one command on a million keys blocks apply.
func BenchmarkLargeWrite(b *testing.B) {
	const keyCount = 1_000_000
	start, end := []byte("large/"), []byte("large0")
	for name, request := range map[string]proto.Message{
		"delete":         buildLargeDelete(),
		"deletePrevious": &pb.DeleteRangeRequest{Key: start, RangeEnd: end, PrevKv: true},
		"range":          buildTxn(buildPut("a", 0), &pb.RangeRequest{Key: start, RangeEnd: end}),
		"compareExists":  &pb.TxnRequest{Compare: []*pb.Compare{{Key: start, RangeEnd: end, Result: pb.Compare_GREATER}}},
		"compareUnchanged": &pb.TxnRequest{Compare: []*pb.Compare{{
			Key: start, RangeEnd: end, Result: pb.Compare_LESS, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: keyCount + 2},
		}}},
		"compareLease":    &pb.TxnRequest{Compare: []*pb.Compare{{Key: start, RangeEnd: end, Result: pb.Compare_GREATER, Target: pb.Compare_LEASE}}},
		"revokeScattered": &pb.LeaseRevokeRequest{ID: 1},
		"revoke":          &pb.LeaseRevokeRequest{ID: 1},
	} {
		b.Run(name, func(b *testing.B) {
			for range b.N {
				b.StopTimer()
				m := newTestMachine(b)
				m.applyRequest(&pb.LeaseGrantRequest{ID: 1, TTL: 100})
				for index := range keyCount {
					m.Apply(m.buildCommand(buildPut(getLargeKey(index*389%keyCount), 1)), nil)
				}
				switch name {
				case "revokeScattered":
					// Seven other keys follow each key of the lease.
					for index := range 7 * keyCount {
						m.Apply(m.buildCommand(buildPut(fmt.Sprint(getLargeKey(index%keyCount), "/", index/keyCount), 0)), nil)
					}
				case "compareUnchanged":
					// The compared revision is one second of the fleet's changes old.
					for index := range 20_000 {
						m.Apply(m.buildCommand(buildPut(string(formatLockKey(index)), 0)), nil)
					}
				}
				runtime.GC()
				command := m.buildCommand(request)
				var result Result
				b.StartTimer()
				m.Apply(command, &result)
				result.Deferred.Close()
			}
		})
	}
}
