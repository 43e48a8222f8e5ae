package rpc_test

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/testutil"
	"quorate/internal/transport/listener"
	. "quorate/internal/transport/rpc"
)

// The handler's sleep bounds the poller's rate from above, so a slower machine only executes fewer calls.
func TestStreamMessageOvertakesBacklogOfRefusableCalls(t *testing.T) {
	const callCount, maxExecutedCount = 200_000, 40_000
	var executedCount, observedCount, refusedCount atomic.Int64
	service := newTestService()
	service.router.HandleUnary("/test/Slow", func(batch *Batch, call Call, _ []byte) {
		if executedCount.Add(1)%50 == 0 {
			time.Sleep(10 * time.Millisecond)
		}
		call.Reply(batch, nil)
	})
	service.router.RefuseUnderOverload("/test/Slow", func(firstCall CallInfo, callCount int) {
		if user := firstCall.GetMetadata("user"); user != "heavy" {
			t.Errorf("refused call has user %q, expected \"heavy\"", user)
		}
		observedCount.Add(int64(callCount))
	})
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	conn := serveTestService(t, service, socket, listener.Options{ServerOptions: ServerOptions{MaxConcurrentStreams: 2 * callCount}}).dialNative(t, ClientOptions{})
	stream, responses := openTestStream(conn, NewMethod("/test/Stream"))

	var calls sync.WaitGroup
	calls.Add(callCount)
	method := NewMethod("/test/Slow", "user", "heavy")
	runBatch(func(batch *Batch) {
		for range callCount {
			conn.Call(batch, method, makePayload(100), responseHandlerFunc(func(_ *Batch, _ []byte, err error) {
				defer calls.Done()
				if errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) {
					refusedCount.Add(1)
				} else if err != nil {
					t.Errorf("call failed with %v, expected success or a refusal", err)
				}
			}))
		}
		stream.Send(batch, []byte("renewal"))
	})
	lastResult := startCall(conn, NewMethod("/test/Echo"), []byte("grant"))
	message, err := responses.PopMessage(newTestContext(t))
	testutil.RequireNoError(t, err)
	requireBytes(t, message, []byte("renewal"))
	requireBytes(t, receiveValue(t, lastResult).response, []byte("grant"))
	calls.Wait()
	if executedCount.Load() > maxExecutedCount || executedCount.Load()+refusedCount.Load() != callCount {
		t.Errorf("%d calls were executed and %d refused, expected at most %d of %d to be executed", executedCount.Load(), refusedCount.Load(), maxExecutedCount, callCount)
	}
	testutil.WaitUntil(t, "the observer has counted every refusal", func() bool { return observedCount.Load() == refusedCount.Load() })
}
