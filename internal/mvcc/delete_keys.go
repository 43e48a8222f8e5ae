package mvcc

import "slices"

// DeleteKeys deletes keys, which must be distinct and exist, in ascending order. It may reorder keys.
// Many keys that have no other key between them are deleted as by DeleteRangeLazily.
func (t *Transaction) DeleteKeys(keys []string) {
	s := t.state
	if int64(len(keys)) <= s.limits.maxEagerDeleteCount {
		slices.Sort(keys)
		for _, key := range keys {
			t.DeleteRange([]byte(key), nil, nil)
		}
		return
	}
	first, last := []byte(slices.Min(keys)), []byte(slices.Max(keys))
	if end := getNextKey(last); t.Count(first, end) == int64(len(keys)) {
		t.DeleteRangeLazily(first, end, nil)
		return
	}
	sorter := keySorter{keys: make([]bucketKey, len(keys)), items: make([]sortItem, 0, len(keys))}
	for i, key := range keys {
		sorter.keys[i].key = []byte(key)
	}
	sorter.sortItems(getCommonPrefixLength(first, last))
	var buffer [prefetchLength][]byte
	for items := range slices.Chunk(sorter.items, prefetchLength) {
		batch := buffer[:len(items)]
		for i, item := range items {
			batch[i] = sorter.keys[item.keyIndex].key
		}
		s.prefetchKeys(batch)
		for _, key := range batch {
			t.DeleteRange(key, nil, nil)
		}
	}
}
