package wire_test

import (
	"errors"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/api/coordinationpb"
	"quorate/internal/wire"
)

func TestStatusKeepsDetails(t *testing.T) {
	failure := &coordinationpb.Failure{Reason: coordinationpb.Failure_REASON_STALE_EPOCH, Epoch: 7}
	expected := failure.NewError("stale")
	encoded := wire.AppendStatus(nil, expected)
	decoded := wire.DecodeStatus(encoded)
	if err := wire.DecodeStatus(encoded[:len(encoded)-1]); !errors.Is(err, wire.ErrMalformed) {
		t.Errorf("a truncated status is decoded as %v", err)
	}
	clear(encoded)
	if !errors.Is(decoded, expected) || coordinationpb.GetFailure(decoded).GetEpoch() != 7 {
		t.Errorf("the error is %v with failure %v, expected %v", decoded, coordinationpb.GetFailure(decoded), failure)
	}
	if actual := string(wire.AppendStatus(nil, wire.RemoveStatusDetails(expected))); actual != "\x0astale" {
		t.Errorf("the encoding without details is %q", actual)
	}
}

func TestStatusWithoutDetailsIsCodeAndText(t *testing.T) {
	encoded := wire.AppendStatus(nil, rpctypes.ErrGRPCLeaseNotFound)
	if string(encoded) != "\x05etcdserver: requested lease not found" {
		t.Errorf("the encoding is %q", encoded)
	}
	if err := wire.DecodeStatus(encoded); !errors.Is(err, rpctypes.ErrGRPCLeaseNotFound) {
		t.Errorf("the error is %v", err)
	}
}
