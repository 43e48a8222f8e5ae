package rpc_test

import (
	"bytes"
	"net"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	h2 "golang.org/x/net/http2"
	"google.golang.org/grpc/codes"

	"quorate/internal/platform/budget"
	"quorate/internal/testutil"
	"quorate/internal/transport/listener"
	. "quorate/internal/transport/rpc"
)

// It counts the goroutines of the process, and so is not parallel.
func TestServerBoundsCallsWhoseStatusIsUnread(t *testing.T) {
	const callCount, maxGoroutineCount = 10_000, 6_000
	for path, expected := range map[string]codes.Code{"/test/Missing": codes.Unimplemented, "/test/Fail": codes.NotFound} {
		// A Unix socket buffers only a few hundred statuses.
		socket := testutil.RequireResult(net.Listen("unix", filepath.Join(testutil.MakeMemoryDirectory(t), "socket")))(t)
		server := serveTestService(t, newTestService(), socket, listener.Options{})
		peer := newRawPeer(t, dialNetwork(t, "unix", server.address))
		testutil.RequireNoError(t, peer.socket.SetDeadline(time.Now().Add(2*time.Minute)))
		go func() {
			for index := range uint32(callCount) {
				peer.writeFrames(encodeCall(1+2*index, path, nil))
			}
		}()
		for range 20 {
			time.Sleep(100 * time.Millisecond)
			if count := runtime.NumGoroutine(); count > maxGoroutineCount {
				t.Fatalf("calls of %s hold %d goroutines, expected at most %d", path, count, maxGoroutineCount)
			}
		}
		for range callCount {
			if code := peer.readStatus(); code != expected && code != codes.ResourceExhausted {
				t.Fatalf("a call of %s has status %v, expected %v or a refusal", path, code, expected)
			}
		}
	}
}

func measureLiveBytes() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc + statistics.StackInuse)
}

func TestStreamsOfManyConnectionsStayWithinBudget(t *testing.T) {
	const connectionCount, streamCount, budgetBytes, connectionBytes = 100, 64, 8 << 20, 256 << 10
	service, outputBudget := newTestService(), budget.New(budgetBytes)
	service.router.SetOutputBudget(outputBudget)
	socket := testutil.RequireResult(net.Listen("tcp", "127.0.0.1:0"))(t)
	server := serveTestService(t, service, socket, listener.Options{ServerOptions: ServerOptions{OutputBudget: outputBudget}})
	initialBytes := measureLiveBytes()
	for range connectionCount {
		peer := server.dialRaw(t)
		for index := range uint32(streamCount) {
			peer.writeFrames(encodeHeadersFrame(1+2*index, "/test/Stream"))
		}
		peer.waitForProcessing()
	}
	if heldBytes, maxBytes := measureLiveBytes()-initialBytes, budgetBytes+connectionCount*connectionBytes; heldBytes > maxBytes {
		t.Errorf("%d connections hold %d MiB, expected at most %d", connectionCount, heldBytes>>20, maxBytes>>20)
	}
}

func TestPingFloodEndsConnection(t *testing.T) {
	const pingCount = 1000
	peer := startTestServer(t, listener.Options{ServerOptions: ServerOptions{MaxControlFramesPerSecond: 20}}).dialRaw(t)
	peer.writeFrames(bytes.Repeat(encodeFrame(h2.FramePing, 0, 0, make([]byte, 8)), pingCount))
	for answerCount := 0; answerCount < pingCount; {
		switch readFrameOfType[h2.Frame](peer).(type) {
		case *h2.GoAwayFrame:
			return
		case *h2.PingFrame:
			answerCount++
		}
	}
	t.Errorf("the server answered %d PING frames, expected GOAWAY", pingCount)
}
