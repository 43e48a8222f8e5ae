package snapshot

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"

	"github.com/zeebo/xxh3"
)

// StreamFormat is the magic of a stream. A stream is the header, the blobs, zeros up to a multiple
// of streamAlignment, and a checksum of all that.
type StreamFormat string

const (
	// FormatBackup has the SHA-256 that `etcdctl snapshot save` requires. Release 0.4 reads no other format.
	FormatBackup StreamFormat = streamMagic
	// FormatPeer has an XXH3, which takes a tenth of the time.
	FormatPeer StreamFormat = "QUORPEER"
)

const (
	streamAlignment = 512
	// maxUnbackedBytes bounds an allocation whose length the received bytes do not yet justify.
	maxUnbackedBytes = 16 << 20
)

func (f StreamFormat) newDigest() hash.Hash {
	if f == FormatPeer {
		return xxh3.New()
	}
	return sha256.New()
}

func getPaddingBytes(headerBytes int, d *description) int {
	return -(headerBytes + d.countBlobBytes()) & (streamAlignment - 1)
}

// Write writes s as a backup file.
func Write(w io.Writer, s *Snapshot) error { return NewOutgoing(s).WriteStream(w, FormatBackup) }

// Read consumes exactly one stream from r. Truncated or altered input yields ErrDamaged.
// The allocated memory is proportional to the bytes received, whatever lengths they declare.
func Read(r io.Reader) (*Snapshot, error) {
	stream, err := openStream(r)
	if err != nil {
		return nil, err
	}
	blobs := make([][]byte, len(stream.Blobs))
	for index, blob := range stream.Blobs {
		if blobs[index], err = readToLength(stream.content, nil, blob.Length); err != nil {
			return nil, err
		}
	}
	if err := stream.verifyTrailer(); err != nil {
		return nil, err
	}
	return stream.buildSnapshot(blobs), nil
}

// streamReader is a stream whose header has been read.
type streamReader struct {
	*description
	source io.Reader
	// content is source, and adds what it returns to digest.
	content      io.Reader
	digest       hash.Hash
	paddingBytes int
}

func openStream(r io.Reader) (*streamReader, error) {
	header, err := readToLength(r, nil, headerPrefixBytes)
	if err != nil {
		return nil, err
	}
	format := FormatBackup
	if bytes.HasPrefix(header, []byte(FormatPeer)) {
		format = FormatPeer
	}
	headerBytes, err := getHeaderBytes(string(format), header)
	if err != nil {
		return nil, err
	}
	if header, err = readToLength(r, header, headerBytes); err != nil {
		return nil, err
	}
	d, err := decodeHeader(string(format), header)
	if err != nil {
		return nil, err
	}
	digest := format.newDigest()
	digest.Write(header)
	return &streamReader{d, r, io.TeeReader(r, digest), digest, getPaddingBytes(headerBytes, d)}, nil
}

// verifyTrailer consumes what follows the last blob.
func (r *streamReader) verifyTrailer() error {
	if _, err := readToLength(r.content, nil, r.paddingBytes); err != nil {
		return err
	}
	trailer, err := readToLength(r.source, nil, r.digest.Size())
	if err != nil {
		return err
	}
	if checksum := r.digest.Sum(nil); !bytes.Equal(trailer, checksum) {
		return fmt.Errorf("%w: checksum is %x, expected %x", ErrDamaged, checksum, trailer)
	}
	return nil
}

// readToLength extends content from r to length bytes. Past its capacity, it grows the allocation as they arrive.
func readToLength(r io.Reader, content []byte, length int) ([]byte, error) {
	for len(content) < length {
		if len(content) == cap(content) {
			content = append(make([]byte, 0, min(length, max(2*len(content), maxUnbackedBytes))), content...)
		}
		end := min(length, cap(content))
		_, err := io.ReadFull(r, content[len(content):end])
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil, fmt.Errorf("%w: stream is truncated", ErrDamaged)
		}
		if err != nil {
			return nil, fmt.Errorf("read snapshot stream: %w", err)
		}
		content = content[:end]
	}
	return content, nil
}
