package outcome

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// IsTransient reports whether a call that a replica or proxy makes for a client can succeed if it is repeated.
func IsTransient(err error) bool {
	code := status.Code(err)
	return code == codes.Unavailable && !IsOtherCluster(err) || code == codes.ResourceExhausted
}
