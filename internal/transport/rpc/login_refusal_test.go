package rpc_test

import (
	"net"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"

	"quorate/internal/testutil"
	"quorate/internal/transport/listener"
	. "quorate/internal/transport/rpc"
)

// etcd's Go client ends a watch for good if the login before its resumption fails with ResourceExhausted.
func TestDelayedLoginsAreRefusedAsUnavailable(t *testing.T) {
	t.Parallel()
	const callCount, method = 700, etcdserverpb.Auth_Authenticate_FullMethodName
	service, pollerBarrier := newTestService(), make(chan struct{})
	service.router.HandleUnary("/test/Block", func(flushQueue *FlushQueue, call Call, _ []byte) {
		pollerBarrier <- struct{}{}
		pollerBarrier <- struct{}{}
		call.Reply(flushQueue, nil)
	})
	service.router.HandleUnary("/test/Sleep", func(flushQueue *FlushQueue, call Call, _ []byte) {
		time.Sleep(1600 * time.Millisecond)
		call.Reply(flushQueue, nil)
	})
	service.router.HandleUnary(method, func(flushQueue *FlushQueue, call Call, _ []byte) { call.Reply(flushQueue, nil) })
	service.router.RefuseUnderOverload(method, func(CallInfo, int) {})
	socket := testutil.RequireResult(net.Listen("unix", ""))(t)
	serveTestService(t, service, socket, listener.Options{})
	peer := newRawPeer(t, dialNetwork(t, "unix", socket.Addr().String()))

	// The logins follow a full read, which takes 1.6 s.
	frames := encodeCall(3, "/test/Sleep", nil)
	for len(frames) < 128<<10 {
		const unknownFrameType = 0xff
		frames = append(frames, encodeFrame(unknownFrameType, 0, 0, make([]byte, 1000))...)
	}
	for index := range uint32(callCount) {
		frames = append(frames, encodeCall(5+2*index, method, nil)...)
	}
	peer.writeFrames(encodeCall(1, "/test/Block", nil))
	receiveValue(t, pollerBarrier)
	peer.writeFrames(frames, encodeCall(4*callCount+1, "/test/Fail", nil))
	receiveValue(t, pollerBarrier)
	countByCode := map[codes.Code]int{}
	for code := peer.readStatus(); code != codes.NotFound; code = peer.readStatus() {
		countByCode[code]++
	}
	if countByCode[codes.Unavailable] == 0 || len(countByCode) != 2 {
		t.Errorf("the calls ended with %v, expected only OK and Unavailable", countByCode)
	}
}
