package proxy

import "sync/atomic"

const (
	// From minLargeReadBytes on, a response costs less in a call of its own than in a batch, which copies it twice more.
	minLargeReadBytes = 16 << 10
	minLargeReadCount = 8
	// clientBucketCount is large enough that clients rarely share a counter.
	clientBucketCount = 4096
)

// largeReadPredictor counts each client's consecutive large responses. While a client has only
// such, its reads skip the batch, which would answer most of them with batchrpc.FormSeparate.
type largeReadPredictor [clientBucketCount]atomic.Int32

// recordResponse does not count a response of several chunks, because small reads must not wait for the slots of such.
func (p *largeReadPredictor) recordResponse(clientID uint64, responseBytes int) {
	counter := &p[clientID%clientBucketCount]
	switch count, isLarge := counter.Load(), responseBytes >= minLargeReadBytes && responseBytes <= responseChunkBytes; {
	case isLarge && count < minLargeReadCount:
		counter.Store(count + 1)
	case !isLarge && count > 0:
		counter.Store(0)
	}
}

func (p *largeReadPredictor) expectsLargeResponse(clientID uint64) bool {
	return p[clientID%clientBucketCount].Load() == minLargeReadCount
}
