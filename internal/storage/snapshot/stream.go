package snapshot

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
)

// A stream is the header, the blobs, zeros up to a multiple of streamAlignment, and the SHA-256 of
// all that. It is also the backup file: `etcdctl snapshot save` requires this padding and trailer.
const (
	streamAlignment = 512
	// maxUnbackedBytes bounds an allocation whose length the received bytes do not yet justify.
	maxUnbackedBytes = 16 << 20
)

func getPaddingBytes(headerBytes int, d *description) int {
	return -(headerBytes + d.countBlobBytes()) & (streamAlignment - 1)
}

// listStreamParts returns the stream without its trailer.
func listStreamParts(s *Snapshot) [][]byte {
	d := s.buildDescription()
	header := encodeHeader(streamMagic, d)
	return append(append([][]byte{header}, s.listBlobs()...), make([]byte, getPaddingBytes(len(header), d)))
}

// GetStreamSize returns the number of bytes that Write writes for s.
func GetStreamSize(s *Snapshot) int64 {
	size := int64(sha256.Size)
	for _, part := range listStreamParts(s) {
		size += int64(len(part))
	}
	return size
}

// Write writes s as a stream, for a peer or a backup file. Each chunk is one call of w.Write.
func Write(w io.Writer, s *Snapshot) error {
	digest := sha256.New()
	// The header and the metadata precede the chunks.
	const firstChunkPart = 2
	for index, part := range listStreamParts(s) {
		if len(part) == 0 {
			continue
		}
		if chunkIndex := index - firstChunkPart; s.Image.ReadRedactedChunk != nil && chunkIndex >= 0 && chunkIndex < len(s.Image.Chunks) {
			part = s.Image.ReadRedactedChunk(chunkIndex)
		}
		if _, err := io.MultiWriter(w, digest).Write(part); err != nil {
			return fmt.Errorf("write snapshot stream: %w", err)
		}
	}
	if _, err := w.Write(digest.Sum(nil)); err != nil {
		return fmt.Errorf("write snapshot stream trailer: %w", err)
	}
	return nil
}

// Read consumes exactly one stream from r. Truncated or altered input yields ErrDamaged.
// The allocated memory is proportional to the bytes received, whatever lengths they declare.
func Read(r io.Reader) (*Snapshot, error) {
	digest := sha256.New()
	hashedReader := io.TeeReader(r, digest)
	header, err := readToLength(hashedReader, nil, headerPrefixBytes)
	if err != nil {
		return nil, err
	}
	headerBytes, err := getHeaderBytes(streamMagic, header)
	if err != nil {
		return nil, err
	}
	if header, err = readToLength(hashedReader, header, headerBytes); err != nil {
		return nil, err
	}
	d, err := decodeHeader(streamMagic, header)
	if err != nil {
		return nil, err
	}
	blobs := make([][]byte, len(d.Blobs))
	for index, blob := range d.Blobs {
		if blobs[index], err = readToLength(hashedReader, nil, blob.Length); err != nil {
			return nil, err
		}
	}
	if _, err := readToLength(hashedReader, nil, getPaddingBytes(headerBytes, d)); err != nil {
		return nil, err
	}
	trailer, err := readToLength(r, nil, sha256.Size)
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(trailer, digest.Sum(nil)) {
		return nil, fmt.Errorf("%w: SHA-256 is %x, expected %x", ErrDamaged, digest.Sum(nil), trailer)
	}
	return d.buildSnapshot(blobs), nil
}

// readToLength extends content from r to length bytes, growing the allocation as they arrive.
func readToLength(r io.Reader, content []byte, length int) ([]byte, error) {
	for len(content) < length {
		extended := make([]byte, min(length, max(2*len(content), maxUnbackedBytes)))
		_, err := io.ReadFull(r, extended[copy(extended, content):])
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil, fmt.Errorf("%w: stream is truncated", ErrDamaged)
		}
		if err != nil {
			return nil, fmt.Errorf("read snapshot stream: %w", err)
		}
		content = extended
	}
	return content, nil
}
