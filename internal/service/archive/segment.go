package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"slices"

	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/proto"

	"quorate/internal/wire/replicationpb"
)

// A segment's object is
//
//	segmentMagic | S2 block of a replicationpb.Segment | SHA-256 of the preceding bytes
const (
	segmentMagic      = "QUORLOG1"
	segmentDirectory  = "log"
	segmentNameFormat = "%020d.segment"
	// maxDecodedSegmentBytes exceeds maxSegmentBytes plus the largest batch.
	maxDecodedSegmentBytes = 256 << 20
	// readAheadCount segments are fetched at the same time, because each request to a bucket takes tens of milliseconds.
	readAheadCount = 8
)

type segment = replicationpb.Segment

func getFirstIndex(s *segment) uint64 { return s.After.GetIndex() + 1 }

func isGap(s *segment) bool { return len(s.Entries) == 0 }

func formatSegmentName(firstIndex uint64) string {
	return segmentDirectory + "/" + fmt.Sprintf(segmentNameFormat, firstIndex)
}

func encodeSegment(s *segment) ([]byte, error) {
	message, err := proto.Marshal(s)
	if err != nil {
		return nil, err
	}
	content := append([]byte(segmentMagic), s2.Encode(nil, message)...)
	checksum := sha256.Sum256(content)
	return append(content, checksum[:]...), nil
}

func decodeSegment(content []byte) (*segment, error) {
	end := len(content) - sha256.Size
	if end < len(segmentMagic) || !bytes.HasPrefix(content, []byte(segmentMagic)) {
		return nil, fmt.Errorf("its %d bytes do not start with %s and end with a checksum", len(content), segmentMagic)
	}
	if checksum := sha256.Sum256(content[:end]); !bytes.Equal(checksum[:], content[end:]) {
		return nil, fmt.Errorf("its %d bytes fail their checksum", len(content))
	}
	block := content[len(segmentMagic):end]
	if length, err := s2.DecodedLen(block); err != nil || length > maxDecodedSegmentBytes {
		return nil, fmt.Errorf("its decoded length is %d, expected at most %d", length, maxDecodedSegmentBytes)
	}
	message, err := s2.Decode(nil, block)
	if err != nil {
		return nil, err
	}
	s := &segment{}
	if err := proto.Unmarshal(message, s); err != nil {
		return nil, err
	}
	if s.Last.GetIndex() < getFirstIndex(s) || (!isGap(s) && !proto.Equal(s.Last, replicationpb.GetLastPosition(s.After, s.Entries))) {
		return nil, fmt.Errorf("its %d entries do not lead from index %d to %d", len(s.Entries), s.After.GetIndex(), s.Last.GetIndex())
	}
	return s, nil
}

// readSegment returns an *ObjectError unless the segment is intact, of this cluster, and at its own name.
func (a *Archive) readSegment(ctx context.Context, firstIndex uint64) (*segment, error) {
	name := formatSegmentName(firstIndex)
	content, err := a.readObject(ctx, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, newObjectError(name, "is missing")
	} else if err != nil {
		return nil, err
	}
	s, err := decodeSegment(content)
	if err != nil {
		return nil, newObjectError(name, "is damaged or truncated: %v", err)
	}
	if err := a.checkCluster(name, s.ClusterId); err != nil {
		return nil, err
	}
	if getFirstIndex(s) != firstIndex {
		return nil, newObjectError(name, "starts at index %d", getFirstIndex(s))
	}
	return s, nil
}

// listSegments returns the first indexes above afterIndex, in ascending order. Files with other names are no segments.
func (a *Archive) listSegments(ctx context.Context, afterIndex uint64) (indexes []uint64, _ error) {
	names, err := a.listObjects(ctx, segmentDirectory, fmt.Sprintf(segmentNameFormat, afterIndex))
	for _, name := range names {
		var index uint64
		if _, err := fmt.Sscanf(name, segmentNameFormat, &index); err == nil && name == fmt.Sprintf(segmentNameFormat, index) {
			indexes = append(indexes, index)
		}
	}
	return indexes, err
}

// findSegment returns the position in indexes of the last segment that starts at or before index, or -1.
func findSegment(indexes []uint64, index uint64) int {
	position, _ := slices.BinarySearch(indexes, index+1)
	return position - 1
}

// segmentRead is the result of readSegment for firstIndex.
type segmentRead struct {
	firstIndex uint64
	segment    *segment
	err        error
}

// readSegments yields the result for each of indexes in order, and reads ahead.
func (a *Archive) readSegments(ctx context.Context, indexes []uint64) iter.Seq[segmentRead] {
	return func(yield func(segmentRead) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var pending []chan segmentRead
		for len(pending) > 0 || len(indexes) > 0 {
			for ; len(indexes) > 0 && len(pending) < readAheadCount; indexes = indexes[1:] {
				result := make(chan segmentRead, 1)
				pending = append(pending, result)
				go func(firstIndex uint64) {
					s, err := a.readSegment(ctx, firstIndex)
					result <- segmentRead{firstIndex, s, err}
				}(indexes[0])
			}
			if !yield(<-pending[0]) {
				return
			}
			pending = pending[1:]
		}
	}
}

// readChain yields the segments from firstIndex to the last of listedIndexes, and at least up to minLastIndex.
// A segment that is missing or does not continue its predecessor has an error. The next listed one follows an error.
func (a *Archive) readChain(ctx context.Context, firstIndex uint64, listedIndexes []uint64, minLastIndex uint64) iter.Seq[segmentRead] {
	return func(yield func(segmentRead) bool) {
		// nextIndex is 0 after an error, which hides where the next segment starts.
		nextIndex := firstIndex
		var previous *segment
		yieldRead := func(read segmentRead) bool {
			if read.err == nil && previous != nil && !proto.Equal(read.segment.After, previous.Last) {
				read.err = newObjectError(formatSegmentName(read.firstIndex), "follows %+v, but its predecessor ends at %+v",
					read.segment.After.Decode(), previous.Last.Decode())
			}
			previous = nil
			nextIndex = 0
			if read.err == nil {
				previous = read.segment
				nextIndex = previous.Last.Index + 1
			}
			return yield(read)
		}
		// A listing can omit a new segment, so only a read shows that one is missing.
		yieldUnlisted := func(lastIndex uint64) bool {
			for nextIndex != 0 && nextIndex <= lastIndex {
				s, err := a.readSegment(ctx, nextIndex)
				if !yieldRead(segmentRead{nextIndex, s, err}) {
					return false
				}
			}
			return true
		}
		for read := range a.readSegments(ctx, listedIndexes) {
			if !yieldUnlisted(read.firstIndex-1) || !yieldRead(read) {
				return
			}
		}
		yieldUnlisted(minLastIndex)
	}
}
