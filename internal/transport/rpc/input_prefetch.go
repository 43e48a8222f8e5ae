package rpc

import (
	"encoding/binary"

	"quorate/internal/platform/cacheline"
	"quorate/internal/transport/http2"
)

// prefetchFrameStreams starts to load the streams and receivers of the first frames of input, and returns the length of the rest.
// It follows each pointer for all those frames before the next one, so that the cache misses overlap.
func (c *connection) prefetchFrameStreams(input []byte) (restBytes int) {
	streamIDs := make([]uint32, 0, cacheline.GroupLength)
	for len(input) >= http2.FrameHeaderBytes && len(streamIDs) < cap(streamIDs) {
		streamIDs = append(streamIDs, binary.BigEndian.Uint32(input[5:])&http2.MaxStreamID)
		input = input[min(http2.FrameHeaderBytes+int(binary.BigEndian.Uint32(input)>>8), len(input)):]
	}
	if len(streamIDs) < 2 {
		return len(input)
	}
	streams := make([]*stream, 0, cacheline.GroupLength)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, streamID := range streamIDs {
		if s := c.streams.GetStream(streamID); s != nil {
			streams = append(streams, s)
		}
	}
	for _, s := range streams {
		cacheline.PrefetchValue(s)
	}
	for _, s := range streams {
		if prefetcher, canPrefetch := s.receiver.(Prefetcher); canPrefetch {
			prefetcher.PrefetchState()
		}
	}
	return len(input)
}
