package proxy

import (
	"sync/atomic"

	"quorate/internal/wire"
)

// latestTerm remembers the highest term that clients have seen, which precedes that of the next probe. A client may take a lower term for a stale server.
type latestTerm struct{ header atomic.Pointer[wire.Header] }

func (l *latestTerm) recordHeader(header *wire.Header) {
	for header.Term != 0 {
		known := l.header.Load()
		if known != nil && known.ClusterID == header.ClusterID && known.Term >= header.Term {
			return
		}
		if l.header.CompareAndSwap(known, new(*header)) {
			return
		}
	}
}

func (l *latestTerm) raiseTerm(header wire.Header) wire.Header {
	if known := l.header.Load(); known != nil && known.ClusterID == header.ClusterID {
		header.Term = max(header.Term, known.Term)
	}
	return header
}
