package cluster

import (
	"context"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"quorate/internal/testutil"
)

// Backend is one server of a load balancer.
type Backend struct {
	// Address is HOST:PORT or unix:PATH.
	Address string
	// ResponseDelay is the time.Duration for which each read from the server is held.
	ResponseDelay atomic.Int64
	// ResponseBytes counts what the server has sent.
	ResponseBytes   atomic.Int64
	ConnectionCount atomic.Int64
}

// StartBalancer returns the address of a TCP load balancer that assigns connections in turn, without health checks.
func StartBalancer(t testing.TB, backends ...*Backend) string {
	listener := testutil.RequireResult(net.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for index := 0; ; index++ {
			clientSocket, err := listener.Accept()
			if err != nil {
				return
			}
			go backends[index%len(backends)].relayConnection(t.Context(), clientSocket)
		}
	}()
	return listener.Addr().String()
}

func (b *Backend) relayConnection(ctx context.Context, clientSocket net.Conn) {
	defer clientSocket.Close()
	b.ConnectionCount.Add(1)
	network := "tcp"
	address, isUnixSocket := strings.CutPrefix(b.Address, "unix:")
	if isUnixSocket {
		network = "unix"
	}
	serverSocket, err := net.Dial(network, address)
	if err != nil {
		return
	}
	defer context.AfterFunc(ctx, func() { serverSocket.Close() })()
	go func() {
		defer serverSocket.Close()
		_, _ = io.Copy(serverSocket, clientSocket)
	}()
	buffer := make([]byte, 1<<16)
	for err == nil {
		byteCount, readErr := serverSocket.Read(buffer)
		if readErr != nil {
			return
		}
		b.ResponseBytes.Add(int64(byteCount))
		time.Sleep(time.Duration(b.ResponseDelay.Load()))
		_, err = clientSocket.Write(buffer[:byteCount])
	}
}
