package locks

import (
	"sync"
	"time"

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

// lockState is what the checks know about one lock.
type lockState struct {
	name string

	mutex sync.Mutex
	// holder is set from the arrival of a grant until just before its release is sent, so within the true tenure.
	holder      *contender
	lastGrant   grant
	waiterCount int
	releaseTime time.Duration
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
	lock     *lockState
	state    contenderState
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
	c.lock.mutex.Lock()
	c.lock.waiterCount++
	c.lock.mutex.Unlock()
	c.locker.startAcquire()
}

func (c *contender) handleGrant(granted grant) {
	shard := c.shard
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

// recordGrant checks granted against the lock's earlier grants, and makes c the holder.
func (c *contender) recordGrant(granted grant) {
	shard := c.shard
	lock := c.lock
	lock.mutex.Lock()
	defer lock.mutex.Unlock()
	lock.waiterCount--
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
	if lock.holder != nil && previous.isLeaseValid() {
		shard.ReportViolation(report.LockExclusion, "%q was granted while %q held the lock", granted.key, previous.key)
	}
	if granted.token <= previous.token {
		shard.ReportViolation(report.TokenOrder, "%q was granted with token %d after %q with token %d",
			granted.key, granted.token, previous.key, previous.token)
	}
	if lock.holder == nil && lock.releaseTime > c.startTime {
		shard.RecordLatency(report.Handover, lock.releaseTime, 1)
	}
	shard.RecordLatency(report.Lock, c.startTime, 1)
	lock.holder = c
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
	if c.lock.holder == c {
		c.lock.holder = nil
		c.lock.releaseTime = clock.ReadMonotonic()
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
	c.lock.mutex.Lock()
	c.lock.waiterCount--
	c.lock.mutex.Unlock()
	shard.ScheduleRetry(driver.TimerFunc(func(time.Duration) {
		if w.waitCtx.Err() == nil {
			c.startAcquire()
		}
	}))
}
