package listener

import (
	"context"
	"errors"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/types/known/emptypb"

	"quorate/internal/testutil"
)

func TestOnlyQueuedHandshakeJoinsBurstThatEndsWithQueue(t *testing.T) {
	t.Parallel()
	started := make(chan struct{})
	resume := make(chan struct{})
	f := startHandshakeFixture(t, maxPendingHandshakes, func(serverName string) {
		if serverName == "blocker" {
			close(started)
			select {
			case <-resume:
			case <-t.Context().Done():
			}
		}
	})
	openConnection := func() *grpc.ClientConn {
		option := grpc.WithTransportCredentials(credentials.NewTLS(f.clientTLS))
		conn := testutil.RequireResult(grpc.NewClient(f.address, option))(t)
		t.Cleanup(func() { _ = conn.Close() })
		conn.Connect()
		return conn
	}
	fetchBurst := func(conn *grpc.ClientConn) context.Context {
		testutil.RequireNoError(t, conn.Invoke(t.Context(), burstMethod, &emptypb.Empty{}, &emptypb.Empty{}))
		return <-f.bursts
	}
	established := openConnection()
	// On a busy machine, a handshake can wait for the idle time after its own previous step.
	earlierBurst := fetchBurst(established)

	go func() { _ = f.runHandshake(t.Context(), "blocker") }()
	<-started
	queued := openConnection()
	testutil.WaitUntil(t, "the handshake is queued", func() bool { return f.countNewWaiters() == 1 })
	f.server.handshakes.mutex.Lock()
	current := f.server.handshakes.burst
	f.server.handshakes.mutex.Unlock()
	if burst := fetchBurst(established); burst != earlierBurst {
		t.Errorf("the established connection has the burst %v, expected %v", burst, earlierBurst)
	}
	if err := current.Err(); errors.Is(err, context.Canceled) {
		t.Error("the burst has ended while a handshake is queued")
	}

	close(resume)
	burst := fetchBurst(queued)
	if burst == nil {
		t.Fatal("the queued connection has no burst")
	}
	if <-burst.Done(); !errors.Is(burst.Err(), context.Canceled) {
		t.Errorf("the burst ended with %v, expected the end of the queue", burst.Err())
	}
}
