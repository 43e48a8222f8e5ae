package command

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

// MaxPackedKeyBytes limits the packed fields. A longer name makes a command verbatim,
// and a longer key keeps its request.
const MaxPackedKeyBytes = math.MaxUint8

// previousFields holds the latest value of each field that a packed command may refer to.
type previousFields struct {
	number            wire.WriteNumber
	name, key         []byte
	credentialVersion uint64
}

// Packer packs the commands of one entry. The zero value starts an entry.
type Packer struct {
	previous previousFields
	decoded  Decoded
}

// AppendPacked appends the packed form of the command in data, which must not change while p is in use.
func (p *Packer) AppendPacked(buffer, data []byte) []byte {
	c, offset := &p.decoded, len(buffer)
	c.decodeHeader(data)
	if c.IsMalformed || len(c.Name) > MaxPackedKeyBytes || c.Estimate != MaxEstimate || (c.Condition.Kind != 0 && (c.Condition.Target > 7 || c.Condition.Result > 3)) {
		return protowire.AppendBytes(append(buffer, isVerbatimFlag), data)
	}
	buffer, headerFlags := p.appendHeader(append(buffer, 0), c)
	buffer, requestFlags := p.appendRequest(buffer, c)
	buffer[offset] = headerFlags | requestFlags
	return buffer
}

func (p *Packer) appendHeader(buffer []byte, c *Decoded) (_ []byte, flags byte) {
	previous := &p.previous
	if c.Number.SessionID != 0 {
		if previous.number.Sequence++; c.Number == previous.number {
			flags = hasNextNumberFlag
		} else {
			buffer, flags, previous.number = wire.AppendWriteNumber(buffer, c.Number), hasNumberFlag, c.Number
		}
	}
	if c.Condition.Kind == 0 {
		buffer = append(buffer, byte(c.Kind))
	} else {
		buffer = binary.AppendUvarint(append(buffer, packCondition(c.Condition)), uint64(c.Condition.Number))
	}
	if !bytes.Equal(c.Name, previous.name) {
		buffer, flags, previous.name = appendDifference(buffer, previous.name, c.Name), flags|hasNameFlag, c.Name
	}
	if c.CredentialVersion != previous.credentialVersion {
		buffer, flags, previous.credentialVersion = binary.AppendUvarint(buffer, c.CredentialVersion), flags|hasCredentialVersionFlag, c.CredentialVersion
	}
	return buffer, flags
}

func packCondition(c Condition) byte {
	packed := isConditionFlag | c.Target<<2 | c.Result
	if c.Kind == KindDelete {
		packed |= isDeleteFlag
	}
	if c.ReadsOnFailure {
		packed |= readsOnFailureFlag
	}
	return packed
}

func (p *Packer) appendRequest(buffer []byte, c *Decoded) (_ []byte, flags byte) {
	var key, value []byte
	var leaseID int64
	if c.Kind != KindTxn {
		c.decodeRequest()
	}
	switch put, deletion := &c.Put, &c.Deletion; {
	case c.Kind == KindLeaseRenew && c.RequestErr == nil:
		leaseID = c.LeaseID
	case c.Kind == KindPut && c.RequestErr == nil && !put.HasOptions() && len(put.Key) <= MaxPackedKeyBytes:
		key, value, leaseID = put.Key, put.Value, put.Lease
	case c.Kind == KindDelete && c.RequestErr == nil && len(deletion.End) == 0 && !deletion.ReturnsPrevious && len(deletion.Key) <= MaxPackedKeyBytes:
		key = deletion.Key
	default:
		return protowire.AppendBytes(buffer, c.Request), hasRequestFlag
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

// UnpackCommand replaces c, unless it sets IsMalformed.
func (u *Unpacker) UnpackCommand(c *Decoded) {
	startBytes, previous := len(u.Remaining), &u.previous
	flags := u.readByte()
	if flags&isVerbatimFlag != 0 {
		c.Decode(u.ReadBytes())
		return
	}
	if c.Number.SessionID = 0; flags&(hasNumberFlag|hasNextNumberFlag) != 0 {
		if previous.number.Sequence++; flags&hasNumberFlag != 0 {
			previous.number = u.ReadWriteNumber()
		}
		c.Number = previous.number
	}
	if u.unpackKind(c); flags&hasNameFlag != 0 {
		c.Name = u.expandDifference(&c.nameBuffer, previous.name)
	} else {
		c.Name = c.nameBuffer[:copy(c.nameBuffer[:], previous.name)]
	}
	if flags&hasCredentialVersionFlag != 0 {
		previous.credentialVersion = u.ReadVarint()
	}
	previous.name, c.CredentialVersion, c.IsMalformed, c.Estimate = c.Name, previous.credentialVersion, false, MaxEstimate
	if flags&hasRequestFlag != 0 {
		c.Request = u.ReadBytes()
		c.decodeRequest()
	} else {
		u.unpackFields(c, flags)
	}
	c.EncodedBytes = startBytes - len(u.Remaining)
}

func (u *Unpacker) unpackKind(c *Decoded) {
	packed := u.readByte()
	if packed < isConditionFlag {
		c.Kind, c.Condition.Kind = requireKnownKind(packed), 0
		return
	}
	if c.Kind = KindPut; packed&isDeleteFlag != 0 {
		c.Kind = KindDelete
	}
	number := int64(u.ReadVarint())
	c.Condition = Condition{c.Kind, packed >> 2 & 7, packed & 3, packed&readsOnFailureFlag != 0, number}
}

func (u *Unpacker) unpackFields(c *Decoded, flags byte) {
	var value []byte
	if c.Kind != KindLeaseRenew {
		u.previous.key = u.expandDifference(&c.keyBuffer, u.previous.key)
	}
	if flags&hasValueFlag != 0 {
		value = u.ReadBytes()
	}
	if c.LeaseID, c.RequestErr = 0, nil; flags&hasLeaseFlag != 0 {
		c.LeaseID = int64(u.ReadFixed64())
	}
	switch c.Kind {
	case KindPut:
		c.Put = wire.PutRequest{Key: u.previous.key, Value: value, Lease: c.LeaseID}
	case KindDelete:
		c.Deletion = wire.DeleteRequest{Key: u.previous.key}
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
func (u *Unpacker) expandDifference(buffer *[MaxPackedKeyBytes]byte, previous []byte) []byte {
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
