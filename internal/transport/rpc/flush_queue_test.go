package rpc_test

import (
	"testing"

	"quorate/internal/testutil"
	"quorate/internal/transport/listener"
	. "quorate/internal/transport/rpc"
)

func TestDelayedQueueSkipsOnlyWrittenConnections(t *testing.T) {
	server := startTestServer(t, listener.Options{})
	_, responses := openTestStream(server.dialNative(t, ClientOptions{}), NewMethod("/test/Stream"))
	sender := receiveValue(t, server.streams).stream
	requireMessage := func(expected string) {
		t.Helper()
		message, err := responses.PopMessage(newTestContext(t))
		testutil.RequireNoError(t, err)
		requireBytes(t, message, []byte(expected))
	}
	first, second := &FlushQueue{IsDelayed: true}, &FlushQueue{IsDelayed: true}

	sender.Send(first, []byte("a"))
	sender.Send(second, []byte("b"))
	first.Flush()
	requireMessage("a")
	requireMessage("b")
	second.Flush()

	sender.Send(first, []byte("c"))
	runAndFlush(func(flushQueue *FlushQueue) { sender.Send(flushQueue, []byte("d")) })
	requireMessage("c")
	requireMessage("d")
	sender.Send(second, []byte("e"))
	first.Flush()
	if GetQueuedOutputBytes(sender) == 0 {
		t.Error("the first batch wrote a message of the second one")
	}
	second.Flush()
	requireMessage("e")
}
