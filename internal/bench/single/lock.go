package single

import (
	"bytes"
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"quorate/internal/bench/codec"
	"quorate/internal/bench/driver"
	"quorate/internal/bench/report"
)

// lockOperation has every client call Lock and then Unlock on one name. The
// lock latency includes the wait in the queue, and acquisitions are the throughput.
type lockOperation struct {
	clientLeases
	// tenures is indexed by shard.
	tenures [][]tenure
}

// tenure holds the header revisions of a Lock response and of its Unlock response.
type tenure struct {
	lockRevision, unlockRevision int64
}

var lockName = []byte(singlePrefix + "lock")

func (o *lockOperation) prepare(ctx context.Context, w *workload) error {
	o.tenures = make([][]tenure, len(w.clients))
	return o.grantLeases(ctx, w)
}

func (o *lockOperation) send(c *client, scheduledTime time.Duration, _ *rand.Rand) {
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
		lockRevision, unlockTime := shard.Response.Revision, shard.Now
		link.SendUntilSuccess(driver.Unlock, codec.AppendUnlock(nil, shard.Response.LockKey), nil, func(message []byte, sendTime time.Duration) {
			shard.RecordRequest(report.Write, unlockTime)
			// After a retry, the header may be later than the deletion.
			if shard.CheckDecoding(shard.Response.DecodeHeader(message)) && sendTime == unlockTime {
				o.tenures[shard.Index] = append(o.tenures[shard.Index], tenure{lockRevision, shard.Response.Revision})
			}
			c.CompleteCall(nil, nil)
		})
	})
}

// finish checks that the tenures are disjoint.
func (o *lockOperation) finish(ctx context.Context, w *workload) error {
	var tenures []tenure
	w.run.VisitShards(func(shard *driver.Shard) { tenures = append(tenures, o.tenures[shard.Index]...) })
	slices.SortFunc(tenures, func(a, b tenure) int { return cmp.Compare(a.unlockRevision, b.unlockRevision) })
	var previous tenure
	for _, current := range tenures {
		if current.lockRevision < previous.unlockRevision || current.unlockRevision <= current.lockRevision {
			w.run.Findings.ReportViolation(report.LockExclusion, "the lock was held during revisions %v and %v", previous, current)
		}
		previous = current
	}
	return o.clientLeases.finish(ctx, w)
}
