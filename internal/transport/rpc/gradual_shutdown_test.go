package rpc_test

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"quorate/internal/testutil"
	"quorate/internal/transport/listener"
	. "quorate/internal/transport/rpc"
)

// openStreamPerConnection returns the errors with which the streams of connectionCount connections end.
func openStreamPerConnection(t *testing.T, server *testServer, connectionCount int) <-chan error {
	streamErrors := make(chan error, connectionCount)
	for range connectionCount {
		stream, err := server.dialGRPCGo(t).NewStream(newTestContext(t), bidirectionalStream, "/test/Stream")
		testutil.RequireNoError(t, err)
		receiveValue(t, server.streams)
		go func() { streamErrors <- stream.RecvMsg(new([]byte)) }()
	}
	return streamErrors
}

func TestDrainPausesAfterEachConnectionAndAcceptsNewOnes(t *testing.T) {
	server := startTestServer(t, listener.Options{})
	streamErrors := openStreamPerConnection(t, server, 3)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	drainDone := make(chan struct{})
	go func() {
		defer close(drainDone)
		server.server.GetRPCServer().DrainConnections(ctx, time.Hour, 3*time.Hour)
	}()
	requireCode(t, receiveValue(t, streamErrors), codes.Unavailable)
	results := startCall(server.dialNative(t, ClientOptions{}), NewMethod("/test/Echo"), nil)
	testutil.RequireNoError(t, receiveValue(t, results).err)
	cancel()
	receiveValue(t, drainDone)
	if len(streamErrors) > 0 {
		t.Fatalf("a second stream ended during the pause: %v", <-streamErrors)
	}
}

func TestDrainReachesAllConnectionsWithinMaxDuration(t *testing.T) {
	const connectionCount = 3
	server := startTestServer(t, listener.Options{})
	streamErrors := openStreamPerConnection(t, server, connectionCount)
	server.server.GetRPCServer().DrainConnections(newTestContext(t), time.Hour, 30*time.Millisecond)
	for range connectionCount {
		requireCode(t, receiveValue(t, streamErrors), codes.Unavailable)
	}
}
