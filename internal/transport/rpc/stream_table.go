package rpc

import "iter"

const recentStreamCount = 8

// streamTable maps IDs to the open streams of a connection. The zero value is empty.
//
// The latest streams are stored inline, by ID modulo recentStreamCount, and move to the map
// only when their slot is needed. A unary call on a lightly used connection therefore never
// touches the map, in which each access costs several cache misses among thousands of connections.
type streamTable struct {
	count int
	// recentIDs[i] is the ID of recent[i], or 0.
	recentIDs [recentStreamCount]uint32
	recent    [recentStreamCount]*stream
	older     map[uint32]*stream
}

// getRecentIndex drops the lowest bit, because clients use only odd IDs.
func getRecentIndex(streamID uint32) uint32 {
	return streamID / 2 % recentStreamCount
}

// getStream returns the stream streamID, or nil.
func (t *streamTable) getStream(streamID uint32) *stream {
	if index := getRecentIndex(streamID); t.recentIDs[index] == streamID {
		return t.recent[index]
	}
	return t.older[streamID]
}

func (t *streamTable) addStream(s *stream) {
	index := getRecentIndex(s.id)
	if displaced := t.recent[index]; displaced != nil {
		if t.older == nil {
			t.older = make(map[uint32]*stream)
		}
		t.older[t.recentIDs[index]] = displaced
	}
	t.recentIDs[index], t.recent[index] = s.id, s
	t.count++
}

// removeStream does nothing if streamID is absent.
func (t *streamTable) removeStream(streamID uint32) {
	if index := getRecentIndex(streamID); t.recentIDs[index] == streamID && t.recent[index] != nil {
		t.recentIDs[index], t.recent[index] = 0, nil
		t.count--
		return
	}
	previousLength := len(t.older)
	delete(t.older, streamID)
	t.count -= previousLength - len(t.older)
}

// iterateStreams yields every stream. The loop may remove streams, but must not add any.
func (t *streamTable) iterateStreams() iter.Seq[*stream] {
	return func(yield func(*stream) bool) {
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
