package mvcc

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"quorate/internal/kv"
	"quorate/internal/platform/cacheline"
	"quorate/internal/platform/cores"
)

// Restore replaces the store's content by image, whose chunks it adopts without copying and
// never modifies. Open views keep reading the old content. On an error, which wraps
// ErrMalformedImage, the store is unchanged. Large images are indexed on all cores.
// visitLeased, which may be nil, receives the current keys that have a lease or are contenders, in no particular order.
func (s *Store) Restore(image kv.Image, visitLeased func(KeyID, KeyValue)) error {
	restored, err := restoreState(s.getCommittedState().limits, image, visitLeased)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrMalformedImage, err)
	}
	former := &s.state.Swap(restored).slabs
	for id := uint64(1); id <= uint64(former.lastID); id++ {
		if b := former.table.getElement(id); b != nil {
			b.isReleased.Store(true)
		}
	}
	return nil
}

// restorer builds a state from an image, in phases that each run as parallel tasks. Cache and TLB misses
// dominate their cost, so only the first phase reads whole records, and the others keep to slab order where they can.
type restorer struct {
	*state
	workerCount int
	// pools has each worker's unused key IDs.
	pools []keyIDPool
	// parsedSlabs has one element per chunk.
	parsedSlabs []parsedSlab
	// The first baseChunkCount chunks of the key table hold the keys that exist before the retained events.
	baseChunkCount int
	// eventShards and eventKeys are indexed by sequence - history.firstSequence. An element of eventKeys is first the
	// tag of the event's key. Once the event is replayed, it is the key's ID if the event added the key, and otherwise 0.
	eventShards []byte
	eventKeys   []uint32
	// leasedRecords lists the current values that have a lease or are contenders.
	leasedRecords []recordRef
}

func restoreState(storeLimits limits, image kv.Image, visitLeased func(KeyID, KeyValue)) (*state, error) {
	metadata, err := decodeImageMetadata(image)
	if err != nil {
		return nil, err
	}
	eventCount := metadata.nextSequence - metadata.firstSequence
	r := &restorer{
		state:       newState(storeLimits, metadata.revision, metadata.firstSequence, metadata.nextSequence),
		workerCount: min(cores.GetCount(), 1+getMaxRecordCount(image.Chunks)/storeLimits.restoreTaskSize),
		parsedSlabs: make([]parsedSlab, len(image.Chunks)),
		eventShards: make([]byte, eventCount),
		eventKeys:   make([]uint32, eventCount),
	}
	r.pools = make([]keyIDPool, r.workerCount)
	if err := r.adoptChunks(image.Chunks, metadata.deadRecords); err != nil {
		return nil, err
	}
	r.baseChunkCount = int(r.keys.chunkCount)
	r.releasePools()
	if err := r.runFallibleTasks(hashShardCount, r.buildShard); err != nil {
		return nil, err
	}
	r.releasePools()
	if err := r.runFallibleTasks(len(r.parsedSlabs), r.checkRunStarts); err != nil {
		return nil, err
	}
	r.parsedSlabs, r.eventShards = nil, nil
	r.sumEventCosts()
	r.buildTree()
	r.compactHistory(metadata.compactRevision)
	if hash := r.getHash(); hash != metadata.hash {
		return nil, fmt.Errorf("content hash is %#x, expected %#x", hash, metadata.hash)
	}
	for i := 0; i < len(r.leasedRecords) && visitLeased != nil; i++ {
		var kv KeyValue
		r.readRecord(r.leasedRecords[i], &kv)
		id, _ := r.findRecordKey(r.leasedRecords[i], HashKey(kv.Key))
		visitLeased(id, kv)
	}
	r.cleaner.isSearchDue = true
	return r.state, nil
}

// releasePools moves the workers' unused key IDs to the key table.
func (r *restorer) releasePools() {
	for _, pool := range r.pools {
		for _, batch := range pool.batches {
			r.keys.freeIDs.addIDs(batch)
		}
	}
	clear(r.pools)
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

// buildShard indexes the base keys of one hash shard and replays the shard's events.
func (r *restorer) buildShard(worker, shard int) error {
	if err := r.insertBaseKeys(shard); err != nil {
		return err
	}
	// The misses of one group overlap the replay of the previous one.
	current, following := new(eventGroup), new(eventGroup)
	nextIndex := r.fillEventGroup(current, shard, 0)
	for current.count > 0 {
		nextIndex = r.fillEventGroup(following, shard, nextIndex)
		r.prefetchKnownKeys(current)
		for i, sequence := range current.sequences[:current.count] {
			if err := r.replayEvent(sequence, current.keyHashes[i], &r.pools[worker]); err != nil {
				return err
			}
		}
		current, following = following, current
	}
	return nil
}

// eventGroup holds consecutive events of one shard.
type eventGroup struct {
	count                int
	sequences, keyHashes [cacheline.GroupLength]uint64
	burst                cacheline.Burst
}

// fillEventGroup selects the events of shard from index on, and starts to load them and their hash slots.
func (r *restorer) fillEventGroup(group *eventGroup, shard, index int) (nextIndex int) {
	for group.count = 0; group.count < cacheline.GroupLength; group.count++ {
		distance := bytes.IndexByte(r.eventShards[index:], byte(shard))
		if distance < 0 {
			index = len(r.eventShards)
			break
		}
		index += distance
		sequence := r.history.firstSequence + uint64(index)
		group.sequences[group.count] = sequence
		group.keyHashes[group.count] = makeKeyHash(shard, r.eventKeys[index])
		cacheline.AddValue(&group.burst, r.getEvent(sequence))
		index++
	}
	r.prefetchHashSlots(&group.burst, group.keyHashes[:group.count])
	return index
}

// makeKeyHash returns the bits of a key's hash that the index uses.
func makeKeyHash(shard int, tag uint32) KeyHash {
	return uint64(shard)<<(64-hashShardBits) | uint64(tag)
}

// prefetchKnownKeys loads the records that replayEvent compares. An event that adds a key needs none.
func (r *restorer) prefetchKnownKeys(group *eventGroup) {
	var buffer [2 * cacheline.GroupLength]recordRef
	refs := buffer[:0]
	for i, keyHash := range group.keyHashes[:group.count] {
		r.findEntry(keyHash, func(head recordRef) bool {
			refs = append(refs, head, r.getEvent(group.sequences[i]).record)
			return true
		})
	}
	r.prefetchRecords(refs)
}

func (r *restorer) insertBaseKeys(shard int) error {
	keyCount := 0
	for i := range r.parsedSlabs {
		keyCount += r.parsedSlabs[i].keyCounts[shard]
	}
	if keyCount > 0 {
		r.createShard(shard, keyCount)
	}
	var keyHashes [cacheline.GroupLength]uint64
	for chunk := range r.parsedSlabs {
		for batch := range slices.Chunk(r.parsedSlabs[chunk].baseKeys[shard], cacheline.GroupLength) {
			for i, base := range batch {
				keyHashes[i] = makeKeyHash(shard, base.tag)
			}
			r.prefetchHashSlots(new(cacheline.Burst), keyHashes[:len(batch)])
			for i, base := range batch {
				isDuplicate := func(head recordRef) bool { return bytes.Equal(decodeKey(r.getRecord(head)), r.getKey(base.id)) }
				if id, _ := r.findEntry(keyHashes[i], isDuplicate); id != 0 {
					return fmt.Errorf("key %q has two values", r.getKey(id))
				}
				*r.reserveHashSlot(keyHashes[i]) = makeHashSlot(keyHashes[i], base.id)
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
	addedID := KeyID(0)
	if id, entry := r.findRecordKey(e.record, keyHash); id != 0 {
		r.linkEvent(entry, e, sequence)
	} else {
		addedID = r.addKey(pool, e.record, sequence<<chainDepthBits|1)
		*r.reserveHashSlot(keyHash) = makeHashSlot(keyHash, addedID)
	}
	if e.record.isTombstone() && e.previous == 0 {
		return fmt.Errorf("event %d deletes a key that does not exist", sequence)
	}
	r.eventKeys[sequence-r.history.firstSequence] = uint32(addedID)
	return nil
}

// addKey fills an entry that no reader can see yet. Atomic stores would each wait for all earlier cache misses.
func (r *restorer) addKey(pool *keyIDPool, head recordRef, lastEvent uint64) KeyID {
	id := r.takeKeyID(pool)
	entry := r.getEntry(id)
	*(*uint64)(unsafe.Pointer(&entry.head)) = uint64(head)
	*(*uint64)(unsafe.Pointer(&entry.lastEvent)) = lastEvent
	return id
}

// getChunkSequences returns the range of the retained events in the event chunk at chunkIndex.
func (r *restorer) getChunkSequences(chunkIndex uint64) (start, end uint64) {
	return max(chunkIndex*eventChunkLength, r.history.firstSequence), min((chunkIndex+1)*eventChunkLength, r.history.nextSequence)
}

// sumEventCosts computes the history's byte counts, and subtracts the replaced values from the totals.
func (r *restorer) sumEventCosts() {
	h := &r.history
	firstChunk, chunkCount := r.getEventChunkRange()
	workerTotals := make([]totals, r.workerCount)
	r.runTasks(chunkCount, func(worker, task int) {
		var kv KeyValue
		var chunkTotals totals
		var chunkBytes int64
		start, end := r.getChunkSequences(firstChunk + uint64(task))
		for sequence := start; sequence < end; sequence++ {
			if (sequence-start)%cacheline.GroupLength == 0 {
				r.prefetchReplacedValues(sequence, min(sequence+cacheline.GroupLength, end))
			}
			if previous := r.getEvent(sequence).getPrevious(); previous != 0 {
				chunkTotals.addValue(r.readRecord(previous, &kv), &kv, -1)
			}
			chunkBytes += r.readEventCost(sequence)
		}
		h.chunks.getElement(firstChunk + uint64(task)).endBytes = chunkBytes
		workerTotals[worker].addTotals(chunkTotals)
	})
	for _, replaced := range workerTotals {
		r.totals.addTotals(replaced)
	}
	for i := range uint64(chunkCount) {
		chunk := h.chunks.getElement(firstChunk + i)
		h.totalBytes += chunk.endBytes
		chunk.endBytes = h.totalBytes
	}
}

func (r *restorer) prefetchReplacedValues(startSequence, endSequence uint64) {
	var buffer [cacheline.GroupLength]recordRef
	refs := buffer[:0]
	for sequence := startSequence; sequence < endSequence; sequence++ {
		refs = append(refs, r.getEvent(sequence).getPrevious())
	}
	r.prefetchValues(refs)
}
