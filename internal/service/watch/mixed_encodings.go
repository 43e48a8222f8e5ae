package watch

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/wire"
)

// An upstream of release 0.4 sends events without their kv.ContenderState. So once a proxy has used one, two of its
// pages of one position may differ in their bytes, which a transfer counts.

// errEncodingChanged ends a transfer that has counted the states. Clients then create their watches again.
var errEncodingChanged = status.Error(codes.Unavailable,
	"quorate proxy: the feed has moved to an upstream of release 0.4 during a large watch response")

// NotifyMissingStates must precede the first event or measurement of the Backend that may lack a kv.ContenderState.
func (h *Hub) NotifyMissingStates() { h.hasMixedEncodings.Store(true) }

// hasContenderStates returns wire.FeedResponse.HasContenderStates for the events that f has already read.
func (f *feed) hasContenderStates() bool {
	return !f.omitsContenderState && !f.stream.shard.hub.hasMixedEncodings.Load()
}

// convertPage returns a page that starts with the events of prefix in the encoding of t, and the size of those.
func (t *transfer) convertPage(page *Page, prefix eventPrefix) (converted *Page, byteCount int) {
	if !t.omitsContenderState || !wire.MayHaveContenderState(page.Events[:prefix.byteCount]) {
		return page, prefix.byteCount
	}
	events := wire.RemoveContenderStates(page.Events[:prefix.byteCount])
	if len(events) == prefix.byteCount {
		// Only a key or a value had the field's tag, so the stream can still share page.
		return page, prefix.byteCount
	}
	return &Page{Events: events, ByteCount: len(events), EventCount: prefix.eventCount, Next: prefix.next}, len(events)
}
