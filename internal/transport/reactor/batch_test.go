package reactor

import (
	"slices"
	"sync/atomic"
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
}

type countingWriter struct{ writeCount atomic.Int64 }

func (w *countingWriter) RunFlush(*FlushQueue) { w.WriteSocket() }
func (w *countingWriter) WriteSocket()         { w.writeCount.Add(1) }

func TestOnlySocketWritesLeaveThePoller(t *testing.T) {
	poller := newTestPoller(t)
	group := &Group{pollers: []*Poller{poller, newTestPoller(t)}}
	var calls []string
	var writer countingWriter
	poller.slots = make([]pollerSlot, minOffloadingSocketCount)
	poller.lowPriorityQueue.Defer(&recordingFlusher{name: "task", calls: &calls})
	for range 2 * maxOffloadedWrites {
		poller.lowPriorityQueue.Defer(&writer)
	}
	group.offloadWrites(poller)
	if group.waitGroup.Wait(); writer.writeCount.Load() != maxOffloadedWrites || len(calls) != 0 {
		t.Fatalf("%d writes and the tasks %q were offloaded, expected %d writes only", writer.writeCount.Load(), calls, maxOffloadedWrites)
	}
	if poller.lowPriorityQueue.Flush(); writer.writeCount.Load() != 2*maxOffloadedWrites || len(calls) != 1 {
		t.Fatalf("%d writes and the tasks %q ran, expected %d and one", writer.writeCount.Load(), calls, 2*maxOffloadedWrites)
	}
}
