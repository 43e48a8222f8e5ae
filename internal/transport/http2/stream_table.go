package http2

import "iter"

const recentStreamCount = 8

// StreamTable maps IDs to the open streams of a connection. The zero value is empty.
//
// The latest streams are stored inline, by ID modulo recentStreamCount, and move to the map
// only when their slot is needed. A unary call on a lightly used connection therefore never
// touches the map, in which each access costs several cache misses among thousands of connections.
type StreamTable[Stream any] struct {
	Count int
	// recentIDs[i] is the ID of recent[i], or 0.
	recentIDs [recentStreamCount]uint32
	recent    [recentStreamCount]*Stream
	older     map[uint32]*Stream
}

// getRecentIndex drops the lowest bit, because clients use only odd IDs.
func getRecentIndex(streamID uint32) uint32 {
	return streamID / 2 % recentStreamCount
}

// GetStream returns the stream streamID, or nil.
func (t *StreamTable[Stream]) GetStream(streamID uint32) *Stream {
	if index := getRecentIndex(streamID); t.recentIDs[index] == streamID {
		return t.recent[index]
	}
	return t.older[streamID]
}

// AddStream adds s under an unused streamID.
func (t *StreamTable[Stream]) AddStream(streamID uint32, s *Stream) {
	index := getRecentIndex(streamID)
	if displaced := t.recent[index]; displaced != nil {
		if t.older == nil {
			t.older = make(map[uint32]*Stream)
		}
		t.older[t.recentIDs[index]] = displaced
	}
	t.recentIDs[index], t.recent[index] = streamID, s
	t.Count++
}

// RemoveStream does nothing if streamID is absent.
func (t *StreamTable[Stream]) RemoveStream(streamID uint32) {
	if index := getRecentIndex(streamID); t.recentIDs[index] == streamID && t.recent[index] != nil {
		t.recentIDs[index], t.recent[index] = 0, nil
		t.Count--
		return
	}
	previousLength := len(t.older)
	delete(t.older, streamID)
	t.Count -= previousLength - len(t.older)
}

// IterateStreams yields every stream. The loop may remove streams, but must not add any.
func (t *StreamTable[Stream]) IterateStreams() iter.Seq[*Stream] {
	return func(yield func(*Stream) bool) {
		for index := range t.recent {
			if s := t.recent[index]; s != nil && !yield(s) {
				return
			}
		}
		for _, s := range t.older {
			if !yield(s) {
				return
			}
		}
	}
}
