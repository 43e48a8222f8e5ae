package client

import (
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/kv/outcome"
)

// tokenErrors refuse a request that a new token may authorize.
var tokenErrors = []error{rpctypes.ErrGRPCInvalidAuthToken, rpctypes.ErrGRPCUserEmpty, rpctypes.ErrGRPCAuthOldRevision}

// newRefusalError returns the transient error of an attempt that the client knows not to have been executed.
func newRefusalError(reason string) error {
	return status.Errorf(codes.Unavailable, "%s: %s", outcome.NotProposedText, reason)
}

// hasStatus reports whether err has the code and the whole message of one of expected.
func hasStatus(err error, expected ...error) bool {
	actual := status.Convert(err)
	return slices.ContainsFunc(expected, func(candidate error) bool {
		return actual.Code() == status.Code(candidate) && actual.Message() == status.Convert(candidate).Message()
	})
}

// isTransient reports whether a further attempt may succeed. It does not say that one is safe.
func isTransient(err error) bool {
	return status.Code(err) == codes.Unavailable || outcome.IsOverload(err)
}

// isDefinite reports whether err is nil, or a rejection that a further attempt would get too.
func isDefinite(err error) bool {
	return outcome.Classify(err) != outcome.Unknown && !isTransient(err)
}

func isReadOnly(request any) bool {
	txn, isTxn := request.(*etcdserverpb.TxnRequest)
	if !isTxn {
		_, isRange := request.(*etcdserverpb.RangeRequest)
		return isRange
	}
	return !slices.ContainsFunc(slices.Concat(txn.Success, txn.Failure), func(operation *etcdserverpb.RequestOp) bool {
		return operation.GetRequestRange() == nil
	})
}
