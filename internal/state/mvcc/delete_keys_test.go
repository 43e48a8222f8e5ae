package mvcc

import (
	"strconv"
	"testing"
)

// findKeysWithEqualTags returns two keys that the hash index tells apart only by their records.
func findKeysWithEqualTags() [2]string {
	indexes := map[uint64]int{}
	for index := 0; ; index++ {
		keyHash := HashKey([]byte(strconv.Itoa(index)))
		shardAndTag := uint64(getShardIndex(keyHash))<<32 | uint64(uint32(keyHash))
		if other, isFound := indexes[shardAndTag]; isFound {
			return [2]string{strconv.Itoa(other), strconv.Itoa(index)}
		}
		indexes[shardAndTag] = index
	}
}

func TestDeleteKeysSparesKeyWithEqualTag(t *testing.T) {
	storeLimits := defaultLimits
	storeLimits.maxEagerDeleteCount = 1
	keys := findKeysWithEqualTags()
	for deletedIndex, deletedKey := range keys {
		store := newStore(storeLimits)
		for _, key := range []string{"!", keys[0], keys[1], "~"} {
			putKey(store, []byte(key), nil)
		}
		transaction := store.Begin()
		transaction.DeleteKeys([]string{"~", deletedKey, "!"})
		transaction.Commit()
		_, isFound, _ := store.GetLatest([]byte(keys[1-deletedIndex]))
		checkEqual(t, "existence of the other key", isFound, true)
		checkEqual(t, "KeyCount", store.GetSizes().KeyCount, 1)
	}
}
