package proxy

import (
	"sync"

	"quorate/internal/platform/budget"
)

// maxUnqueuedCost is the limit of a callLimit for each core. One client can use a quarter of it.
const maxUnqueuedCost = 64 << 10

// callLimit bounds unanswered calls that use no window: renewals, which never wait, and dedicated streams, which last as long as their clients like.
type callLimit struct {
	mutex           sync.Mutex
	shares          budget.Shares
	limit, usedCost int
}

// reserveCost reports whether a call is admitted. If so, releaseCost must follow with the same arguments.
func (c *callLimit) reserveCost(client budget.ClientPath, cost int) (isReserved bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isReserved = c.shares.TryAcquire(client, cost, c.limit-c.usedCost, c.limit); isReserved {
		c.usedCost += cost
	}
	return isReserved
}

func (c *callLimit) releaseCost(client budget.ClientPath, cost int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.shares.Release(client, cost)
	c.usedCost -= cost
}
