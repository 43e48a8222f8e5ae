package watch

import (
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Flow control cannot delay the first requests of a stream, so those of a reconnecting fleet arrive at once.
// They wait in the memory that their watches will take. A shard also has reservedRequestBytes at the limit of watches.
// The streams that accept no response get no more than that.
const reservedRequestBytes = 64 << 20

// errRequestQueueFull has the only code after which clients resume their watches.
var errRequestQueueFull = status.Error(codes.Unavailable,
	"quorate: the memory limit of unanswered watch requests is reached")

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

// recordBlockedBytes updates the share of s in shard.blockedRequestBytes.
func (s *stream) recordBlockedBytes() {
	s.shard.blockedRequestBytes -= s.blockedBytes
	s.blockedBytes = 0
	if s.queuedBytes > 0 && s.getWritableBytes() == 0 {
		s.blockedBytes = s.queuedBytes
	}
	s.shard.blockedRequestBytes += s.blockedBytes
}

// limitQueuedRequests ends streams if the shard is above a limit: first those that accept no response.
func (s *shard) limitQueuedRequests() {
	const freedBytes = reservedRequestBytes / 2
	if s.blockedRequestBytes > reservedRequestBytes {
		s.endHeaviestStreams(func(candidate *stream) bool {
			return s.blockedRequestBytes > freedBytes && candidate.blockedBytes > 0
		})
	}
	queuedBytes := s.queuedRequestBytes.Load()
	if queuedBytes <= reservedRequestBytes || s.hub.hasRoomForRequests() {
		return
	}
	for _, endsWritable := range [...]bool{false, true} {
		s.endHeaviestStreams(func(candidate *stream) bool {
			return s.queuedRequestBytes.Load() > queuedBytes-freedBytes && (endsWritable || candidate.blockedBytes > 0)
		})
	}
}

// endHeaviestStreams ends the streams with requests that isSelected selects, in descending order of their bytes.
func (s *shard) endHeaviestStreams(isSelected func(*stream) bool) {
	candidates := slices.SortedFunc(slices.Values(s.streams), func(left, right *stream) int {
		return right.queuedBytes - left.queuedBytes
	})
	for _, candidate := range candidates {
		if candidate.queuedBytes > 0 && isSelected(candidate) {
			candidate.finishStream(errRequestQueueFull)
		}
	}
}
