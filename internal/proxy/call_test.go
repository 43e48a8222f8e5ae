package proxy

import (
	"reflect"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/reactor/reactortest"
	"quorate/internal/transport/rpc"
)

// The call budget charges a read for the length of its request, and not for the capacity of a pooled buffer.
func TestRecycledCallKeepsNoLargeBuffer(t *testing.T) {
	call := &forwardedCall{request: make([]byte, 1<<20)}
	if call.recycleCall(); cap(call.request) > maxBatchedReadBytes {
		t.Errorf("the recycled call keeps %d bytes, expected at most %d", cap(call.request), maxBatchedReadBytes)
	}
}

func TestRefusedLoginEndsNoWatch(t *testing.T) {
	router := rpc.NewRouter()
	p := New(t.Context(), router, Options{Pollers: reactortest.StartGroup(t)})
	defer p.watches.Hub.Stop()
	p.dedicatedCalls.limit = 0
	_, err := pb.NewAuthClient(p.localConn).Authenticate(t.Context(), &pb.AuthenticateRequest{})
	if status.Code(rpctypes.Error(err)) != codes.Unavailable || !strings.Contains(err.Error(), "too many requests") {
		t.Errorf("the login returned %v, expected a refusal that etcd's client keeps as Unavailable", err)
	}
}

func TestCallWithoutStreamReleasesItsOutcome(t *testing.T) {
	retained, released := new(batchrpc.RetainedOutcome), new(batchrpc.RetainedOutcome)
	released.Release()
	if (&forwardedCall{retainedOutcome: retained}).releaseCall(nil); !reflect.DeepEqual(retained, released) {
		t.Error("the outcome of a write whose fetch was refused stays retained")
	}
}

func TestReadWaitsForUnconfirmedWrite(t *testing.T) {
	order := &callOrder{positions: []*position{{}}}
	order.callCount.Store(1)
	if order.addCall(nil, &forwardedCall{method: rangeMethod}); len(order.positions) != 2 {
		t.Errorf("%d calls have a position, expected the write and the read", len(order.positions))
	}
}

// A socket that was drained before another connection's call may since have received a cancellation.
func TestCallOfOtherConnectionEndsKnowledgeOfDrainedSocket(t *testing.T) {
	order := &callOrder{positions: []*position{{}}}
	order.callCount.Store(1)
	order.drainedClientID.Store(1)
	write := &position{call: &forwardedCall{}, clientID: 1}
	for _, readerID := range []uint64{1, 2} {
		order.addCall(nil, &forwardedCall{method: rangeMethod, caller: batchrpc.Caller{ClientID: readerID}})
		if isDrained := order.isDrainedLocked(nil, write); isDrained != (readerID == write.clientID) {
			t.Errorf("after a read of connection %d, isDrained is %t for connection 1", readerID, isDrained)
		}
	}
}
