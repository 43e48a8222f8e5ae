package rpc

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

var (
	errShuttingDown   = status.Error(codes.Unavailable, "rpc: server is shutting down")
	errMissingRequest = status.Error(codes.Internal, "cardinality violation: received no request message from non-client-streaming RPC")
	errExtraRequest   = status.Error(codes.Internal, "cardinality violation: received multiple request messages for non-client-streaming RPC")
)

// convertToStatus converts a handler's error as grpc-go does: context errors keep their meaning.
func convertToStatus(err error) *status.Status {
	if converted, isStatus := status.FromError(err); isStatus {
		return converted
	}
	return status.FromContextError(err)
}
