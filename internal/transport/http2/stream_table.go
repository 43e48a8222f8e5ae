package http2

import "iter"

const (
	inlineSlotCount, maxSlotCount = 8, 256
	// The slots double if over maxOlderRemovals of samplePeriod consecutive removals found their stream in the map.
	samplePeriod, maxOlderRemovals = 256, 64
)

// StreamTable maps IDs to the open streams of a connection. The zero value is empty. It must not be copied after use.
//
// The latest streams are stored in slots, by ID modulo the slot count, and move to the map only when their
// slot is needed. A unary call therefore rarely touches the map, in which each access costs several cache misses.
// The slots are inline until the connection has many concurrent calls.
type StreamTable[Stream any] struct {
	Count                           int
	removalCount, olderRemovalCount int32
	slots                           []streamSlot[Stream]
	inlineSlots                     [inlineSlotCount]streamSlot[Stream]
	older                           map[uint32]*Stream
}

type streamSlot[Stream any] struct {
	id     uint32
	stream *Stream
}

// getSlot drops the lowest bit, because clients use only odd IDs.
func (t *StreamTable[Stream]) getSlot(streamID uint32) *streamSlot[Stream] {
	if t.slots == nil {
		t.slots = t.inlineSlots[:]
	}
	return &t.slots[int(streamID/2)&(len(t.slots)-1)]
}

// GetStream returns the stream streamID, or nil.
func (t *StreamTable[Stream]) GetStream(streamID uint32) *Stream {
	if slot := t.getSlot(streamID); slot.id == streamID {
		return slot.stream
	}
	return t.older[streamID]
}

// AddStream adds s under an unused streamID.
func (t *StreamTable[Stream]) AddStream(streamID uint32, s *Stream) {
	if t.olderRemovalCount > maxOlderRemovals && len(t.slots) < maxSlotCount {
		t.doubleSlots()
	}
	slot := t.getSlot(streamID)
	if slot.stream != nil {
		if t.older == nil {
			t.older = make(map[uint32]*Stream)
		}
		t.older[slot.id] = slot.stream
	}
	slot.id, slot.stream = streamID, s
	t.Count++
}

func (t *StreamTable[Stream]) doubleSlots() {
	previous := t.slots
	t.slots, t.removalCount, t.olderRemovalCount = make([]streamSlot[Stream], 2*len(previous)), 0, 0
	for _, slot := range previous {
		if slot.stream != nil {
			*t.getSlot(slot.id) = slot
		}
	}
	clear(previous)
}

// RemoveStream does nothing if streamID is absent.
func (t *StreamTable[Stream]) RemoveStream(streamID uint32) {
	if t.removalCount++; t.removalCount > samplePeriod {
		t.removalCount, t.olderRemovalCount = 0, 0
	}
	if slot := t.getSlot(streamID); slot.id == streamID && slot.stream != nil {
		slot.id, slot.stream = 0, nil
		t.Count--
		return
	}
	previousLength := len(t.older)
	delete(t.older, streamID)
	t.Count -= previousLength - len(t.older)
	t.olderRemovalCount++
}

// IterateStreams yields every stream. The loop may remove streams, but must not add any.
func (t *StreamTable[Stream]) IterateStreams() iter.Seq[*Stream] {
	return func(yield func(*Stream) bool) {
		for index := range t.slots {
			if s := t.slots[index].stream; s != nil && !yield(s) {
				return
			}
		}
		for _, s := range t.older {
			if !yield(s) {
				return
			}
		}
	}
}
