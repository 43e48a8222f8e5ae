// Package snapshot stores and streams images of the state machine.
package snapshot

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"quorate/internal/kv"
	"quorate/internal/raft"
)

var (
	// ErrDamaged means that a saved snapshot or a stream is incomplete or fails its checksum.
	ErrDamaged = errors.New("snapshot is damaged")
	// ErrUnsupportedVersion means that a snapshot has a format that this program cannot read.
	ErrUnsupportedVersion = errors.New("unsupported snapshot format version")
)

// Snapshot is the replicated state at one log position.
type Snapshot struct {
	Position   raft.Position
	Membership raft.Membership
	Image      kv.Image
	// AccountedBytes is 0, or tells the receiver of a stream the size of the loaded state, as the quota and the history
	// size count it. That can be many times the size of the stream. Snapshots that were read lack it.
	AccountedBytes int64
}

// The manifest file and the stream both start with a header. Integers are little-endian.
//
//	magic (8 bytes), format version (4), description length (4), description as JSON, XXH3 of the preceding bytes (8)
const (
	formatVersion = 1
	// sourcesFormatVersion is that of a manifest in which a blob has sources.
	sourcesFormatVersion = 2
	manifestMagic        = "QUORMANI"
	streamMagic          = "QUORSNAP"
	headerPrefixBytes    = 16
	headerChecksumBytes  = 8
)

// description lists a snapshot's blobs: the image's metadata, then its chunks.
type description struct {
	Position   raft.Position   `json:"position"`
	Membership raft.Membership `json:"membership"`
	Blobs      []blobInfo      `json:"blobs"`
	// ClusterID is only in a manifest. Releases up to 0.5 omit and ignore it.
	ClusterID uint64 `json:"clusterID,omitempty"`
	// AccountedBytes is that of Snapshot.
	AccountedBytes int64 `json:"accountedBytes,omitempty"`
}

// blobInfo has more than a length only in a manifest, and only if the blob is not empty.
type blobInfo struct {
	Length     int    `json:"length"`
	FileNumber uint64 `json:"fileNumber,omitempty"`
	Checksum   uint64 `json:"checksum,omitempty"`
	// With Sources, the file holds a recipe, or InlineRecipe replaces the file.
	Sources      []sourceInfo `json:"sources,omitempty"`
	InlineRecipe []byte       `json:"inlineRecipe,omitempty"`
}

// listBlobs omits the tables, which start the first blob.
func (s *Snapshot) listBlobs() [][]byte {
	return append([][]byte{s.Image.Metadata}, s.Image.Chunks...)
}

func (s *Snapshot) buildDescription() *description {
	d := &description{Position: s.Position, Membership: s.Membership}
	for _, blob := range s.listBlobs() {
		d.Blobs = append(d.Blobs, blobInfo{Length: len(blob)})
	}
	d.Blobs[0].Length += s.Image.Tables.Length
	d.AccountedBytes = s.AccountedBytes
	return d
}

func (d *description) countBlobBytes() (byteCount int) {
	for _, blob := range d.Blobs {
		byteCount += blob.Length
	}
	return byteCount
}

// estimateAccountedBytes assumes small keys if the sender has not stated the size.
func (d *description) estimateAccountedBytes() int64 {
	blobBytes := int64(d.countBlobBytes())
	if d.AccountedBytes == 0 {
		return 2 * blobBytes
	}
	return max(d.AccountedBytes, blobBytes)
}

func (d *description) buildSnapshot(blobs [][]byte) *Snapshot {
	return &Snapshot{Position: d.Position, Membership: d.Membership, Image: kv.Image{Metadata: blobs[0], Chunks: blobs[1:]}}
}

func (d *description) getFormatVersion() uint32 {
	if slices.ContainsFunc(d.Blobs, func(blob blobInfo) bool { return len(blob.Sources) > 0 }) {
		return sourcesFormatVersion
	}
	return formatVersion
}

func encodeHeader(magic string, d *description) []byte {
	encoded, err := json.Marshal(d)
	if err != nil {
		panic(fmt.Sprintf("encode snapshot description at index %d: %v", d.Position.Index, err))
	}
	header := binary.LittleEndian.AppendUint32([]byte(magic), d.getFormatVersion())
	header = append(binary.LittleEndian.AppendUint32(header, uint32(len(encoded))), encoded...)
	return binary.LittleEndian.AppendUint64(header, xxh3.Hash(header))
}

// getHeaderBytes returns the length of the header that starts content.
func getHeaderBytes(magic string, content []byte) (int, error) {
	if len(content) < headerPrefixBytes || string(content[:len(magic)]) != magic {
		return 0, fmt.Errorf("%w: header does not start with magic %q", ErrDamaged, magic)
	}
	return headerPrefixBytes + int(binary.LittleEndian.Uint32(content[12:])) + headerChecksumBytes, nil
}

// decodeHeader ignores the content after the header.
func decodeHeader(magic string, content []byte) (*description, error) {
	headerBytes, err := getHeaderBytes(magic, content)
	if err != nil {
		return nil, err
	}
	end := headerBytes - headerChecksumBytes
	if headerBytes > len(content) || xxh3.Hash(content[:end]) != binary.LittleEndian.Uint64(content[end:]) {
		return nil, fmt.Errorf("%w: header checksum mismatch", ErrDamaged)
	}
	if version := binary.LittleEndian.Uint32(content[8:]); version < formatVersion || version > sourcesFormatVersion {
		return nil, fmt.Errorf("%w %d, expected %d or %d", ErrUnsupportedVersion, version, formatVersion, sourcesFormatVersion)
	}
	d := &description{}
	if err := json.Unmarshal(content[headerPrefixBytes:end], d); err != nil {
		return nil, fmt.Errorf("%w: decode description: %w", ErrDamaged, err)
	}
	if len(d.Blobs) == 0 {
		return nil, fmt.Errorf("%w: description lists no metadata", ErrDamaged)
	}
	for index, blob := range d.Blobs {
		if blob.Length < 0 || slices.ContainsFunc(blob.Sources, sourceInfo.isInvalid) {
			return nil, fmt.Errorf("%w: blob %d has length %d and sources %v", ErrDamaged, index, blob.Length, blob.Sources)
		}
	}
	return d, nil
}
