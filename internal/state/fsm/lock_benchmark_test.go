package fsm

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/state/command"
	"quorate/internal/wire"
)

// lockShape is a number of queues of equal length. All contenders are spread over leaseCount leases.
type lockShape struct{ nameCount, queueLength, leaseCount int }

func (s lockShape) getLeaseID(nameIndex, position int) int64 {
	return getMixLeaseID((nameIndex + position) % s.leaseCount)
}

func formatQueueName(index int) string { return string(formatLockKey(index)) }

// buildLockMachine returns a machine with the leases of shape, and no contenders.
func buildLockMachine(t testing.TB, shape lockShape) *testMachine {
	m := newTestMachine(t)
	m.RaiseVersion(NewestVersion)
	for index := range shape.leaseCount {
		m.applyRequest(&pb.LeaseGrantRequest{ID: getMixLeaseID(index), TTL: lockTestTTLSeconds})
	}
	return m
}

func (m *testMachine) fillQueues(shape lockShape) {
	for position := range shape.queueLength {
		for nameIndex := range shape.nameCount {
			request := buildAcquire(formatQueueName(nameIndex), shape.getLeaseID(nameIndex, position))
			m.Apply(m.buildCommand(request), nil)
		}
	}
}

func measureHeapBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// The limit includes each waiter's lease, record, event and index entries.
func TestWaiterTakesLessThanOneKilobyte(t *testing.T) {
	shape := lockShape{nameCount: 1, queueLength: 60_000, leaseCount: 60_000}
	previousBytes := measureHeapBytes()
	m := buildLockMachine(t, shape)
	m.fillQueues(shape)
	waiterBytes := (measureHeapBytes() - previousBytes) / m.GetLockCounts().WaiterCount
	runtime.KeepAlive(m)
	t.Logf("%d bytes per waiter", waiterBytes)
	if waiterBytes > 1000 {
		t.Errorf("a waiter takes %d bytes, expected at most 1000", waiterBytes)
	}
}

// BenchmarkHandover releases a random lock, which grants the next waiter, and queues the former holder again.
// Both commands build a response, as numbered writes do on every replica.
func BenchmarkHandover(b *testing.B) {
	for _, shape := range []lockShape{
		{1, 100, 100}, {1, 60_000, 60_000}, {8000, 8, 100}, {8000, 1, 100}, {MaxLeaseKeyCount, 1, 1},
	} {
		name := fmt.Sprintf("names=%d/length=%d/leases=%d", shape.nameCount, shape.queueLength, shape.leaseCount)
		b.Run(name, func(b *testing.B) {
			m := buildLockMachine(b, shape)
			m.fillQueues(shape)
			random := rand.New(rand.NewPCG(1, 2))
			var names [][]byte
			for index := range shape.nameCount {
				names = append(names, formatLockKey(index))
			}
			var encodedCommand []byte
			var result Result
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				holder := m.locks.FindFirst(names[random.IntN(len(names))])
				encodedCommand = appendLockCommand(encodedCommand[:0], command.KindRelease, holder.Key, holder.Lease)
				m.Apply(wire.AppendInt(encodedCommand, 4, holder.Token), &result)
				m.Apply(appendLockCommand(encodedCommand[:0], command.KindAcquire, holder.GetName(), holder.Lease),
					&result)
				if result.Err != nil {
					b.Fatal(result.Err)
				}
				m.reclaimPeriodically(index)
			}
			requireEqual(b, "the number of grants", m.GetLockCounts().GrantCount, uint64(shape.nameCount+b.N))
		})
	}
}

// appendLockCommand appends the fields that Acquire and Release have in common, without an allocation.
func appendLockCommand(buffer []byte, kind command.Kind, nameOrKey []byte, leaseID int64) []byte {
	buffer = wire.AppendBytes(append(buffer, byte(kind), 0), 1, nameOrKey)
	return wire.AppendInt(wire.AppendInt(buffer, 2, leaseID), 3, 1)
}

// BenchmarkManyContenders reports how long one step blocks apply, with 50,000 locks on one lease and a waiter for each.
func BenchmarkManyContenders(b *testing.B) {
	for name, run := range map[string]func(*testMachine){
		"revoke":  func(m *testMachine) { m.applyRequest(&pb.LeaseRevokeRequest{ID: 1}) },
		"delete":  func(m *testMachine) { m.applyRequest(buildDelete("a", "b")) },
		"capture": func(m *testMachine) { m.Capture() },
		"restore": func(m *testMachine) { m.restoreCopy() },
		"list":    func(m *testMachine) { _, _ = m.readContenderPage(&coordinationpb.ListContendersRequest{Lease: 1}) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				m := newLockMachine(b)
				for index := range 2 * MaxLeaseKeyCount {
					m.Apply(m.buildCommand(buildAcquire(formatQueueName(index/2), int64(1+index%2))), nil)
				}
				runtime.GC()
				b.StartTimer()
				run(m)
			}
		})
	}
}

// benchmarkCycles fills a machine with the requests of leaseCount leases. Each iteration then releases the holder of a
// random element of names, which grants a waiter, and repeats the request of the holder's lease.
func benchmarkCycles(b *testing.B, leaseCount int, names []string, buildRequest func(index int) proto.Message) {
	m := buildLockMachine(b, lockShape{leaseCount: leaseCount})
	commands := map[int64][]byte{}
	for index := range leaseCount {
		commands[getMixLeaseID(index)] = m.buildCommand(buildRequest(index))
		m.applyRequest(buildRequest(index))
	}
	initialCount := m.GetLockCounts().GrantCount
	random := rand.New(rand.NewPCG(1, 2))
	var release []byte
	var result Result
	b.ReportAllocs()
	for index := 0; b.Loop(); index++ {
		holder := m.locks.FindFirst([]byte(names[random.IntN(len(names))]))
		release = appendLockCommand(release[:0], command.KindRelease, holder.Key, holder.Lease)
		m.Apply(wire.AppendInt(release, 4, holder.Token), &result)
		m.Apply(commands[holder.Lease], &result)
		if result.Err != nil {
			b.Fatal(result.Err)
		}
		m.reclaimPeriodically(index)
	}
	requireEqual(b, "the number of grants", m.GetLockCounts().GrantCount-initialCount, uint64(b.N))
}

// BenchmarkHandoverOfEachForm has as many holders of the semaphore as waiters, and one holder for each name of the set.
func BenchmarkHandoverOfEachForm(b *testing.B) {
	for _, waiterCount := range []int{100, 10_000, 60_000} {
		b.Run(fmt.Sprint("semaphore/waiters=", waiterCount), func(b *testing.B) {
			benchmarkCycles(b, 2*waiterCount, []string{"a"}, func(index int) proto.Message {
				return buildShare("a", getMixLeaseID(index), int64(waiterCount), 1)
			})
		})
		b.Run(fmt.Sprint("group/waiters=", waiterCount), func(b *testing.B) {
			benchmarkCycles(b, waiterCount+1, []string{"a"}, func(index int) proto.Message {
				return buildAcquireAll(getMixLeaseID(index), "a", "b")
			})
		})
		for _, nameCount := range []int{8, 8000} {
			b.Run(fmt.Sprintf("any/names=%d/waiters=%d", nameCount, waiterCount), func(b *testing.B) {
				names := listNumberedNames("shard", nameCount)
				byID := buildAcquireByID(0, names...)
				benchmarkCycles(b, nameCount+waiterCount, names, func(index int) proto.Message {
					if index == 0 {
						return buildAcquireAny(getMixLeaseID(index), names...)
					}
					byID.Lease = getMixLeaseID(index)
					return byID
				})
			})
		}
	}
}

// BenchmarkTransferToFullLease moves the oldest contender between two leases, in whose lists it precedes all others.
func BenchmarkTransferToFullLease(b *testing.B) {
	m := newLockMachine(b)
	moved := m.acquireLock("moved", 1)
	for index := range 2 * (MaxLeaseKeyCount - 1) {
		m.Apply(m.buildCommand(buildAcquire(formatQueueName(index), int64(1+index%2))), nil)
	}
	for b.Loop() {
		m.applyRequest(buildTransfer(moved, 3-moved.Lease))
		moved.Lease = 3 - moved.Lease
	}
}

// BenchmarkSetOfOneClient stores and drops a set in each iteration, because nobody else waits for it or holds it.
func BenchmarkSetOfOneClient(b *testing.B) {
	m := newLockMachine(b)
	request := buildAcquireAny(1, listNumberedNames("shard", 8000)...)
	for b.Loop() {
		m.releaseLock(buildRelease(m.acquireAny(request).Holder))
	}
}
