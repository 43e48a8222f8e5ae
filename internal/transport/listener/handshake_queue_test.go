package listener

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quorate/internal/testutil"
	"quorate/internal/transport/certs"
	"quorate/internal/transport/reactor/reactortest"
	"quorate/internal/transport/rpc"
)

// handshakeFixture is a TLS server with one core for handshakes.
type handshakeFixture struct {
	server    *Server
	address   string
	clientTLS *tls.Config
}

// startHandshakeFixture calls handleHello with the server name of each handshake that has a core.
func startHandshakeFixture(t *testing.T, maxPendingCount int, handleHello func(serverName string)) *handshakeFixture {
	generator := certs.Generator{Directory: t.TempDir(), Now: time.Now(), Validity: time.Hour}
	serverFiles := testutil.RequireResult(generator.IssueServer("server", []string{"127.0.0.1"}))(t)
	serverTLS := testutil.RequireResult(Security{TLS: certs.Files{Certificate: serverFiles.Certificate, Key: serverFiles.Key}}.BuildTLSConfig(slog.Default()))(t)
	server := NewServer(rpc.NewRouter(), Options{
		ServerOptions:    rpc.ServerOptions{Pollers: reactortest.StartGroup(t)},
		HandshakeTimeout: 2 * testutil.Timeout,
		TLSConfig: &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			handleHello(hello.ServerName)
			return serverTLS.GetConfigForClient(hello)
		}},
	})
	server.handshakes.slots = make(chan struct{}, maxPendingCount)
	socket := testutil.RequireResult(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))(t)
	go func() { _ = server.Serve(socket) }()
	t.Cleanup(func() { server.Drain(0) })
	return &handshakeFixture{server, socket.Addr().String(), &tls.Config{InsecureSkipVerify: true}} //nolint:gosec // The server names only label the handshakes.
}

func (f *handshakeFixture) runHandshake(ctx context.Context, serverName string, protocols ...string) error {
	ctx, cancel := context.WithTimeout(ctx, testutil.Timeout)
	defer cancel()
	config := f.clientTLS.Clone()
	config.ServerName, config.NextProtos = serverName, protocols
	conn, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", f.address)
	if err != nil {
		return err
	}
	return conn.Close()
}

func (f *handshakeFixture) countNewWaiters() int {
	f.server.handshakes.mutex.Lock()
	defer f.server.handshakes.mutex.Unlock()
	return f.server.handshakes.newWaiters.Len()
}

func TestHandshakesRunOnBoundedCoresNewestFirst(t *testing.T) {
	t.Parallel()
	const handshakeCount, abandonedIndex = 5, 2
	var startedCount atomic.Int64
	serverNames, resume := make(chan string, handshakeCount), make(chan struct{})
	f := startHandshakeFixture(t, maxPendingHandshakes, func(serverName string) {
		serverNames <- serverName
		startedCount.Add(1)
		select {
		case <-resume:
		case <-t.Context().Done():
		}
	})
	abandonedCtx, abandon := context.WithCancel(t.Context())
	defer abandon()
	var waitGroup sync.WaitGroup
	for index := range handshakeCount {
		waitGroup.Go(func() {
			if index == abandonedIndex {
				_ = f.runHandshake(abandonedCtx, "abandoned")
			} else if err := f.runHandshake(t.Context(), "client"+strconv.Itoa(index)); err != nil {
				t.Errorf("handshake %d: %v", index, err)
			}
		})
		testutil.WaitUntil(t, "the handshake has arrived", func() bool { return int(startedCount.Load())+f.countNewWaiters() == index+1 })
	}
	if count := startedCount.Load(); count != 1 {
		t.Errorf("%d handshakes run at once, expected 1", count)
	} else {
		abandon()
		testutil.WaitUntil(t, "the abandoned handshake has left the queue", func() bool { return f.countNewWaiters() == handshakeCount-2 })
	}
	close(resume)
	waitGroup.Wait()
	var order []string
	for len(serverNames) > 0 {
		order = append(order, <-serverNames)
	}
	if expected := []string{"client0", "client4", "client3", "client1"}; !slices.Equal(order, expected) {
		t.Errorf("the handshakes ran in the order %v, expected %v", order, expected)
	}
}

func TestSlowClientsDoNotBlockHandshakes(t *testing.T) {
	t.Parallel()
	const maxPendingCount = 4
	for name, firstBytes := range map[string]string{"silent": "", "incomplete record": "\x16\x03\x01\x02\x00\x01"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startHandshakeFixture(t, maxPendingCount, func(string) {})
			for range maxPendingCount {
				conn := testutil.RequireResult(new(net.Dialer).DialContext(t.Context(), "tcp", f.address))(t)
				t.Cleanup(func() { _ = conn.Close() })
				testutil.RequireResult(conn.Write([]byte(firstBytes)))(t)
			}
			testutil.RequireNoError(t, f.runHandshake(t.Context(), "client"))
		})
	}
}

func TestThrottledHandshakeLeavesItsCoreIdle(t *testing.T) {
	t.Parallel()
	const stepDuration = 5 * minThrottledDuration
	f := startHandshakeFixture(t, maxPendingHandshakes, func(serverName string) {
		if serverName == "throttled" {
			time.Sleep(stepDuration)
		}
	})
	startTime := time.Now()
	testutil.RequireNoError(t, f.runHandshake(t.Context(), "throttled"))
	testutil.RequireNoError(t, f.runHandshake(t.Context(), "next"))
	if elapsed, expected := time.Since(startTime), (1+idleFactor)*stepDuration; elapsed < expected {
		t.Errorf("the next handshake ended after %v, expected at least %v", elapsed, expected)
	}
}
