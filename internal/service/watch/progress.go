package watch

import (
	"math"

	"quorate/internal/transport/wire"
)

// requestProgress answers a progress request now, or once the stream's watchers have caught up.
func (h *Hub) requestProgress(s *stream) {
	var previous *feed
	for _, w := range s.watchers {
		if w.feed != previous {
			previous = w.feed
			w.feed.requestedRevision = w.feed.source.GetRevision()
			h.advanceLiveCohort(w.feed)
		}
	}
	if !h.answerProgress(s) {
		h.progressStreams[s] = struct{}{}
	}
}

// answerProgress sends one response for all watches of s, and returns false if it must be tried again.
// As in etcd, there is no answer for a stream without watches or with a watch that starts in the future.
func (h *Hub) answerProgress(s *stream) bool {
	if len(s.watchers) == 0 {
		return true
	}
	revision := int64(math.MaxInt64)
	for _, w := range s.watchers {
		if !w.isLive() || w.feed.getRevision() < w.feed.requestedRevision {
			return false
		}
		revision = min(revision, w.feed.getRevision())
	}
	for _, w := range s.watchers {
		if w.nextRevision > w.feed.source.GetRevision()+1 {
			return true
		}
		// A client resumes every watch at revision+1, so none may be ahead of it.
		if h.sendPendingEvents(w); !w.isLive() || w.nextRevision > revision+1 {
			return false
		}
	}
	h.sendControl(s, revision, wire.WatchResponse{WatchID: InvalidWatchID})
	return true
}

// sendProgressNotices refreshes the resume revision of idle watchers that asked for it.
func (h *Hub) sendProgressNotices() {
	for w := range h.notifiedWatchers {
		revision := w.feed.getRevision()
		if !w.hasRecentEvents && w.isLive() && w.getCursor() == revision+1 && h.checkWritable(w.stream) {
			response := wire.WatchResponse{Header: h.header, WatchID: w.id}
			response.Header.Revision = revision
			h.sendResponse(w.stream, &response, nil, true)
		}
		w.hasRecentEvents = false
	}
}
