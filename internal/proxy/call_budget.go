package proxy

import "sync/atomic"

const (
	// The cost of an unanswered call is 1, and 1 more for each bytesPerCost of its request.
	bytesPerCost = 1 << 10
	// maxClientCost bounds the requests of one client that those of another can queue behind.
	maxClientCost = 16384
	// capacityPerCore absorbs the calls that arrive during an election: 1.5 s of 130,000 a second.
	capacityPerCore = 196608
	// clientBucketCount is large enough that a light client rarely shares the account of a heavy one.
	clientBucketCount = 4096
)

// callBudget bounds the unanswered calls. Past its capacity it admits only the clients that are
// below an equal share of that capacity, so the heaviest are refused first. The total stays below twice the capacity.
type callBudget struct {
	capacity                     int64
	totalCost, activeClientCount atomic.Int64
	clientCosts                  [clientBucketCount]atomic.Int32
}

// reserveCall reports whether a call is admitted. If so, releaseCall must follow with the same arguments.
func (b *callBudget) reserveCall(clientID uint64, requestBytes int) bool {
	cost := 1 + int64(requestBytes/bytesPerCost)
	clientCost, totalCost := b.addCost(clientID, cost)
	if clientCost <= maxClientCost && (totalCost <= b.capacity ||
		(totalCost <= 2*b.capacity && (clientCost-cost)*b.activeClientCount.Load() < b.capacity)) {
		return true
	}
	b.addCost(clientID, -cost)
	return false
}

func (b *callBudget) releaseCall(clientID uint64, requestBytes int) {
	b.addCost(clientID, -1-int64(requestBytes/bytesPerCost))
}

func (b *callBudget) addCost(clientID uint64, cost int64) (clientCost, totalCost int64) {
	clientCost = int64(b.clientCosts[clientID%clientBucketCount].Add(int32(cost)))
	switch clientCost {
	case cost:
		b.activeClientCount.Add(1)
	case 0:
		b.activeClientCount.Add(-1)
	}
	return clientCost, b.totalCost.Add(cost)
}
