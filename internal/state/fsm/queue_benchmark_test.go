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

// jobGenerator builds the commands of jobs in one queue.
type jobGenerator struct {
	*testMachine
	name   []byte
	value  []byte
	random *rand.Rand
	id     []byte
	// commands is the latest series.
	commands [2 * jobsPerSeries][]byte
}

const (
	// jobsPerSeries is about the number in an entry at 25,000 jobs a second.
	jobsPerSeries = 16
	jobClaimCount = 100
)

// newJobGenerator returns a queue with jobClaimCount claims, and itemCount items or workerCount workers that wait.
func newJobGenerator(t testing.TB, itemCount, workerCount int) *jobGenerator {
	g := &jobGenerator{
		testMachine: buildLockMachine(t, lockShape{leaseCount: jobClaimCount + workerCount}),
		name:        []byte("jobs"),
		value:       make([]byte, 100),
		random:      rand.New(rand.NewPCG(1, 2)),
	}
	for range jobClaimCount + itemCount {
		g.commands[0] = g.appendSubmit(g.commands[0][:0])
		g.Apply(g.commands[0], nil)
	}
	for index := range jobClaimCount + workerCount {
		g.claimItem(string(g.name), getMixLeaseID(index))
	}
	return g
}

// appendSubmit appends the command that submits an item with an ID like those of the packages: a time, and random digits.
func (g *jobGenerator) appendSubmit(encoded []byte) []byte {
	const revisionsPerMillisecond = 200
	g.id = strconv.AppendInt(g.id[:0], 1<<44+g.store.GetRevision()/revisionsPerMillisecond, 16)
	g.id = strconv.AppendUint(g.id, g.random.Uint64(), 16)
	encoded = wire.AppendBytes(append(encoded, byte(command.KindSubmit), 0), 1, g.name)
	encoded, offset := wire.BeginMessage(encoded, 2)
	encoded = wire.EndMessage(wire.AppendBytes(wire.AppendBytes(encoded, 1, g.id), 2, g.value), offset)
	return wire.AppendInt(encoded, 5, g.store.GetRevision())
}

// buildSeries alternates submissions with completions of the oldest claims. It is valid until the next call.
func (g *jobGenerator) buildSeries() [][]byte {
	var buffer [jobsPerSeries]*workqueue.Entry
	for index, claim := range g.queues.PrefetchFirst(&g.burst, g.name, workqueue.StateClaimed, buffer[:]) {
		g.commands[2*index] = g.appendSubmit(g.commands[2*index][:0])
		leaseID := g.store.GetUncommitted(claim.GetWorkerKey()).Lease
		encoded := appendLockCommand(g.commands[2*index+1][:0], command.KindComplete, claim.GetWorkerKey(), leaseID)
		encoded = wire.AppendInt(wire.AppendInt(encoded, 4, claim.Token), 5, claim.Revision)
		g.commands[2*index+1] = wire.AppendBool(encoded, 8, true)
	}
	return g.commands[:]
}

// BenchmarkJob submits an item, and completes the oldest claim with claim_next, in prefetched series.
// Both commands build a response, as numbered writes do on every replica.
func BenchmarkJob(b *testing.B) {
	for _, shape := range []struct{ itemCount, workerCount int }{{100, 0}, {1_000_000, 0}, {0, 100}, {0, 60_000}} {
		b.Run(fmt.Sprintf("items=%d/workers=%d", shape.itemCount, shape.workerCount), func(b *testing.B) {
			g := newJobGenerator(b, shape.itemCount, shape.workerCount)
			requireSuccess := func(result *Result) {
				if result.Err != nil {
					b.Fatal(result.Err)
				}
			}
			runtime.GC()
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				if index%jobsPerSeries == 0 {
					for _, encoded := range g.buildSeries() {
						g.DecodeCommand(encoded)
					}
					g.PrefetchState()
					g.ApplyDecoded(g.GetDecodedCount(), requireSuccess)
				}
				g.reclaimPeriodically(index)
			}
			g.requireQueues(fmt.Sprintf("jobs:%d,%d,%d", shape.itemCount, jobClaimCount, shape.workerCount))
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
