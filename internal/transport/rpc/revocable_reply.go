package rpc

import (
	"strings"
	"time"
)

// revocationInterval is the least time for which a reply stays revocable. The longest is twice that.
const revocationInterval = 10 * time.Second

// revocableReplies maps the stream IDs of a connection's recent ReplyRevocably calls to their cancelers.
// A timer is pending while either map is not nil.
type revocableReplies struct {
	current, previous map[uint32]Canceler
}

// ReplyRevocably is call.Reply. It calls canceler, at most once, if the caller is proven to have received an error
// instead, even after this function has returned. canceler must not block.
//
// The proof is that the call has ended before the reply, or that grpc-go has reset a unary call with CANCEL. Either
// the trailers or a cancellation close its stream, only the latter sends a reset, and Invoke then fails. Other
// libraries pass on a message before its status, so their reset proves nothing (journal/canceled-lock-call.md).
func ReplyRevocably(flushQueue *FlushQueue, call Call, message []byte, canceler Canceler) {
	if s, isNative := call.(*stream); isNative {
		s.retainCanceler(canceler)
	}
	call.Reply(flushQueue, message)
}

func (s *stream) retainCanceler(canceler Canceler) {
	c := s.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s.isRemoved {
		canceler.Cancel()
		return
	}
	if !s.isGoInvocationLocked() {
		return
	}
	replies := &c.revocableReplies
	if replies.current == nil {
		if replies.previous == nil {
			time.AfterFunc(revocationInterval, c.rotateRevocableReplies)
		}
		replies.current = map[uint32]Canceler{}
	}
	replies.current[s.id] = canceler
}

// isGoInvocationLocked reports whether the peer itself is grpc-go, and does not stream the request.
// An HTTP/2 proxy forwards the user agent, but disables server push, which grpc-go does not mention. A forwarder that
// is built on grpc-go treats each call as bidirectional, and so ends the request in a frame of its own.
func (s *stream) isGoInvocationLocked() bool {
	return strings.Contains(s.userAgent, "grpc-go/") && !s.connection.hasPeerPushSetting && s.endsWithMessage
}

func (c *connection) rotateRevocableReplies() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.revocableReplies = revocableReplies{previous: c.revocableReplies.current}
	if c.revocableReplies.previous != nil {
		time.AfterFunc(revocationInterval, c.rotateRevocableReplies)
	}
}

// revokeReply follows the peer's RST_STREAM with CANCEL.
func (r *revocableReplies) revokeReply(streamID uint32) {
	for _, cancelers := range [...]map[uint32]Canceler{r.current, r.previous} {
		if canceler := cancelers[streamID]; canceler != nil {
			delete(cancelers, streamID)
			canceler.Cancel()
		}
	}
}
