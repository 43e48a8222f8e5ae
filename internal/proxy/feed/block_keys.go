package feed

import (
	"hash/maphash"
	"slices"

	"quorate/internal/wire"
)

var keyHashSeed = maphash.MakeSeed()

// A hashedEvent has the hash of an event's key in its upper 32 bits, and the event's offset in block.events in the rest.
type hashedEvent uint64

const offsetBits = 32

func hashKey(key []byte) uint32 { return uint32(maphash.Bytes(keyHashSeed, key)) }

func (e hashedEvent) getHash() uint32   { return uint32(e >> offsetBits) }
func (e hashedEvent) getOffset() uint32 { return uint32(e) }

func (b *block) buildHashedEvents() {
	reader, x := wire.NewEventReader(b.events), b.getIndexes()
	for offset := 0; reader.Next(); offset = reader.GetOffset() {
		x.hashedEvents = append(x.hashedEvents, hashedEvent(hashKey(reader.Event.Key))<<offsetBits|hashedEvent(offset))
	}
	b.checkDecoding(&reader)
	slices.Sort(x.hashedEvents)
}

// findHashedEvents returns the events whose key has keyHash, in order. They may include events of other keys.
func (b *block) findHashedEvents(keyHash uint32) []hashedEvent {
	x := b.getIndexes()
	x.hashedEventsOnce.Do(b.buildHashedEvents)
	startIndex, _ := slices.BinarySearch(x.hashedEvents, hashedEvent(keyHash)<<offsetBits)
	endIndex := startIndex
	for endIndex < len(x.hashedEvents) && x.hashedEvents[endIndex].getHash() == keyHash {
		endIndex++
	}
	return x.hashedEvents[startIndex:endIndex]
}
