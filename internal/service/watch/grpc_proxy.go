package watch

import (
	"fmt"
	"math"
	"strings"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

const (
	// endedWatchRevision is the header revision of a compaction response to grpc-proxy. Until all clients have canceled an ended
	// watch, grpc-proxy merges each watch of that range into it whose next revision exceeds the last header. Those would get no further response.
	endedWatchRevision = math.MaxInt64 - 1
)

const errResumedEndedWatch = RefusalError("quorate: start_revision is derived from the header of a compaction response")

// isGRPCProxyRequest reports whether r and the stream's headers equal what etcd's grpc-proxy sends for its clients.
// Unlike other users of etcd's Go client, it sends no API version. Clients in other languages have another user agent.
func (s *stream) isGRPCProxyRequest(r *request) bool {
	return r.selector.HasPrevious && r.needsNotices && !r.allowsFragments && !r.selector.ExcludesPut && !r.selector.ExcludesDelete &&
		r.id == 0 && r.startRevision >= 0 && s.feed == nil &&
		!s.transport.HasMetadata(rpctypes.MetadataClientAPIVersionKey) && !rpc.RequiresLeader(s.transport) &&
		canBeEtcdProgram(s.transport)
}

// canBeEtcdProgram reports whether the gRPC library of a call can be that of the program etcd, which includes grpc-proxy.
// Each release of etcd with grpc-go 1.71 or later registers gzip. An older one need not announce a decompressor.
func canBeEtcdProgram(info rpc.CallInfo) bool {
	const firstAnnouncingMinorVersion = 71
	version, isGo := strings.CutPrefix(info.GetMetadata(rpc.UserAgentKey), "grpc-go/")
	if !isGo {
		return false
	}
	var minorVersion int
	_, err := fmt.Sscanf(version, "1.%d", &minorVersion)
	return err != nil || minorVersion < firstAnnouncingMinorVersion || rpc.AcceptsCompression(info)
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
	if s.isGRPCProxy {
		revision = endedWatchRevision
	}
	s.sendControl(revision, wire.WatchResponse{WatchID: watchID, IsCanceled: true, CompactRevision: compactRevision, CancelReason: reason})
}
