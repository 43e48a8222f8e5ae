package wire

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	"quorate/internal/kv"
)

// FeedDeltaKey with the value FeedDeltaVersion allows the delta encoding of an update's events.
const (
	FeedDeltaKey     = "quorate-feed-delta"
	FeedDeltaVersion = "1"
)

// The delta encoding is the size of the decoded events (varint), and then each event's key-value, and its previous one if it has one:
//
//	flags | ModRevision (zigzag difference) | shared key length | key length, if deltaHasKeyLength | the rest of the key
//	ModRevision - CreateRevision and Version, if deltaHasVersion
//	length and Value, if deltaHasValue | Lease (8 bytes), if deltaHasLease | ContenderState, if deltaHasContenderState
//
// Numbers are varints. Differences, the shared part of the key and the default of its length refer to the preceding key-value.
const (
	deltaIsDelete = 1 << iota
	deltaHasPrevious
	deltaHasKeyLength
	// deltaIsCreation stands for Version 1 and a CreateRevision of ModRevision.
	deltaIsCreation
	deltaHasVersion
	deltaHasValue
	deltaHasLease
	// deltaHasContenderState needs FeedContenderStateKey.
	deltaHasContenderState
)

const deltaEventsField = 13

// IsDeltaEncodable reports whether AppendDeltaEvents accepts eventCount events, and saves enough to pay for the copy.
func IsDeltaEncodable(events []byte, eventCount int) bool {
	const minEventCount, maxMeanEventBytes = 4, 512
	return eventCount >= minEventCount && len(events) <= min(eventCount*maxMeanEventBytes, maxCompressibleBytes)
}

// AppendDeltaEvents appends the field that replaces the events of an update, which must come from AppendEvent.
func AppendDeltaEvents(buffer, events []byte) []byte {
	buffer, offset := BeginMessage(buffer, deltaEventsField)
	buffer = binary.AppendUvarint(buffer, uint64(len(events)))
	var base deltaBase
	for reader := NewEventReader(events); reader.Next(); {
		event := &reader.Event
		hasPrevious := event.Previous.Version != 0
		buffer = base.appendKeyValue(buffer, &event.KeyValue, selectFlag(event.IsDelete, deltaIsDelete)|selectFlag(hasPrevious, deltaHasPrevious))
		if hasPrevious {
			buffer = base.appendKeyValue(buffer, &event.Previous, 0)
		}
	}
	return EndMessage(buffer, offset)
}

func selectFlag(isSet bool, flag byte) byte {
	if isSet {
		return flag
	}
	return 0
}

// deltaBase describes the preceding key-value.
type deltaBase struct {
	key         []byte
	modRevision int64
}

func (b *deltaBase) appendKeyValue(buffer []byte, keyValue *kv.KeyValue, flags byte) []byte {
	key, sharedBytes := keyValue.Key, 0
	for sharedBytes < min(len(key), len(b.key)) && key[sharedBytes] == b.key[sharedBytes] {
		sharedBytes++
	}
	if keyValue.Version == 1 && keyValue.CreateRevision == keyValue.ModRevision {
		flags |= deltaIsCreation
	} else if keyValue.Version != 0 || keyValue.CreateRevision != 0 {
		flags |= deltaHasVersion
	}
	flags |= selectFlag(len(key) != len(b.key), deltaHasKeyLength) | selectFlag(len(keyValue.Value) > 0, deltaHasValue) | selectFlag(keyValue.Lease != 0, deltaHasLease)
	flags |= selectFlag(keyValue.ContenderState != 0, deltaHasContenderState)
	buffer = binary.AppendUvarint(buffer, uint64(flags))
	buffer = binary.AppendUvarint(binary.AppendVarint(buffer, keyValue.ModRevision-b.modRevision), uint64(sharedBytes))
	if flags&deltaHasKeyLength != 0 {
		buffer = binary.AppendUvarint(buffer, uint64(len(key)))
	}
	if buffer = append(buffer, key[sharedBytes:]...); flags&deltaHasVersion != 0 {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(keyValue.ModRevision-keyValue.CreateRevision)), uint64(keyValue.Version))
	}
	if flags&deltaHasValue != 0 {
		buffer = protowire.AppendBytes(buffer, keyValue.Value)
	}
	if flags&deltaHasLease != 0 {
		buffer = protowire.AppendFixed64(buffer, uint64(keyValue.Lease))
	}
	if flags&deltaHasContenderState != 0 {
		buffer = append(buffer, byte(keyValue.ContenderState))
	}
	b.key, b.modRevision = key, keyValue.ModRevision
	return buffer
}

// readKeyValue reuses the memory of keyValue.Key, and returns the flags.
func (b *deltaBase) readKeyValue(scanner *Scanner, keyValue *kv.KeyValue) (flags uint64) {
	flags = scanner.ReadVarint()
	b.modRevision += protowire.DecodeZigZag(scanner.ReadVarint())
	sharedBytes, keyBytes := scanner.ReadVarint(), uint64(len(b.key))
	if flags&deltaHasKeyLength != 0 {
		keyBytes = scanner.ReadVarint()
	}
	if sharedBytes > min(keyBytes, uint64(len(b.key))) || keyBytes-sharedBytes > uint64(len(scanner.Remaining)) {
		scanner.skipBytes(-1)
		return 0
	}
	b.key = append(append(keyValue.Key[:0], b.key[:sharedBytes]...), scanner.Remaining[:keyBytes-sharedBytes]...)
	scanner.skipBytes(int(keyBytes - sharedBytes))
	if *keyValue = (kv.KeyValue{Key: b.key, ModRevision: b.modRevision}); flags&deltaIsCreation != 0 {
		keyValue.CreateRevision, keyValue.Version = b.modRevision, 1
	} else if flags&deltaHasVersion != 0 {
		keyValue.CreateRevision, keyValue.Version = b.modRevision-int64(scanner.ReadVarint()), int64(scanner.ReadVarint())
	}
	if flags&deltaHasValue != 0 {
		keyValue.Value = scanner.ReadBytes()
	}
	if flags&deltaHasLease != 0 {
		keyValue.Lease = int64(scanner.ReadFixed64())
	}
	if flags&deltaHasContenderState != 0 {
		keyValue.ContenderState = decodeContenderState(scanner.ReadVarint())
	}
	return flags
}

func decodeDeltaEvents(encoding []byte) ([]byte, error) {
	scanner := Scanner{Remaining: encoding}
	totalBytes := scanner.ReadVarint()
	if totalBytes > maxCompressibleBytes {
		return nil, ErrMalformed
	}
	var base deltaBase
	var event kv.Event
	events := make([]byte, 0, totalBytes)
	for len(scanner.Remaining) > 0 && len(events) <= int(totalBytes) {
		flags := base.readKeyValue(&scanner, &event.KeyValue)
		if event.IsDelete = flags&deltaIsDelete != 0; flags&deltaHasPrevious != 0 {
			base.readKeyValue(&scanner, &event.Previous)
		}
		events = AppendEvent(events, &event, flags&deltaHasPrevious != 0)
	}
	if scanner.IsMalformed || len(events) != int(totalBytes) {
		return nil, ErrMalformed
	}
	return events, nil
}
