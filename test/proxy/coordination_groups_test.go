package proxy

import (
	"testing"

	"google.golang.org/grpc/codes"

	cpb "quorate/api/coordinationpb"
	"quorate/internal/state/coord"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func (c coordinationCaller) requireState(contender *cpb.Contender, expected cpb.ContenderState) {
	c.t.Helper()
	if contender.GetState() != expected {
		c.t.Fatalf("the contender is %v, expected state %v", contender, expected)
	}
}

func (c coordinationCaller) checkSemaphoreAndGroup() {
	share := &cpb.Share{Capacity: 3, Weight: 2}
	request := &cpb.AcquireRequest{Name: c.name, Lease: c.grantLease(), Epoch: 1, Share: share}
	holder := testutil.RequireResult(c.Acquire(c.ctx, request))(c.t).Contender
	c.requireState(holder, grantedState)

	resources := []*cpb.Resource{{Name: c.formatKey("-other")}, {Name: c.name, Share: share}}
	group := &cpb.AcquireAllRequest{Resources: resources, Lease: c.grantLease(), Epoch: 1}
	members := testutil.RequireResult(c.AcquireAll(c.ctx, group))(c.t).Contenders
	c.requireState(members[0], waitingState)
	result := c.startWait(c.ctx, members[0])
	c.releaseContender(holder)
	testutil.RequireNoError(c.t, <-result)

	request.Share = &cpb.Share{Capacity: 4}
	_, err := c.Acquire(c.ctx, request)
	c.requireFailure(err, codes.FailedPrecondition, cpb.Failure_REASON_DEFINITION_MISMATCH)
	c.releaseContender(members[0])
	c.requireState(testutil.RequireResult(c.Acquire(c.ctx, request))(c.t).Contender, grantedState)

	group.Resources = []*cpb.Resource{{Name: c.formatKey("-free")}, {Name: []byte("foreign")}}
	_, err = c.AcquireAll(c.ctx, group)
	c.requireFailure(err, codes.PermissionDenied, cpb.Failure_REASON_UNSPECIFIED)
}

func (c coordinationCaller) checkAcquireAny() {
	names, id := coord.SortNames([][]byte{c.formatKey("-a"), c.formatKey("-b")})
	acquireAny := func(names [][]byte, setID []byte) (*cpb.AcquireAnyResponse, error) {
		return c.AcquireAny(c.ctx, &cpb.AcquireAnyRequest{Names: names, SetId: setID, Lease: c.grantLease(), Epoch: 1})
	}
	_, err := acquireAny(nil, id[:])
	c.requireFailure(err, codes.FailedPrecondition, cpb.Failure_REASON_UNKNOWN_NAME_SET)
	_, err = acquireAny(names[:1], id[:])
	c.requireFailure(err, codes.InvalidArgument, cpb.Failure_REASON_UNSPECIFIED)
	_, err = acquireAny([][]byte{names[0], []byte("foreign")}, nil)
	c.requireFailure(err, codes.PermissionDenied, cpb.Failure_REASON_UNSPECIFIED)

	first := testutil.RequireResult(acquireAny(names, nil))(c.t).Holder
	c.requireState(first, grantedState)
	c.requireState(testutil.RequireResult(acquireAny(nil, id[:]))(c.t).Holder, grantedState)
	waiter := testutil.RequireResult(acquireAny(names, nil))(c.t).Contender
	requireEvent := c.watchStates(waiter)
	requireEvent(waitingState)
	c.releaseContender(first)
	requireEvent(grantedState)
	holder := testutil.RequireResult(c.Wait(c.ctx, &cpb.WaitRequest{Key: waiter.Key, Token: waiter.Token}))(c.t).Holder
	if string(holder.GetName()) != string(first.Name) || holder.Lease != waiter.Lease || holder.Token <= waiter.Token {
		c.t.Errorf("Wait returned the holder %v, expected the successor of %v", holder, first)
	}
}

func TestSemaphoresGroupsAndNameSetsWorkOnEveryPath(t *testing.T) {
	t.Parallel()
	runOnEveryPath(t, nil, func(*cluster.Cluster) {}, func(c coordinationCaller) {
		c.checkSemaphoreAndGroup()
		c.checkAcquireAny()
	})
}
