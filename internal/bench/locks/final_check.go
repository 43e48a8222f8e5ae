package locks

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"path"
	"slices"

	"quorate/internal/bench/codec"
	"quorate/internal/bench/driver"
	"quorate/internal/bench/report"
)

// checkHolders waits until each lock with a waiter has all its holders. No holder releases any more, so
// a lock that stays free has lost a grant, and the holders' keys must be the oldest of their queue.
func (w *workload) checkHolders(ctx context.Context) error {
	var freeName string
	freeCount := w.waitUntilZero(ctx, w.run.Options.DrainTimeout, func() (count int) {
		for index := range w.locks {
			lock := &w.locks[index]
			lock.mutex.Lock()
			if len(lock.holders) < w.Capacity && lock.queue.waiterCount.Load() > 0 {
				freeName = lock.name
				count++
			}
			lock.mutex.Unlock()
		}
		return count
	})
	if freeCount > 0 {
		w.run.Findings.ReportViolation(report.OrphanedLock,
			"%d locks, such as %q, had waiters but no holder for a free slot for %v",
			freeCount, freeName, w.run.Options.DrainTimeout)
	}

	held := make([][]grant, len(w.locks))
	for index := range w.locks {
		lock := &w.locks[index]
		lock.mutex.Lock()
		held[index] = slices.Collect(maps.Values(lock.holders))
		lock.mutex.Unlock()
	}
	positions, err := w.readPositions(ctx)
	if err != nil {
		return err
	}
	for index, grants := range held {
		queue := w.locks[index].queue
		for _, granted := range grants {
			checkPosition := func(key string, capacity int) {
				if position := positions[key]; (position == 0 || position > capacity) && granted.isLeaseValid() {
					w.run.Findings.ReportViolation(report.ArrivalOrder,
						"%q is granted, but is not among the %d oldest contenders of its name", key, capacity)
				}
			}
			checkPosition(granted.key, w.Capacity)
			if w.TakesAny {
				checkPosition(path.Join(queue.name, path.Base(granted.key)), queue.capacity)
			}
		}
	}
	return nil
}

// readPositions returns the position of each key among the contenders of its name. That of the oldest is 1.
func (w *workload) readPositions(ctx context.Context) (map[string]int, error) {
	response, err := w.run.Control.ReadRange(ctx, codec.NewPrefixRange(w.prefix))
	if err != nil {
		return nil, err
	}
	slices.SortFunc(response.KeyValues, func(left, right codec.KeyValue) int {
		return cmp.Compare(left.CreateRevision, right.CreateRevision)
	})
	positions := map[string]int{}
	lengths := map[string]int{}
	for _, keyValue := range response.KeyValues {
		key := string(keyValue.Key)
		lengths[path.Dir(key)]++
		positions[key] = lengths[path.Dir(key)]
	}
	return positions, nil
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
	visitByShard(w.population, w.contenders, func(c *contender) {
		if c.state == state {
			leave(c)
		}
	})
	holderCounts := make([]int, len(w.run.Shards))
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
	holderCount := 0
	for _, count := range holderCounts {
		holderCount += count
	}
	return w.checkKeyCount(ctx, codec.NewPrefixRange(w.prefix), w.countHolderKeys(holderCount))
}
