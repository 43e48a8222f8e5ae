package rpc

import (
	"slices"
	"testing"

	"quorate/internal/testutil"
)

func TestDelayedBatchSkipsOnlyWrittenConnections(t *testing.T) {
	server := startTestServer(t, ServerOptions{})
	_, responses := openTestStream(server.dialNative(t, ClientOptions{}), NewMethod("/test/Stream"))
	sender := receiveValue(t, server.streams).stream.(*stream)
	requireMessage := func(expected string) {
		t.Helper()
		message, err := responses.popMessage(newTestContext(t))
		testutil.RequireNoError(t, err)
		requireBytes(t, message, []byte(expected))
	}
	first, second := &Batch{IsDelayed: true}, &Batch{IsDelayed: true}

	sender.Send(first, []byte("a"))
	sender.Send(second, []byte("b"))
	first.Flush()
	requireMessage("a")
	requireMessage("b")
	second.Flush()

	sender.Send(first, []byte("c"))
	runBatch(func(batch *Batch) { sender.Send(batch, []byte("d")) })
	requireMessage("c")
	requireMessage("d")
	sender.Send(second, []byte("e"))
	first.Flush()
	sender.connection.mutex.Lock()
	queuedBytes := sender.connection.output.getLength()
	sender.connection.mutex.Unlock()
	if queuedBytes == 0 {
		t.Error("the first batch wrote a message of the second one")
	}
	second.Flush()
	requireMessage("e")
}

type recordingFlusher struct {
	name     string
	followUp Flusher
	calls    *[]string
}

func (f *recordingFlusher) FlushBatch(batch *Batch) {
	*f.calls = append(*f.calls, f.name)
	if f.followUp != nil {
		batch.Defer(f.followUp)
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
	poller.Poll(new(Batch), 0)
	requireCalls("write", "send write", "read 1", "read 2")
	poller.lowPriorityBatch.flushOldest(1)
	requireCalls("send read 1")

	poller.isPaced = false
	executor.PostAtLowPriority(newTask("read 3"))
	poller.Poll(new(Batch), 0)
	requireCalls("read 3", "send read 2", "send read 3")
}
