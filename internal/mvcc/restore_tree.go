package mvcc

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
)

const (
	// samplesPerBucket evens out the bucket sizes of the sample sort.
	samplesPerBucket = 8
	// maxCopiedKeyBytes bounds the memory of a keySorter. Longer keys are compared in their slabs.
	maxCopiedKeyBytes = 256
)

// keyDistribution is one worker's result of the first pass of buildTree.
type keyDistribution struct {
	buckets [][]keyID
	totals  totals
	leased  []recordRef
}

// buildTree builds the ordered index and the totals by a sample sort. The first pass reads the
// records in key ID order, which is mostly slab order. The second sorts each bucket in the cache.
func (r *restorer) buildTree() {
	lowerBounds := r.sampleLowerBounds()
	distributions := make([]keyDistribution, r.workerCount)
	for i := range distributions {
		distributions[i].buckets = make([][]keyID, len(lowerBounds))
	}
	r.runTasks(int(r.keys.chunkCount), func(worker, chunk int) {
		r.distributeKeys(keyID(chunk*keyChunkLength), lowerBounds, &distributions[worker])
	})
	for _, distribution := range distributions {
		r.totals.addTotals(distribution.totals)
		r.leasedRecords = append(r.leasedRecords, distribution.leased...)
	}

	leaves := make([][]child, len(lowerBounds))
	sorters := make([]keySorter, r.workerCount)
	r.runTasks(len(lowerBounds), func(worker, bucket int) {
		bounds := keyRange{start: lowerBounds[bucket]}
		if bucket+1 < len(lowerBounds) {
			bounds.end = lowerBounds[bucket+1]
		}
		sorter := &sorters[worker]
		*sorter = keySorter{sorter.keys[:0], sorter.items[:0], sorter.keyBytes[:0]}
		for _, distribution := range distributions {
			sorter.addKeys(r.state, distribution.buckets[bucket])
		}
		sorter.sortItems(getCommonPrefixLength(bounds.start, bounds.end))
		leaves[bucket] = sorter.buildLeaves(r.state, bounds)
	})
	r.setRoot(slices.Concat(leaves...))
}

// sampleLowerBounds returns the ascending lower bounds of the buckets. The first is empty.
func (r *restorer) sampleLowerBounds() [][]byte {
	var samples [][]byte
	for id := uint64(1); id < r.keys.chunkCount*keyChunkLength; id += uint64(r.limits.restoreTaskSize / samplesPerBucket) {
		if r.getEntry(keyID(id)).getHead() != 0 {
			samples = append(samples, r.getKey(keyID(id)))
		}
	}
	slices.SortFunc(samples, bytes.Compare)
	lowerBounds := [][]byte{nil}
	for i := samplesPerBucket; i < len(samples); i += samplesPerBucket {
		lowerBounds = append(lowerBounds, bytes.Clone(samples[i]))
	}
	return lowerBounds
}

// distributeKeys adds the keys of the chunk that starts at firstID to distribution.
func (r *restorer) distributeKeys(firstID keyID, lowerBounds [][]byte, distribution *keyDistribution) {
	var heads [keyChunkLength]recordRef
	for i := range heads {
		heads[i] = r.getEntry(firstID + keyID(i)).getHead()
	}
	r.prefetchRecords(heads[:])
	var kv KeyValue
	var chunkTotals totals
	for i, head := range heads {
		if head == 0 {
			continue
		}
		if record := r.readRecord(head, &kv); head.isValue() {
			chunkTotals.addValue(record, &kv, 1)
			if kv.Lease != 0 {
				distribution.leased = append(distribution.leased, head)
			}
		}
		bucket := sort.Search(len(lowerBounds), func(i int) bool { return bytes.Compare(lowerBounds[i], kv.Key) > 0 }) - 1
		distribution.buckets[bucket] = append(distribution.buckets[bucket], firstID+keyID(i))
	}
	distribution.totals.addTotals(chunkTotals)
}

// keySorter is a worker's reusable memory for one bucket.
type keySorter struct {
	keys  []bucketKey
	items []sortItem
	// keyBytes holds copies of the keys, so that each record is accessed only once.
	keyBytes []byte
}

type bucketKey struct {
	key            []byte
	changeSequence uint64
	id             keyID
	exists         bool
}

type sortItem struct {
	hint     uint64
	keyIndex int
}

func (k *keySorter) addKeys(s *state, ids []keyID) {
	var heads [prefetchLength]recordRef
	keys, keyBytes := k.keys, k.keyBytes
	for batch := range slices.Chunk(ids, prefetchLength) {
		for i, id := range batch {
			heads[i] = s.getEntry(id).getHead()
		}
		s.prefetchRecords(heads[:len(batch)])
		for i, id := range batch {
			key := decodeKey(s.getRecord(heads[i]))
			if len(key) <= maxCopiedKeyBytes {
				keyBytes = append(keyBytes, key...)
				key = keyBytes[len(keyBytes)-len(key):]
			}
			keys = append(keys, bucketKey{key, s.getChangeSequence(s.getEntry(id)), id, heads[i].isValue()})
		}
	}
	k.keys, k.keyBytes = keys, keyBytes
}

// getChangeSequence returns an upper bound of the last retained event that created or deleted a key.
func (s *state) getChangeSequence(entry *keyEntry) uint64 {
	var kv KeyValue
	lastSequence := entry.getLastSequence()
	if lastSequence != 0 && s.readValue(entry.getHead(), &kv) != nil && kv.CreateRevision < s.getEventRevision(s.history.firstSequence) {
		return 0
	}
	return lastSequence
}

// sortItems sets items to the keys in ascending order. All keys share their first prefixLength bytes.
func (k *keySorter) sortItems(prefixLength int) {
	keys, items := k.keys, k.items
	for i := range keys {
		items = append(items, sortItem{getKeyHint(keys[i].key, prefixLength), i})
	}
	slices.SortFunc(items, func(a, b sortItem) int {
		if a.hint != b.hint {
			return cmp.Compare(a.hint, b.hint)
		}
		return bytes.Compare(keys[a.keyIndex].key, keys[b.keyIndex].key)
	})
	k.items = items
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
