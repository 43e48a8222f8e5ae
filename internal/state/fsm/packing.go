package fsm

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"google.golang.org/protobuf/encoding/protowire"

	"quorate/internal/transport/wire"
)

// From cluster version 3, an entry may hold each command as its difference from the previous one. That
// is lossless and needs no state, so it changes nothing about how commands apply (journal/log-bytes.md).
//
//	flags (1 byte) | [wire.WriteNumber] | kind or condition | [name] | [credential version] | [key] | [value] | [lease] | [remainder]
//
// A name or key is the length of the prefix that it shares with the previous one (varint), and its other bytes.
// Those, the value and the remainder of the request each follow their length (varint). A lease ID has 8 bytes.
const (
	hasNumberFlag = 1 << iota
	// hasNextNumberFlag stands for the previous wire.WriteNumber with the next Sequence.
	hasNextNumberFlag
	hasNameFlag
	hasCredentialVersionFlag
	hasKeyFlag
	hasValueFlag
	hasLeaseFlag
	hasRemainderFlag
	// verbatimFlags is followed only by the length (varint) and the bytes of a command.
	verbatimFlags = hasNumberFlag | hasNextNumberFlag
)

// A condition is one byte with these flags, its target (3 bits) and its result (2 bits), and then its number (varint).
const (
	isConditionFlag    = 0x80
	isDeleteFlag       = 0x40
	readsOnFailureFlag = 0x20
)

// The protobuf tags of a PutRequest, of which a DeleteRangeRequest has the first, and the tag of the ID in a lease request.
const (
	keyTag     = 1<<3 | wire.BytesType
	valueTag   = 2<<3 | wire.BytesType
	leaseTag   = 3 << 3
	leaseIDTag = 1 << 3
)

// Packer holds the previous command of one entry, for packing or for unpacking. The zero value starts an entry.
type Packer struct {
	number            wire.WriteNumber
	name, key         []byte
	credentialVersion uint64
}

// cutVarint consumes nothing and returns false unless data starts with the shortest encoding of a number.
func cutVarint(data []byte) (value uint64, remaining []byte, isValid bool) {
	if len(data) > 0 && data[0] < 0x80 {
		return uint64(data[0]), data[1:], true
	}
	value, size := protowire.ConsumeVarint(data)
	if size < 0 || data[size-1] == 0 {
		return 0, data, false
	}
	return value, data[size:], true
}

// cutBytes is cutVarint for a length and that many bytes.
func cutBytes(data []byte) (value, remaining []byte, isValid bool) {
	length, remaining, isValid := cutVarint(data)
	if !isValid || length > uint64(len(remaining)) {
		return nil, data, false
	}
	return remaining[:length], remaining[length:], true
}

func hasTag(data []byte, tag byte) bool { return len(data) > 0 && data[0] == tag }

func selectLeaseTag(flags byte) byte {
	if flags&hasKeyFlag != 0 {
		return leaseTag
	}
	return leaseIDTag
}

func appendDifference(buffer, previous, next []byte) []byte {
	sharedBytes, maxBytes := 0, min(len(previous), len(next))
	for ; sharedBytes+8 <= maxBytes; sharedBytes += 8 {
		if difference := binary.LittleEndian.Uint64(previous[sharedBytes:]) ^ binary.LittleEndian.Uint64(next[sharedBytes:]); difference != 0 {
			sharedBytes += bits.TrailingZeros64(difference) / 8
			break
		}
	}
	for sharedBytes < maxBytes && previous[sharedBytes] == next[sharedBytes] {
		sharedBytes++
	}
	return appendWithLength(binary.AppendUvarint(buffer, uint64(sharedBytes)), next[sharedBytes:])
}

func appendWithLength(buffer, value []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

// AppendPacked appends the packed form of command, which may be any bytes. p then refers to command.
func (p *Packer) AppendPacked(buffer, command []byte) []byte {
	previous := *p
	packed, flags, request, isValid := p.appendHeader(append(buffer, 0), command)
	if !isValid {
		*p = previous
		return appendWithLength(append(buffer, verbatimFlags), command)
	}
	if hasTag(request, keyTag) {
		if key, remaining, isValid := cutBytes(request[1:]); isValid {
			packed, flags, request, p.key = appendDifference(packed, p.key, key), flags|hasKeyFlag, remaining, key
		}
	}
	if hasTag(request, valueTag) {
		if value, remaining, isValid := cutBytes(request[1:]); isValid {
			packed, flags, request = appendWithLength(packed, value), flags|hasValueFlag, remaining
		}
	}
	if hasTag(request, selectLeaseTag(flags)) {
		if id, remaining, isValid := cutVarint(request[1:]); isValid && len(request)-len(remaining) >= 8 {
			packed, flags, request = binary.LittleEndian.AppendUint64(packed, id), flags|hasLeaseFlag, remaining
		}
	}
	if len(request) > 0 {
		packed, flags = appendWithLength(packed, request), flags|hasRemainderFlag
	}
	packed[len(buffer)] = flags
	return packed
}

// appendHeader packs what precedes the protobuf fields of command.
func (p *Packer) appendHeader(buffer, command []byte) (_ []byte, flags byte, request []byte, isValid bool) {
	if hasTag(command, byte(KindNumberedWrite)) {
		scanner := wire.Scanner{Remaining: command[1:]}
		number := scanner.ReadWriteNumber()
		extended := wire.AppendWriteNumber(buffer, number)
		if !bytes.Equal(extended[len(buffer):], command[1:len(command)-len(scanner.Remaining)]) {
			return nil, 0, nil, false
		}
		if p.number.Sequence++; number == p.number {
			flags = hasNextNumberFlag
		} else {
			buffer, flags = extended, hasNumberFlag
		}
		command, p.number = scanner.Remaining, number
	}
	if len(command) == 0 || command[0] >= isConditionFlag {
		return nil, 0, nil, false
	}
	credentialVersion := p.credentialVersion
	name, request, isValid := cutBytes(command[1:])
	if len(name) > 0 {
		credentialVersion, request, isValid = cutVarint(request)
	}
	if buffer, request = appendKind(buffer, Kind(command[0]), request); !bytes.Equal(name, p.name) {
		buffer, flags, p.name = appendDifference(buffer, p.name, name), flags|hasNameFlag, name
	}
	if credentialVersion != p.credentialVersion {
		buffer, flags, p.credentialVersion = binary.AppendUvarint(buffer, credentialVersion), flags|hasCredentialVersionFlag, credentialVersion
	}
	return buffer, flags, request, isValid
}

// appendKind appends kind, or the condition that it removes from request.
func appendKind(buffer []byte, kind Kind, request []byte) (_, remaining []byte) {
	if kind == KindConditionalWrite && len(request) > conditionHeaderBytes {
		isDelete, target, result, readsOnFailure := request[0]-byte(KindPut), request[1], request[2], request[3]
		if number, remaining, isValid := cutVarint(request[conditionHeaderBytes:]); isValid && isDelete|readsOnFailure < 2 && target < 8 && result < 4 {
			return binary.AppendUvarint(append(buffer, isConditionFlag|isDelete*isDeleteFlag|readsOnFailure*readsOnFailureFlag|target<<2|result), number), remaining
		}
	}
	return append(buffer, byte(kind)), request
}

// AppendUnpacked appends the next command of packed, unless it sets packed.IsMalformed. p then refers to the result.
func (p *Packer) AppendUnpacked(buffer []byte, packed *wire.Scanner) []byte {
	flags := readByte(packed)
	if flags&verbatimFlags == verbatimFlags {
		return append(buffer, packed.ReadBytes()...)
	}
	if flags&verbatimFlags != 0 {
		if p.number.Sequence++; flags&hasNumberFlag != 0 {
			p.number = packed.ReadWriteNumber()
		}
		buffer = AppendWriteNumber(buffer, p.number)
	}
	var conditionNumber uint64
	kind := readByte(packed)
	if kind < isConditionFlag {
		buffer = append(buffer, kind)
	} else {
		buffer, conditionNumber = append(buffer, byte(KindConditionalWrite)), packed.ReadVarint()
	}
	if flags&hasNameFlag != 0 {
		buffer, p.name = expandDifference(buffer, p.name, packed)
	} else {
		buffer = appendWithLength(buffer, p.name)
	}
	if flags&hasCredentialVersionFlag != 0 {
		p.credentialVersion = packed.ReadVarint()
	}
	if len(p.name) > 0 {
		buffer = binary.AppendUvarint(buffer, p.credentialVersion)
	}
	if kind >= isConditionFlag {
		buffer = binary.AppendUvarint(append(buffer, byte(KindPut)+kind&isDeleteFlag/isDeleteFlag, kind>>2&7, kind&3, kind&readsOnFailureFlag/readsOnFailureFlag), conditionNumber)
	}
	if flags&hasKeyFlag != 0 {
		buffer, p.key = expandDifference(append(buffer, keyTag), p.key, packed)
	}
	if flags&hasValueFlag != 0 {
		buffer = appendWithLength(append(buffer, valueTag), packed.ReadBytes())
	}
	if flags&hasLeaseFlag != 0 {
		buffer = protowire.AppendVarint(append(buffer, selectLeaseTag(flags)), packed.ReadFixed64())
	}
	if flags&hasRemainderFlag != 0 {
		buffer = append(buffer, packed.ReadBytes()...)
	}
	return buffer
}

func readByte(scanner *wire.Scanner) (value byte) {
	if len(scanner.Remaining) == 0 {
		scanner.IsMalformed = true
		return 0
	}
	value, scanner.Remaining = scanner.Remaining[0], scanner.Remaining[1:]
	return value
}

// expandDifference is the inverse of appendDifference. It appends the length of next, and next.
func expandDifference(buffer, previous []byte, packed *wire.Scanner) (_, next []byte) {
	sharedBytes, suffix := packed.ReadVarint(), packed.ReadBytes()
	if sharedBytes > uint64(len(previous)) {
		*packed = wire.Scanner{IsMalformed: true}
		return buffer, nil
	}
	length := int(sharedBytes) + len(suffix)
	buffer = append(append(binary.AppendUvarint(buffer, uint64(length)), previous[:sharedBytes]...), suffix...)
	return buffer, buffer[len(buffer)-length:]
}
