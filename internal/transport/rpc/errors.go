package rpc

import (
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/transport/http2"
)

// ErrNotProcessed means that the server did not start the call: the connection had
// closed or was draining, or the server refused the stream. A retry is safe.
var ErrNotProcessed = status.Error(codes.Unavailable, "rpc: call was not processed: the connection accepts no calls")

// ErrTooManyCalls means that the call was not sent, because the connection is at the
// server's stream limit or has too many unsent bytes. A retry is safe.
var ErrTooManyCalls = status.Error(codes.ResourceExhausted, "rpc: call was not sent: too many outstanding calls")

// Status errors. Those that grpc-go also reports have its text.
var (
	errCanceled         = status.Error(codes.Canceled, "context canceled")
	errDeadlineExceeded = status.Error(codes.DeadlineExceeded, "context deadline exceeded")
	// errCallTimedOut ends a call that may still take effect. etcd's Go client would repeat even a write after DeadlineExceeded.
	errCallTimedOut     = status.Error(codes.Unavailable, "etcdserver: request timed out")
	ErrShuttingDown     = status.Error(codes.Unavailable, "rpc: server is shutting down")
	errInputBudget      = status.Error(codes.ResourceExhausted, "rpc: call was not executed: too many bytes of incomplete requests")
	errHeaderListSize   = status.Errorf(codes.ResourceExhausted, "rpc: header list exceeds %d bytes", http2.MaxHeaderListBytes)
	errFlowControl      = status.Error(codes.Internal, "rpc: peer violated stream flow control")
	errMalformedStream  = status.Error(codes.Internal, "rpc: peer sent a frame that is invalid in the stream's state")
	errContentLength    = status.Error(codes.Internal, "rpc: malformed request: content-length differs from the size of the DATA frames")
	errTruncatedMessage = status.Error(codes.Internal, "unexpected EOF")
	errMissingTrailers  = status.Error(codes.Internal, "server closed the stream without sending trailers")
	ErrMissingRequest   = status.Error(codes.Internal, "cardinality violation: received no request message from non-client-streaming RPC")
	ErrExtraRequest     = status.Error(codes.Internal, "cardinality violation: received multiple request messages for non-client-streaming RPC")
	errMissingResponse  = status.Error(codes.Internal, "cardinality violation: received no response message from non-server-streaming RPC")
	errExtraResponse    = status.Error(codes.Internal, "cardinality violation: expected <EOF> for non server-streaming RPCs, but received another message")
)

var errKeepaliveTimeout = errors.New("keepalive PING was not answered in time")

// ConvertToStatus converts a handler's error as grpc-go does: context errors keep their meaning.
func ConvertToStatus(err error) *status.Status {
	if converted, isStatus := status.FromError(err); isStatus {
		return converted
	}
	return status.FromContextError(err)
}

// ConvertCallFailure replaces the codes after which etcd's Go client repeats a call that may have taken effect.
// A client whose own context has ended never sees the result.
func ConvertCallFailure(err error) error {
	if code := ConvertToStatus(err).Code(); code == codes.Canceled || code == codes.DeadlineExceeded {
		return errCallTimedOut
	}
	return err
}
