package peer

import (
	"crypto/tls"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quorate/internal/testutil"
)

func TestIncomingTLSHandshakesRunOnBoundedCores(t *testing.T) {
	t.Parallel()
	const dialCount = 4 * handshakeCoreCount
	nodes, _ := newNodes(t, 1)
	var startedCount atomic.Int32
	unblocked := make(chan struct{})
	nodes[0].options.Timeout = time.Minute
	nodes[0].options.ServerTLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		startedCount.Add(1)
		<-unblocked
		return nil, errors.New("no certificate")
	}}
	nodes[0].openTransport(t)
	var dials sync.WaitGroup
	for range dialCount {
		dials.Go(func() { _, _ = tls.Dial("tcp", nodes[0].member.PeerAddress, nil) })
	}
	testutil.WaitUntil(t, "handshakes have started", func() bool { return startedCount.Load() >= handshakeCoreCount })
	time.Sleep(200 * time.Millisecond)
	concurrentCount := startedCount.Load()
	close(unblocked)
	if dials.Wait(); concurrentCount != handshakeCoreCount || startedCount.Load() != dialCount {
		t.Fatalf("%d of %d handshakes computed at once, expected %d of %d", concurrentCount, startedCount.Load(), handshakeCoreCount, dialCount)
	}
}
