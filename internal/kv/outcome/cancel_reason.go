package outcome

import (
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// TokenErrors are the refusals that a new auth token may cure.
var TokenErrors = []error{rpctypes.ErrGRPCInvalidAuthToken, rpctypes.ErrGRPCUserEmpty, rpctypes.ErrGRPCAuthOldRevision}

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
