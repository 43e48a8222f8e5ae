package mvcc

import (
	"fmt"
	"slices"
	"sync/atomic"
)

// parsedSlab is what the later phases of Restore need from one chunk.
type parsedSlab struct {
	// baseKeys lists, per hash shard, the keys that exist before the retained events.
	baseKeys [hashShardCount][]baseKey
	// keyCounts is, per hash shard, the number of base keys and creations less the number of deletions.
	keyCounts [hashShardCount]int
	// runStarts lists the events whose predecessor is not the slab's previous event.
	runStarts []uint64
	// valueTotals covers all live values, also those that an event has replaced.
	valueTotals totals
}

type baseKey struct {
	id  KeyID
	tag uint32
}

// slabParser is a worker's state while it reads one slab.
type slabParser struct {
	*restorer
	parsedSlab
	pool *keyIDPool
	// previousSequence and previousRevision are those of the slab's previous event, or 0.
	previousSequence uint64
	previousRevision int64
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
		parser := slabParser{restorer: r, pool: &r.pools[worker], parsedSlab: parsedSlab{baseKeys: buffers[worker]}}
		err := parser.parseSlab(slabs[i])
		for shard, buffer := range parser.baseKeys {
			parser.baseKeys[shard], buffers[worker][shard] = slices.Clone(buffer), buffer[:0]
		}
		r.parsedSlabs[i] = parser.parsedSlab
		return err
	})
	for i, b := range slabs {
		r.totals.addTotals(r.parsedSlabs[i].valueTotals)
		r.slabs.usedBytes += int64(b.usedBytes)
		r.slabs.deadBytes += int64(b.deadBytes)
		r.retireSlabIfDead(b)
	}
	return err
}

// parseSlab validates the records of b, and assigns the live ones to events and to base keys.
func (p *slabParser) parseSlab(b *slab) error {
	var kv KeyValue
	var size int
	// Workers would share the cache lines of adjacent slabs, so this one updates a copy.
	parsed := *b
	for ; parsed.usedBytes < len(parsed.data); parsed.usedBytes, parsed.recordCount = parsed.usedBytes+size, parsed.recordCount+1 {
		data := parsed.data[parsed.usedBytes:]
		if size = decodeRecord(data, &kv); size == 0 || parsed.usedBytes >= 1<<offsetBits {
			return fmt.Errorf("chunk %d has an invalid record at offset %d", b.id-1, parsed.usedBytes)
		}
		if parsed.isDead(parsed.recordCount) {
			parsed.deadBytes += size
			continue
		}
		ref, sequence := makeRecordRef(parsed.id, parsed.recordCount, parsed.usedBytes, size), decodeSequence(data)
		if kv.Version == 0 {
			ref |= tombstoneFlag
		} else {
			p.valueTotals.addValue(data[:size], &kv, 1)
		}
		parsed.lastSequence = max(parsed.lastSequence, sequence)
		if sequence < p.history.firstSequence && ref.isValue() {
			p.addBaseKey(ref, HashKey(kv.Key))
		} else if err := p.addEvent(ref, sequence, &kv); err != nil {
			return fmt.Errorf("chunk %d: %w", b.id-1, err)
		}
	}
	*b = parsed
	return nil
}

func (p *slabParser) addBaseKey(ref recordRef, keyHash KeyHash) {
	shard := getShardIndex(keyHash)
	id := p.addKey(p.pool, ref, 0)
	p.baseKeys[shard] = append(p.baseKeys[shard], baseKey{id, uint32(keyHash)})
	p.keyCounts[shard]++
}

func (p *slabParser) addEvent(ref recordRef, sequence uint64, kv *KeyValue) error {
	h := &p.history
	if sequence < h.firstSequence || sequence >= h.nextSequence ||
		!atomic.CompareAndSwapUint64((*uint64)(&p.getEvent(sequence).record), 0, uint64(ref)) {
		return fmt.Errorf("a record has the duplicate or out-of-range sequence %d", sequence)
	}
	keyHash := HashKey(kv.Key)
	shard := getShardIndex(keyHash)
	p.eventShards[sequence-h.firstSequence], p.eventKeys[sequence-h.firstSequence] = byte(shard), uint32(keyHash)
	switch kv.Version {
	case 0:
		p.keyCounts[shard]--
	case 1:
		p.keyCounts[shard]++
	}
	minRevision := p.previousRevision
	if p.previousSequence == 0 || sequence != p.previousSequence+1 {
		p.runStarts, minRevision = append(p.runStarts, sequence), 1
	}
	p.previousSequence, p.previousRevision = sequence, kv.ModRevision
	return p.checkEventRevision(sequence, kv.ModRevision, minRevision)
}

func (r *restorer) checkEventRevision(sequence uint64, revision, minRevision int64) error {
	if revision < minRevision || revision > r.revision.Load() {
		return fmt.Errorf("event %d has revision %d, expected %d to %d", sequence, revision, minRevision, r.revision.Load())
	}
	return nil
}

// checkRunStarts completes the check of the revision order for one chunk. Every event must have its record.
func (r *restorer) checkRunStarts(_, chunk int) error {
	for _, sequence := range r.parsedSlabs[chunk].runStarts {
		if sequence == r.history.firstSequence {
			continue
		}
		if err := r.checkEventRevision(sequence, r.getEventRevision(sequence), r.getEventRevision(sequence-1)); err != nil {
			return err
		}
	}
	return nil
}
