package rpc

import (
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	h2 "golang.org/x/net/http2"
	"google.golang.org/grpc/status"

	"quorate/internal/kv/outcome"
	"quorate/internal/transport/http2"
)

// A connection's frames arrive in order, so a lease renewal waits until all earlier calls are answered or refused.
// A refusal is therefore made from the HEADERS frame alone, without a stream or a handler (journal/overload.md).
var (
	refusalBlock      = encodeRefusal(rpctypes.ErrGRPCRequestTooManyRequests)
	errLoginRefused   = outcome.ConvertLoginError(rpctypes.ErrGRPCRequestTooManyRequests)
	loginRefusalBlock = encodeRefusal(errLoginRefused)
)

func encodeRefusal(err error) []byte {
	return slices.Concat(responseHeaderBlock, encodeTrailers(status.Convert(err)))
}

// RefusalObserver learns that callCount calls of one connection and method were refused.
// firstCall is valid until it returns. It runs on a poller, and must not block.
type RefusalObserver func(firstCall CallInfo, callCount int)

// refusalState holds the refusals of the input that a server's poller is handling.
type refusalState struct {
	// firstRefused has the metadata of the first of refusedCount calls of refusedPath that are not yet reported.
	firstRefused *stream
	refusedPath  *http2.HeaderField
	refusedCount int32
	// hasRefusedCallLimit is Route.hasCallLimit of refusedPath.
	hasRefusedCallLimit bool
	// refusedStreamID is the latest refused call, until its request has ended.
	refusedStreamID uint32
}

// refuseIfOverloaded reports whether it has refused the call that headers start.
func (c *serverConnection) refuseIfOverloaded(flushQueue *FlushQueue, streamID uint32, headers *http2.HeaderList, endsStream bool) bool {
	limit := c.server.router.callLimit
	if !flushQueue.IsOverloaded() && (limit == nil || !limit.IsOverloaded()) {
		return false
	}
	pathIndex := slices.IndexFunc(headers.Entries, func(entry http2.HeaderEntry) bool { return entry.Field.Kind == http2.HeaderPath })
	if pathIndex < 0 {
		return false
	}
	path := headers.Entries[pathIndex].Field
	isRefusable, hasCallLimit := true, c.hasRefusedCallLimit
	if path != c.refusedPath {
		route := c.server.router.routes[path.Value]
		isRefusable, hasCallLimit = route.hasCallLimit || route.refusalObserver != nil, route.hasCallLimit
	}
	isOverLimit := hasCallLimit && limit.ShouldRefuseCall(c.GetConnectionID())
	if !isOverLimit && (!isRefusable || !flushQueue.ShouldRefuseCall(c.remainingInputBytes)) {
		return false
	}
	if path != c.refusedPath || c.refusedStreamID != 0 {
		c.finishRefusals(flushQueue)
		c.firstRefused, c.refusedPath, c.hasRefusedCallLimit = c.newStream(), path, hasCallLimit
		_, _, _ = c.parseRequestHeaders(c.firstRefused, headers) // An invalid call is refused like any other.
	}
	if c.refusedCount++; !endsStream {
		c.refusedStreamID = streamID
	}
	block := refusalBlock
	if c.firstRefused.isLogin {
		block = loginRefusalBlock
	}
	c.mutex.Lock()
	c.lastStreamID = streamID
	c.appendHeadersLocked(streamID, block, h2.FlagHeadersEndStream)
	c.scheduleFlushLocked(flushQueue)
	c.mutex.Unlock()
	return true
}

// refuseLateRequest repeats the decision for a request that follows the headers of later calls.
// Headers alone are cheap to read, so a client that sends them far ahead has caused no delay by then.
func (c *serverConnection) refuseLateRequest(flushQueue *FlushQueue, s *stream) (isRefused bool) {
	if s.id == c.lastStreamID || s.refusalObserver == nil || !flushQueue.ShouldRefuseCall(c.remainingInputBytes) {
		return false
	}
	if s.refusalObserver(s, 1); s.isLogin {
		s.Fail(flushQueue, errLoginRefused)
	} else {
		s.Fail(flushQueue, rpctypes.ErrGRPCRequestTooManyRequests)
	}
	return true
}

// finishRefusals reports the refusals so far, and tells the client to stop sending an incomplete request.
func (c *connection) finishRefusals(flushQueue *FlushQueue) {
	if c.refusedCount == 0 {
		return
	}
	c.mutex.Lock()
	if c.refusedStreamID != 0 {
		c.sendResetLocked(flushQueue, c.refusedStreamID, h2.ErrCodeNo)
	}
	c.mutex.Unlock()
	if observer := c.server.router.routes[c.refusedPath.Value].refusalObserver; observer != nil {
		observer(c.firstRefused, int(c.refusedCount))
	}
	c.firstRefused.recycleStream()
	c.refusalState = refusalState{}
}
