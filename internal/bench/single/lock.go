package single

import (
	"bytes"
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/bench/codec"
	"quorate/internal/bench/driver"
	"quorate/internal/bench/report"
)

// lockOperation has every client call Lock and then Unlock on one name. The
// lock latency includes the wait in the queue, and acquisitions are the throughput.
type lockOperation struct {
	clientLeases
	mutex sync.Mutex
	// tenures is in the order in which the Lock responses arrived.
	tenures []*tenure
}

// tenure holds the header revisions of a Lock response and of its Unlock response.
type tenure struct {
	lockRevision int64
	// unlockRevision is 0 if it is unknown.
	unlockRevision atomic.Int64
}

var lockName = []byte(singlePrefix + "lock")

func (o *lockOperation) prepareRun(ctx context.Context, w *workload) error {
	return o.grantLeases(ctx, w)
}

func (o *lockOperation) sendRequest(c *client, scheduledTime time.Duration, _ *rand.Rand) {
	shard, link := c.shard, c.link
	// Lock is idempotent for one lease, and so is Unlock. A client that gave up would block the queue.
	request := codec.AppendLock(nil, lockName, o.leaseIDs[shard.Index][c.index])
	link.SendUntilSuccess(driver.Lock, request, nil, func(message []byte, _ time.Duration) {
		if !shard.CheckDecoding(shard.Response.DecodeLock(message)) {
			return
		}
		if !bytes.HasPrefix(shard.Response.LockKey, lockName) {
			shard.ReportViolation(report.WrongValue, "Lock of %q returned key %q", lockName, shard.Response.LockKey)
		}
		shard.RecordRequest(report.Lock, scheduledTime)
		shard.AddCount(report.Acquisitions, 1)
		current, unlockTime := o.addTenure(shard.Response.Revision), shard.Now
		link.SendUntilSuccess(driver.Unlock, codec.AppendUnlock(nil, shard.Response.LockKey), nil, func(message []byte, sendTime time.Duration) {
			shard.RecordRequest(report.Write, unlockTime)
			// After a retry, the header may be later than the deletion.
			if shard.CheckDecoding(shard.Response.DecodeHeader(message)) && sendTime == unlockTime {
				current.unlockRevision.Store(shard.Response.Revision)
			}
			c.CompleteCall(nil, nil)
		})
	})
}

func (o *lockOperation) addTenure(lockRevision int64) *tenure {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.tenures = append(o.tenures, &tenure{lockRevision: lockRevision})
	return o.tenures[len(o.tenures)-1]
}

// finishRun checks the order of the tenures. If no Lock returns before the previous
// holder's Unlock has committed, both revisions grow from each tenure to the next.
func (o *lockOperation) finishRun(ctx context.Context, w *workload) error {
	o.mutex.Lock()
	tenures := o.tenures
	o.mutex.Unlock()
	var lastLockRevision, lastUnlockRevision int64
	for _, current := range tenures {
		unlockRevision := current.unlockRevision.Load()
		if current.lockRevision <= lastLockRevision {
			w.run.Findings.ReportViolation(report.Fencing, "Lock returned revision %d after %d", current.lockRevision, lastLockRevision)
		}
		if unlockRevision != 0 && unlockRevision <= lastUnlockRevision {
			w.run.Findings.ReportViolation(report.LockExclusion, "a holder unlocked at revision %d, its predecessor at %d", unlockRevision, lastUnlockRevision)
		}
		lastLockRevision, lastUnlockRevision = current.lockRevision, max(lastUnlockRevision, unlockRevision)
	}
	return o.clientLeases.finishRun(ctx, w)
}
