package mvcc

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"

	"quorate/internal/snapshot"
)

// Restore replaces the store's content by image, whose chunks it adopts without copying and
// never modifies. Open views keep reading the old content. On an error, which wraps
// ErrMalformedImage, the store is unchanged. Large images are indexed on all cores.
func (s *Store) Restore(image snapshot.Image) error {
	restored, err := restoreState(s.getCommittedState().limits, image)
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
	// baseRecords lists, per chunk and hash shard, the values that precede the retained events.
	baseRecords [][hashShardCount][]baseRecord
	// eventKeyHashes is indexed by sequence - history.firstSequence.
	eventKeyHashes []uint64
	shardKeyIDs    [hashShardCount][]keyID
}

type baseRecord struct {
	ref     recordRef
	keyHash uint64
}

func restoreState(storeLimits limits, image snapshot.Image) (*state, error) {
	metadata, err := decodeImageMetadata(image)
	if err != nil {
		return nil, err
	}
	r := &restorer{
		state:          newState(storeLimits, metadata.revision, metadata.firstSequence, metadata.nextSequence),
		workerCount:    min(runtime.GOMAXPROCS(0), 1+getMaxRecordCount(image.Chunks)/storeLimits.restoreTaskSize),
		baseRecords:    make([][hashShardCount][]baseRecord, len(image.Chunks)),
		eventKeyHashes: make([]uint64, metadata.nextSequence-metadata.firstSequence),
	}
	if err := r.adoptChunks(image.Chunks, metadata.deadRecords); err != nil {
		return nil, err
	}
	if err := r.buildHashIndex(); err != nil {
		return nil, err
	}
	r.baseRecords, r.eventKeyHashes = nil, nil
	if err := r.sumEventCosts(); err != nil {
		return nil, err
	}
	r.buildTree()
	r.compactHistory(metadata.compactRevision)
	if hash := r.getHash(); hash != metadata.hash {
		return nil, fmt.Errorf("content hash is %#x, expected %#x", hash, metadata.hash)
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
	err := r.runFallibleTasks(len(slabs), func(_, i int) error { return r.parseSlab(slabs[i], &r.baseRecords[i]) })
	for _, b := range slabs {
		r.slabs.usedBytes += int64(b.usedBytes)
		r.slabs.deadBytes += int64(b.deadBytes)
		r.retireSlabIfDead(b)
	}
	return err
}

// parseSlab validates the records of b, and assigns the live ones to events and to baseRecords.
func (r *restorer) parseSlab(b *slab, baseRecords *[hashShardCount][]baseRecord) error {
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
		sequence, keyHash := decodeSequence(data), hashKey(kv.Key)
		b.lastSequence = max(b.lastSequence, sequence)
		ref := makeRecordRef(b.id, b.recordCount, b.usedBytes)
		if kv.Version == 0 {
			ref |= tombstoneFlag
		}
		switch {
		case sequence < r.history.firstSequence && ref.isValue():
			shard := getShardIndex(keyHash)
			baseRecords[shard] = append(baseRecords[shard], baseRecord{ref, keyHash})
		case sequence >= r.history.firstSequence && sequence < r.history.nextSequence &&
			atomic.CompareAndSwapUint64((*uint64)(&r.getEvent(sequence).record), 0, uint64(ref)):
			r.eventKeyHashes[sequence-r.history.firstSequence] = keyHash
		default:
			return fmt.Errorf("chunk %d has a record with duplicate or out-of-range sequence %d", b.id-1, sequence)
		}
	}
	return nil
}

func (r *restorer) buildHashIndex() error {
	pools := make([]keyIDPool, r.workerCount)
	err := r.runFallibleTasks(hashShardCount, func(worker, shard int) error { return r.buildShard(shard, &pools[worker]) })
	for _, pool := range pools {
		r.keys.freeIDs = append(r.keys.freeIDs, pool...)
	}
	return err
}

// buildShard creates the keys of one hash shard and replays their events.
func (r *restorer) buildShard(shard int, pool *keyIDPool) error {
	var ids []keyID
	addKey := func(id keyID, keyHash uint64) {
		r.insertHashSlot(keyHash, id)
		ids = append(ids, id)
	}
	for i := range r.baseRecords {
		for _, base := range r.baseRecords[i][shard] {
			if id, _ := r.findRecordKey(base.ref, base.keyHash); id != 0 {
				return fmt.Errorf("key %q has two values", r.getKey(id))
			}
			id, entry := r.allocateKey(pool)
			entry.head.Store(uint64(base.ref))
			addKey(id, base.keyHash)
		}
	}
	for i, keyHash := range r.eventKeyHashes {
		if getShardIndex(keyHash) != shard {
			continue
		}
		sequence := r.history.firstSequence + uint64(i)
		e := r.getEvent(sequence)
		if e.record == 0 {
			return fmt.Errorf("event %d has no record", sequence)
		}
		id, entry := r.findRecordKey(e.record, keyHash)
		isNewKey := entry == nil
		if isNewKey {
			id, entry = r.allocateKey(pool)
		}
		if r.linkEvent(entry, e, sequence); e.record.isTombstone() && e.previous == 0 {
			return fmt.Errorf("event %d deletes a key that does not exist", sequence)
		}
		if isNewKey {
			addKey(id, keyHash)
		}
	}
	r.shardKeyIDs[shard] = ids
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
			revision := r.getEventRevision(sequence)
			if revision < previousRevision || revision > r.revision.Load() {
				return fmt.Errorf("event %d has revision %d, expected %d to %d", sequence, revision, previousRevision, r.revision.Load())
			}
			previousRevision = revision
			chunkBytes += r.readEventCost(sequence)
		}
		h.chunks.get(chunkIndex).endBytes = chunkBytes
		return nil
	})
	for i := range uint64(chunkCount) {
		chunk := h.chunks.get(firstChunk + i)
		h.totalBytes += chunk.endBytes
		chunk.endBytes = h.totalBytes
	}
	return err
}
