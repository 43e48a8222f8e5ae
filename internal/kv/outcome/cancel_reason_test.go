package outcome

import (
	"errors"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

func TestCancelReasonKeepsTokenError(t *testing.T) {
	if err := ConvertCancelReason(rpctypes.ErrGRPCInvalidAuthToken.Error()); !errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) {
		t.Errorf("the error is %v, expected the one after which a client logs in again", err)
	}
}
