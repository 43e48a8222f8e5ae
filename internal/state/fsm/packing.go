package fsm

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"

	"google.golang.org/protobuf/encoding/protowire"

	"quorate/internal/wire"
)

// From cluster version 3, an entry may hold each command as its difference from the previous one.
// Both forms decode to the same command, without any state (journal/log-bytes.md).
//
//	flags (1 byte) | [wire.WriteNumber] | kind or condition | [name] | [credential version] | request, or [key] [value] [lease]
//
// A name or key is the lengths of the prefix and the suffix that it shares with the previous one, and its other bytes:
//
//	2 × prefix length, plus 1 with a suffix (1 byte) | [suffix length (1 byte)] | number of other bytes (1 byte) | other bytes
//
// The value and the request each follow their length (varint). A lease ID has 8 bytes.
const (
	hasNumberFlag = 1 << iota
	// hasNextNumberFlag stands for the previous wire.WriteNumber with the next Sequence.
	hasNextNumberFlag
	hasNameFlag
	hasCredentialVersionFlag
	// hasRequestFlag is clear for a renewal, and for a put or delete without options.
	hasRequestFlag
	hasValueFlag
	hasLeaseFlag
	// isVerbatimFlag is followed only by the length (varint) and the bytes of a command.
	isVerbatimFlag
)

// A condition is one byte with these flags, its target (3 bits) and its result (2 bits), and then its number (varint).
const (
	isConditionFlag    = 0x80
	isDeleteFlag       = 0x40
	readsOnFailureFlag = 0x20
)

// A longer name makes a command verbatim, and a longer key keeps its request.
const maxPackedKeyBytes = math.MaxUint8

// previousFields holds the latest value of each field that a packed command may refer to.
type previousFields struct {
	number            wire.WriteNumber
	name, key         []byte
	credentialVersion uint64
}

// Packer packs the commands of one entry. The zero value starts an entry.
type Packer struct {
	previous previousFields
	decoded  command
}

// AppendPacked appends the packed form of the command in data, which must not change while p is in use.
func (p *Packer) AppendPacked(buffer, data []byte) []byte {
	c, offset := &p.decoded, len(buffer)
	c.decodeHeader(data)
	if c.isMalformed || len(c.name) > maxPackedKeyBytes || c.estimate != MaxWriteCost || (c.condition.kind != 0 && (c.condition.target > 7 || c.condition.result > 3)) {
		return protowire.AppendBytes(append(buffer, isVerbatimFlag), data)
	}
	buffer, headerFlags := p.appendHeader(append(buffer, 0), c)
	buffer, requestFlags := p.appendRequest(buffer, c)
	buffer[offset] = headerFlags | requestFlags
	return buffer
}

func (p *Packer) appendHeader(buffer []byte, c *command) (_ []byte, flags byte) {
	previous := &p.previous
	if c.number.SessionID != 0 {
		if previous.number.Sequence++; c.number == previous.number {
			flags = hasNextNumberFlag
		} else {
			buffer, flags, previous.number = wire.AppendWriteNumber(buffer, c.number), hasNumberFlag, c.number
		}
	}
	if c.condition.kind == 0 {
		buffer = append(buffer, byte(c.kind))
	} else {
		buffer = binary.AppendUvarint(append(buffer, packCondition(c.condition)), uint64(c.condition.number))
	}
	if !bytes.Equal(c.name, previous.name) {
		buffer, flags, previous.name = appendDifference(buffer, previous.name, c.name), flags|hasNameFlag, c.name
	}
	if c.credentialVersion != previous.credentialVersion {
		buffer, flags, previous.credentialVersion = binary.AppendUvarint(buffer, c.credentialVersion), flags|hasCredentialVersionFlag, c.credentialVersion
	}
	return buffer, flags
}

func packCondition(c condition) byte {
	packed := isConditionFlag | c.target<<2 | c.result
	if c.kind == KindDelete {
		packed |= isDeleteFlag
	}
	if c.readsOnFailure {
		packed |= readsOnFailureFlag
	}
	return packed
}

func (p *Packer) appendRequest(buffer []byte, c *command) (_ []byte, flags byte) {
	var key, value []byte
	var leaseID int64
	if c.kind != KindTxn {
		c.decodeRequest()
	}
	switch put, deletion := &c.put, &c.deletion; {
	case c.kind == KindLeaseRenew && c.requestErr == nil:
		leaseID = c.leaseID
	case c.kind == KindPut && c.requestErr == nil && !put.HasOptions() && len(put.Key) <= maxPackedKeyBytes:
		key, value, leaseID = put.Key, put.Value, put.Lease
	case c.kind == KindDelete && c.requestErr == nil && len(deletion.End) == 0 && !deletion.ReturnsPrevious && len(deletion.Key) <= maxPackedKeyBytes:
		key = deletion.Key
	default:
		return protowire.AppendBytes(buffer, c.request), hasRequestFlag
	}
	if key != nil {
		buffer, p.previous.key = appendDifference(buffer, p.previous.key, key), key
	}
	if len(value) > 0 {
		buffer, flags = protowire.AppendBytes(buffer, value), hasValueFlag
	}
	if leaseID != 0 {
		buffer, flags = binary.LittleEndian.AppendUint64(buffer, uint64(leaseID)), flags|hasLeaseFlag
	}
	return buffer, flags
}

func appendDifference(buffer, previous, next []byte) []byte {
	prefixBytes, maxBytes := 0, min(len(previous), len(next))
	for ; prefixBytes+8 <= maxBytes; prefixBytes += 8 {
		if difference := binary.LittleEndian.Uint64(previous[prefixBytes:]) ^ binary.LittleEndian.Uint64(next[prefixBytes:]); difference != 0 {
			prefixBytes += bits.TrailingZeros64(difference) / 8
			break
		}
	}
	for prefixBytes < maxBytes && previous[prefixBytes] == next[prefixBytes] {
		prefixBytes++
	}
	prefixBytes = min(prefixBytes, math.MaxInt8)
	suffixBytes := 0
	for suffixBytes < maxBytes-prefixBytes && previous[len(previous)-1-suffixBytes] == next[len(next)-1-suffixBytes] {
		suffixBytes++
	}
	if buffer = append(buffer, byte(2*prefixBytes+min(suffixBytes, 1))); suffixBytes > 0 {
		buffer = append(buffer, byte(suffixBytes))
	}
	middle := next[prefixBytes : len(next)-suffixBytes]
	return append(append(buffer, byte(len(middle))), middle...)
}

// Unpacker reads the commands that one Packer wrote, from Remaining.
type Unpacker struct {
	wire.Scanner
	previous previousFields
}

// unpackCommand replaces c, unless it sets IsMalformed.
func (u *Unpacker) unpackCommand(c *command) {
	startBytes, previous := len(u.Remaining), &u.previous
	flags := u.readByte()
	if flags&isVerbatimFlag != 0 {
		c.decodeCommand(u.ReadBytes())
		return
	}
	if c.number.SessionID = 0; flags&(hasNumberFlag|hasNextNumberFlag) != 0 {
		if previous.number.Sequence++; flags&hasNumberFlag != 0 {
			previous.number = u.ReadWriteNumber()
		}
		c.number = previous.number
	}
	if u.unpackKind(c); flags&hasNameFlag != 0 {
		c.name = u.expandDifference(&c.nameBuffer, previous.name)
	} else {
		c.name = c.nameBuffer[:copy(c.nameBuffer[:], previous.name)]
	}
	if flags&hasCredentialVersionFlag != 0 {
		previous.credentialVersion = u.ReadVarint()
	}
	previous.name, c.credentialVersion, c.isMalformed, c.estimate = c.name, previous.credentialVersion, false, MaxWriteCost
	if flags&hasRequestFlag != 0 {
		c.request = u.ReadBytes()
		c.decodeRequest()
	} else {
		u.unpackFields(c, flags)
	}
	c.encodedBytes = startBytes - len(u.Remaining)
}

func (u *Unpacker) unpackKind(c *command) {
	packed := u.readByte()
	if packed < isConditionFlag {
		c.kind, c.condition.kind = requireKnownKind(packed), 0
		return
	}
	if c.kind = KindPut; packed&isDeleteFlag != 0 {
		c.kind = KindDelete
	}
	c.condition = condition{c.kind, packed >> 2 & 7, packed & 3, packed&readsOnFailureFlag != 0, int64(u.ReadVarint())}
}

func (u *Unpacker) unpackFields(c *command, flags byte) {
	var value []byte
	if c.kind != KindLeaseRenew {
		u.previous.key = u.expandDifference(&c.keyBuffer, u.previous.key)
	}
	if flags&hasValueFlag != 0 {
		value = u.ReadBytes()
	}
	if c.leaseID, c.requestErr = 0, nil; flags&hasLeaseFlag != 0 {
		c.leaseID = int64(u.ReadFixed64())
	}
	switch c.kind {
	case KindPut:
		c.put = wire.PutRequest{Key: u.previous.key, Value: value, Lease: c.leaseID}
	case KindDelete:
		c.deletion = wire.DeleteRequest{Key: u.previous.key}
	case KindLeaseRenew:
	default:
		u.IsMalformed = true
	}
}

func (u *Unpacker) readByte() (value byte) {
	if len(u.Remaining) == 0 {
		u.IsMalformed = true
		return byte(KindPut)
	}
	value, u.Remaining = u.Remaining[0], u.Remaining[1:]
	return value
}

// expandDifference is the inverse of appendDifference. It overwrites buffer, which previous may be.
func (u *Unpacker) expandDifference(buffer *[maxPackedKeyBytes]byte, previous []byte) []byte {
	data := u.Remaining
	if len(data) < 2 || len(data) < 2+int(data[0]%2) {
		u.IsMalformed = true
		return nil
	}
	prefixBytes, suffixBytes, middleOffset := int(data[0]/2), int(data[0]%2*data[1]), 2+int(data[0]%2)
	middleBytes := int(data[middleOffset-1])
	totalBytes := prefixBytes + middleBytes + suffixBytes
	if max(prefixBytes, suffixBytes) > len(previous) || middleOffset+middleBytes > len(data) || totalBytes > len(buffer) {
		u.IsMalformed = true
		return nil
	}
	u.Remaining = data[middleOffset+middleBytes:]
	// The suffix moves first, because the other parts may overwrite it.
	if suffixBytes > 0 {
		copy(buffer[totalBytes-suffixBytes:], previous[len(previous)-suffixBytes:])
	}
	copy(buffer[:], previous[:prefixBytes])
	copy(buffer[prefixBytes:], data[middleOffset:][:middleBytes])
	return buffer[:totalBytes]
}
