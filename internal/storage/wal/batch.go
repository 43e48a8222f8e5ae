package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"quorate/internal/raft"
	"quorate/internal/storage/vfs"
)

// A segment is a series of batches, each starting on a block boundary. Integers are little-endian.
//
//	offset  bytes  field
//	0       4      magic "QWAL"
//	4       2      format version
//	6       2      1 for a reset batch, otherwise 0
//	8       16     disk ID: 8 bytes that are constant for a log, and 8 that RenewDiskID replaces
//	24      8      segment number, which invalidates the stale batches of a recycled file
//	32      8      sequence
//	40      24     hard state: term, vote, commit
//	64      8      index of the first entry
//	72      8      payload length
//	80      8      XXH3 of the payload
//	88      8      XXH3 of bytes 0 to 87
//	96             payload
//	        8      cluster ID
//	        8      XXH3 of the cluster ID, with the header's checksum as the seed
//	               zeros up to the block boundary
//
// The cluster ID and its checksum are absent if the last block has no room for them, and in the batches of releases
// up to 0.5, which take them for padding.
//
// The payload is a series of entries: term (8), log time (8), type (1), data length (4), data.
const (
	batchMagic       = "QWAL"
	formatVersion    = 1
	batchHeaderBytes = 96
	entryHeaderBytes = 21
	logIDBytes       = 8
	trailerBytes     = 16
)

// ErrUnsupportedVersion means that the log was written in a format that this program cannot read.
var ErrUnsupportedVersion = errors.New("unsupported WAL format version")

var errInvalidHeader = errors.New("invalid batch header")

// batch is the unit of writing. It replaces all entries from firstIndex on.
type batch struct {
	diskID        [16]byte
	segmentNumber uint64
	sequence      uint64
	hardState     raft.HardState
	firstIndex    uint64
	// clusterID is 0 if the batch names no cluster.
	clusterID uint64
	// isReset means that the batch also drops the entries below firstIndex,
	// and that entries[0] is a placeholder for a snapshot's position.
	isReset bool
	entries []raft.Entry
}

// logID is the constant part of a disk ID. It is random and never leaves the machine, so it tells
// a batch from the bytes of a client's value, which a torn write or a recycled file leaves at block boundaries.
type logID [logIDBytes]byte

func (b *batch) getLogID() logID { return logID(b.diskID[:]) }

func (b *batch) getEncodedBytes() int {
	byteCount := batchHeaderBytes
	for index := range b.entries {
		byteCount += entryHeaderBytes + len(b.entries[index].Data)
	}
	return vfs.RoundUpToBlock(byteCount)
}

// encodeBatch fills blocks, whose length must be b.getEncodedBytes().
func encodeBatch(blocks []byte, b *batch) {
	payload := blocks[batchHeaderBytes:batchHeaderBytes]
	for index := range b.entries {
		entry := &b.entries[index]
		payload = binary.LittleEndian.AppendUint64(payload, entry.Term)
		payload = binary.LittleEndian.AppendUint64(payload, uint64(entry.LogTime))
		payload = append(payload, byte(entry.Type))
		payload = binary.LittleEndian.AppendUint32(payload, uint32(len(entry.Data)))
		payload = append(payload, entry.Data...)
	}
	clear(blocks[batchHeaderBytes+len(payload):])

	var flags uint16
	if b.isReset {
		flags = 1
	}
	header := blocks[:copy(blocks, batchMagic)]
	header = binary.LittleEndian.AppendUint16(header, formatVersion)
	header = binary.LittleEndian.AppendUint16(header, flags)
	header = append(header, b.diskID[:]...)
	for _, field := range [...]uint64{
		b.segmentNumber, b.sequence, b.hardState.Term, uint64(b.hardState.Vote), b.hardState.Commit,
		b.firstIndex, uint64(len(payload)), xxh3.Hash(payload),
	} {
		header = binary.LittleEndian.AppendUint64(header, field)
	}
	binary.LittleEndian.PutUint64(blocks[len(header):], xxh3.Hash(header))
	if trailer := blocks[batchHeaderBytes+len(payload):]; b.clusterID != 0 && len(trailer) >= trailerBytes {
		binary.LittleEndian.PutUint64(trailer, b.clusterID)
		binary.LittleEndian.PutUint64(trailer[8:], hashClusterID(blocks, trailer))
	}
}

func hashClusterID(header, trailer []byte) uint64 {
	return xxh3.HashSeed(trailer[:8], binary.LittleEndian.Uint64(header[88:]))
}

// decodeClusterID returns 0 unless the intact batch at the start of content has an intact trailer.
func decodeClusterID(content []byte) uint64 {
	payloadEnd := batchHeaderBytes + int(getPayloadBytes(content))
	trailer := content[payloadEnd:min(vfs.RoundUpToBlock(payloadEnd), len(content))]
	if len(trailer) < trailerBytes || binary.LittleEndian.Uint64(trailer[8:]) != hashClusterID(content, trailer) {
		return 0
	}
	return binary.LittleEndian.Uint64(trailer)
}

// decodeHeader decodes the batch at the start of content, without its entries.
func decodeHeader(content []byte, segmentNumber uint64) (batch, error) {
	readField := func(offset int) uint64 { return binary.LittleEndian.Uint64(content[offset:]) }
	if len(content) < batchHeaderBytes || string(content[:4]) != batchMagic ||
		xxh3.Hash(content[:88]) != readField(88) || readField(24) != segmentNumber {
		return batch{}, errInvalidHeader
	}
	if version := binary.LittleEndian.Uint16(content[4:]); version != formatVersion {
		return batch{}, fmt.Errorf("%w %d, expected %d", ErrUnsupportedVersion, version, formatVersion)
	}
	return batch{
		isReset:       content[6] == 1,
		diskID:        [16]byte(content[8:]),
		segmentNumber: segmentNumber,
		sequence:      readField(32),
		hardState:     raft.HardState{Term: readField(40), Vote: raft.MemberID(readField(48)), Commit: readField(56)},
		firstIndex:    readField(64),
	}, nil
}

func getPayloadBytes(header []byte) uint64 { return binary.LittleEndian.Uint64(header[72:]) }

// decodeEntries completes b, whose valid header starts content. The entries alias content.
func decodeEntries(content []byte, b *batch) (isIntact bool) {
	payloadBytes := getPayloadBytes(content)
	if payloadBytes > uint64(len(content)-batchHeaderBytes) {
		return false
	}
	payload := content[batchHeaderBytes:][:payloadBytes]
	if xxh3.Hash(payload) != binary.LittleEndian.Uint64(content[80:]) {
		return false
	}
	for len(payload) >= entryHeaderBytes {
		end := entryHeaderBytes + int(binary.LittleEndian.Uint32(payload[17:]))
		if end > len(payload) {
			return false
		}
		entry := raft.Entry{
			Index:   b.firstIndex + uint64(len(b.entries)),
			Term:    binary.LittleEndian.Uint64(payload),
			LogTime: time.Duration(binary.LittleEndian.Uint64(payload[8:])),
			Type:    raft.EntryType(payload[16]),
		}
		if end > entryHeaderBytes {
			entry.Data = payload[entryHeaderBytes:end:end]
		}
		b.entries, payload = append(b.entries, entry), payload[end:]
	}
	return len(payload) == 0
}
