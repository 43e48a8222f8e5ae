package fsm

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/testutil"
	"quorate/internal/wire"
)

func TestLoggedGroupWithManyUnknownFieldsApplies(t *testing.T) {
	const leaseID, unknownField = 1, 15
	m := New()
	m.RaiseVersion(VersionCoordination)
	m.BeginEntry(1, 1, 0)
	group := &coordinationpb.AcquireAllRequest{Lease: leaseID, Resources: []*coordinationpb.Resource{{Name: []byte("a")}}}
	request := append(testutil.RequireResult(proto.Marshal(group))(t),
		bytes.Repeat(wire.AppendInt(nil, unknownField, 1), wire.MaxGeneratedFieldCount)...)
	if _, err := m.PrepareCoordination(command.KindAcquireAll, request); err == nil {
		t.Error("the request can be proposed")
	}
	var result Result
	grant := wire.AppendInt(wire.AppendInt(nil, wire.GrantTTLField, 60), wire.GrantIDField, leaseID)
	m.Apply(command.Append(nil, command.KindLeaseGrant, auth.Identity{}, grant), &result)
	m.Apply(command.Append(nil, command.KindAcquireAll, auth.Identity{}, request), &result)
	testutil.RequireNoError(t, result.Err)
}
