package locks

import (
	"context"
	"fmt"

	"quorate/internal/bench/codec"
	"quorate/internal/bench/driver"
	"quorate/internal/bench/report"
	"quorate/internal/platform/clock"
)

// checkHolders waits until each lock with a waiter has a holder. No holder releases any more, so
// a lock that stays free has lost a grant, and each holder's key must be the oldest of its lock.
func (w *workload) checkHolders(ctx context.Context) error {
	var freeName string
	freeCount := w.run.WaitUntilZero(ctx, w.run.Options.DrainTimeout, func(shard *driver.Shard) (count int) {
		for index := shard.Index; index < len(w.locks); index += len(w.run.Shards) {
			lock := &w.locks[index]
			lock.mutex.Lock()
			if lock.holder == nil && lock.waiterCount > 0 {
				freeName = lock.name
				count++
			}
			lock.mutex.Unlock()
		}
		return count
	})
	if freeCount > 0 {
		w.run.Findings.ReportViolation(report.OrphanedLock, "%d locks, such as %q, had waiters but no holder for %v",
			freeCount, freeName, w.run.Options.DrainTimeout)
	}

	held := map[string]grant{}
	for index := range w.locks {
		lock := &w.locks[index]
		lock.mutex.Lock()
		if lock.holder != nil {
			held[lock.name] = lock.lastGrant
		}
		lock.mutex.Unlock()
	}
	oldest, err := w.readOldestContenders(ctx)
	if err != nil {
		return err
	}
	for name, granted := range held {
		if first := oldest[name]; string(first.Key) != granted.key && granted.isLeaseValid() {
			w.run.Findings.ReportViolation(report.ArrivalOrder, "%q holds its lock, but the oldest contender is %q",
				granted.key, first.Key)
		}
	}
	return nil
}

// readOldestContenders returns, by the name of each lock, its key with the lowest create revision.
func (w *workload) readOldestContenders(ctx context.Context) (map[string]codec.KeyValue, error) {
	response, err := w.run.Control.ReadRange(ctx, codec.NewPrefixRange(w.prefix))
	if err != nil {
		return nil, err
	}
	nameLength := len(w.prefix) + codec.IndexDigits
	oldest := map[string]codec.KeyValue{}
	for _, keyValue := range response.KeyValues {
		if len(keyValue.Key) <= nameLength {
			continue
		}
		name := string(keyValue.Key[:nameLength])
		if first, exists := oldest[name]; !exists || keyValue.CreateRevision < first.CreateRevision {
			oldest[name] = keyValue
		}
	}
	return oldest, nil
}

// leaveQueues cancels the waiters and then releases the holders. Their leases are still renewed, so a key that
// remains would block its lock for as long as its client runs. The holders stay until the waiters' keys are deleted:
// a Lock call whose success crosses its cancellation rightly keeps its key.
func (w *workload) leaveQueues(ctx context.Context) error {
	if err := w.removeContenders(ctx, waiting, func(c *contender) { c.locker.cancelWait() }); err != nil {
		return err
	}
	return w.removeContenders(ctx, holding, (*contender).startRelease)
}

// removeContenders calls leave for each contender in state, and checks that only the keys of holders remain.
func (w *workload) removeContenders(ctx context.Context, state contenderState, leave func(*contender)) error {
	w.visitContenders(func(c *contender) {
		if c.state == state {
			leave(c)
		}
	})
	holderCounts := make([]int64, len(w.run.Shards))
	busyCount := w.run.WaitUntilZero(ctx, w.run.Options.DrainTimeout, func(shard *driver.Shard) (count int) {
		holderCounts[shard.Index] = 0
		for _, c := range w.contenders[shard.Index] {
			switch c.state {
			case waiting, releasing:
				count++
			case holding:
				holderCounts[shard.Index]++
			}
		}
		return count
	})
	if busyCount > 0 {
		return fmt.Errorf("%d contenders did not leave their queues within the drain timeout", busyCount)
	}
	var holderCount int64
	for _, count := range holderCounts {
		holderCount += count
	}
	return w.checkKeyCount(ctx, holderCount)
}

// checkKeyCount waits while the count falls, because the Lock service deletes a key after its canceled call has ended.
func (w *workload) checkKeyCount(ctx context.Context, holderCount int64) error {
	previousCount := int64(0)
	progressTime := clock.ReadMonotonic()
	for {
		response, err := w.countKeys(ctx)
		if err != nil || response.Count <= holderCount {
			return err
		}
		if response.Count != previousCount {
			previousCount = response.Count
			progressTime = clock.ReadMonotonic()
		} else if clock.ReadMonotonic()-progressTime > w.run.Options.DrainTimeout {
			w.run.Findings.ReportViolation(report.OrphanedLock, "%d keys under %q remain after their contenders left",
				response.Count-holderCount, w.prefix)
			return nil
		}
		clock.SleepUnlessDone(ctx, countInterval)
	}
}

func (w *workload) countKeys(ctx context.Context) (*codec.Response, error) {
	message, err := w.run.Control.CallMethod(ctx, driver.Range, codec.AppendCount(nil, codec.NewPrefixRange(w.prefix)))
	if err != nil {
		return nil, fmt.Errorf("count the keys under %q: %w", w.prefix, err)
	}
	response := &codec.Response{}
	if err := response.DecodeRange(message); err != nil {
		return nil, err
	}
	w.run.ObservedRevision.StoreIfGreater(response.Revision)
	return response, nil
}
