package reactor

import (
	"fmt"
	"slices"
	"testing"

	"quorate/internal/testutil"
)

type recordingFlusher struct {
	name     string
	followUp Flusher
	calls    *[]string
}

func (f *recordingFlusher) RunFlush(flushQueue *FlushQueue) {
	*f.calls = append(*f.calls, f.name)
	if f.followUp != nil {
		flushQueue.Defer(f.followUp)
	}
}

func TestPacedPollerDefersOnlyLowPriorityWrites(t *testing.T) {
	poller, err := NewPoller()
	testutil.RequireNoError(t, err)
	defer poller.Close()
	var calls []string
	newTask := func(name string) Flusher {
		return &recordingFlusher{name, &recordingFlusher{name: "send " + name, calls: &calls}, &calls}
	}
	requireCalls := func(expected ...string) {
		t.Helper()
		if !slices.Equal(calls, expected) {
			t.Fatalf("calls are %q, expected %q", calls, expected)
		}
		calls = nil
	}
	executor := Executor{poller: poller}
	poller.isPaced = true
	executor.PostAtLowPriority(newTask("read 1"))
	executor.PostAtLowPriority(newTask("read 2"))
	executor.Post(newTask("write"))
	poller.Poll(new(FlushQueue), 0)
	requireCalls("write", "send write", "read 1", "read 2")
	poller.lowPriorityQueue.flushOldest(1)
	requireCalls("send read 1")

	poller.isPaced = false
	executor.PostAtLowPriority(newTask("read 3"))
	poller.Poll(new(FlushQueue), 0)
	requireCalls("read 3", "send read 2", "send read 3")

	poller.isPaced, poller.sharesWrites = true, true
	executor.PostAtLowPriority(newTask("read 4"))
	executor.Post(newTask("write"))
	poller.Poll(new(FlushQueue), 0)
	requireCalls("write", "read 4", "send write", "send read 4")

	var deliverEvents FlusherFunc
	deliverEvents = func(flushQueue *FlushQueue) {
		if !flushQueue.TryPostpone(deliverEvents) {
			newTask("events").RunFlush(flushQueue)
		}
	}
	executor.PostAtLowPriority(deliverEvents)
	executor.PostAtLowPriority(newTask("read 5"))
	poller.Poll(new(FlushQueue), 0)
	requireCalls("read 5", "send read 5", "events", "send events")
}

// deferringHandler records the order of its input and of the two tasks that each input defers.
type deferringHandler struct {
	recordingHandler
	calls *[]string
}

func (h *deferringHandler) HandleInput(flushQueue *FlushQueue, _ []byte) ([]byte, error) {
	flushQueue.Defer(&recordingFlusher{name: "flush", calls: h.calls})
	flushQueue.DeferUntilQuantumEnd(FlusherFunc(func(flushQueue *FlushQueue) {
		*h.calls = append(*h.calls, fmt.Sprint("drained ", h.socket.IsDrained(flushQueue)))
	}))
	*h.calls = append(*h.calls, "input")
	return nil, nil
}

func TestTaskOfQuantumPrecedesNextSocketAndFindsItsOwnDrained(t *testing.T) {
	poller := newTestPoller(t)
	var flushQueue FlushQueue
	var calls []string
	for range 2 {
		sockets := testutil.NewSocketPair(t)
		handler := &deferringHandler{recordingHandler{t: t, remote: sockets[1]}, &calls}
		testutil.RequireNoError(t, handler.socket.Attach(&Conn{Conn: sockets[0]}, poller, handler))
		handler.socket.Notify()
		handler.sendInput(0, 10)
	}
	// The first iteration registers the sockets.
	poller.Poll(&flushQueue, 0)
	poller.Poll(&flushQueue, 0)
	flushQueue.DeferUntilQuantumEnd(&recordingFlusher{name: "outside a quantum", calls: &calls})
	flushQueue.Flush()
	expected := []string{"input", "drained true", "input", "drained true", "flush", "flush", "outside a quantum"}
	if !slices.Equal(calls, expected) {
		t.Errorf("calls are %q, expected %q", calls, expected)
	}
}
