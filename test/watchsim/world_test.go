package watchsim

import (
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quorate/internal/service/watch"
	"quorate/internal/transport/rpc"
)

// maxSettleSteps converts a livelock into a failure.
const maxSettleSteps = 3_000_000

var traceSeed = maphash.MakeSeed()

// world owns time and all runnable work. It is the watch.Scheduler of every node.
type world struct {
	t      testing.TB
	seed   uint64
	random *rand.Rand
	limits watch.Limits
	now    time.Duration
	// tasks run in random order.
	tasks           []func()
	timers          []timer
	executorByQueue map[*rpc.FlushQueue]*executor
	timerExecutor   *executor

	model    *model
	replicas []*replica
	proxies  []*proxy
	nodes    []*node
	pipes    []*pipe
	// trace hashes every message, to show that a seed repeats.
	trace maphash.Hash
}

type timer struct {
	fireTime time.Duration
	task     func()
}

func newWorld(t testing.TB, seed uint64, limits watch.Limits) *world {
	w := &world{t: t, seed: seed, random: rand.New(rand.NewPCG(seed, 0)), limits: limits, now: time.Second, executorByQueue: map[*rpc.FlushQueue]*executor{}}
	w.trace.SetSeed(traceSeed)
	w.timerExecutor, w.model = w.newExecutor(), newModel()
	return w
}

func (w *world) reportViolation(promise, format string, arguments ...any) {
	w.t.Helper()
	w.t.Fatalf("seed %d: %s violated at %v: "+format, append([]any{w.seed, promise, w.now}, arguments...)...)
}

func (w *world) GetTime() time.Duration { return w.now }

func (w *world) GetExecutor(flushQueue *rpc.FlushQueue) watch.Executor {
	if owner := w.executorByQueue[flushQueue]; owner != nil {
		return owner
	}
	return w.timerExecutor
}

// executor stands for one poller.
type executor struct {
	world      *world
	flushQueue rpc.FlushQueue
}

func (w *world) newExecutor() *executor {
	e := &executor{world: w}
	w.executorByQueue[&e.flushQueue] = e
	return e
}

func (e *executor) bindTask(task func(*rpc.FlushQueue)) func() {
	return func() {
		task(&e.flushQueue)
		e.flushQueue.Flush()
	}
}

func (e *executor) postFunc(task func(*rpc.FlushQueue)) {
	e.world.tasks = append(e.world.tasks, e.bindTask(task))
}

func (e *executor) PostTask(_ *rpc.FlushQueue, task rpc.Flusher) { e.postFunc(task.RunFlush) }

func (e *executor) PostTaskAfter(delay time.Duration, task rpc.Flusher) {
	e.world.timers = append(e.world.timers, timer{e.world.now + delay, e.bindTask(task.RunFlush)})
}

// runTasks runs at most maxCount tasks, and reports whether others remain.
func (w *world) runTasks(maxCount int) bool {
	for ; maxCount > 0 && len(w.tasks) > 0; maxCount-- {
		index := w.random.IntN(len(w.tasks))
		task := w.tasks[index]
		w.tasks[index] = w.tasks[len(w.tasks)-1]
		w.tasks = w.tasks[:len(w.tasks)-1]
		task()
	}
	return len(w.tasks) > 0
}

func (w *world) advanceTime(elapsed time.Duration) {
	w.now += elapsed
	w.timers = slices.DeleteFunc(w.timers, func(due timer) bool {
		if due.fireTime <= w.now {
			w.tasks = append(w.tasks, due.task)
		}
		return due.fireTime <= w.now
	})
}

// runFor applies the whole log on the replicas that are not paused, and runs all work that becomes due within duration.
func (w *world) runFor(duration time.Duration) {
	w.t.Helper()
	for _, r := range w.replicas {
		r.applyEntries(len(w.model.log))
	}
	for endTime := w.now + duration; ; {
		if w.runTasks(maxSettleSteps) {
			w.reportViolation("termination", "work remains after %d steps", maxSettleSteps)
		}
		if w.now == endTime {
			return
		}
		nextTime := endTime
		for _, running := range w.timers {
			nextTime = min(nextTime, running.fireTime)
		}
		w.advanceTime(nextTime - w.now)
	}
}

// settleWork runs for longer than any pacing interval and the first retries.
func (w *world) settleWork() {
	w.t.Helper()
	w.runFor(100 * time.Millisecond)
}

func pickRandom[Element any](w *world, elements ...Element) Element {
	return elements[w.random.IntN(len(elements))]
}
