package outcome

import (
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// TokenErrors are the refusals that a new auth token may cure.
var TokenErrors = []error{rpctypes.ErrGRPCInvalidAuthToken, rpctypes.ErrGRPCUserEmpty, rpctypes.ErrGRPCAuthOldRevision}

// IsWatchLimit reports whether err refuses a watch because too many exist. Unlike other overload, that can last for ever.
func IsWatchLimit(err error) bool {
	_, text := describeError(err)
	return IsOverload(err) && strings.Contains(text, " watches per ")
}

// ConvertCancelReason returns the status whose text a canceled watch reports.
func ConvertCancelReason(reason string) error {
	if refusal := status.Error(codes.ResourceExhausted, reason); IsOverload(refusal) {
		return refusal
	}
	for _, known := range slices.Concat(TokenErrors, []error{rpctypes.ErrGRPCPermissionDenied, rpctypes.ErrGRPCRequestTooManyRequests}) {
		if reason == known.Error() || reason == rpctypes.ErrorDesc(known) {
			return known
		}
	}
	return status.Error(codes.PermissionDenied, "watch canceled: "+reason)
}
