package rpc

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// A server charges the streams of a connection beyond unchargedStreamCount to the input budget, in blocks of streamBlockCount.
const (
	unchargedStreamCount, streamBlockCount = 16, 16
	// streamBlockBytes allows 1 KiB for each stream, its receiver and its metadata.
	streamBlockBytes = streamBlockCount << 10
)

var errStreamMemory = status.Error(codes.ResourceExhausted, "etcdserver: too many requests: the connection's open calls exceed its share of the memory for requests")

// reserveStreamLocked follows addStreamLocked on a server. All streams together leave a quarter of the budget to large requests.
func (c *connection) reserveStreamLocked() error {
	if c.streams.Count <= unchargedStreamCount+c.chargedStreamCount {
		return nil
	}
	if c.server.bufferedInputBytes.Load() > int64(c.limits.maxBufferedInputBytes/4*3) || !c.reserveInputBytes(streamBlockBytes) {
		return errStreamMemory
	}
	c.chargedStreamCount += streamBlockCount
	return nil
}

// releaseStreamLocked follows the removal of a stream. It keeps half a block, so that a constant number of calls does not write the server's counter.
func (c *connection) releaseStreamLocked() {
	if c.chargedStreamCount > 0 && c.streams.Count <= unchargedStreamCount+c.chargedStreamCount-streamBlockCount*3/2 {
		c.chargedStreamCount -= streamBlockCount
		c.releaseInputBytes(streamBlockBytes)
	}
}
