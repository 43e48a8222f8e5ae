package mvcc

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
)

// samplesPerBucket evens out the bucket sizes of the sample sort.
const samplesPerBucket = 8

// buildTree builds the ordered index and the totals by a sample sort. The keys of one
// bucket fit in the cache, so each key costs one miss for its bucket and one for its sort.
func (r *restorer) buildTree() {
	lowerBounds := r.sampleLowerBounds()
	var shardBuckets [hashShardCount][][]keyID
	var shardTotals [hashShardCount]totals
	r.runTasks(hashShardCount, func(_, shard int) {
		shardBuckets[shard], shardTotals[shard] = r.distributeKeys(r.shardKeyIDs[shard], lowerBounds)
	})
	for _, part := range shardTotals {
		r.totals.hash += part.hash
		r.totals.liveBytes += part.liveBytes
		r.totals.keyCount += part.keyCount
	}

	leaves := make([][]child, len(lowerBounds))
	sorters := make([]keySorter, r.workerCount)
	r.runTasks(len(lowerBounds), func(worker, bucket int) {
		bounds := keyRange{start: lowerBounds[bucket]}
		if bucket+1 < len(lowerBounds) {
			bounds.end = lowerBounds[bucket+1]
		}
		sorter := &sorters[worker]
		sorter.keys, sorter.items = sorter.keys[:0], sorter.items[:0]
		for shard := range shardBuckets {
			for _, id := range shardBuckets[shard][bucket] {
				sorter.items = append(sorter.items, sortItem{id: id, keyIndex: uint32(len(sorter.keys))})
				sorter.keys = append(sorter.keys, r.getKey(id))
			}
		}
		sorter.sortItems(getCommonPrefixLength(bounds.start, bounds.end))
		leaves[bucket] = r.buildBucketLeaves(sorter, bounds)
	})
	r.setRoot(slices.Concat(leaves...))
}

// sampleLowerBounds returns the ascending lower bounds of the buckets. The first is empty.
func (r *restorer) sampleLowerBounds() [][]byte {
	var samples [][]byte
	stride := r.limits.restoreTaskSize / samplesPerBucket
	for _, ids := range r.shardKeyIDs {
		for i := stride / 2; i < len(ids); i += stride {
			samples = append(samples, r.getKey(ids[i]))
		}
	}
	slices.SortFunc(samples, bytes.Compare)
	lowerBounds := [][]byte{nil}
	for i := samplesPerBucket; i < len(samples); i += samplesPerBucket {
		lowerBounds = append(lowerBounds, bytes.Clone(samples[i]))
	}
	return lowerBounds
}

func (r *restorer) distributeKeys(ids []keyID, lowerBounds [][]byte) (buckets [][]keyID, sums totals) {
	buckets = make([][]keyID, len(lowerBounds))
	var kv KeyValue
	var buffer [prefetchLength]recordRef
	for batch := range slices.Chunk(ids, prefetchLength) {
		refs := buffer[:len(batch)]
		for i, id := range batch {
			refs[i] = r.getEntry(id).getHead()
		}
		r.prefetchRecords(refs)
		for i, ref := range refs {
			if record := r.readRecord(ref, &kv); ref.isValue() {
				sums.addValue(record, &kv, 1)
			}
			bucket := sort.Search(len(lowerBounds), func(i int) bool { return bytes.Compare(lowerBounds[i], kv.Key) > 0 }) - 1
			buckets[bucket] = append(buckets[bucket], batch[i])
		}
	}
	return buckets, sums
}

// keySorter is a worker's reusable memory for one bucket.
type keySorter struct {
	keys  [][]byte
	items []sortItem
}

type sortItem struct {
	hint     uint64
	id       keyID
	keyIndex uint32
}

func (k *keySorter) getKey(position int) []byte { return k.keys[k.items[position].keyIndex] }

// sortItems sorts items by key. All keys share their first prefixLength bytes.
func (k *keySorter) sortItems(prefixLength int) {
	for i := range k.items {
		k.items[i].hint = getKeyHint(k.getKey(i), prefixLength)
	}
	slices.SortFunc(k.items, func(a, b sortItem) int {
		if a.hint != b.hint {
			return cmp.Compare(a.hint, b.hint)
		}
		return bytes.Compare(k.keys[a.keyIndex], k.keys[b.keyIndex])
	})
}

func (r *restorer) buildBucketLeaves(sorted *keySorter, bounds keyRange) []child {
	itemCount := len(sorted.items)
	leaves := make([]child, max(1, (itemCount+maxRebuiltLeafSize-1)/maxRebuiltLeafSize))
	lowerBound := bounds.start
	for i := range leaves {
		start, end := i*itemCount/len(leaves), (i+1)*itemCount/len(leaves)
		upperBound := bounds.end
		if end < itemCount {
			upperBound = buildSeparator(sorted.getKey(end-1), sorted.getKey(end))
		}
		var buffer [leafCapacity]leafSlot
		slots, changeSequence := buffer[:0], uint64(0)
		for _, item := range sorted.items[start:end] {
			slots = append(slots, leafSlot{id: item.id})
			changeSequence = max(changeSequence, r.getEntry(item.id).getLastSequence())
		}
		leaves[i] = r.buildLeaf(slots, staleHints, keyRange{lowerBound, upperBound}, changeSequence)
		lowerBound = upperBound
	}
	return leaves
}
