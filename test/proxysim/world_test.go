package proxysim

import (
	"container/heap"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"testing"
	"time"

	"quorate/internal/kv"
	"quorate/internal/transport/reactor"
	"quorate/internal/transport/rpc"
)

// world is one run. All of it executes on one goroutine.
type world struct {
	t      *testing.T
	seed   uint64
	random *rand.Rand
	now    time.Duration
	events eventHeap
	// lastID numbers events, connections and clusters.
	lastID        uint64
	traceChecksum uint32

	cluster      *cluster
	racks, hosts []*proxyMachine
	// firstBackup precedes all sessions, so a cluster that is restored from it assigns their IDs again.
	firstBackup kv.Image
	history
}

type event struct {
	dueTime time.Duration
	id      uint64
	run     func()
}

type eventHeap []*event

func (h eventHeap) Len() int { return len(h) }
func (h eventHeap) Less(i, j int) bool {
	return h[i].dueTime < h[j].dueTime || (h[i].dueTime == h[j].dueTime && h[i].id < h[j].id)
}
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *eventHeap) Push(e any)   { *h = append(*h, e.(*event)) }

func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

func (w *world) allocateID() uint64 {
	w.lastID++
	return w.lastID
}

func (w *world) runAfter(delay time.Duration, run func()) {
	heap.Push(&w.events, &event{w.now + max(delay, 0), w.allocateID(), run})
}

func (w *world) advanceTime(duration time.Duration) {
	const maxSimultaneousEvents = 100_000
	endTime, simultaneousCount := w.now+duration, 0
	for len(w.events) > 0 && w.events[0].dueTime <= endTime {
		next := heap.Pop(&w.events).(*event)
		if simultaneousCount++; next.dueTime > w.now {
			w.now, simultaneousCount = next.dueTime, 0
		} else if simultaneousCount == maxSimultaneousEvents {
			w.reportViolation("liveness", "%d events ran without any time passing", simultaneousCount)
		}
		next.run()
	}
	w.now = endTime
}

func (w *world) drawDuration(maxDuration time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(maxDuration) + 1))
}

func (w *world) drawChance(percent int) bool { return w.random.IntN(100) < percent }

func pickRandom[T any](w *world, choices ...T) T { return choices[w.random.IntN(len(choices))] }

func (w *world) traceEvent(format string, arguments ...any) {
	line := fmt.Appendf(fmt.Appendf(nil, "%12v ", w.now), format, arguments...)
	if w.traceChecksum = crc32.Update(w.traceChecksum, crc32.IEEETable, line); *tracesRun {
		fmt.Printf("%s\n", line)
	}
}

func (w *world) reportViolation(checker, format string, arguments ...any) {
	w.t.Fatalf("seed %d: %s violated at %v: %s", w.seed, checker, w.now, fmt.Sprintf(format, arguments...))
}

// machine outlives its processes, and has the conditions of their connections.
type machine struct {
	world   *world
	address string
	// process is nil while none is running.
	process *process
	// delay is one way. bytesPerSecond applies until rateLimitEndTime.
	delay                              time.Duration
	lossPercent, bytesPerSecond        int
	partitionEndTime, rateLimitEndTime time.Duration
	// timePerKilobyte is the CPU time of its input.
	timePerKilobyte time.Duration
	// isPreviousRelease makes a replica state the protocol of release 0.4.
	isPreviousRelease bool
}

// process is one run of a replica, a proxy or a host's workers.
type process struct {
	*machine
	router       *rpc.Router
	pollers      []*poller
	sockets      []*socket
	pauseEndTime time.Duration
}

func (m *machine) startProcess(pollerCount int) *process {
	p := &process{machine: m, router: rpc.NewRouter()}
	for index := range pollerCount {
		added := &poller{process: p}
		added.flushQueue = (&reactor.Simulation{
			ShardIndex: index,
			ReadClock:  func() time.Duration { return m.world.now },
			PostTask: func(dueTime time.Duration, task rpc.Flusher) {
				m.world.runAfter(min(dueTime-m.world.now, time.Hour), func() { added.postTask(task.RunFlush) })
			},
		}).NewFlushQueue()
		p.pollers = append(p.pollers, added)
	}
	m.process = p
	return p
}

func (p *process) isRunning() bool { return p != nil && p.process == p }

func (m *machine) killProcess() {
	if m.process == nil {
		return
	}
	for len(m.process.sockets) > 0 {
		m.process.sockets[0].Close()
	}
	m.process = nil
}

// poller models reactor.Poller: an iteration runs the tasks, and then reads each ready socket to its end, in the order in which they became ready.
type poller struct {
	*process
	flushQueue   *rpc.FlushQueue
	tasks        []func(*rpc.FlushQueue)
	readySockets []*socket
	busyEndTime  time.Duration
	isScheduled  bool
}

func (p *poller) postTask(task func(*rpc.FlushQueue)) {
	p.tasks = append(p.tasks, task)
	p.scheduleIteration()
}

func (p *poller) scheduleIteration() {
	const maxWakeDelay = 200 * time.Microsecond
	if w := p.world; !p.isScheduled {
		p.isScheduled = true
		w.runAfter(max(p.pauseEndTime, p.busyEndTime, w.now)-w.now+w.drawDuration(maxWakeDelay), p.runIteration)
	}
}

func (p *poller) runIteration() {
	if p.isScheduled = false; !p.isRunning() {
		return
	}
	if p.world.now < p.pauseEndTime {
		p.scheduleIteration()
		return
	}
	tasks, sockets, byteCount := p.tasks, p.readySockets, 0
	p.tasks, p.readySockets = nil, nil
	for _, task := range tasks {
		task(p.flushQueue)
	}
	p.flushQueue.Flush()
	for _, s := range sockets {
		byteCount += s.readFrames(p.flushQueue)
	}
	p.flushQueue.Flush()
	p.busyEndTime = p.world.now + p.timePerKilobyte*time.Duration(byteCount)/1000
}
