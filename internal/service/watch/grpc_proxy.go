package watch

import (
	"errors"
	"math"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

const (
	// grpcProxyLeaderKey is watched by etcd's grpc-proxy for its lifetime, with its --namespace as a prefix. It repeats a refused creation 10 times a second.
	grpcProxyLeaderKey = "__lostleader"
	// identificationDelay lets that creation arrive on a new connection, where it races with the resumed watches.
	identificationDelay = time.Second
	// maxGRPCProxyConnectionCount bounds connectionSet, which is not notified of closed connections.
	maxGRPCProxyConnectionCount = 1 << 16
	// endedWatchRevision is the header revision of a compaction response to grpc-proxy. Until all clients have canceled an ended
	// watch, grpc-proxy merges each watch of that range into it whose next revision exceeds the last header. Those would get no further response.
	endedWatchRevision = math.MaxInt64 - 1
)

const errResumedEndedWatch = RefusalError("quorate: start_revision is derived from the header of a compaction response")

// connectionSet holds IDs of connections, and is safe for concurrent use. It is cleared when it is full.
type connectionSet struct {
	mutex sync.Mutex
	ids   map[uint64]bool
}

func (c *connectionSet) addConnection(id uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ids == nil || len(c.ids) >= maxGRPCProxyConnectionCount {
		c.ids = map[uint64]bool{}
	}
	c.ids[id] = true
}

func (c *connectionSet) containsConnection(id uint64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.ids[id]
}

// hasGRPCProxyOptions reports whether r and the stream's metadata equal what grpc-proxy sends for its clients.
// Unlike other users of etcd's Go client, it sends no API version.
func (s *stream) hasGRPCProxyOptions(r *request) bool {
	return r.selector.HasPrevious && r.needsNotices && !r.allowsFragments && !r.selector.ExcludesPut && !r.selector.ExcludesDelete &&
		r.id == 0 && r.startRevision >= 0 && s.feed == nil && !s.isVersion1Proxy &&
		!s.transport.HasMetadata(rpctypes.MetadataClientAPIVersionKey) && !rpc.RequiresLeader(s.transport)
}

func (s *stream) hasGRPCProxyConnection() bool {
	return s.shard.hub.grpcProxyConnections.containsConnection(s.transport.GetConnectionID())
}

// isGRPCProxy reports whether the stream carries the watches of grpc-proxy's clients.
func (s *stream) isGRPCProxy() bool {
	return s.hadGRPCProxyOptions && s.hasGRPCProxyConnection()
}

// delayFirstRefusal postpones the answer to the prepared request r by identificationDelay if its form depends on hasGRPCProxyConnection.
func (s *stream) delayFirstRefusal(r *request) {
	if s.hasDelayedRefusal || !s.hasGRPCProxyOptions(r) || s.hasGRPCProxyConnection() {
		return
	}
	_, isRefused := errors.AsType[RefusalError](r.checkAccess())
	isCompacted := r.startRevision != 0 && r.startRevision < r.approval.CompactRevision
	if s.hasDelayedRefusal = isRefused || isCompacted; !s.hasDelayedRefusal {
		return
	}
	r.isPrepared = false
	s.shard.executor.PostTaskAfter(identificationDelay, rpc.FlusherFunc(func(flushQueue *rpc.FlushQueue) {
		s.postTask(flushQueue, func() {
			r.isPrepared = true
			s.answerRequests()
		})
	}))
}

// refuseAsCompacted answers r as a watch that is cut off before its first revision. grpc-proxy relays no other end of a watch.
func (s *stream) refuseAsCompacted(r *request, revision int64, refusal error) {
	if r.startRevision != 0 {
		revision = r.startRevision - 1
	}
	watchID := s.allocateWatchID()
	s.sendControl(revision, wire.WatchResponse{WatchID: watchID, IsCreated: true})
	s.sendCompaction(watchID, revision+1, refusal.Error())
}

// sendCompaction ends watchID as compacted. The header revision is 0, as in etcd, unless the client is grpc-proxy.
func (s *stream) sendCompaction(watchID, compactRevision int64, reason string) {
	var revision int64
	if s.isGRPCProxy() {
		revision = endedWatchRevision
	}
	s.sendControl(revision, wire.WatchResponse{WatchID: watchID, IsCanceled: true, CompactRevision: compactRevision, CancelReason: reason})
}
