package mvcc

import (
	"encoding/binary"
	"math/bits"

	"github.com/zeebo/xxh3"

	"quorate/internal/platform/cacheline"
)

// A record is one immutable version of a key:
//
//	sequence      6 bytes, little endian: the event that wrote it, or 0 if imported
//	keyLength     uvarint
//	key
//	modRevision   uvarint
//	version       uvarint; 0 marks a tombstone, which ends here. Bits 62 and 63 hold the ContenderStatus,
//	              or are both set: then the other bits hold the CreatorID
//	age           uvarint: modRevision - createRevision. Bits 60 to 62 hold the ContenderState
//	version       only with a CreatorID, as above. It is omitted if the age is 0, and is then 1
//	lease         uvarint
//	valueLength   uvarint
//	value
//
// Records contain no references, so that cleaning can move them and an image can
// consist of the slabs themselves. A change of the layout changes imageVersion, or the cluster version.
const (
	sequenceBytes  = 6
	maxSequence    = 1<<(8*sequenceBytes) - 1
	minRecordBytes = sequenceBytes + 3

	contenderStateShift  = 60
	contenderStatusShift = 62
	creatorIDFlags       = uint64(3) << contenderStatusShift
)

// recordRef locates a record; 0 is no record. From the most significant bit:
// tombstone flag (1), slab ID (22), index of the record in the slab (18), size class (2), byte offset (21).
type recordRef uint64

const (
	offsetBits       = 21
	recordIndexBits  = 18
	recordIndexShift = offsetBits + 2
	slabIDShift      = recordIndexShift + recordIndexBits
	maxSlabID        = 1<<22 - 1
	tombstoneFlag    = recordRef(1) << 63
)

// lineCountsBySizeClass holds the cache lines to prefetch. After the most, the hardware takes over.
var lineCountsBySizeClass = [...]int{1, 2, 3, 6}

func makeRecordRef(slabID uint32, recordIndex, offset, size int) recordRef {
	sizeClass := min((offset%cacheline.Bytes+size-1)/cacheline.Bytes, len(lineCountsBySizeClass)-1)
	return recordRef(slabID)<<slabIDShift | recordRef(recordIndex)<<recordIndexShift | recordRef(sizeClass)<<offsetBits | recordRef(offset)
}

func (r recordRef) getPrefetchedBytes() int {
	return lineCountsBySizeClass[r>>offsetBits&3] * cacheline.Bytes
}

func (r recordRef) getSlabID() uint32   { return uint32(r>>slabIDShift) & maxSlabID }
func (r recordRef) getRecordIndex() int { return int(r>>recordIndexShift) & (1<<recordIndexBits - 1) }
func (r recordRef) getOffset() int      { return int(r) & (1<<offsetBits - 1) }
func (r recordRef) isTombstone() bool   { return r&tombstoneFlag != 0 }

// isValue reports whether r refers to a record that is not a tombstone.
func (r recordRef) isValue() bool { return int64(r) > 0 }

func getUvarintSize(value int64) int { return (bits.Len64(uint64(value)|1) + 6) / 7 }

func encodeVersion(kv *KeyValue) int64 {
	if kv.CreatorID != 0 {
		return int64(creatorIDFlags | uint64(kv.CreatorID))
	}
	return encodeVersionAndStatus(kv)
}

func encodeVersionAndStatus(kv *KeyValue) int64 {
	return kv.Version | int64(kv.ContenderStatus)<<contenderStatusShift
}

func decodeVersionAndStatus(version uint64, kv *KeyValue) {
	kv.Version, kv.ContenderStatus = int64(version&(1<<contenderStatusShift-1)), ContenderStatus(version>>contenderStatusShift)
}

func encodeAgeAndState(kv *KeyValue) int64 {
	return (kv.ModRevision - kv.CreateRevision) | int64(kv.ContenderState)<<contenderStateShift
}

func hasSeparateVersion(kv *KeyValue) bool {
	return kv.CreatorID != 0 && kv.ModRevision != kv.CreateRevision
}

func getRecordSize(kv *KeyValue) int {
	size := sequenceBytes + getUvarintSize(int64(len(kv.Key))) + len(kv.Key) +
		getUvarintSize(kv.ModRevision) + getUvarintSize(encodeVersion(kv))
	if kv.Version == 0 {
		return size
	}
	if hasSeparateVersion(kv) {
		size += getUvarintSize(encodeVersionAndStatus(kv))
	}
	return size + getUvarintSize(encodeAgeAndState(kv)) + getUvarintSize(kv.Lease) +
		getUvarintSize(int64(len(kv.Value))) + len(kv.Value)
}

// encodeRecord fills record, whose length must be getRecordSize(kv).
func encodeRecord(record []byte, sequence uint64, kv *KeyValue) {
	// The key length and modRevision overwrite the two excess bytes.
	binary.LittleEndian.PutUint64(record, sequence)
	offset := sequenceBytes + binary.PutUvarint(record[sequenceBytes:], uint64(len(kv.Key)))
	offset += copy(record[offset:], kv.Key)
	offset += binary.PutUvarint(record[offset:], uint64(kv.ModRevision))
	offset += binary.PutUvarint(record[offset:], uint64(encodeVersion(kv)))
	if kv.Version == 0 {
		return
	}
	offset += binary.PutUvarint(record[offset:], uint64(encodeAgeAndState(kv)))
	if hasSeparateVersion(kv) {
		offset += binary.PutUvarint(record[offset:], uint64(encodeVersionAndStatus(kv)))
	}
	offset += binary.PutUvarint(record[offset:], uint64(kv.Lease))
	offset += binary.PutUvarint(record[offset:], uint64(len(kv.Value)))
	copy(record[offset:], kv.Value)
}

// decodeRecord decodes the record at the start of data into kv, and returns its size,
// or 0 if it is malformed. It does without a decoder, whose fields would not stay in registers.
func decodeRecord(data []byte, kv *KeyValue) int {
	keyLength, offset := decodeUvarint(data, sequenceBytes)
	kv.Key, offset = decodeBytes(data, offset, keyLength)
	modRevision, offset := decodeUvarint(data, offset)
	version, offset := decodeUvarint(data, offset)
	if kv.CreatorID = 0; version >= creatorIDFlags {
		kv.CreatorID, version = CreatorID(version-creatorIDFlags), 1
	}
	decodeVersionAndStatus(version, kv)
	if kv.ModRevision = int64(modRevision); version == 0 {
		kv.CreateRevision, kv.Lease, kv.Value = 0, 0, nil
		kv.ContenderState = 0
	} else {
		var age, lease, valueLength uint64
		age, offset = decodeUvarint(data, offset)
		kv.ContenderState = ContenderState(age >> contenderStateShift)
		age &= 1<<contenderStateShift - 1
		if kv.CreatorID != 0 && age != 0 {
			version, offset = decodeUvarint(data, offset)
			decodeVersionAndStatus(version, kv)
		}
		lease, offset = decodeUvarint(data, offset)
		kv.CreateRevision, kv.Lease = int64(modRevision-age), int64(lease)
		valueLength, offset = decodeUvarint(data, offset)
		kv.Value, offset = decodeBytes(data, offset, valueLength)
	}
	return max(offset, 0)
}

// malformedOffset is the end of a malformed value, and of every value that is decoded from there.
const malformedOffset = -1

func decodeUvarint(data []byte, offset int) (value uint64, endOffset int) {
	for shift := uint(0); uint(offset) < uint(len(data)); offset, shift = offset+1, shift+7 {
		next := data[offset]
		if value |= uint64(next&0x7f) << (shift & 63); next < 0x80 {
			return value, offset + 1
		}
	}
	return 0, malformedOffset
}

func decodeBytes(data []byte, offset int, length uint64) (value []byte, endOffset int) {
	if offset < 0 || length > uint64(len(data)-offset) {
		return nil, malformedOffset
	}
	endOffset = offset + int(length)
	return data[offset:endOffset:endOffset], endOffset
}

// decodeKey returns the key of the valid record at the start of data.
func decodeKey(data []byte) []byte {
	if length := int(data[sequenceBytes]); length < 0x80 {
		return data[sequenceBytes+1 : sequenceBytes+1+length]
	}
	d := decoder{data: data, offset: sequenceBytes}
	return d.readBytes()
}

func decodeSequence(data []byte) uint64 { return binary.LittleEndian.Uint64(data) & maxSequence }

// hashRecord hashes the logical content of record, which excludes its sequence.
func hashRecord(record []byte) uint64 { return xxh3.Hash(record[sequenceBytes:]) }

// decoder reads uvarints and length-prefixed byte strings. isMalformed stays set after a failure.
type decoder struct {
	data        []byte
	offset      int
	isMalformed bool
}

func (d *decoder) readUvarint() (value uint64) {
	value, d.offset = decodeUvarint(d.data, d.offset)
	d.isMalformed = d.isMalformed || d.offset == malformedOffset
	return value
}

func (d *decoder) readBytes() (value []byte) {
	length := d.readUvarint()
	value, d.offset = decodeBytes(d.data, d.offset, length)
	d.isMalformed = d.isMalformed || d.offset == malformedOffset
	return value
}
