package listener

import (
	"testing"

	"quorate/internal/testutil"
)

func TestBurstLastsWhileHandshakesWait(t *testing.T) {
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
	isInBurst := func() bool {
		queue := f.server.handshakes
		queue.mutex.Lock()
		defer queue.mutex.Unlock()
		return queue.burst != nil && queue.burst.Err() == nil
	}
	go func() { _ = f.runHandshake(t.Context(), "blocker") }()
	<-started
	if isInBurst() {
		t.Error("a handshake with a free core has started a burst")
	}
	go func() { _ = f.runHandshake(t.Context(), "queued") }()
	testutil.WaitUntil(t, "the burst has started", isInBurst)
	close(resume)
	testutil.WaitUntil(t, "the burst has ended", func() bool { return !isInBurst() })
}
