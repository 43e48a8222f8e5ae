package listener

import (
	"crypto/tls"
	"net"
	"runtime"
	"strings"
	"testing"

	"quorate/internal/testutil"
)

func TestOnlyWholeHelloCanLackHTTP2(t *testing.T) {
	t.Parallel()
	for protocol, expected := range map[string]bool{"h2": false, http1Protocol: true} {
		clientSocket, serverSocket := net.Pipe()
		go func() {
			_ = tls.Client(clientSocket, &tls.Config{ServerName: "server", NextProtos: []string{protocol}}).HandshakeContext(t.Context())
		}()
		hello := make([]byte, 1<<14)
		hello = hello[:testutil.RequireResult(serverSocket.Read(hello))(t)]
		_ = serverSocket.Close()
		// The random bytes of one hello in 10,000 contain http2ProtocolEntry.
		if expected {
			hello = []byte(strings.ReplaceAll(string(hello), http2ProtocolEntry, "xxx"))
		}
		if actual := isHelloWithoutHTTP2(hello); actual != expected {
			t.Errorf("isHelloWithoutHTTP2 returned %v for protocol %q, expected %v", actual, protocol, expected)
		}
		for byteCount := range hello {
			if isHelloWithoutHTTP2(hello[:byteCount]) {
				t.Fatalf("isHelloWithoutHTTP2 returned true for the first %d of %d bytes", byteCount, len(hello))
			}
		}
	}
}

// It does not run in parallel, because it reads the stacks of the whole process.
func TestWaitingHandshakeHasNotEnteredTLS(t *testing.T) {
	started := make(chan struct{})
	f := startHandshakeFixture(t, maxPendingHandshakes, func(serverName string) {
		if serverName == "blocker" {
			close(started)
			<-t.Context().Done()
		}
	})
	go func() { _ = f.runHandshake(t.Context(), "blocker") }()
	<-started
	go func() { _ = f.runHandshake(t.Context(), "queued") }()
	var waitingStack string
	testutil.WaitUntil(t, "a handshake waits for a core", func() bool {
		buffer := make([]byte, 1<<20)
		for stack := range strings.SplitSeq(string(buffer[:runtime.Stack(buffer, true)]), "\n\n") {
			if strings.Contains(stack, ".acquireCore") {
				waitingStack = stack
			}
		}
		return waitingStack != ""
	})
	if strings.Contains(waitingStack, "crypto/tls") {
		t.Errorf("the waiting handshake has the state of a TLS connection:\n%s", waitingStack)
	}
}
