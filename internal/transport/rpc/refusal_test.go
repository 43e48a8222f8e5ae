package rpc_test

import (
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"quorate/internal/testutil"
	"quorate/internal/transport/listener"
	. "quorate/internal/transport/rpc"
)

// The whole backlog is in a Unix socket before the poller reads it, and the first read takes 1.6 s.
func TestDelayedBacklogIsRefused(t *testing.T) {
	const callCount, minExecutedCount, maxExecutedCount = 700, 1, 15
	for _, sendsHeadersAhead := range []bool{false, true} {
		t.Run(fmt.Sprint("sendsHeadersAhead=", sendsHeadersAhead), func(t *testing.T) {
			t.Parallel()
			var observedCount atomic.Int64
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
			service.router.RefuseUnderOverload("/test/Generate", func(firstCall CallInfo, callCount int) {
				if value := firstCall.GetMetadata("k"); value != "v" {
					t.Errorf("refused call has metadata value %q, expected \"v\"", value)
				}
				observedCount.Add(int64(callCount))
			})
			socket, err := net.Listen("unix", "")
			testutil.RequireNoError(t, err)
			serveTestService(t, service, socket, listener.Options{})
			peer := newRawPeer(t, dialNetwork(t, "unix", socket.Addr().String()))

			var earlyFrames, lateFrames []byte
			sleepStreamID, firstStreamID := uint32(3), uint32(5)
			if sendsHeadersAhead {
				sleepStreamID = firstStreamID + 2*callCount
			}
			for streamID := firstStreamID; streamID < firstStreamID+2*callCount; streamID += 2 {
				if headers := encodeHeadersFrame(streamID, "/test/Generate", "k", "v"); sendsHeadersAhead {
					earlyFrames = append(earlyFrames, headers...)
				} else {
					lateFrames = append(lateFrames, headers...)
				}
				lateFrames = append(lateFrames, encodeLastDataFrame(streamID, encodeMessage(encodeSize(0)))...)
			}
			earlyFrames = append(earlyFrames, encodeCall(sleepStreamID, "/test/Sleep", nil)...)
			for len(earlyFrames) < 128<<10 {
				const unknownFrameType = 0xff
				earlyFrames = append(earlyFrames, encodeFrame(unknownFrameType, 0, 0, make([]byte, 1000))...)
			}
			peer.writeFrames(encodeCall(1, "/test/Block", nil))
			receiveValue(t, pollerBarrier)
			peer.writeFrames(earlyFrames, lateFrames, encodeCall(4*callCount+1, "/test/Fail", nil))
			receiveValue(t, pollerBarrier)

			// The last call is not refusable, and ends with NotFound.
			var refusedCount int64
			for code := peer.readStatus(); code != codes.NotFound; code = peer.readStatus() {
				if code == codes.ResourceExhausted {
					refusedCount++
				}
			}
			if executedCount := service.replyCount.Load(); executedCount < minExecutedCount || executedCount > maxExecutedCount || executedCount+refusedCount != callCount {
				t.Errorf("%d calls were executed and %d refused, expected %d to %d of %d to be executed", executedCount, refusedCount, minExecutedCount, maxExecutedCount, callCount)
			}
			testutil.WaitUntil(t, "the observer has counted every refusal", func() bool { return observedCount.Load() == refusedCount })
		})
	}
}
