package auth

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/platform/budget"
	"quorate/internal/platform/clock"
	"quorate/internal/platform/cores"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

const (
	maxQueuedHashes  = 4096
	hashSlotsPerCore = 0.25
	// One slot of every oldestWaiterInterval goes to the oldest waiter, whatever its attempt counts.
	oldestWaiterInterval = 8
	// The attempt counts are cleared after attemptCountLifetime, or when there are maxAttemptCounts.
	attemptCountLifetime = 10 * time.Minute
	maxAttemptCounts     = 1 << 16
)

// attemptSource identifies the origin of password attempts by one of its fields, or by a connection and the host that it reports.
type attemptSource struct {
	clients    budget.ClientGroup
	host       string
	userDigest [sha256.Size]byte
}

// hashQueue runs bcrypt on a bounded number of cores. The next core goes to the caller whose connections and hosts, also behind proxies, have the
// fewest failed or waiting attempts, and whose user has the fewest failed ones. So wrong passwords do not delay correct ones.
type hashQueue struct {
	mutex                    sync.Mutex
	slotCount, freeSlotCount int
	// waiters is in arrival order.
	waiters        []*hashWaiter
	attemptCounts  map[attemptSource]*int
	clearTime      time.Duration
	selectionCount int
}

func (q *hashQueue) countDisabledSlots() int {
	return cores.CountDisabledSlots(q.slotCount, hashSlotsPerCore, 1)
}

type hashWaiter struct {
	attemptCounts [budget.PathLength + 2]*int
	// userFailureCount omits waiting attempts, or the workers of one user would rank below each invented name.
	userFailureCount *int
	// outcome receives nil with a slot, or the reason for an eviction.
	outcome chan error
}

func (w *hashWaiter) addAttempts(delta int) {
	for _, count := range w.attemptCounts {
		*count += delta
	}
}

func compareHashWaiters(first, second *hashWaiter) (difference int) {
	for index, count := range first.attemptCounts {
		difference += *count - *second.attemptCounts[index]
	}
	return difference + *first.userFailureCount - *second.userFailureCount
}

// runQueued returns the result of work, or an error without running it. An error of work or an eviction counts as a failed attempt.
func (q *hashQueue) runQueued(ctx context.Context, user string, work func() error) (err error) {
	waiter := q.enqueueWaiter(rpc.GetCallInfo(ctx), user)
	defer context.AfterFunc(ctx, func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		if slices.Contains(q.waiters, waiter) {
			waiter.addAttempts(-1)
			q.removeWaiterLocked(waiter, ctx.Err())
		}
	})()
	if err := <-waiter.outcome; err != nil {
		return err
	}
	err = work()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if err == nil {
		waiter.addAttempts(-1)
	} else {
		*waiter.userFailureCount++
	}
	if len(q.waiters) == 0 || q.freeSlotCount < q.countDisabledSlots() {
		q.freeSlotCount++
	} else {
		q.removeWaiterLocked(q.selectWaiterLocked(), nil)
	}
	return err
}

// selectWaiterLocked alternates between the oldest and the newest of equal waiters. A
// new caller therefore does not wait for a burst of others that have yet to fail, and none starves.
func (q *hashQueue) selectWaiterLocked() *hashWaiter {
	q.selectionCount++
	selected, prefersNewest := q.waiters[0], q.selectionCount%2 == 1
	if q.selectionCount%oldestWaiterInterval == 0 {
		return selected
	}
	for _, waiter := range q.waiters {
		if difference := compareHashWaiters(waiter, selected); difference < 0 || (difference == 0 && prefersNewest) {
			selected = waiter
		}
	}
	return selected
}

func (q *hashQueue) enqueueWaiter(info rpc.CallInfo, user string) *hashWaiter {
	path, userDigest := rpc.GetClientPath(info), sha256.Sum256([]byte(user))
	// A sender can report any origin, so that counts only among its own clients.
	sources := []attemptSource{{host: info.GetRemoteHost()}, {clients: path.GetGroup(0), host: "origin " + wire.GetOriginHost(info)}}
	for level := range path {
		sources = append(sources, attemptSource{clients: path.GetGroup(level)})
	}
	waiter := &hashWaiter{outcome: make(chan error, 1)}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if now := clock.ReadMonotonic(); now >= q.clearTime || len(q.attemptCounts) >= maxAttemptCounts {
		q.attemptCounts, q.clearTime = map[attemptSource]*int{}, now+attemptCountLifetime
	}
	findCount := func(source attemptSource) *int {
		if q.attemptCounts[source] == nil {
			q.attemptCounts[source] = new(int)
		}
		return q.attemptCounts[source]
	}
	for index, source := range sources {
		waiter.attemptCounts[index] = findCount(source)
	}
	waiter.userFailureCount = findCount(attemptSource{userDigest: userDigest})
	waiter.addAttempts(1)
	if q.waiters = append(q.waiters, waiter); q.freeSlotCount > q.countDisabledSlots() {
		q.freeSlotCount--
		q.removeWaiterLocked(waiter, nil)
	} else if len(q.waiters) > maxQueuedHashes {
		q.removeWaiterLocked(slices.MaxFunc(q.waiters, compareHashWaiters), rpctypes.ErrGRPCRequestTooManyRequests)
	}
	return waiter
}

// removeWaiterLocked does nothing if waiter already has an outcome.
func (q *hashQueue) removeWaiterLocked(waiter *hashWaiter, outcome error) {
	if index := slices.Index(q.waiters, waiter); index >= 0 {
		q.waiters = slices.Delete(q.waiters, index, index+1)
		waiter.outcome <- outcome
	}
}
