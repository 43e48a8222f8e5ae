package outcome

import (
	"context"
	"fmt"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestClassifyErrors(t *testing.T) {
	for _, test := range []struct {
		err        error
		expected   Outcome
		isOverload bool
	}{
		{nil, Applied, false},
		{ErrResponseDropped, Applied, false},
		{fmt.Errorf("put: %w", ErrResponseLost), Applied, false},
		{status.Error(codes.ResourceExhausted, "quorate: the request was applied, but its response was dropped: etcdserver: too many requests"), Applied, false},
		{rpctypes.ErrGRPCRequestTooManyRequests, NotExecuted, true},
		{fmt.Errorf("put: %w", rpctypes.ErrTooManyRequests), NotExecuted, true},
		{status.Error(codes.ResourceExhausted, "etcdserver: too many requests: the limit of 2 backups is reached"), NotExecuted, true},
		{rpctypes.ErrGRPCNoSpace, NotExecuted, false},
		{rpctypes.ErrGRPCPermissionDenied, NotExecuted, false},
		{status.Error(codes.Unavailable, NotProposedText), NotExecuted, false},
		{status.Error(codes.ResourceExhausted, "grpc: received message larger than max (9 vs. 4)"), Unknown, false},
		{status.Error(codes.Unavailable, "probe: etcdserver: too many requests"), Unknown, false},
		{rpctypes.ErrTimeout, Unknown, false},
		{context.Canceled, Unknown, false},
	} {
		if actual := Classify(test.err); actual != test.expected || IsOverload(test.err) != test.isOverload {
			t.Errorf("%v has outcome %d and IsOverload %t, expected %d and %t", test.err, actual, IsOverload(test.err), test.expected, test.isOverload)
		}
	}
}
