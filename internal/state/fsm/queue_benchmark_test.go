package fsm

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strconv"
	"testing"

	"quorate/internal/state/command"
	"quorate/internal/state/workqueue"
	"quorate/internal/wire"
)

// BenchmarkJob submits an item with a random ID, and completes the oldest claim with claim_next.
// Both commands build a response, as numbered writes do on every replica.
func BenchmarkJob(b *testing.B) {
	const claimCount = 100
	for _, shape := range []struct{ itemCount, workerCount int }{{100, 0}, {1_000_000, 0}, {0, 100}, {0, 60_000}} {
		b.Run(fmt.Sprintf("items=%d/workers=%d", shape.itemCount, shape.workerCount), func(b *testing.B) {
			m := buildLockMachine(b, lockShape{leaseCount: claimCount + shape.workerCount})
			name := []byte("jobs")
			value := make([]byte, 100)
			random := rand.New(rand.NewPCG(1, 2))
			var encoded, id []byte
			var result Result
			applyEncoded := func() {
				if m.Apply(encoded, &result); result.Err != nil {
					b.Fatal(result.Err)
				}
			}
			submitItem := func() {
				id = strconv.AppendUint(id[:0], random.Uint64(), 16)
				var offset int
				encoded = wire.AppendBytes(append(encoded[:0], byte(command.KindSubmit), 0), 1, name)
				encoded, offset = wire.BeginMessage(encoded, 2)
				encoded = wire.EndMessage(wire.AppendBytes(wire.AppendBytes(encoded, 1, id), 2, value), offset)
				encoded = wire.AppendInt(encoded, 5, m.store.GetRevision())
				applyEncoded()
			}
			for range claimCount + shape.itemCount {
				submitItem()
			}
			for index := range claimCount + shape.workerCount {
				m.claimItem(string(name), getMixLeaseID(index))
			}
			runtime.GC()
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				submitItem()
				claim := m.queues.FindFirst(name, workqueue.StateClaimed)
				leaseID := m.store.GetUncommitted(claim.GetWorkerKey()).Lease
				encoded = appendLockCommand(encoded[:0], command.KindComplete, claim.GetWorkerKey(), leaseID)
				encoded = wire.AppendInt(wire.AppendInt(encoded, 4, claim.Token), 5, claim.Revision)
				encoded = wire.AppendBool(encoded, 8, true)
				applyEncoded()
				m.reclaimPeriodically(index)
			}
			m.requireQueues(fmt.Sprintf("jobs:%d,%d,%d", shape.itemCount, claimCount, shape.workerCount))
		})
	}
}

// BenchmarkManyItems reports how long one step blocks apply, with 1,000,000 items in one queue.
func BenchmarkManyItems(b *testing.B) {
	deleteHalf := func(m *testMachine) { m.applyRequest(buildDelete("q/items/", "q/items/05")) }
	for name, steps := range map[string][]func(*testMachine){
		"delete all":  {func(m *testMachine) { m.applyRequest(buildDelete("q/", "q0")) }},
		"delete half": {deleteHalf},
		"claim":       {deleteHalf, func(m *testMachine) { m.claimItem("q", 1) }},
		"sweep":       {deleteHalf, func(m *testMachine) { m.setLogTime(grantStepInterval) }},
		"capture":     {func(m *testMachine) { m.Capture() }},
		"restore":     {func(m *testMachine) { m.restoreCopy() }},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				m := newLockMachine(b)
				previousBytes := measureHeapBytes()
				m.submitItems("q", 1_000_000)
				b.ReportMetric(float64(measureHeapBytes()-previousBytes)/1e6, "bytes/item")
				for _, prepare := range steps[:len(steps)-1] {
					prepare(m)
				}
				b.StartTimer()
				steps[len(steps)-1](m)
			}
		})
	}
}
