package rpc_test

import (
	"errors"
	"testing"
	"time"

	h2 "golang.org/x/net/http2"

	"quorate/internal/testutil"
	"quorate/internal/transport/listener"
	. "quorate/internal/transport/rpc"
)

const testPartBytes = 100_000

// replyWithPayload answers call in parts, and returns the number of bytes that it was asked for.
func replyWithPayload(call Call, payload []byte, timeout time.Duration) (writtenBytes int) {
	call.ReplyInParts(PartialResponse{TotalBytes: len(payload), Timeout: timeout, WritePart: func(write func([]byte)) error {
		part := payload[writtenBytes:min(writtenBytes+testPartBytes, len(payload))]
		writtenBytes += len(part)
		write(part)
		return nil
	}})
	return writtenBytes
}

func TestReplyInPartsDeliversOneMessage(t *testing.T) {
	forEachServer(t, listener.Options{}, func(t *testing.T, server *testServer) {
		conn, payload := server.dialNative(t, ClientOptions{}), makePayload(3_000_001)
		results := startCall(conn, NewMethod("/test/Hold"), nil)
		replyWithPayload(receiveValue(t, server.heldCalls), payload, time.Minute)
		result := receiveValue(t, results)
		testutil.RequireNoError(t, result.err)
		requireBytes(t, result.response, payload)

		results = startCall(conn, NewMethod("/test/Hold"), nil)
		receiveValue(t, server.heldCalls).ReplyInParts(PartialResponse{TotalBytes: 1, Timeout: time.Minute, WritePart: func(func([]byte)) error {
			return errors.New("part is unavailable")
		}})
		if receiveValue(t, results).err == nil {
			t.Fatal("an incomplete response succeeded")
		}
	})
}

func TestReplyInPartsStopsForClientThatDoesNotRead(t *testing.T) {
	server := startTestServer(t, listener.Options{})
	peer := server.dialRaw(t, h2.Setting{ID: h2.SettingInitialWindowSize, Val: 0})
	peer.writeFrames(encodeCall(1, "/test/Hold", nil))
	if writtenBytes := replyWithPayload(receiveValue(t, server.heldCalls), makePayload(3_000_000), 50*time.Millisecond); writtenBytes > testPartBytes {
		t.Fatalf("%d bytes were built without a window, expected at most %d", writtenBytes, testPartBytes)
	}
	peer.requireReset(h2.ErrCodeInternal)

	peer.writeFrames(encodeCall(3, "/test/Hold", nil))
	call := receiveValue(t, server.heldCalls)
	peer.writeFrames(encodeResetFrame(3))
	testutil.WaitUntil(t, "the call is abandoned", call.IsAbandoned)
	if writtenBytes := replyWithPayload(call, makePayload(3_000_000), time.Hour); writtenBytes != 0 {
		t.Fatalf("%d bytes were built for a canceled call", writtenBytes)
	}
}
