package mvcc

import (
	"bytes"
	"slices"
	"sort"
)

const (
	// samplesPerBucket evens out the bucket sizes of the sample sort.
	samplesPerBucket = 8
	// maxCopiedKeyBytes bounds the memory of a keySorter. Longer keys are compared in their slabs.
	maxCopiedKeyBytes = 256
	bucketBatchLength = 128
)

// keyDistribution is one worker's result of the first pass of buildTree.
type keyDistribution struct {
	lowerBounds [][]byte
	// buckets holds each bucket's keys in batches, which grow without copying.
	buckets    [][][]KeyID
	lastBucket int
}

func (d *keyDistribution) addKey(key []byte, id KeyID) {
	bounds, bucket := d.lowerBounds, d.lastBucket
	// Keys that were written together are often adjacent.
	if bytes.Compare(key, bounds[bucket]) < 0 || bucket+1 < len(bounds) && bytes.Compare(key, bounds[bucket+1]) >= 0 {
		bucket = sort.Search(len(bounds), func(i int) bool { return bytes.Compare(bounds[i], key) > 0 }) - 1
		d.lastBucket = bucket
	}
	batches := d.buckets[bucket]
	if len(batches) == 0 || len(batches[len(batches)-1]) == bucketBatchLength {
		batches = append(batches, make([]KeyID, 0, bucketBatchLength))
		d.buckets[bucket] = batches
	}
	batches[len(batches)-1] = append(batches[len(batches)-1], id)
}

// buildTree builds the ordered index by a sample sort. The first pass reads one record
// of each key, in slab order. The second sorts each bucket in the cache.
func (r *restorer) buildTree() {
	lowerBounds := r.sampleLowerBounds()
	distributions := r.distributeKeys(lowerBounds)
	leaves := make([][]child, len(lowerBounds))
	leased := make([][]recordRef, len(lowerBounds))
	sorters := make([]keySorter, r.workerCount)
	firstRevision := int64(0)
	if r.history.firstSequence < r.history.nextSequence {
		firstRevision = r.getEventRevision(r.history.firstSequence)
	}
	r.runTasks(len(lowerBounds), func(worker, bucket int) {
		bounds := keyRange{start: lowerBounds[bucket]}
		if bucket+1 < len(lowerBounds) {
			bounds.end = lowerBounds[bucket+1]
		}
		sorter := &sorters[worker]
		sorter.keys, sorter.keyBytes, sorter.leased = sorter.keys[:0], sorter.keyBytes[:0], nil
		for _, distribution := range distributions {
			for _, ids := range distribution.buckets[bucket] {
				sorter.addKeys(r.state, ids, firstRevision)
			}
		}
		sorter.sortItems(getCommonPrefixLength(bounds.start, bounds.end))
		leaves[bucket], leased[bucket] = sorter.buildLeaves(r.state, bounds), sorter.leased
	})
	r.leasedRecords = slices.Concat(leased...)
	r.setRoot(slices.Concat(leaves...))
}

// sampleLowerBounds returns the ascending lower bounds of the buckets. The first is empty.
func (r *restorer) sampleLowerBounds() [][]byte {
	var samples [][]byte
	for id := uint64(1); id < r.keys.chunkCount*keyChunkLength; id += uint64(r.limits.restoreTaskSize / samplesPerBucket) {
		if r.getEntry(KeyID(id)).getHead() != 0 {
			samples = append(samples, r.getKey(KeyID(id)))
		}
	}
	slices.SortFunc(samples, bytes.Compare)
	lowerBounds := [][]byte{nil}
	for i := samplesPerBucket; i < len(samples); i += samplesPerBucket {
		lowerBounds = append(lowerBounds, bytes.Clone(samples[i]))
	}
	return lowerBounds
}

// distributeKeys returns each worker's share of the base keys and of those that events added.
func (r *restorer) distributeKeys(lowerBounds [][]byte) []keyDistribution {
	distributions := make([]keyDistribution, r.workerCount)
	for i := range distributions {
		distributions[i] = keyDistribution{lowerBounds: lowerBounds, buckets: make([][][]KeyID, len(lowerBounds))}
	}
	firstEventChunk, eventChunkCount := r.getEventChunkRange()
	r.runTasks(r.baseChunkCount+eventChunkCount, func(worker, task int) {
		ids, refs := make([]KeyID, 0, keyChunkLength), make([]recordRef, 0, keyChunkLength)
		if task < r.baseChunkCount {
			for i := range keyChunkLength {
				id := KeyID(task*keyChunkLength + i)
				ids, refs = append(ids, id), append(refs, r.getEntry(id).getHead())
			}
		} else {
			start, end := r.getChunkSequences(firstEventChunk + uint64(task-r.baseChunkCount))
			for sequence := start; sequence < end; sequence++ {
				if id := KeyID(r.eventKeys[sequence-r.history.firstSequence]); id != 0 {
					ids, refs = append(ids, id), append(refs, r.getEvent(sequence).record)
				}
			}
		}
		r.prefetchHeaders(refs)
		distribution := distributions[worker]
		for i, ref := range refs {
			if ref != 0 {
				distribution.addKey(decodeKey(r.getRecord(ref)), ids[i])
			}
		}
	})
	return distributions
}

// keySorter is a worker's reusable memory for one bucket.
type keySorter struct {
	keys              []bucketKey
	items, spareItems []sortItem
	// keyBytes holds copies of the keys, so that each record is accessed only once.
	keyBytes []byte
	// leased lists the bucket's current values that have a lease or are contenders.
	leased []recordRef
}

type bucketKey struct {
	key []byte
	// changeSequence is an upper bound of the last retained event that created or deleted the key.
	changeSequence uint64
	id             KeyID
	exists         bool
}

type sortItem struct {
	hint     uint64
	keyIndex int
}

// addKeys adds up to bucketBatchLength keys. firstRevision is that of the first retained event.
func (k *keySorter) addKeys(s *state, ids []KeyID, firstRevision int64) {
	var heads [bucketBatchLength]recordRef
	var lastSequences [bucketBatchLength]uint64
	for i, id := range ids {
		entry := s.getEntry(id)
		heads[i], lastSequences[i] = entry.getHead(), entry.getLastSequence()
	}
	s.prefetchHeaders(heads[:len(ids)])
	var kv KeyValue
	keys, keyBytes := k.keys, k.keyBytes
	for i, id := range ids {
		s.readRecord(heads[i], &kv)
		added := bucketKey{kv.Key, lastSequences[i], id, heads[i].isValue()}
		if len(kv.Key) <= maxCopiedKeyBytes {
			keyBytes = append(keyBytes, kv.Key...)
			added.key = keyBytes[len(keyBytes)-len(kv.Key):]
		}
		if added.exists && kv.CreateRevision < firstRevision {
			added.changeSequence = 0
		}
		if kv.Lease != 0 || kv.ContenderStatus == contenderRetained {
			k.leased = append(k.leased, heads[i])
		}
		keys = append(keys, added)
	}
	k.keys, k.keyBytes = keys, keyBytes
}

// sortItems sets items to the keys in ascending order. All keys share their first prefixLength bytes.
func (k *keySorter) sortItems(prefixLength int) {
	keys, items := k.keys, k.items[:0]
	for i := range keys {
		items = append(items, sortItem{getKeyHint(keys[i].key, prefixLength), i})
	}
	items, k.spareItems = sortByHint(items, slices.Grow(k.spareItems[:0], len(items))[:len(items)])
	var end int
	for start := 0; start < len(items); start = end {
		for end = start + 1; end < len(items) && items[end].hint == items[start].hint; {
			end++
		}
		if end-start > 1 {
			slices.SortFunc(items[start:end], func(a, b sortItem) int { return bytes.Compare(keys[a.keyIndex].key, keys[b.keyIndex].key) })
		}
	}
	k.items = items
}

// sortByHint is a radix sort that alternates between two slices of equal length, and returns the sorted one first.
func sortByHint(items, spare []sortItem) (sorted, other []sortItem) {
	var differingBits uint64
	for _, item := range items {
		differingBits |= item.hint ^ items[0].hint
	}
	for shift := 0; shift < 64; shift += 8 {
		if byte(differingBits>>shift) == 0 {
			continue
		}
		var offsets [256]int
		for _, item := range items {
			offsets[byte(item.hint>>shift)]++
		}
		total := 0
		for digit, count := range offsets {
			offsets[digit], total = total, total+count
		}
		for _, item := range items {
			digit := byte(item.hint >> shift)
			spare[offsets[digit]] = item
			offsets[digit]++
		}
		items, spare = spare, items
	}
	return items, spare
}

func (k *keySorter) buildLeaves(s *state, bounds keyRange) []child {
	leaves := make([]child, max(1, (len(k.items)+maxRebuiltLeafSize-1)/maxRebuiltLeafSize))
	lowerBound := bounds.start
	for i := range leaves {
		start, end := i*len(k.items)/len(leaves), (i+1)*len(k.items)/len(leaves)
		upperBound := bounds.end
		if end < len(k.items) {
			upperBound = buildSeparator(k.keys[k.items[end-1].keyIndex].key, k.keys[k.items[end].keyIndex].key)
		}
		var buffer [leafCapacity]leafSlot
		slots, prefixLength := buffer[:0], getCommonPrefixLength(lowerBound, upperBound)
		keyCount, changeSequence := int64(0), uint64(0)
		for _, item := range k.items[start:end] {
			sorted := &k.keys[item.keyIndex]
			slots = append(slots, leafSlot{sorted.id, getLeafHint(sorted.key, prefixLength)})
			if changeSequence = max(changeSequence, sorted.changeSequence); sorted.exists {
				keyCount++
			}
		}
		leaves[i] = child{lowerBound, s.newLeaf(slots, prefixLength, keyCount, changeSequence)}
		lowerBound = upperBound
	}
	return leaves
}
