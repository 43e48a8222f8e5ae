package driver

import (
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestRefusalIsRecognizedWithAnyStatusCode(t *testing.T) {
	for err, expected := range map[error]bool{
		nil:                                    false,
		rpctypes.ErrGRPCNoSpace:                false,
		rpctypes.ErrGRPCRequestTooManyRequests: true,
		status.Error(codes.Unknown, "etcdserver: too many requests"): true,
	} {
		if actual := IsRefusal(err); actual != expected {
			t.Errorf("IsRefusal(%v) = %t, expected %t", err, actual, expected)
		}
	}
}
