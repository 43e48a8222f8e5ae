package driver

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/internal/bench/codec"
)

// maxSetupConcurrency bounds the unfinished setup tasks of one shard.
const maxSetupConcurrency = 128

// RunSetup runs getCount(shard) tasks on each shard, a bounded number at a time, and waits for
// them. start begins one, which calls finish once, in the same or a later callback. subject names the tasks.
func (r *Run) RunSetup(ctx context.Context, subject string, getCount func(*Shard) int, start func(shard *Shard, index int, finish func())) error {
	unfinishedCounts := make([]int, len(r.Shards))
	r.VisitShards(func(shard *Shard) {
		count, startedCount := getCount(shard), 0
		unfinishedCounts[shard.Index] = count
		finish := func() { unfinishedCounts[shard.Index]-- }
		var startTasks TimerFunc
		startTasks = func(time.Duration) {
			for ; startedCount < min(count, count-unfinishedCounts[shard.Index]+maxSetupConcurrency); startedCount++ {
				start(shard, startedCount, finish)
			}
			if startedCount < count {
				shard.ScheduleTimer(shard.Now+time.Millisecond, startTasks)
			}
		}
		startTasks(shard.Now)
	})
	return r.WaitForSetup(ctx, subject, func(shard *Shard) int { return unfinishedCounts[shard.Index] })
}

// SendUntilSuccess sends request again after each failure, and passes the first
// response and the time of its send to handleResponse. It gives up when isCanceled, which may be nil, returns true.
func (l *Link) SendUntilSuccess(method Method, request []byte, isCanceled func() bool, handleResponse func(response []byte, sendTime time.Duration)) {
	if isCanceled != nil && isCanceled() {
		return
	}
	sendTime := l.Shard.Now
	l.Send(&Call{Request: request}, method, CompleterFunc(func(response []byte, err error) {
		if err != nil {
			l.Shard.ScheduleRetry(TimerFunc(func(time.Duration) { l.SendUntilSuccess(method, request, isCanceled, handleResponse) }))
		} else if isCanceled == nil || !isCanceled() {
			handleResponse(response, sendTime)
		}
	}))
}

// RevokeLeases revokes leaseIDs, so that their expiry does not disturb a later run.
// A lease that cannot be revoked expires by itself, so failures are not counted.
func (r *Run) RevokeLeases(ctx context.Context, leaseIDs []int64) {
	const revokeConcurrency = 256
	ctx, cancel := context.WithTimeout(ctx, SetupTimeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(revokeConcurrency)
	for _, leaseID := range leaseIDs {
		group.Go(func() error {
			_, _ = r.Control.CallMethod(ctx, LeaseRevoke, codec.AppendLeaseID(nil, leaseID))
			return nil
		})
	}
	_ = group.Wait()
}

// CountFailure adds a non-nil err to the result, which is still worth reporting.
func (r *Run) CountFailure(err error) {
	if err != nil {
		shard := r.Shards[0]
		shard.RunFunction(func() { shard.CountError(err) })
	}
}

// ReadKeys reads all of keys in pages, checks them, and passes each to visit. Other processes may be writing.
func (r *Run) ReadKeys(ctx context.Context, keys *KeySet, visit func(index int, keyValue *codec.KeyValue)) error {
	const maxPageBytes = 4 << 20
	pageSize := max(1, maxPageBytes/(keys.GetValueSize(0)+len(keys.Prefix)))
	for first := 0; first < keys.Count; first += pageSize {
		count, minRevision := min(pageSize, keys.Count-first), r.ObservedRevision.Load()
		response, err := r.Control.ReadRange(ctx, codec.Range{Key: keys.AppendKey(nil, first), End: keys.AppendKey(nil, first+count)})
		if err != nil {
			return err
		}
		shard := r.Shards[0]
		shard.RunFunction(func() {
			shard.CheckReadRevision(response.Revision, minRevision)
			if keys.CheckConsecutiveKeys(shard, response.KeyValues, first, count, response.Revision, 0) {
				for offset := range response.KeyValues {
					visit(first+offset, &response.KeyValues[offset])
				}
			}
		})
	}
	return nil
}
