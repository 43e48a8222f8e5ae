package proxy

import (
	"context"
	"strconv"
	"sync/atomic"

	"quorate/api/coordinationpb"
	"quorate/internal/proxy/route"
	"quorate/internal/wire"
)

// seenHistory remembers the highest revision that upstreams have reported. The claims of clients never enter it,
// so none can make the proxy leave its cluster.
type seenHistory struct {
	// current is nil until the proxy has a cluster.
	current atomic.Pointer[clusterRevision]
}

type clusterRevision struct {
	clusterID uint64
	// formattedID is clusterID as the value of outcome.ClusterIDMetadataKey.
	formattedID string
	revision    atomic.Int64
}

// selectCluster starts anew if clusterID is not the current one. Only the routing calls it.
func (h *seenHistory) selectCluster(clusterID uint64) {
	if current := h.current.Load(); current == nil || current.clusterID != clusterID {
		h.current.Store(&clusterRevision{clusterID: clusterID, formattedID: strconv.FormatUint(clusterID, 16)})
	}
}

// recordHeader ignores a late response of a former cluster.
func (h *seenHistory) recordHeader(header *wire.Header) {
	current := h.current.Load()
	for current != nil && current.clusterID == header.ClusterID {
		highest := current.revision.Load()
		if header.Revision <= highest || current.revision.CompareAndSwap(highest, header.Revision) {
			return
		}
	}
}

// recordHeader notes what a client is about to see.
func (s *upstreamState) recordHeader(header *wire.Header) {
	s.term.recordHeader(header)
	s.history.recordHeader(header)
}

// presentHistory returns a route.RollbackError if the upstream of a new link lacks a revision that this proxy has seen.
// The status of another proxy can lag, so only a replica's answer after a barrier decides.
func (p *Proxy) presentHistory(ctx context.Context, l *link) error {
	current := p.history.current.Load()
	if current == nil || current.clusterID != l.status.Header.ClusterID {
		return nil
	}
	revision := max(current.revision.Load(), p.watches.GetKnownRevision(current.clusterID))
	if revision <= l.status.Header.Revision {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	claim := wire.HistoryClaim{ClusterID: current.clusterID, Revision: revision}
	_, err := l.conn.CallAndWait(ctx, barrierProbeMethod, claim.Encode())
	if coordinationpb.GetFailure(err).GetReason() == coordinationpb.Failure_REASON_HISTORY_ROLLED_BACK {
		return &route.RollbackError{ClusterID: current.clusterID, Refusal: err}
	}
	return err
}
