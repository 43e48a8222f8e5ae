package rpc_test

import (
	"crypto/tls"
	"math"
	"slices"
	"testing"

	h2 "golang.org/x/net/http2"

	"quorate/internal/testutil"
	"quorate/internal/transport/http2"
	"quorate/internal/transport/listener"
	. "quorate/internal/transport/rpc"
)

func TestReplyVectoredDeliversConcatenation(t *testing.T) {
	forEachServer(t, listener.Options{}, func(t *testing.T, server *testServer) {
		conn := server.dialNative(t, ClientOptions{})
		const wholeFramesBytes = 4*http2.DefaultMaxFrameBytes - MessageHeaderBytes
		for _, byteCount := range []int{20, MinVectoredBytes, wholeFramesBytes, wholeFramesBytes + 1, MaxDirectOutputBytes, MaxDirectOutputBytes + 1} {
			payload, results := makePayload(byteCount), startCall(conn, NewMethod("/test/Hold"), nil)
			parts := [][]byte{nil, payload[:7], nil, nil, payload[7 : byteCount-3], payload[byteCount-3:], nil}
			runAndFlush(func(flushQueue *FlushQueue) { receiveValue(t, server.heldCalls).ReplyVectored(flushQueue, parts) })
			result := receiveValue(t, results)
			testutil.RequireNoError(t, result.err)
			requireBytes(t, result.response, payload)
		}
	})
}

// The peer reads only after all replies, so one vectored write is partial and the later ones find a backlog.
func TestVectoredWriteCopiesWhatSocketRefuses(t *testing.T) {
	serverTLS, _ := getTestTLSConfigs()
	for name, tlsConfig := range map[string]*tls.Config{"plaintext": nil, "TLS": serverTLS} {
		t.Run(name, func(t *testing.T) {
			checkRepliesToStalledPeer(t, startTestServer(t, listener.Options{TLSConfig: tlsConfig}))
		})
	}
}

func checkRepliesToStalledPeer(t *testing.T, server *testServer) {
	const callCount, payloadBytes = 32, 1_000_003
	peer := server.dialRaw(t, h2.Setting{ID: h2.SettingInitialWindowSize, Val: math.MaxInt32})
	peer.writeFrames(encodeFrame(h2.FrameWindowUpdate, 0, 0, encodeSize(1<<30)))
	var calls []Call
	for index := range uint32(callCount) {
		peer.writeFrames(encodeCall(2*index+1, "/test/Hold", nil))
		calls = append(calls, receiveValue(t, server.heldCalls))
	}
	for index, call := range calls {
		payload := slices.Clone(makePayload(payloadBytes + index))
		runAndFlush(func(flushQueue *FlushQueue) { call.Reply(flushQueue, payload) })
		clear(payload)
	}
	var received [callCount][]byte
	for completeCount := 0; completeCount < callCount; {
		frame := readFrameOfType[*h2.DataFrame](peer)
		index := int(frame.StreamID / 2)
		if received[index] = append(received[index], frame.Data()...); len(received[index]) >= MessageHeaderBytes+payloadBytes+index {
			requireBytes(t, received[index], encodeMessage(makePayload(payloadBytes+index)))
			completeCount++
		}
	}
}

// Every size class of response follows waiting ciphertext, which must reach the socket first.
func TestEncryptedResponsesShareSocketWrite(t *testing.T) {
	serverTLS, _ := getTestTLSConfigs()
	server := startTestServer(t, listener.Options{TLSConfig: serverTLS})
	conn := server.dialNative(t, ClientOptions{})
	for _, followingBytes := range []int{20, MinVectoredBytes + 1, 100_000, MaxDirectOutputBytes + 1} {
		// The poller also writes the socket, as for a PING, so one attempt may find no waiting ciphertext.
		testutil.WaitUntil(t, "two responses wait for the flush", func() (isCoalesced bool) {
			byteCounts := append([]int{MinVectoredBytes, 30_001}, slices.Repeat([]int{followingBytes}, 10)...)
			var calls []Call
			var results []<-chan callResult
			for range byteCounts {
				results = append(results, startCall(conn, NewMethod("/test/Hold"), nil))
				calls = append(calls, receiveValue(t, server.heldCalls))
			}
			getUnsentBytes := BindUnsentBytes(calls[0])
			runAndFlush(func(flushQueue *FlushQueue) {
				for index, call := range calls {
					if call.Reply(flushQueue, makePayload(byteCounts[index])); index == 1 {
						isCoalesced = getUnsentBytes() > byteCounts[0]+byteCounts[1]
					}
				}
			})
			for index, byteCount := range byteCounts {
				result := receiveValue(t, results[index])
				testutil.RequireNoError(t, result.err)
				requireBytes(t, result.response, makePayload(byteCount))
			}
			return isCoalesced
		})
	}
}

// The peer reads only after all parts, so one vectored write is partial and the later parts find a backlog.
func TestVectoredPartsOnUnixSocketFormMessages(t *testing.T) {
	const messageCount, windowBytes = 12, 1 << 30
	server := serveTestService(t, newTestService(), listenOnUnixSocket(t), listener.Options{})
	peer := newRawPeer(t, dialNetwork(t, "unix", server.address), h2.Setting{ID: h2.SettingInitialWindowSize, Val: windowBytes})
	peer.writeFrames(encodeFrame(h2.FrameWindowUpdate, 0, 0, encodeSize(windowBytes)), encodeHeadersFrame(1, "/test/Stream"))
	stream := receiveValue(t, server.streams).stream
	var expected, received []byte
	for index := range messageCount {
		payload := slices.Clone(makePayload(3*MinVectoredBytes + index))
		expected = append(expected, encodeMessage(payload)...)
		firstBytes := []int{len(payload), MinVectoredBytes, 7}[index%3]
		runAndFlush(func(flushQueue *FlushQueue) {
			if stream.SendPart(flushQueue, len(payload)-firstBytes, payload[:3], nil, payload[3:firstBytes]); firstBytes < len(payload) {
				stream.SendPart(flushQueue, 0, payload[firstBytes:])
			}
			clear(payload)
		})
	}
	for len(received) < len(expected) {
		received = append(received, readFrameOfType[*h2.DataFrame](peer).Data()...)
	}
	requireBytes(t, received, expected)
}

func TestVectoredPartsRespectStreamWindow(t *testing.T) {
	const windowBytes = 5 * MinVectoredBytes / 2
	server := serveTestService(t, newTestService(), listenOnUnixSocket(t), listener.Options{})
	peer := newRawPeer(t, dialNetwork(t, "unix", server.address), h2.Setting{ID: h2.SettingInitialWindowSize, Val: windowBytes})
	peer.writeFrames(encodeHeadersFrame(1, "/test/Stream"))
	stream := receiveValue(t, server.streams).stream
	runAndFlush(func(flushQueue *FlushQueue) { stream.SendPart(flushQueue, 0, makePayload(MinVectoredBytes)) })
	if writableBytes, expectedBytes := stream.GetWritableBytes(), windowBytes-MessageHeaderBytes-MinVectoredBytes; writableBytes != expectedBytes {
		t.Errorf("the stream accepts %d bytes, expected %d", writableBytes, expectedBytes)
	}
}
