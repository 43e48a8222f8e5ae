package mvcc

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"quorate/internal/snapshot"
)

// Restore replaces the store's content by image, whose chunks it adopts without copying and
// never modifies. Open views keep reading the old content. On an error, which wraps
// ErrMalformedImage, the store is unchanged. Large images are indexed on all cores.
// visitLeased, which may be nil, receives the current keys that have a lease, in no particular order.
func (s *Store) Restore(image snapshot.Image, visitLeased func(KeyValue)) error {
	restored, err := restoreState(s.getCommittedState().limits, image, visitLeased)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrMalformedImage, err)
	}
	s.state.Store(restored)
	return nil
}

// restorer builds a state from an image, in phases that each run as parallel tasks.
type restorer struct {
	*state
	workerCount int
	// pools has each worker's unused key IDs.
	pools []keyIDPool
	// baseKeys lists, per chunk and hash shard, the keys that exist before the retained events.
	baseKeys [][hashShardCount][]baseKey
	// eventKeyHashes is indexed by sequence - history.firstSequence.
	eventKeyHashes []uint64
	// leasedRecords lists the current values that have a lease.
	leasedRecords []recordRef
}

type baseKey struct {
	id  keyID
	tag uint32
}

func restoreState(storeLimits limits, image snapshot.Image, visitLeased func(KeyValue)) (*state, error) {
	metadata, err := decodeImageMetadata(image)
	if err != nil {
		return nil, err
	}
	r := &restorer{
		state:          newState(storeLimits, metadata.revision, metadata.firstSequence, metadata.nextSequence),
		workerCount:    min(runtime.GOMAXPROCS(0), 1+getMaxRecordCount(image.Chunks)/storeLimits.restoreTaskSize),
		baseKeys:       make([][hashShardCount][]baseKey, len(image.Chunks)),
		eventKeyHashes: make([]uint64, metadata.nextSequence-metadata.firstSequence),
	}
	r.pools = make([]keyIDPool, r.workerCount)
	if err := r.adoptChunks(image.Chunks, metadata.deadRecords); err != nil {
		return nil, err
	}
	if err := r.runFallibleTasks(hashShardCount, r.buildShard); err != nil {
		return nil, err
	}
	r.keys.freeIDs = slices.Concat(r.pools...)
	r.baseKeys, r.eventKeyHashes = nil, nil
	if err := r.sumEventCosts(); err != nil {
		return nil, err
	}
	r.buildTree()
	r.compactHistory(metadata.compactRevision)
	if hash := r.getHash(); hash != metadata.hash {
		return nil, fmt.Errorf("content hash is %#x, expected %#x", hash, metadata.hash)
	}
	for i := 0; i < len(r.leasedRecords) && visitLeased != nil; i++ {
		var kv KeyValue
		r.readRecord(r.leasedRecords[i], &kv)
		visitLeased(kv)
	}
	r.cleaner.isSearchDue = true
	return r.state, nil
}

// runTasks calls run for each task below taskCount. With one worker it starts no goroutine.
func (r *restorer) runTasks(taskCount int, run func(worker, task int)) {
	var nextTask atomic.Int64
	runWorker := func(worker int) {
		for task := int(nextTask.Add(1)) - 1; task < taskCount; task = int(nextTask.Add(1)) - 1 {
			run(worker, task)
		}
	}
	var group sync.WaitGroup
	for worker := 1; worker < min(r.workerCount, taskCount); worker++ {
		group.Go(func() { runWorker(worker) })
	}
	runWorker(0)
	group.Wait()
}

// runFallibleTasks is runTasks, and returns the error of the lowest task that failed.
func (r *restorer) runFallibleTasks(taskCount int, run func(worker, task int) error) error {
	taskErrors := make([]error, taskCount)
	r.runTasks(taskCount, func(worker, task int) { taskErrors[task] = run(worker, task) })
	for _, err := range taskErrors {
		if err != nil {
			return err
		}
	}
	return nil
}

// getEventChunkRange returns the chunks that appendEvent and expireEvents would have left allocated.
func (s *state) getEventChunkRange() (firstChunk uint64, chunkCount int) {
	if s.history.nextSequence == 1 {
		return 0, 0
	}
	firstChunk = s.history.firstSequence / eventChunkLength
	return firstChunk, int((s.history.nextSequence-1)/eventChunkLength + 1 - firstChunk)
}

func (r *restorer) adoptChunks(chunks, deadRecords [][]byte) error {
	firstChunk, eventChunkCount := r.getEventChunkRange()
	for i := range uint64(eventChunkCount) {
		r.addEventChunk(firstChunk + i)
	}
	slabs := make([]*slab, len(chunks))
	for i, chunk := range chunks {
		slabs[i] = r.addSlab(chunk)
		slabs[i].isSealed, slabs[i].deadRecords, slabs[i].isBitmapShared = true, deadRecords[i], true
	}
	buffers := make([][hashShardCount][]baseKey, r.workerCount)
	err := r.runFallibleTasks(len(slabs), func(worker, i int) error {
		err := r.parseSlab(slabs[i], &r.pools[worker], &buffers[worker])
		for shard, buffer := range buffers[worker] {
			r.baseKeys[i][shard], buffers[worker][shard] = slices.Clone(buffer), buffer[:0]
		}
		return err
	})
	for _, b := range slabs {
		r.slabs.usedBytes += int64(b.usedBytes)
		r.slabs.deadBytes += int64(b.deadBytes)
		r.retireSlabIfDead(b)
	}
	return err
}

// parseSlab validates the records of b, and assigns the live ones to events and to new baseKeys.
func (r *restorer) parseSlab(b *slab, pool *keyIDPool, baseKeys *[hashShardCount][]baseKey) error {
	var kv KeyValue
	var size int
	for ; b.usedBytes < len(b.data); b.usedBytes, b.recordCount = b.usedBytes+size, b.recordCount+1 {
		data := b.data[b.usedBytes:]
		if size = decodeRecord(data, &kv); size == 0 || b.usedBytes >= 1<<offsetBits {
			return fmt.Errorf("chunk %d has an invalid record at offset %d", b.id-1, b.usedBytes)
		}
		if b.isDead(b.recordCount) {
			b.deadBytes += size
			continue
		}
		sequence, keyHash := decodeSequence(data), HashKey(kv.Key)
		b.lastSequence = max(b.lastSequence, sequence)
		ref := makeRecordRef(b.id, b.recordCount, b.usedBytes)
		if kv.Version == 0 {
			ref |= tombstoneFlag
		}
		switch {
		case sequence < r.history.firstSequence && ref.isValue():
			shard := getShardIndex(keyHash)
			id, entry := r.allocateKey(pool)
			entry.head.Store(uint64(ref))
			baseKeys[shard] = append(baseKeys[shard], baseKey{id, uint32(keyHash)})
		case sequence >= r.history.firstSequence && sequence < r.history.nextSequence &&
			atomic.CompareAndSwapUint64((*uint64)(&r.getEvent(sequence).record), 0, uint64(ref)):
			r.eventKeyHashes[sequence-r.history.firstSequence] = keyHash
		default:
			return fmt.Errorf("chunk %d has a record with duplicate or out-of-range sequence %d", b.id-1, sequence)
		}
	}
	return nil
}

// buildShard indexes the base keys of one hash shard and replays the shard's events.
func (r *restorer) buildShard(worker, shard int) error {
	if err := r.insertBaseKeys(shard); err != nil {
		return err
	}
	var sequences, keyHashes [prefetchLength]uint64
	var refs [prefetchLength]recordRef
	for next := 0; next < len(r.eventKeyHashes); {
		count := 0
		for ; next < len(r.eventKeyHashes) && count < prefetchLength; next++ {
			if keyHash := r.eventKeyHashes[next]; getShardIndex(keyHash) == shard {
				sequences[count], keyHashes[count] = r.history.firstSequence+uint64(next), keyHash
				count++
			}
		}
		for i, sequence := range sequences[:count] {
			refs[i] = r.getEvent(sequence).record
		}
		r.prefetchRecords(refs[:count])
		r.prefetchHashSlots(keyHashes[:count])
		for i, sequence := range sequences[:count] {
			if err := r.replayEvent(sequence, keyHashes[i], &r.pools[worker]); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *restorer) insertBaseKeys(shard int) error {
	keyCount := 0
	for i := range r.baseKeys {
		keyCount += len(r.baseKeys[i][shard])
	}
	if keyCount > 0 {
		r.createShard(shard, keyCount)
	}
	var keyHashes [prefetchLength]uint64
	for chunk := range r.baseKeys {
		for batch := range slices.Chunk(r.baseKeys[chunk][shard], prefetchLength) {
			for i, base := range batch {
				keyHashes[i] = uint64(shard)<<(64-hashShardBits) | uint64(base.tag)
			}
			r.prefetchHashSlots(keyHashes[:len(batch)])
			for i, base := range batch {
				isDuplicate := func(head recordRef) bool { return bytes.Equal(decodeKey(r.getRecord(head)), r.getKey(base.id)) }
				if id, _ := r.findEntry(keyHashes[i], isDuplicate); id != 0 {
					return fmt.Errorf("key %q has two values", r.getKey(id))
				}
				r.insertHashSlot(keyHashes[i], base.id)
			}
		}
	}
	return nil
}

func (r *restorer) replayEvent(sequence, keyHash uint64, pool *keyIDPool) error {
	e := r.getEvent(sequence)
	if e.record == 0 {
		return fmt.Errorf("event %d has no record", sequence)
	}
	id, entry := r.findRecordKey(e.record, keyHash)
	isNewKey := id == 0
	if isNewKey {
		id, entry = r.allocateKey(pool)
	}
	if r.linkEvent(entry, e, sequence); e.record.isTombstone() && e.previous == 0 {
		return fmt.Errorf("event %d deletes a key that does not exist", sequence)
	}
	if isNewKey {
		r.insertHashSlot(keyHash, id)
	}
	return nil
}

// sumEventCosts computes the history's byte counts and validates its revision order.
func (r *restorer) sumEventCosts() error {
	h := &r.history
	firstChunk, chunkCount := r.getEventChunkRange()
	err := r.runFallibleTasks(chunkCount, func(_, task int) error {
		chunkIndex := firstChunk + uint64(task)
		start, end := max(chunkIndex*eventChunkLength, h.firstSequence), min((chunkIndex+1)*eventChunkLength, h.nextSequence)
		previousRevision, chunkBytes := int64(1), int64(0)
		if start > h.firstSequence {
			previousRevision = r.getEventRevision(start - 1)
		}
		for sequence := start; sequence < end; sequence++ {
			if (sequence-start)%prefetchLength == 0 {
				r.prefetchEvents(sequence, end)
			}
			revision := r.getEventRevision(sequence)
			if revision < previousRevision || revision > r.revision.Load() {
				return fmt.Errorf("event %d has revision %d, expected %d to %d", sequence, revision, previousRevision, r.revision.Load())
			}
			previousRevision = revision
			chunkBytes += r.readEventCost(sequence)
		}
		h.chunks.getElement(chunkIndex).endBytes = chunkBytes
		return nil
	})
	for i := range uint64(chunkCount) {
		chunk := h.chunks.getElement(firstChunk + i)
		h.totalBytes += chunk.endBytes
		chunk.endBytes = h.totalBytes
	}
	return err
}
