package grpcbridge

import (
	"context"
	"slices"

	"quorate/internal/transport/rpc"
)

// maxBridgedPartBytes bounds both one part and the backlog of its stream.
const maxBridgedPartBytes = 16 << 10

type responsePartsKey struct{}

// WithResponseParts returns a context whose streams through NewLocalConn receive the argument of each
// ServerStream.SendPart or Send as a message of its own. The first part of a response starts with gRPC's 5-byte prefix.
func WithResponseParts(ctx context.Context) context.Context {
	return context.WithValue(ctx, responsePartsKey{}, true)
}

func (c *bridgedCall) GetWritableBytes() int {
	if c.responses.GetByteCount() >= maxBridgedPartBytes {
		// The second comparison covers a queue that drained before needsWritable was set.
		if c.needsWritable.Store(true); c.responses.GetByteCount() >= maxBridgedPartBytes {
			return 0
		}
	}
	return maxBridgedPartBytes
}

// SendPart assembles the message, unless c.forwardsParts.
func (c *bridgedCall) SendPart(flushQueue *rpc.FlushQueue, followingBytes int, parts ...[]byte) {
	prefix, byteCount := rpc.EncodePartPrefix(parts, followingBytes)
	c.assembledMessage = slices.Grow(c.assembledMessage, len(prefix)+byteCount)
	if c.forwardsParts && !c.isInsideMessage {
		c.assembledMessage = append(c.assembledMessage, prefix[:]...)
	}
	for _, part := range parts {
		c.assembledMessage = append(c.assembledMessage, part...)
	}
	if c.isInsideMessage = followingBytes > 0; c.forwardsParts || !c.isInsideMessage {
		c.responses.PushMessage(flushQueue, c.assembledMessage)
		c.assembledMessage = nil
	}
}
