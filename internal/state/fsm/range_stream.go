package fsm

import (
	"math"
	"slices"

	"quorate/internal/state/mvcc"
	"quorate/internal/wire"
)

// RangeCursor produces the chunks of a RangeStream. All chunks read one revision. It holds no view between
// chunks, so a stalled client retains no history; if the revision is compacted meanwhile, the stream fails.
type RangeCursor struct {
	// request has the next chunk's first key, and after the first chunk the pinned revision.
	request        wire.RangeRequest
	headerRevision int64
	sentCount      int64
}

// NewRangeCursor returns a cursor for a request in key order without revision filters. It retains request's keys.
func NewRangeCursor(request wire.RangeRequest) *RangeCursor {
	if request.Limit <= 0 {
		request.Limit = math.MaxInt64
	}
	return &RangeCursor{request: request}
}

// ReadChunk returns the next encoded RangeStreamResponse, which ends at the first key beyond chunkBytes.
// Only the last chunk has the header, more and count fields.
func (q *Query) ReadChunk(options *QueryOptions, cursor *RangeCursor, chunkBytes int) (response []byte, isLast bool, err error) {
	e, request := &q.executor, &cursor.request
	defer e.closeViews()
	view, headerRevision, err := e.openRange(options, request)
	if err != nil {
		return nil, false, err
	}
	if cursor.headerRevision == 0 {
		cursor.headerRevision, request.Revision = headerRevision, view.GetRevision()
	}
	offset := e.beginMessage(wire.RangeStreamResponseField)
	isLast = e.appendChunk(view, cursor, chunkBytes)
	e.endMessage(offset)
	e.checkSource(view)
	response, err = e.finishRead(nil)
	return response, isLast, err
}

// appendChunk appends the next fields of a RangeResponse.
func (e *executor) appendChunk(view *mvcc.View, cursor *RangeCursor, chunkBytes int) (isLast bool) {
	request, hasMore := &cursor.request, false
	if !request.IsCountOnly {
		view.Scan(request.Key, request.End, func(keyValue mvcc.KeyValue) bool {
			if hasMore = cursor.sentCount == request.Limit || len(e.response) >= chunkBytes; hasMore {
				request.Key = slices.Clone(keyValue.Key)
				return false
			}
			cursor.sentCount++
			e.appendRangeKey(request, &keyValue)
			return true
		})
	}
	if isLast = !hasMore || cursor.sentCount == request.Limit; isLast {
		count := cursor.sentCount
		if hasMore || request.IsCountOnly {
			count += view.Count(request.Key, request.End)
		}
		e.appendHeader(cursor.headerRevision)
		e.response = wire.AppendInt(wire.AppendBool(e.response, wire.RangeMoreField, hasMore), wire.RangeCountField, count)
	}
	return isLast
}
