package driver

import (
	"container/heap"
	"math/rand/v2"
	"sync"
	"time"

	"quorate/internal/bench/codec"
	"quorate/internal/bench/report"
	"quorate/internal/platform/clock"
	"quorate/internal/transport/rpc"
)

// Shard is an independent part of the load: connections, timers, a random
// source and a recorder under one mutex. Every callback of a workload runs with
// that mutex held; other goroutines use RunFunction.
type Shard struct {
	Index int
	Run   *Run
	// Now is the monotonic time at which the current callback began.
	Now    time.Duration
	Random *rand.Rand
	// IsLoading is true from the start of the warm-up to the end of the measurement.
	IsLoading bool
	// Buffer and Response are scratch space, valid within one callback.
	Buffer   []byte
	Response codec.Response

	mutex      sync.Mutex
	flushQueue *rpc.FlushQueue
	poller     poller
	recorder   *report.Recorder
	timers     timerHeap
	arrivals   arrivalProcess
	puts       Pool[putRequest]
	keyBuffer  []byte
	// messageParts is the argument of a stream's Send, which would otherwise be allocated.
	messageParts [1][]byte
	// outstandingCount counts unanswered calls and the work added by AddOutstanding.
	outstandingCount int
	// loadEndTime is 0 until the measurement has ended.
	loadEndTime time.Duration
	// lastWriteTime throttles this shard's updates of the run's write gap.
	lastWriteTime time.Duration
	// sentTimes holds the scheduled times of the arrivals whose send lag is not yet recorded.
	sentTimes []time.Duration
	// outcomes begins at outcomeStartTime, which is 0 unless the workload counts bad seconds.
	outcomes         report.Outcomes
	outcomeStartTime time.Duration
}

// Timer is work that a shard runs at a scheduled time.
type Timer interface {
	HandleTimer(scheduledTime time.Duration)
}

// TimerFunc adapts a function to Timer.
type TimerFunc func(scheduledTime time.Duration)

// HandleTimer calls f.
func (f TimerFunc) HandleTimer(scheduledTime time.Duration) { f(scheduledTime) }

// arrivalProcess is a Poisson process. Its times depend only on its own random
// source, so a seed fixes the schedule whatever the server does.
type arrivalProcess struct {
	send           func(scheduledTime time.Duration, random *rand.Rand)
	random         *rand.Rand
	meanInterval   float64
	nextTime       time.Duration
	maxOutstanding int
}

// RunFunction runs function as a callback of the shard, and sends what it queued.
func (s *Shard) RunFunction(function func()) {
	var flushQueue rpc.FlushQueue
	s.lockShard(&flushQueue)
	function()
	s.unlockShard()
	flushQueue.Flush()
}

func (s *Shard) lockShard(flushQueue *rpc.FlushQueue) {
	s.mutex.Lock()
	s.flushQueue, s.Now = flushQueue, clock.ReadMonotonic()
}

func (s *Shard) unlockShard() {
	s.mutex.Unlock()
}

// ScheduleTimer runs timer at dueTime. A timer cannot be canceled: it checks its own state.
func (s *Shard) ScheduleTimer(dueTime time.Duration, timer Timer) {
	s.timers = append(s.timers, scheduledTimer{dueTime, timer})
	heap.Fix(&s.timers, len(s.timers)-1)
}

// StartArrivals calls send at exponentially distributed intervals, ratePerSecond
// times a second on average, until the load ends. send must draw every choice from random.
func (s *Shard) StartArrivals(ratePerSecond float64, send func(scheduledTime time.Duration, random *rand.Rand)) {
	if ratePerSecond <= 0 {
		return
	}
	const minOutstandingLimit = 1000
	maxOutstanding := max(minOutstandingLimit, int(2*ratePerSecond))
	if limit := s.Run.Options.MaxOutstanding; limit > 0 {
		maxOutstanding = max(1, limit/len(s.Run.Shards))
	}
	s.arrivals = arrivalProcess{
		send: send, random: s.Run.newRandom(s.Index, arrivalStream), nextTime: s.Now,
		meanInterval: float64(time.Second) / ratePerSecond, maxOutstanding: maxOutstanding,
	}
	s.arrivals.drawNextArrival()
}

func (a *arrivalProcess) drawNextArrival() {
	a.nextTime += time.Duration(a.random.ExpFloat64() * a.meanInterval)
}

// AddOutstanding changes the amount of work that the drain waits for.
func (s *Shard) AddOutstanding(delta int) {
	s.outstandingCount += delta
}

// AddCount increases counter.
func (s *Shard) AddCount(counter report.Counter, count int64) {
	s.recorder.Counters[counter] += count
}

// RecordLatency records count samples of the time since startTime.
func (s *Shard) RecordLatency(kind report.Latency, startTime time.Duration, count int64) {
	s.recorder.RecordLatency(kind, s.Now-startTime, count)
}

// RecordRequest counts a successful request of kind Read, Write, Lock or Renewal.
func (s *Shard) RecordRequest(kind report.Latency, scheduledTime time.Duration) {
	// Renewals continue during the final checks, on idle servers, and would lower the percentiles.
	if s.loadEndTime != 0 && scheduledTime > s.loadEndTime {
		return
	}
	s.recorder.Counters[report.Requests]++
	s.recordOutcome(scheduledTime, false)
	s.RecordLatency(kind, scheduledTime, 1)
	if kind == report.Lock || kind == report.Renewal {
		s.RecordLatency(report.Write, scheduledTime, 1)
	}
	// etcd acknowledges renewals without a commit, so they do not end a write gap.
	if (kind == report.Write || kind == report.Lock) && s.Now-s.lastWriteTime >= writeGapResolution {
		s.lastWriteTime = s.Now
		s.Run.writeGaps.recordWrite(s.Now)
	}
}

type scheduledTimer struct {
	dueTime time.Duration
	timer   Timer
}

// timerHeap is changed only through heap.Fix, because Push and Pop allocate an interface value.
type timerHeap []scheduledTimer

func (h *timerHeap) Len() int           { return len(*h) }
func (h *timerHeap) Less(i, j int) bool { return (*h)[i].dueTime < (*h)[j].dueTime }
func (h *timerHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *timerHeap) Push(any)           { panic("timerHeap.Push is unused") }
func (h *timerHeap) Pop() any           { panic("timerHeap.Pop is unused") }

func (h *timerHeap) removeFirst() scheduledTimer {
	first, lastIndex := (*h)[0], len(*h)-1
	(*h)[0], (*h)[lastIndex] = (*h)[lastIndex], scheduledTimer{}
	*h = (*h)[:lastIndex]
	heap.Fix(h, 0)
	return first
}
