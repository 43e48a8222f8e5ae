package rpc

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/platform/budget"
)

// A server charges the streams of a connection beyond unchargedStreamCount in blocks of streamBlockCount. Their
// limit equals that of the input budget, but is separate, so that large requests get no small call refused.
const (
	unchargedStreamCount, streamBlockCount = 16, 16
	// streamBlockBytes allows 1 KiB for each stream, its receiver and its metadata.
	streamBlockBytes = streamBlockCount << 10
	// A connection with up to maxLightStreamCount charged streams may use the part of the limit that the shares leave free.
	maxLightStreamCount = 128
)

var errStreamMemory = status.Error(codes.ResourceExhausted, "etcdserver: too many requests: the connection's open calls exceed its share of the memory for calls")

// reserveStreamLocked follows addStreamLocked on a server. Streams of renewals may exceed the charged ones by a block.
func (c *connection) reserveStreamLocked(s *stream) error {
	excessCount := c.streams.Count - unchargedStreamCount - c.chargedStreamCount
	if excessCount <= 0 {
		return nil
	}
	limitBytes, streamCount := c.limits.maxBufferedInputBytes, c.chargedStreamCount+streamBlockCount
	freeBytes := limitBytes - int(c.server.streamBytes.Add(streamBlockBytes))
	if freeBytes >= 0 && (streamCount <= maxLightStreamCount || budget.IsWithinShare(streamCount/streamBlockCount*streamBlockBytes, freeBytes, limitBytes)) {
		c.chargedStreamCount = streamCount
		return nil
	}
	if c.server.streamBytes.Add(-streamBlockBytes); s.carriesRenewals && excessCount <= streamBlockCount {
		return nil
	}
	return errStreamMemory
}

// releaseStreamLocked follows the removal of a stream. It keeps half a block, so that a constant number of calls does not write the server's counter.
func (c *connection) releaseStreamLocked() {
	if c.chargedStreamCount > 0 && c.streams.Count <= unchargedStreamCount+c.chargedStreamCount-streamBlockCount*3/2 {
		c.chargedStreamCount -= streamBlockCount
		c.server.streamBytes.Add(-streamBlockBytes)
	}
}
