package watch

import (
	"fmt"
	"sync"
	"time"
)

// Limits holds the sizes that tests reduce to reach every code path with little data.
type Limits struct {
	// PageBytes bounds a page of more than one event, and FragmentBytes such a fragment.
	PageBytes, FragmentBytes int
	// BufferBytes bounds the unsent live events of one group or feed, and RoundBytes those of a shard.
	// A scan stops at the next revision before a quarter of BufferBytes is used, which is what a stream accepts
	// at once, or at an eighth of RoundBytes. An event that does not fit is a gap.
	BufferBytes, RoundBytes int
	// HeldBytes bounds the bytes that a shard keeps for streams that are full, and separately a replica's cache of pages.
	HeldBytes int
	// OverrunBytes is the size up to which a response is queued whole although it exceeds the stream's window.
	OverrunBytes int
	// QuantumCost bounds each kind of work between two polls of an unloaded poller. Its unit is one small send, about 0.5 µs.
	QuantumCost int
	// MatchCount bounds the groups of Watch streams that one event matches. More are moved to catch-up, where streams are served round-robin.
	MatchCount int
	// FeedOverlapCount bounds the intervals of one feed that an event matches in the shard's index; see feedIndex.
	FeedOverlapCount int
	// A watch counts once, and once more for each watchUnitBytes of its range and token.
	WatchesPerConnection, WatchesPerProxy, WatchesPerProcess int
}

// GetDefaultLimits returns the Limits for a process whose output budget is budgetBytes.
func GetDefaultLimits(budgetBytes int) Limits {
	return Limits{
		PageBytes: 256 << 10, FragmentBytes: 3 << 19,
		BufferBytes: 256 << 10, RoundBytes: budgetBytes / 64, HeldBytes: budgetBytes / 32,
		OverrunBytes: 2 << 10, QuantumCost: 512, MatchCount: 64, FeedOverlapCount: 8,
		WatchesPerConnection: 1 << 16, WatchesPerProxy: 1 << 18, WatchesPerProcess: min(max(watchBudgetFactor*budgetBytes/watchUnitBytes, 1<<16), 1<<21),
	}
}

const (
	// bytesPerCostUnit are sent, and eventsPerCostUnit are inspected, in one unit of Limits.QuantumCost.
	bytesPerCostUnit  = 2 << 10
	eventsPerCostUnit = 8
	// watchUnitBytes is about the memory of a watch with a short range.
	watchUnitBytes = 512
	// All watches of a process may take watchBudgetFactor times its output budget, which follows its memory limit.
	watchBudgetFactor = 2
)

func getWatchWeight(selector *Selector, token string) int {
	return 1 + (len(selector.Key)+len(selector.End)+len(token))/watchUnitBytes
}

// watchLimiter counts watches per connection and per process.
type watchLimiter struct {
	limits            *Limits
	mutex             sync.Mutex
	countByConnection map[uint64]int
	totalCount        int
	// creationTime is the end of the latest reservation of reserveCreations.
	creationTime time.Duration
}

// acquireWatches returns a RefusalError if count more watches exceed a limit.
func (l *watchLimiter) acquireWatches(s *stream, count int) error {
	connectionID, connectionLimit := s.transport.GetConnectionID(), l.limits.WatchesPerConnection
	if s.feed != nil {
		connectionLimit = l.limits.WatchesPerProxy
	}
	const format = "etcdserver: too many requests: the limit of %d watches per %s is reached"
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case l.countByConnection[connectionID]+count > connectionLimit:
		return RefusalError(fmt.Sprintf(format, connectionLimit, "connection"))
	case l.totalCount+count > l.limits.WatchesPerProcess:
		return RefusalError(fmt.Sprintf(format, l.limits.WatchesPerProcess, "process"))
	}
	l.countByConnection[connectionID] += count
	l.totalCount += count
	return nil
}

func (l *watchLimiter) releaseWatches(s *stream, count int) {
	connectionID := s.transport.GetConnectionID()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.totalCount -= count
	if l.countByConnection[connectionID] -= count; l.countByConnection[connectionID] == 0 {
		delete(l.countByConnection, connectionID)
	}
}
