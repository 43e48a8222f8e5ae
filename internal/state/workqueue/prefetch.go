package workqueue

import "quorate/internal/platform/cacheline"

// PrefetchFirst fills buffer with the first entries of name with state, starts to load them and their keys, and
// returns the filled part.
func (t *Table) PrefetchFirst(burst *cacheline.Burst, name []byte, state State, buffer []*Entry) []*Entry {
	set := t.getSet(name, state)
	if set == nil || len(buffer) == 0 {
		return nil
	}
	count := 0
	set.tree.Ascend(func(entry *Entry) bool {
		cacheline.AddValue(burst, entry)
		cacheline.AddValue(burst, &entry.IsOverwritten)
		buffer[count] = entry
		count++
		return count < len(buffer)
	})
	burst.Prefetch()
	for _, entry := range buffer[:count] {
		burst.AddBytes(entry.GetItemKey(), 1)
		burst.AddBytes(entry.GetWorkerKey(), 1)
	}
	burst.Prefetch()
	return buffer[:count]
}

// PrefetchReadyItems loads the slots that keys have, or will have, in the index of the ready items of name.
// A map has no prefetch, but the cache misses of consecutive lookups overlap.
func (t *Table) PrefetchReadyItems(name []byte, keys [][]byte) {
	if set := t.getSet(name, StateReady); set != nil {
		for _, key := range keys {
			_ = set.byItemKey.Get(getString(key))
		}
	}
}
