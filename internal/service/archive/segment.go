package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"math"
	"slices"
	"strconv"
	"strings"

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

// indexSequence yields first indexes of segments in ascending order. An error of the store is its last element.
type indexSequence = iter.Seq2[uint64, error]

// visitSegments yields the first indexes above afterIndex. Files with other names are no segments.
func (a *Archive) visitSegments(ctx context.Context, afterIndex uint64) indexSequence {
	return func(yield func(uint64, error) bool) {
		for name, err := range a.store.VisitObjects(ctx, segmentDirectory, fmt.Sprintf(segmentNameFormat, afterIndex)) {
			if err != nil {
				yield(0, err)
				return
			}
			if index, isSegment := parseSegmentName(name); isSegment && !yield(index, nil) {
				return
			}
		}
	}
}

// parseSegmentName takes a name without its directory.
func parseSegmentName(name string) (firstIndex uint64, isSegment bool) {
	digits, _, _ := strings.Cut(name, ".")
	firstIndex, err := strconv.ParseUint(digits, 10, 64)
	return firstIndex, err == nil && name == fmt.Sprintf(segmentNameFormat, firstIndex)
}

// findSegmentStart returns the first index of the last segment that starts at or before index, or 0.
// A store lists only forward, so it starts ever further back. Its cost does not depend on the length of the log.
func (a *Archive) findSegmentStart(ctx context.Context, index uint64) (firstIndex uint64, _ error) {
	for distance := uint64(64); ; distance *= 8 {
		for listedIndex, err := range a.visitSegments(ctx, index-min(distance, index)) {
			if err != nil {
				return 0, err
			}
			if listedIndex > index {
				break
			}
			firstIndex = listedIndex
		}
		if firstIndex != 0 || distance >= index || distance > math.MaxUint64/8 {
			return firstIndex, nil
		}
	}
}

// segmentRead is the result of readSegment for firstIndex.
type segmentRead struct {
	firstIndex uint64
	segment    *segment
	err        error
}

// readSegments yields the result for each of indexes in order, and reads ahead. A failed listing has the firstIndex 0.
func (a *Archive) readSegments(ctx context.Context, indexes indexSequence) iter.Seq[segmentRead] {
	return func(yield func(segmentRead) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var pending []chan segmentRead
		for firstIndex, err := range indexes {
			result := make(chan segmentRead, 1)
			pending = append(pending, result)
			if err != nil {
				result <- segmentRead{err: err}
				break
			}
			go func() {
				s, err := a.readSegment(ctx, firstIndex)
				result <- segmentRead{firstIndex, s, err}
			}()
			if len(pending) == readAheadCount {
				if !yield(<-pending[0]) {
					return
				}
				pending = pending[1:]
			}
		}
		for _, result := range pending {
			if !yield(<-result) {
				return
			}
		}
	}
}

// readChainFrom is readChain from the segment that holds the entry at index.
func (a *Archive) readChainFrom(ctx context.Context, index, minLastIndex uint64) iter.Seq[segmentRead] {
	firstIndex, err := a.findSegmentStart(ctx, index)
	if err != nil {
		return slices.Values([]segmentRead{{err: err}})
	}
	return a.readChain(ctx, cmp.Or(firstIndex, index), minLastIndex)
}

// checkContinuation fails unless s, which ends after the position previous, starts at it or contains it.
func checkContinuation(s *segment, previous *replicationpb.LogPosition) error {
	position := s.After
	if previous.Index > s.After.GetIndex() {
		if isGap(s) {
			return nil
		}
		position = replicationpb.GetLastPosition(s.After, s.Entries[:previous.Index-s.After.GetIndex()])
	}
	if !proto.Equal(position, previous) {
		return newObjectError(formatSegmentName(getFirstIndex(s)), "follows %+v, but its predecessor ends at %+v",
			position.Decode(), previous.Decode())
	}
	return nil
}

// readChain yields the segments from firstIndex to the last listed one, and at least up to minLastIndex.
// A segment that is missing or does not continue its predecessor has an error. The next listed one follows an error.
// Segments overlap if an archiver has reused the name of a lost one. One that adds no entry is omitted.
func (a *Archive) readChain(ctx context.Context, firstIndex, minLastIndex uint64) iter.Seq[segmentRead] {
	return func(yield func(segmentRead) bool) {
		// nextIndex is 0 after an error, which hides where the next segment starts.
		nextIndex := firstIndex
		var previous *segment
		yieldRead := func(read segmentRead) bool {
			if read.err == nil && previous != nil {
				if read.segment.Last.Index <= previous.Last.Index {
					return true
				}
				read.err = checkContinuation(read.segment, previous.Last)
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
		for read := range a.readSegments(ctx, a.visitSegments(ctx, firstIndex-1)) {
			if read.firstIndex == 0 {
				yield(read)
				return
			}
			if !yieldUnlisted(read.firstIndex-1) || !yieldRead(read) {
				return
			}
		}
		yieldUnlisted(minLastIndex)
	}
}
