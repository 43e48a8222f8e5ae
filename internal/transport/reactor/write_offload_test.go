package reactor

import (
	"sync/atomic"
	"testing"

	"quorate/internal/testutil"
)

type blockedWriter struct {
	unblocked  chan struct{}
	writeCount atomic.Int64
}

func (w *blockedWriter) WriteSocket() {
	<-w.unblocked
	w.writeCount.Add(1)
}

func TestOffloadedWritesAreBoundedAndAllRun(t *testing.T) {
	group := testutil.RequireResult(StartGroup(nil))(t)
	defer group.Close()
	poller, writer := &Poller{slots: make([]pollerSlot, minOffloadingSocketCount)}, &blockedWriter{unblocked: make(chan struct{})}
	var socket Socket
	socket.poller = poller
	group.updateOffloading(poller, minOffloadingDuration)
	var acceptedCount int64
	for socket.OffloadWrite(writer) {
		acceptedCount++
	}
	if close(writer.unblocked); acceptedCount < maxOffloadedWrites || acceptedCount > maxOffloadedWrites+1 {
		t.Errorf("%d writes were offloaded, expected %d and at most one running", acceptedCount, maxOffloadedWrites)
	}
	testutil.WaitUntil(t, "all offloaded writes have run", func() bool { return writer.writeCount.Load() == acceptedCount })
	if group.updateOffloading(poller, minOffloadingDuration/2); socket.OffloadWrite(writer) {
		t.Error("a poller that keeps up offloaded a write")
	}
}
