package client

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/api/coordinationpb"
	"quorate/internal/kv/outcome"
)

// newRefusalError returns the transient error of an attempt that the client knows not to have been executed.
func newRefusalError(reason string) error {
	return status.Errorf(codes.Unavailable, "%s: %s", outcome.NotProposedText, reason)
}

// newOutcomeError wraps ErrOutcomeUnknown and err. It only quotes cause, which may be nil, because
// the cause of a lock's context is an error such as ErrLockLost, which says that nothing was written.
func newOutcomeError(err, cause error) error {
	if cause == nil || errors.Is(err, cause) {
		return fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	}
	return fmt.Errorf("%w: %w: %s", ErrOutcomeUnknown, err, cause.Error())
}

// convertFailure returns the error of a call of the Coordination service as callers match it. err may be nil.
func convertFailure(err error) error {
	if hasReason(err, coordinationpb.Failure_REASON_DEFINITION_MISMATCH) {
		return fmt.Errorf("%w: %w", ErrDefinitionMismatch, err)
	}
	if errors.Is(err, ErrOutcomeUnknown) {
		return err
	}
	return rpctypes.Error(err)
}

// workerRejectionPrefixes start the messages of the rejections that last until an operator acts.
var workerRejectionPrefixes = []string{
	rpctypes.ErrPermissionDenied.Error(), rpctypes.ErrAuthFailed.Error(), rpctypes.ErrUserEmpty.Error(),
	rpctypes.ErrNoSpace.Error(), "quorate: the quota of the prefix",
}

// IsWorkerRejection reports whether err is a rejection by the cluster that a worker would also get for further jobs:
// a denied permission or login, a full quota, or ErrDefinitionMismatch. A worker that continued after it would move
// the whole queue to the dead letters. It is false for a request that is too large for a quota with room for others.
func IsWorkerRejection(err error) bool {
	if errors.Is(err, ErrOutcomeUnknown) {
		return false
	}
	var message string
	if etcdErr, isEtcd := errors.AsType[rpctypes.EtcdError](err); isEtcd {
		message = etcdErr.Error()
	} else if statusErr, isStatus := errors.AsType[statusError](err); isStatus {
		message = statusErr.GRPCStatus().Message()
	}
	if isOversizedRequest(message) {
		return false
	}
	hasPrefix := func(prefix string) bool { return strings.HasPrefix(message, prefix) }
	return errors.Is(err, ErrDefinitionMismatch) || slices.ContainsFunc(workerRejectionPrefixes, hasPrefix)
}

var quotaUsePattern = regexp.MustCompile(` is exceeded: (\d+) of (\d+) bytes are used, and the request adds (\d+)$`)

// isOversizedRequest reports whether message is that of a quota with room for other requests: it is not full, and the
// request exceeds all of it, or it is less than half full.
func isOversizedRequest(message string) bool {
	match := quotaUsePattern.FindStringSubmatch(message)
	if match == nil {
		return false
	}
	var usedBytes, limitBytes, addedBytes int64
	_, err := fmt.Sscan(strings.Join(match[1:], " "), &usedBytes, &limitBytes, &addedBytes)
	return err == nil && usedBytes < limitBytes && (addedBytes > limitBytes || usedBytes < limitBytes-usedBytes)
}

type statusError interface {
	error
	GRPCStatus() *status.Status
}

// hasStatus reports whether err has the code and the whole message of one of expected.
func hasStatus(err error, expected ...error) bool {
	actual := status.Convert(err)
	return slices.ContainsFunc(expected, func(candidate error) bool {
		return actual.Code() == status.Code(candidate) && actual.Message() == status.Convert(candidate).Message()
	})
}

// isTransient reports whether a further attempt may succeed. It does not say that one is safe.
// gRPC reports Internal for a stream that is reset, or that a server's shutdown ends inside a message.
func isTransient(err error) bool {
	return status.Code(err) == codes.Unavailable || status.Code(err) == codes.Internal || outcome.IsOverload(err)
}

// isDefinite reports whether err is nil, or a rejection that a further attempt would get too.
func isDefinite(err error) bool {
	return outcome.Classify(err) != outcome.Unknown && !isTransient(err)
}

func isRepeatable(request any) bool {
	switch request := request.(type) {
	case *etcdserverpb.RangeRequest, *coordinationpb.ListContendersRequest, *coordinationpb.ListQueuesRequest:
		return true
	case *etcdserverpb.LeaseGrantRequest:
		// The lease of an unanswered attempt has no keys, and expires.
		return request.ID == 0
	case *etcdserverpb.TxnRequest:
		return !slices.ContainsFunc(slices.Concat(request.Success, request.Failure), func(operation *etcdserverpb.RequestOp) bool {
			return operation.GetRequestRange() == nil
		})
	default:
		return false
	}
}
