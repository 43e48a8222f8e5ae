package rpc_test

import (
	"net"
	"testing"

	"google.golang.org/grpc/codes"

	"quorate/internal/testutil"
	"quorate/internal/transport/listener"
)

// fullCallLimit refuses every call.
type fullCallLimit struct{}

func (fullCallLimit) IsOverloaded() bool           { return true }
func (fullCallLimit) ShouldRefuseCall(uint64) bool { return true }

func TestCallLimitRefusesOnlyItsMethods(t *testing.T) {
	t.Parallel()
	service := newTestService()
	service.router.SetCallLimit(fullCallLimit{}, "/test/Generate")
	socket := testutil.RequireResult(net.Listen("unix", ""))(t)
	serveTestService(t, service, socket, listener.Options{})
	peer, request := newRawPeer(t, dialNetwork(t, "unix", socket.Addr().String())), encodeSize(0)
	peer.writeFrames(encodeCall(1, "/test/Generate", request), encodeCall(3, "/test/Generate", request), encodeCall(5, "/test/Fail", nil))
	for index, expected := range []codes.Code{codes.ResourceExhausted, codes.ResourceExhausted, codes.NotFound} {
		if code := peer.readStatus(); code != expected {
			t.Errorf("call %d ended with %v, expected %v", index, code, expected)
		}
	}
	if replyCount := service.replyCount.Load(); replyCount != 0 {
		t.Errorf("%d refused calls were executed, expected 0", replyCount)
	}
}
