package proxy

import (
	"cmp"
	"context"
	"strconv"
	"sync"

	"quorate/internal/transport/rpc"
)

// maxSeparateCallsPerWorker keeps one worker from holding the whole output budget. Further calls wait.
const maxSeparateCallsPerWorker = 16

// getWorkerBucket identifies the connection on which a separate or relayed call reached its first proxy.
// Such a call lasts as long as its worker likes, so the workers of one host must not share a limit.
func getWorkerBucket(info rpc.CallInfo) uint64 {
	// The odd factor keeps the consecutive IDs of two tiers apart.
	const factor = 2531
	// Parsing an empty string would allocate an error.
	downstreamBucket, _ := strconv.ParseUint(cmp.Or(info.GetMetadata(separateMetadataKey), "0"), 10, 64)
	return (info.GetConnectionID()*factor + downstreamBucket) % clientBucketCount
}

type semaphore chan struct{}

func (s semaphore) acquireSlot(ctx context.Context) error {
	select {
	case s <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// separateCallSlots limits the separate calls of each worker.
type separateCallSlots struct {
	// furtherCalls is shared by all calls except each worker's first, for which it leaves half of the output budget.
	furtherCalls semaphore

	mutex         sync.Mutex
	callsByBucket map[uint64]semaphore
}

func newSeparateCallSlots(budgetBytes int) *separateCallSlots {
	return &separateCallSlots{furtherCalls: make(semaphore, max(budgetBytes/2/separateCallBytes, 1)), callsByBucket: map[uint64]semaphore{}}
}

func (c *separateCallSlots) getSemaphore(bucket uint64) semaphore {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.callsByBucket[bucket] == nil {
		c.callsByBucket[bucket] = make(semaphore, maxSeparateCallsPerWorker)
	}
	return c.callsByBucket[bucket]
}

func (c *separateCallSlots) acquireSlots(ctx context.Context, info rpc.CallInfo) (releaseSlots func(), err error) {
	ownCalls := c.getSemaphore(getWorkerBucket(info))
	if err := ownCalls.acquireSlot(ctx); err != nil {
		return nil, err
	}
	if len(ownCalls) == 1 {
		return func() { <-ownCalls }, nil
	}
	if err := c.furtherCalls.acquireSlot(ctx); err != nil {
		<-ownCalls
		return nil, err
	}
	return func() { <-ownCalls; <-c.furtherCalls }, nil
}
