// Package outcome decides what the error of a write says about its execution. Replicas and proxies build
// the errors of applied writes here, and everything that repeats a write classifies errors here.
package outcome

import (
	"errors"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/api/coordinationpb"
)

// Outcome is what a caller knows about a write.
type Outcome int

const (
	// Unknown means that the write may have taken effect, or may still do so.
	Unknown Outcome = iota
	// NotExecuted means that the write has no effect and never will. Only such a write may be repeated.
	NotExecuted
	// Applied means that the write took effect.
	Applied
)

const (
	appliedPrefix = "quorate: the request was applied, but its "
	// NotProposedText is the one text after which etcd's Go client also repeats a write, on another endpoint.
	NotProposedText = "there is no connection available"
	// revokedViewPrefix starts an error of reads, which release 0.3 also sends for the response of an applied write.
	revokedViewPrefix = "quorate: the revision of the response was compacted"
	overloadText      = "etcdserver: too many requests"
)

// These are all errors of applied requests. They quote no cause, whose text could be that of a refusal. A client
// that knows only etcd's errors takes their code for an unknown outcome, and so does not repeat a write.
var (
	// ErrResponseDropped means that the response could not be built or buffered.
	ErrResponseDropped = status.Error(codes.Unavailable, appliedPrefix+"response was dropped: it exceeds the output memory limit or the response size limit")
	// ErrResponseLost means that the response was too large to be stored, and its first transmission failed.
	ErrResponseLost = status.Error(codes.Unavailable, appliedPrefix+"large response was lost")
	// ErrResponseWithheld means that the first transmission of a response with keys or values failed, and its repetition lacked the writer's credentials.
	ErrResponseWithheld = status.Error(codes.Unavailable, appliedPrefix+"response was lost, and its credentials are no longer valid")
)

// ErrSessionEnded means that one copy of a numbered write was not executed. Another copy may have been.
var ErrSessionEnded = status.Error(codes.Unavailable, "quorate: the write's session has ended")

var (
	// appliedPrefixes includes the texts of earlier releases.
	appliedPrefixes = []string{appliedPrefix, "quorate: the request was executed", "rpc: call was executed"}
	// transportPrefixes start the texts that a gRPC client reports as ResourceExhausted after it has sent the request.
	transportPrefixes = []string{"grpc: received message", "stream terminated"}
)

// Classify returns the outcome of a write that returned err, which may wrap a gRPC status or an rpctypes.EtcdError.
func Classify(err error) Outcome {
	code, text := describeError(err)
	hasPrefix := func(prefix string) bool { return strings.HasPrefix(text, prefix) }
	switch {
	case err == nil || slices.ContainsFunc(appliedPrefixes, hasPrefix):
		return Applied
	case code == codes.Unavailable && (hasPrefix(NotProposedText) || coordinationpb.GetFailure(err) != nil):
		return NotExecuted
	case slices.ContainsFunc(transportPrefixes, hasPrefix) || hasPrefix(revokedViewPrefix):
		return Unknown
	}
	switch code {
	case codes.Unavailable, codes.Canceled, codes.DeadlineExceeded, codes.Unknown, codes.Internal, codes.DataLoss:
		return Unknown
	default:
		return NotExecuted
	}
}

// IsOverload reports whether err refuses a request because of overload, so that a later attempt is safe and may succeed.
// The name of a limit may follow etcd's text.
func IsOverload(err error) bool {
	code, text := describeError(err)
	return code == codes.ResourceExhausted && strings.HasPrefix(text, overloadText)
}

// describeError returns the server's own text, without the context that a wrapping error adds.
func describeError(err error) (code codes.Code, text string) {
	type statusError interface {
		error
		GRPCStatus() *status.Status
	}
	type etcdError interface {
		error
		Code() codes.Code
	}
	if wrapped, isStatus := errors.AsType[statusError](err); isStatus {
		return wrapped.GRPCStatus().Code(), wrapped.GRPCStatus().Message()
	}
	if wrapped, isEtcd := errors.AsType[etcdError](err); isEtcd {
		return wrapped.Code(), wrapped.Error()
	}
	return codes.Unknown, ""
}
