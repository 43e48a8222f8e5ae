package coord

import "quorate/internal/platform/cacheline"

// PrefetchQueue starts to load count consecutive contenders of name, from the one with firstToken on.
func (t *Table) PrefetchQueue(name []byte, firstToken int64, count int) {
	owner := t.findQueue(name)
	if owner == nil {
		return
	}
	start, _ := owner.findIndex(Position{Token: firstToken})
	for _, entry := range owner.entries[start:min(start+count, len(owner.entries))] {
		cacheline.PrefetchValue(entry.contender)
	}
}

// PrefetchLeases starts to load the first contender of each lease. A map has no prefetch, but the cache misses of
// consecutive lookups overlap.
func (t *Table) PrefetchLeases(burst *cacheline.Burst, leaseIDs []int64) {
	lists := make([]*list, 0, 64)
	for _, leaseID := range leaseIDs {
		if contenders := t.byLease.Get(leaseID); contenders != nil && contenders != t.emptyList {
			lists = append(lists, contenders)
			cacheline.AddValue(burst, contenders)
		}
	}
	burst.Prefetch()
	for _, contenders := range lists {
		cacheline.AddValue(burst, &contenders.entries[0])
	}
	burst.Prefetch()
	for _, contenders := range lists {
		cacheline.PrefetchValue(contenders.entries[0].contender)
	}
}
