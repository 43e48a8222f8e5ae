package reactor

import (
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
}
