package overload

import (
	"context"
	"net"
	"testing"

	"golang.org/x/time/rate"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

const packetBytes = 1500

// narrowLink is a TCP relay whose connections share a rate limit in each direction.
type narrowLink struct {
	address             string
	requests, responses *rate.Limiter
}

// startNarrowLink starts without a limit. It listens on the host of server, which the server's certificate names.
func startNarrowLink(t *testing.T, server *cluster.Endpoint) *narrowLink {
	listener := testutil.RequireResult(net.Listen("tcp", net.JoinHostPort(server.Host, "0")))(t)
	t.Cleanup(func() { listener.Close() })
	link := &narrowLink{address: listener.Addr().String(), requests: rate.NewLimiter(rate.Inf, packetBytes), responses: rate.NewLimiter(rate.Inf, packetBytes)}
	go func() {
		for {
			clientSocket, err := listener.Accept()
			if err != nil {
				return
			}
			serverSocket, err := net.Dial("tcp", server.ClientAddress)
			if err != nil {
				clientSocket.Close()
				continue
			}
			go copyAtRate(t.Context(), serverSocket, clientSocket, link.requests)
			go copyAtRate(t.Context(), clientSocket, serverSocket, link.responses)
		}
	}()
	return link
}

func (l *narrowLink) setRate(bytesPerSecond rate.Limit) {
	l.requests.SetLimit(bytesPerSecond)
	l.responses.SetLimit(bytesPerSecond)
}

func copyAtRate(ctx context.Context, destination, source net.Conn, limiter *rate.Limiter) {
	defer destination.Close()
	for packet := make([]byte, packetBytes); ; {
		byteCount, err := source.Read(packet)
		if err != nil || limiter.WaitN(ctx, byteCount) != nil {
			return
		}
		if _, err := destination.Write(packet[:byteCount]); err != nil {
			return
		}
	}
}
