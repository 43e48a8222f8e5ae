package watch

import (
	"fmt"
	"math"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/kv"
)

// maxResponseBytes leaves room for the other fields in the largest message that a gRPC client accepts.
const maxResponseBytes = math.MaxInt32 - 1<<10

// errTransferCompacted makes clients create their watches again. The incomplete one is then reported as compacted.
var errTransferCompacted = status.Error(codes.Unavailable, "quorate: a revision was compacted before the watch stream had accepted all its events")

// transfer sends a response that exceeds the stream's window, or a revision that exceeds a page, whole or as
// fragments. It is a cursor into their bytes, so a stream that stops reading needs no memory for the remainder.
//
// A message starts with its length, so a response is first measured and then sent.
type transfer struct {
	read *pageRead
	// response describes the measured part of the current response. Sending reduces its byteCount.
	response eventPrefix
	// The next byte to send lies skippedBytes after the start of the page at position.
	position     kv.Position
	skippedBytes int
	// page is the page at position, if the shard holds it. That protects it from compaction.
	page *Page
	// outageErr is nil, or ends the stream after the current response.
	outageErr error

	isMeasured, hasSentPrefix, hasSentFragment bool
	// omitsContenderState is the value of Hub.hasMixedEncodings at the start of the response.
	omitsContenderState bool
}

// startTransfer follows the read of the page at position, so that the choice of the encoding covers that page.
func (r *pageRead) startTransfer(position kv.Position, response eventPrefix) *transfer {
	started := &transfer{read: r, position: position, response: response}
	started.omitsContenderState = r.stream.shard.hub.hasMixedEncodings.Load()
	r.stream.backlog.transfer = started
	return started
}

func (s *stream) getTransfer() *transfer {
	if s.backlog == nil {
		return nil
	}
	return s.backlog.transfer
}

// finishAfterResponse completes an open response first if that needs no upstream, because grpc-go replaces the status
// of a stream that ends inside a message by Internal.
func (s *stream) finishAfterResponse(outageErr error) {
	t := s.getTransfer()
	if t == nil || !t.hasSentPrefix {
		s.finishStream(outageErr)
		return
	}
	holdsRemainder := t.page != nil && len(t.page.Events)-t.skippedBytes >= t.response.byteCount
	if s.shard.hub.options.ForwardsSubscriptions && !holdsRemainder {
		s.finishStream(outageErr)
		return
	}
	t.outageErr = outageErr
}

// advanceTransfer is stream.advanceBacklog during a transfer.
func (t *transfer) advanceTransfer() bool {
	r := t.read
	if r.isWaiting || r.stream.transport.GetWritableBytes() == 0 {
		r.page = nil
		return false
	}
	page := t.page
	if page == nil {
		query, toRevision := r.buildQuery(t.position)
		if !t.isMeasured {
			query.From, query.IsMeasurement = t.response.next, true
			query.OmitsContenderState = t.omitsContenderState
		}
		page = r.readPage(query, toRevision)
		if t.omitsContenderState != r.stream.shard.hub.hasMixedEncodings.Load() {
			r.stream.finishStream(errEncodingChanged)
			return false
		}
		if page != nil {
			page, _ = t.convertPage(page, eventPrefix{len(page.Events), page.EventCount, page.Next})
		}
	}
	switch {
	case page == nil:
	case page.CompactRevision != 0:
		r.stream.shard.statistics.compactedCount.Add(1)
		t.abortTransfer(page.CompactRevision, CompactedReason)
	case t.isMeasured:
		t.sendPage(page)
	default:
		t.addMeasurement(page)
	}
	return true
}

func (t *transfer) addMeasurement(page *Page) {
	w, response := t.read.watcher, &t.response
	owner := w.stream.shard
	if w.allowsFragments && response.eventCount > 0 && page.EventCount > 0 && response.byteCount+page.ByteCount > owner.limits.FragmentBytes {
		t.isMeasured = true
		return
	}
	*response = eventPrefix{response.byteCount + page.ByteCount, response.eventCount + page.EventCount, page.Next}
	switch t.isMeasured = page.Next.EventIndex == 0; {
	case response.byteCount > maxResponseBytes:
		owner.statistics.resyncCount.Add(1)
		t.abortTransfer(w.nextRevision, fmt.Sprintf("quorate: resync required: the events of revision %d exceed the response limit of %d bytes; set fragment", w.nextRevision, maxResponseBytes))
	case t.isMeasured && response.eventCount == 0:
		t.completeTransfer()
	}
}

// sendPage sends what the transport accepts of page, which starts at t.position. Pages of
// one position may differ in length, but the shorter one is a prefix of the longer one.
func (t *transfer) sendPage(page *Page) {
	s, response := t.read.stream, &t.response
	if !t.hasSentPrefix {
		t.hasSentPrefix = true
		t.read.sendEvents(*response, nil)
	}
	data := page.Events[min(t.skippedBytes, len(page.Events)):]
	data = data[:min(len(data), response.byteCount)]
	sentBytes := s.sendParts(s.shard.flushQueue, data, response.byteCount-len(data))
	t.skippedBytes, response.byteCount = t.skippedBytes+sentBytes, response.byteCount-sentBytes
	owner := s.shard
	if sentBytes < len(data) {
		if t.page == nil {
			t.page = owner.holdTransferPage(page)
		}
		return
	}
	owner.releaseTransferPage(t.page)
	switch t.page = nil; {
	case response.byteCount > 0:
		t.position, t.skippedBytes = page.Next, t.skippedBytes-len(page.Events)
	case t.outageErr != nil:
		s.finishStream(t.outageErr)
	case response.next.EventIndex > 0:
		t.read.startTransfer(response.next, eventPrefix{next: response.next}).hasSentFragment = true
	default:
		t.completeTransfer()
	}
}

func (t *transfer) completeTransfer() {
	s := t.read.stream
	s.backlog.transfer = nil
	t.read.completeStep(t.response.next.Revision)
	s.resumeAfterTransfer()
}

func (t *transfer) abortTransfer(compactRevision int64, reason string) {
	s := t.read.stream
	if t.hasSentPrefix || t.hasSentFragment {
		s.finishStream(errTransferCompacted)
		return
	}
	s.backlog.transfer = nil
	t.read.watcher.cutOffWatcher(compactRevision, reason)
	s.resumeAfterTransfer()
}

func (s *stream) resumeAfterTransfer() {
	s.cutOffLateWatchers()
	s.resumeStream()
}
