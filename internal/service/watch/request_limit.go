package watch

import (
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Flow control cannot delay the first requests of a stream, so those of a reconnecting fleet arrive at once.
// They wait in the memory that their watches will take. A shard also has reservedRequestBytes at the limit of watches.
const reservedRequestBytes = 64 << 20

// errRequestQueueFull has the only code after which clients resume their watches.
var errRequestQueueFull = status.Error(codes.Unavailable,
	"quorate: the memory limit of watches and unanswered watch requests is reached")

func (s *stream) addQueuedBytes(byteCount int) {
	s.queuedBytes += byteCount
	s.shard.queuedRequestBytes.Add(int64(byteCount))
}

// hasRoomForRequests reports whether the unanswered requests of all shards fit in the memory of the unused watches.
func (h *Hub) hasRoomForRequests() bool {
	var queuedBytes int64
	for _, s := range *h.shards.Load() {
		queuedBytes += s.queuedRequestBytes.Load()
	}
	h.limiter.mutex.Lock()
	defer h.limiter.mutex.Unlock()
	return queuedBytes <= int64(h.options.Limits.WatchesPerProcess-h.limiter.totalCount)*watchUnitBytes
}

// limitQueuedRequests ends streams if the shard is above its limit, until it has freed half of reservedRequestBytes:
// first those that accept no response, and among equals those with the most bytes.
func (s *shard) limitQueuedRequests() {
	queuedBytes := s.queuedRequestBytes.Load()
	if queuedBytes <= reservedRequestBytes || s.hub.hasRoomForRequests() {
		return
	}
	candidates := slices.SortedFunc(slices.Values(s.streams), func(left, right *stream) int {
		return right.queuedBytes - left.queuedBytes
	})
	for _, endsWritable := range [...]bool{false, true} {
		for _, candidate := range candidates {
			if s.queuedRequestBytes.Load() <= queuedBytes-reservedRequestBytes/2 {
				return
			}
			if candidate.queuedBytes > 0 && (endsWritable || candidate.getWritableBytes() == 0) {
				candidate.finishStream(errRequestQueueFull)
			}
		}
	}
}
