package locks

import (
	"maps"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/bench/codec"
	"quorate/internal/bench/driver"
	"quorate/internal/bench/report"
	"quorate/internal/platform/clock"
)

// locker makes one contender's calls. Its methods run as callbacks of the contender's shard, and do not block.
type locker interface {
	// startAcquire later calls handleGrant, or else handleExit if the contender has left its queue.
	startAcquire()
	// startRelease later calls handleExit.
	startRelease()
	// cancelWait makes a waiter leave its queue.
	cancelWait()
}

// grant is one tenure of a lock.
type grant struct {
	key   string
	token int64
	// isLeaseValid reports whether the holder may still rely on its lease. Any goroutine may call it.
	isLeaseValid func() bool
}

// waitQueue has the waiters of one lock, or with Config.TakesAny those of all.
type waitQueue struct {
	name string
	// capacity is the number of its contenders that can be granted at once.
	capacity    int
	waiterCount atomic.Int64
}

// lockState is what the checks know about one lock.
type lockState struct {
	name  string
	queue *waitQueue

	mutex sync.Mutex
	// A holder counts from the arrival of its grant until just before its release is sent, so within the true tenure.
	holders   map[*contender]grant
	lastGrant grant
	// releaseTimes has the releases that no grant has followed yet, oldest first.
	releaseTimes []time.Duration
}

type contenderState int

const (
	idle contenderState = iota
	waiting
	holding
	releasing
)

// contender is a loop of acquiring, holding and releasing. Its methods run as callbacks of its shard.
type contender struct {
	workload *workload
	shard    *driver.Shard
	locker   locker
	// With Config.TakesAny, only the queue of lock matters until the grant.
	lock  *lockState
	state contenderState
	// startTime is when the current acquisition or release began.
	startTime time.Duration
	// minRevision is the highest revision that was observed before the acquisition began.
	minRevision int64
}

func (c *contender) startAcquire() {
	w := c.workload
	if w.Skew > 0 {
		c.lock = &w.locks[w.lockZipf.DrawRank(c.shard.Random)]
	}
	c.state = waiting
	c.startTime = c.shard.Now
	c.minRevision = w.run.ObservedRevision.Load()
	c.lock.queue.waiterCount.Add(1)
	c.locker.startAcquire()
}

func (c *contender) handleGrant(granted grant) {
	shard := c.shard
	if c.workload.TakesAny {
		c.selectGrantedLock(granted.key)
	}
	c.recordGrant(granted)
	c.state = holding
	shard.AddCount(report.Requests, 1)
	shard.AddCount(report.Acquisitions, 1)
	switch hold := c.workload.HoldTime; {
	case c.workload.waitCtx.Err() != nil:
		c.startRelease()
	case !shard.IsLoading:
	case hold == 0:
		c.startRelease()
	default:
		shard.ScheduleTimer(shard.Now+hold, c)
	}
}

func (c *contender) selectGrantedLock(key string) {
	w := c.workload
	index, isValid := codec.ParseKey([]byte(path.Dir(key)), w.prefix)
	if !isValid || index >= len(w.locks) {
		c.shard.ReportViolation(report.WrongValue, "%q was granted, which is no lock of the set", key)
		return
	}
	c.lock = &w.locks[index]
}

// recordGrant checks granted against the lock's earlier grants, and makes c a holder.
func (c *contender) recordGrant(granted grant) {
	shard := c.shard
	w := c.workload
	lock := c.lock
	lock.mutex.Lock()
	defer lock.mutex.Unlock()
	lock.queue.waiterCount.Add(-1)
	if granted.token <= c.minRevision {
		shard.ReportViolation(report.ArrivalOrder, "%q has token %d, but it was requested after revision %d",
			granted.key, granted.token, c.minRevision)
	}
	shard.Run.ObservedRevision.StoreIfGreater(granted.token)
	// A grant that arrives after its lease may have ended can follow that of its successor.
	if !granted.isLeaseValid() {
		return
	}
	previous := lock.lastGrant
	if len(lock.holders) >= w.Capacity {
		maps.DeleteFunc(lock.holders, func(_ *contender, held grant) bool { return !held.isLeaseValid() })
	}
	if len(lock.holders) >= w.Capacity {
		shard.ReportViolation(report.LockExclusion, "%q was granted after %q, while %d others held the lock",
			granted.key, previous.key, len(lock.holders))
	}
	// The grants of a semaphore's slots reach their clients in any order.
	if w.Capacity == 1 && granted.token <= previous.token {
		shard.ReportViolation(report.TokenOrder, "%q was granted with token %d after %q with token %d",
			granted.key, granted.token, previous.key, previous.token)
	}
	if len(lock.releaseTimes) > 0 {
		// A lock of a set that stays free because no contender waits is still a delayed handover.
		if releaseTime := lock.releaseTimes[0]; releaseTime > c.startTime || w.TakesAny {
			shard.RecordLatency(report.Handover, releaseTime, 1)
		}
		lock.releaseTimes = slices.Delete(lock.releaseTimes, 0, 1)
	}
	shard.RecordLatency(report.Lock, c.startTime, 1)
	lock.holders[c] = granted
	lock.lastGrant = granted
}

// HandleTimer ends the hold time. After the load, holders keep their locks for the final checks.
func (c *contender) HandleTimer(time.Duration) {
	if c.shard.IsLoading && c.state == holding {
		c.startRelease()
	}
}

func (c *contender) startRelease() {
	c.state = releasing
	c.startTime = c.shard.Now
	c.lock.mutex.Lock()
	if _, isHolder := c.lock.holders[c]; isHolder {
		delete(c.lock.holders, c)
		c.lock.releaseTimes = append(c.lock.releaseTimes, clock.ReadMonotonic())
	}
	c.lock.mutex.Unlock()
	c.shard.AddOutstanding(1)
	c.locker.startRelease()
}

// handleExit follows a release, or an acquisition that failed or was canceled.
func (c *contender) handleExit() {
	shard := c.shard
	w := c.workload
	previousState := c.state
	c.state = idle
	if previousState == releasing {
		shard.AddOutstanding(-1)
		shard.AddCount(report.Releases, 1)
		shard.RecordRequest(report.Write, c.startTime)
		if shard.IsLoading && w.Rejoins {
			c.startAcquire()
		}
		return
	}
	c.lock.queue.waiterCount.Add(-1)
	shard.ScheduleRetry(driver.TimerFunc(func(time.Duration) {
		if w.waitCtx.Err() == nil {
			c.startAcquire()
		}
	}))
}
