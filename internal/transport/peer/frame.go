// Package peer carries frames and snapshots between the replicas of a cluster,
// and lets a replica with an empty data directory discover its identity.
//
// Both sides of a connection begin with the preamble and a hello frame. The hello's
// purpose selects what follows: frames in both directions, one snapshot, or nothing.
package peer

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/klauspost/compress/s2"

	"quorate/internal/raft"
)

// A frame, in little-endian order:
//
//	0: payload length (4 bytes)
//	4: kind (1 byte)
//	5: CRC-32C of bytes 0-4 and the payload (4 bytes)
//	9: CRC-32C of the length (4 bytes), on a connection for frames
//	9 or 13: payload
//
// Without the second checksum, a damaged length makes the reader take all later frames for one payload.
// A handshake and a snapshot transfer do not need it, because nothing follows them and they time out.
const (
	lengthBytes        = 4
	checksumOffset     = 5
	frameHeaderBytes   = 9
	checkedHeaderBytes = 13
	maxFrameBytes      = 128 << 20
)

type frameKind uint8

// The values are part of the peer protocol.
const (
	kindHello frameKind = iota + 1
	// kindData holds a replica's frame, or the header of a snapshot.
	kindData
	// kindPing shows that an idle connection works.
	kindPing
	// kindRemoved tells the receiver that its removal has committed.
	kindRemoved
	// kindSnapshotReceived acknowledges a complete snapshot.
	kindSnapshotReceived
	// kindCompressedData holds the S2 block of a replica's frame.
	kindCompressedData
	// kindSnapshotOffer asks a peer to dial with purposeSnapshotFetch.
	kindSnapshotOffer
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(header []byte, payloadParts ...[]byte) uint32 {
	checksum := crc32.Checksum(header[:checksumOffset], castagnoliTable)
	for _, part := range payloadParts {
		checksum = crc32.Update(checksum, castagnoliTable, part)
	}
	return checksum
}

func countBytes(parts [][]byte) (byteCount int) {
	for _, part := range parts {
		byteCount += len(part)
	}
	return byteCount
}

func appendFrame(buffer []byte, kind frameKind, payloadParts ...[]byte) []byte {
	buffer = appendFrameHeader(buffer, kind, payloadParts)
	for _, part := range payloadParts {
		buffer = append(buffer, part...)
	}
	return buffer
}

func appendFrameHeader(buffer []byte, kind frameKind, payloadParts [][]byte) []byte {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(countBytes(payloadParts)))
	buffer = append(buffer, byte(kind))
	return binary.LittleEndian.AppendUint32(buffer, computeChecksum(buffer[start:], payloadParts...))
}

func computeLengthChecksum(header []byte) uint32 {
	return crc32.Checksum(header[:lengthBytes], castagnoliTable)
}

func appendLengthChecksum(header []byte) []byte {
	return binary.LittleEndian.AppendUint32(header, computeLengthChecksum(header))
}

// frameReader reads frames, and nothing beyond them, from source. After
// reactor.ErrWouldBlock, the next call continues with the same frame.
type frameReader struct {
	source            io.Reader
	hasLengthChecksum bool
	header            [checkedHeaderBytes]byte
	// payload is nil until the header is complete. offset is the filled length of the current one of the two.
	payload      []byte
	offset       int
	shortPayload []byte
}

func (r *frameReader) fillBuffer(buffer []byte) error {
	byteCount, err := io.ReadFull(r.source, buffer[r.offset:])
	if r.offset += byteCount; err == nil {
		r.offset = 0
	}
	return err
}

// readFrame returns a payload of at most maxBytes. The next call overwrites one that is shorter than raft.MinSharedDataBytes.
func (r *frameReader) readFrame(maxBytes int) (frameKind, []byte, error) {
	header := r.header[:frameHeaderBytes]
	if r.hasLengthChecksum {
		header = r.header[:]
	}
	if r.payload == nil {
		if err := r.fillBuffer(header); err != nil {
			return 0, nil, err
		}
		length := int(binary.LittleEndian.Uint32(header))
		if r.hasLengthChecksum && computeLengthChecksum(header) != binary.LittleEndian.Uint32(header[frameHeaderBytes:]) {
			return 0, nil, fmt.Errorf("frame length %d does not match its checksum", length)
		}
		if length > maxBytes {
			return 0, nil, fmt.Errorf("frame length %d exceeds the limit of %d bytes", length, maxBytes)
		}
		if length < raft.MinSharedDataBytes {
			// The capacity is at least 1, because payload must not be nil.
			r.shortPayload = slices.Grow(r.shortPayload, length+1)
			r.payload = r.shortPayload[:length]
		} else {
			r.payload = make([]byte, length)
		}
	}
	payload := r.payload
	if err := r.fillBuffer(payload); err != nil {
		return 0, nil, err
	}
	r.payload = nil
	actual, expected := computeChecksum(header, payload), binary.LittleEndian.Uint32(header[checksumOffset:])
	if actual != expected {
		return 0, nil, fmt.Errorf("frame checksum is %08x, expected %08x", actual, expected)
	}
	return frameKind(header[checksumOffset-1]), payload, nil
}

func decompressPayload(block []byte, maxBytes int) ([]byte, error) {
	if length, err := s2.DecodedLen(block); err == nil && length > maxBytes {
		return nil, fmt.Errorf("decompressed frame length %d exceeds the limit of %d bytes", length, maxBytes)
	}
	return s2.Decode(nil, block)
}

// readFrameOfKind reads a frame that must have expectedKind.
func readFrameOfKind(source io.Reader, expectedKind frameKind, maxBytes int) ([]byte, error) {
	kind, payload, err := (&frameReader{source: source}).readFrame(maxBytes)
	if err == nil && kind != expectedKind {
		return nil, fmt.Errorf("frame kind is %d, expected %d", kind, expectedKind)
	}
	return payload, err
}
