package rpc_test

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	h2 "golang.org/x/net/http2"
	"google.golang.org/grpc/codes"

	"quorate/internal/platform/budget"
	"quorate/internal/testutil"
	"quorate/internal/transport/http2"
	"quorate/internal/transport/listener"
	. "quorate/internal/transport/rpc"
)

type connectionErrorCase struct {
	input    []byte
	expected h2.ErrCode
}

func listConnectionErrorCases() map[string]connectionErrorCase {
	const protocol, frameSize, flowControl, excessiveLoad = h2.ErrCodeProtocol, h2.ErrCodeFrameSize, h2.ErrCodeFlowControl, h2.ErrCodeEnhanceYourCalm
	openStream, openBlock := encodeHeadersFrame(1, "/test/Stream"), encodeFrame(h2.FrameHeaders, 0, 1, nil)
	ping := encodeFrame(h2.FramePing, 0, 0, make([]byte, 8))
	var rapidResets []byte
	for streamID := uint32(1); streamID < 200; streamID += 2 {
		rapidResets = slices.Concat(rapidResets, encodeHeadersFrame(streamID, "/test/Echo"), encodeResetFrame(streamID))
	}
	return map[string]connectionErrorCase{
		"oversized frame":          {[]byte{0, 0x40, 1, 0, 0, 0, 0, 0, 1}, frameSize},
		"short PING":               {encodeFrame(h2.FramePing, 0, 0, nil), frameSize},
		"short RST_STREAM":         {encodeFrame(h2.FrameRSTStream, 0, 1, nil), frameSize},
		"short GOAWAY":             {encodeFrame(h2.FrameGoAway, 0, 0, nil), frameSize},
		"short SETTINGS":           {encodeFrame(h2.FrameSettings, 0, 0, make([]byte, 5)), frameSize},
		"PING on a stream":         {encodeFrame(h2.FramePing, 0, 1, make([]byte, 8)), protocol},
		"DATA on stream 0":         {encodeLastDataFrame(0, nil), protocol},
		"DATA on an idle stream":   {encodeLastDataFrame(1, nil), protocol},
		"reset of an idle stream":  {encodeResetFrame(1), protocol},
		"even stream ID":           {encodeHeadersFrame(2, "/test/Echo"), protocol},
		"decreasing stream ID":     {slices.Concat(encodeHeadersFrame(3, "/test/Echo"), openStream), protocol},
		"PUSH_PROMISE":             {encodeFrame(h2.FramePushPromise, 0, 1, make([]byte, 4)), protocol},
		"excessive padding":        {slices.Concat(openStream, encodeFrame(h2.FrameData, h2.FlagDataPadded, 1, []byte{1})), protocol},
		"unexpected CONTINUATION":  {encodeFrame(h2.FrameContinuation, 0, 1, nil), protocol},
		"interrupted header block": {slices.Concat(openBlock, ping), protocol},
		"zero window increment":    {encodeFrame(h2.FrameWindowUpdate, 0, 0, encodeSize(0)), protocol},
		"invalid frame size":       {encodeFrame(h2.FrameSettings, 0, 0, []byte{0, 5, 0, 0, 0, 1}), protocol},
		"window overflow":          {encodeFrame(h2.FrameWindowUpdate, 0, 0, encodeSize(http2.MaxWindowBytes)), flowControl},
		"invalid initial window":   {encodeFrame(h2.FrameSettings, 0, 0, []byte{0, 4, 0x80, 0, 0, 0}), flowControl},
		"invalid table index":      {encodeFrame(h2.FrameHeaders, h2.FlagHeadersEndHeaders, 1, []byte{0xc0}), h2.ErrCodeCompression},
		"PING flood":               {bytes.Repeat(ping, 100), excessiveLoad},
		"SETTINGS flood":           {bytes.Repeat(encodeFrame(h2.FrameSettings, 0, 0, nil), 100), excessiveLoad},
		"empty DATA flood":         {slices.Concat(openStream, bytes.Repeat(encodeFrame(h2.FrameData, 0, 1, nil), 100)), excessiveLoad},
		"empty CONTINUATION flood": {slices.Concat(openBlock, bytes.Repeat(encodeFrame(h2.FrameContinuation, 0, 1, nil), 100)), excessiveLoad},
		"oversized header block":   {slices.Concat(openBlock, bytes.Repeat(encodeFrame(h2.FrameContinuation, 0, 1, make([]byte, 16000)), 5)), excessiveLoad},
		"rapid reset":              {rapidResets, excessiveLoad},
	}
}

func TestProtocolViolationEndsConnection(t *testing.T) {
	server := startTestServer(t, listener.Options{ServerOptions: ServerOptions{MaxControlFramesPerSecond: 20}})
	for name, testCase := range listConnectionErrorCases() {
		t.Run(name, func(t *testing.T) {
			peer := server.dialRaw(t)
			peer.writeFrames(testCase.input)
			if code := readFrameOfType[*h2.GoAwayFrame](peer).ErrCode; code != testCase.expected {
				t.Fatalf("GOAWAY has code %v, expected %v", code, testCase.expected)
			}
			if received, err := peer.framer.ReadFrame(); err == nil {
				t.Fatalf("received %v after GOAWAY, expected the end of the connection", received)
			}
		})
	}
}

func TestInvalidRequestFailsOnlyItsCall(t *testing.T) {
	server := startTestServer(t, listener.Options{})
	echo, message := encodeHeadersFrame(1, "/test/Echo"), encodeMessage([]byte("request"))
	largeBlock := encodeRequestHeaders("/test/Echo", "key", strings.Repeat("a", http2.MaxHeaderListBytes))
	for name, testCase := range map[string]struct {
		input    []byte
		expected codes.Code
	}{
		"no message":            {slices.Concat(echo, encodeLastDataFrame(1, nil)), codes.Internal},
		"two messages":          {slices.Concat(echo, encodeLastDataFrame(1, slices.Concat(message, message))), codes.Internal},
		"truncated prefix":      {slices.Concat(echo, encodeLastDataFrame(1, message[:3])), codes.Internal},
		"truncated message":     {slices.Concat(echo, encodeLastDataFrame(1, message[:7])), codes.Internal},
		"undeclared encoding":   {slices.Concat(echo, encodeLastDataFrame(1, []byte{1, 0, 0, 0, 0})), codes.Internal},
		"invalid gzip":          {slices.Concat(encodeHeadersFrame(1, "/test/Echo", "grpc-encoding", "gzip"), encodeLastDataFrame(1, []byte{1, 0, 0, 0, 1, 0})), codes.Internal},
		"unknown encoding":      {encodeCall(1, "/test/Echo", nil, "grpc-encoding", "snappy"), codes.Unimplemented},
		"malformed timeout":     {encodeCall(1, "/test/Echo", nil, "grpc-timeout", "1x"), codes.Internal},
		"expired timeout":       {encodeCall(1, "/test/Echo", nil, "grpc-timeout", "0n"), codes.DeadlineExceeded},
		"timeout on the server": {encodeHeadersFrame(1, "/test/Echo", "grpc-timeout", "1m"), codes.DeadlineExceeded},
		"malformed base64":      {encodeCall(1, "/test/Echo", nil, "key-bin", "!"), codes.Internal},
		"upper-case name":       {encodeCall(1, "/test/Echo", nil, "Key", "value"), codes.Internal},
		"other content type":    {encodeCall(1, "/test/Echo", nil, "content-type", "text/plain"), codes.InvalidArgument},
		"malformed path":        {encodeCall(1, "Echo", nil), codes.Unimplemented},
		"oversized header list": {slices.Concat(encodeFrame(h2.FrameHeaders, 0, 1, largeBlock[:16000]),
			encodeFrame(h2.FrameContinuation, h2.FlagHeadersEndHeaders, 1, largeBlock[16000:])), codes.ResourceExhausted},
	} {
		t.Run(name, func(t *testing.T) {
			peer := server.dialRaw(t)
			peer.writeFrames(testCase.input)
			peer.requireStatus(testCase.expected)
			peer.writeFrames(encodeCall(3, "/test/Echo", nil))
			peer.requireStatus(codes.OK)
		})
	}
}

func TestMalformedRequestIsNotExecuted(t *testing.T) {
	server := startTestServer(t, listener.Options{})
	const method, scheme, path, contentType = ":method|POST|", ":scheme|http|", ":path|/test/Generate|", "content-type|application/grpc|"
	const valid = method + scheme + path + contentType
	sendCall := func(peer *rawPeer, streamID uint32, fields string) {
		block := EncodeStatelessHeaders(strings.Split(strings.TrimSuffix(fields, "|"), "|")...)
		peer.writeFrames(encodeFrame(h2.FrameHeaders, h2.FlagHeadersEndHeaders, streamID, block), encodeLastDataFrame(streamID, encodeMessage(encodeSize(1))))
	}
	for _, fields := range []string{
		path + valid, method + valid, scheme + valid, ":authority|a|:authority|a|" + valid, valid + "host|a|host|b",
		":unknown|a|" + valid, ":status|200|" + valid, ":protocol|websocket|" + valid, method + scheme + contentType + path,
		scheme + path + contentType, method + path + contentType, method + scheme + contentType, method + ":scheme||" + path + contentType,
		valid + "connection|close", valid + "proxy-connection|close", valid + "keep-alive|1", valid + "transfer-encoding|chunked",
		valid + "upgrade|h2c", valid + "te|gzip", valid + "key| a", valid + "key|a\t", valid + "key|a\nb", valid + "a:b|c",
		valid + "content-length|8", valid + "content-length|10", valid + "content-length|+9", valid + "content-length|1|content-length|9",
	} {
		t.Run(fields, func(t *testing.T) {
			peer := server.dialRaw(t)
			server.replyCount.Store(0)
			sendCall(peer, 1, fields)
			peer.requireReset(h2.ErrCodeProtocol)
			sendCall(peer, 3, valid+"te|trailers|content-length|9")
			if peer.requireStatus(codes.OK); server.replyCount.Load() != 1 {
				t.Fatalf("%d calls were executed, expected only the valid one", server.replyCount.Load())
			}
		})
	}
}

func TestRequestMayBeSplitAndPadded(t *testing.T) {
	peer := startTestServer(t, listener.Options{}).dialRaw(t, h2.Setting{ID: h2.SettingHeaderTableSize, Val: 0})
	block, message := encodeRequestHeaders("/test/Echo"), encodeMessage([]byte("request"))
	input := slices.Concat(
		encodeFrame(h2.FrameHeaders, h2.FlagHeadersPadded|h2.FlagHeadersPriority, 1, slices.Concat([]byte{2, 0, 0, 0, 0, 0}, block[:5], []byte{0, 0})),
		encodeFrame(h2.FrameContinuation, h2.FlagHeadersEndHeaders, 1, block[5:]),
		encodeFrame(0x77, 0, 1, []byte("unknown frame type")),
	)
	for _, character := range message {
		input = append(input, encodeFrame(h2.FrameData, h2.FlagDataPadded, 1, []byte{1, character, 0})...)
	}
	for part := range slices.Chunk(append(input, encodeLastDataFrame(1, nil)...), 1) {
		peer.writeFrames(part)
	}
	requireBytes(t, readFrameOfType[*h2.DataFrame](peer).Data(), message)
	peer.requireStatus(codes.OK)
}

func TestServerObeysStreamWindow(t *testing.T) {
	peer := startTestServer(t, listener.Options{}).dialRaw(t, h2.Setting{ID: h2.SettingInitialWindowSize, Val: 3})
	message := encodeMessage([]byte("request"))
	peer.writeFrames(encodeCall(1, "/test/Echo", []byte("request")))
	requireBytes(t, readFrameOfType[*h2.DataFrame](peer).Data(), message[:3])
	// The window becomes -2 and then 2.
	_ = peer.framer.WriteSettings(h2.Setting{ID: h2.SettingInitialWindowSize, Val: 1})
	_ = peer.framer.WriteWindowUpdate(1, 4)
	requireBytes(t, readFrameOfType[*h2.DataFrame](peer).Data(), message[3:5])
	_ = peer.framer.WriteSettings(h2.Setting{ID: h2.SettingInitialWindowSize, Val: 100})
	requireBytes(t, readFrameOfType[*h2.DataFrame](peer).Data(), message[5:])
	peer.requireStatus(codes.OK)
}

func TestPausedStreamRejectsDataBeyondItsWindow(t *testing.T) {
	server := startTestServer(t, listener.Options{})
	peer := server.dialRaw(t)
	peer.writeFrames(encodeHeadersFrame(1, "/test/Stream"))
	receiver := receiveValue(t, server.streams)
	runAndFlush(func(flushQueue *FlushQueue) { receiver.stream.SetReceivePaused(flushQueue, true) })
	peer.writeFrames(bytes.Repeat(encodeFrame(h2.FrameData, 0, 1, encodeMessage(make([]byte, 16000))), ServerStreamWindowBytes/16000+1))
	peer.requireReset(h2.ErrCodeFlowControl)
	requireCode(t, receiveValue(t, receiver.closeErrors), codes.Internal)
}

func TestCanceledCallCountsUntilItsHandlerCompletes(t *testing.T) {
	server := startTestServer(t, listener.Options{ServerOptions: ServerOptions{MaxConcurrentStreams: 1}})
	peer := server.dialRaw(t)
	peer.writeFrames(encodeCall(1, "/test/Hold", nil), encodeResetFrame(1), encodeCall(3, "/test/Echo", nil))
	peer.requireReset(h2.ErrCodeRefusedStream)
	runAndFlush(func(flushQueue *FlushQueue) { receiveValue(t, server.heldCalls).Reply(flushQueue, nil) })
	peer.writeFrames(encodeCall(5, "/test/Echo", nil))
	peer.requireStatus(codes.OK)
}

func TestIncompleteRequestsAreBounded(t *testing.T) {
	server := startTestServer(t, listener.Options{ServerOptions: ServerOptions{MaxBufferedRequestBytes: 1 << 20}})
	startRequest := func(peer *rawPeer, streamID uint32) {
		peer.writeFrames(encodeHeadersFrame(streamID, "/test/Echo"), encodeFrame(h2.FrameData, 0, streamID, append([]byte{0}, encodeSize(524_000)...)))
	}
	first, second, third := server.dialRaw(t), server.dialRaw(t), server.dialRaw(t)
	startRequest(first, 1)
	startRequest(first, 3)
	first.requireStatus(codes.ResourceExhausted)
	startRequest(second, 1)
	second.waitForProcessing()
	startRequest(third, 1)
	third.requireStatus(codes.ResourceExhausted)
	third.writeFrames(encodeHeadersFrame(3, "/test/Echo"), encodeFrame(h2.FrameData, 0, 3, encodeMessage(make([]byte, 2000))), encodeLastDataFrame(3, nil))
	third.requireStatus(codes.OK)
}

func TestResponsesWithoutWindowAreBounded(t *testing.T) {
	server := startTestServer(t, listener.Options{ServerOptions: ServerOptions{OutputBudget: budget.New(200_000)}})
	peer := server.dialRaw(t, h2.Setting{ID: h2.SettingInitialWindowSize, Val: 0})
	peer.writeFrames(encodeCall(1, "/test/Generate", encodeSize(100_000)), encodeCall(3, "/test/Generate", encodeSize(100_000)))
	peer.requireStatus(codes.Unavailable)
}

func TestResponsesOfAllConnectionsAreBounded(t *testing.T) {
	const responseBytes = 2 * MaxDirectOutputBytes
	server := startTestServer(t, listener.Options{ServerOptions: ServerOptions{OutputBudget: budget.New(2 * responseBytes)}})
	var peer *rawPeer
	for range 3 {
		if peer != nil {
			peer.waitForProcessing()
		}
		peer = server.dialRaw(t, h2.Setting{ID: h2.SettingInitialWindowSize, Val: 0})
		peer.writeFrames(encodeCall(1, "/test/Generate", encodeSize(responseBytes)))
	}
	peer.requireStatus(codes.Unavailable)
	testutil.RequireNoError(t, receiveValue(t, startCall(server.dialNative(t, ClientOptions{}), NewMethod("/test/Generate"), encodeSize(100_000))).err)
}

func TestExhaustedOutputBudgetClosesStalledConnections(t *testing.T) {
	const responseBytes = 1 << 20
	outputBudget := budget.New(responseBytes)
	server := startTestServer(t, listener.Options{ServerOptions: ServerOptions{OutputBudget: outputBudget}})
	stalledPeer, idlePeer := server.dialRaw(t, h2.Setting{ID: h2.SettingInitialWindowSize, Val: 0}), server.dialRaw(t)
	stalledPeer.writeFrames(encodeHeadersFrame(1, "/test/Stream"))
	runAndFlush(func(flushQueue *FlushQueue) {
		receiveValue(t, server.streams).stream.Send(flushQueue, makePayload(responseBytes))
	})
	_, err := io.ReadAll(stalledPeer.socket)
	testutil.RequireNoError(t, err)
	testutil.WaitUntil(t, "the budget is released", func() bool { return outputBudget.GetReservedBytes() == 0 })
	idlePeer.writeFrames(encodeCall(1, "/test/Echo", nil))
	idlePeer.requireStatus(codes.OK)
}

func TestReservedOutputIsChargedFromFinishOn(t *testing.T) {
	const messageBytes = 1000
	outputBudget := budget.New(1 << 20)
	server := startTestServer(t, listener.Options{ServerOptions: ServerOptions{OutputBudget: outputBudget}})
	server.dialRaw(t, h2.Setting{ID: h2.SettingInitialWindowSize, Val: 0}).writeFrames(encodeHeadersFrame(1, "/test/Stream"))
	stream := receiveValue(t, server.streams).stream
	MarkOutputReserved(stream)
	runAndFlush(func(flushQueue *FlushQueue) { stream.Send(flushQueue, makePayload(messageBytes)) })
	bytesBeforeFinish := outputBudget.GetReservedBytes()
	runAndFlush(func(flushQueue *FlushQueue) { stream.Finish(flushQueue, nil) })
	if bytesAfterFinish := outputBudget.GetReservedBytes(); bytesBeforeFinish != 0 || bytesAfterFinish != MessageHeaderBytes+messageBytes {
		t.Fatalf("%d bytes are charged before Finish and %d after, expected 0 and %d", bytesBeforeFinish, bytesAfterFinish, MessageHeaderBytes+messageBytes)
	}
}

func TestServerStopsReadingFromClientThatDoesNotRead(t *testing.T) {
	const responseBytes = 100_000
	server := startTestServer(t, listener.Options{})
	peer := server.dialRaw(t, h2.Setting{ID: h2.SettingInitialWindowSize, Val: http2.MaxWindowBytes})
	_ = peer.framer.WriteWindowUpdate(0, http2.MaxWindowBytes-http2.DefaultWindowBytes)
	var callCount int64
	sendCall := func() {
		peer.writeFrames(encodeCall(uint32(2*callCount+1), "/test/Generate", encodeSize(responseBytes)))
		callCount++
	}
	for isPaused := false; !isPaused; {
		if sendCall(); callCount > 2000 {
			t.Fatalf("server still reads after %d unread responses", callCount)
		}
		testutil.WaitUntil(t, "the call is served or reading is paused", func() bool {
			isPaused, _ = server.server.GetRPCServer().InspectConnection()
			return isPaused || server.replyCount.Load() == callCount
		})
	}
	for range 200 {
		sendCall()
	}
	testutil.RequireNoError(t, receiveValue(t, startCall(server.dialNative(t, ClientOptions{}), NewMethod("/test/Echo"), nil)).err)
	if server.replyCount.Load() == callCount {
		t.Fatalf("all %d calls were served while the client did not read", callCount)
	}
	for range callCount {
		peer.requireStatus(codes.OK)
	}
}

func TestServerKeepaliveClosesSilentConnection(t *testing.T) {
	peer := startTestServer(t, listener.Options{ServerOptions: ServerOptions{KeepaliveInterval: time.Millisecond, KeepaliveTimeout: time.Second}}).dialRaw(t)
	for range 3 {
		_ = peer.framer.WritePing(true, readFrameOfType[*h2.PingFrame](peer).Data)
	}
	_, err := io.ReadAll(peer.socket)
	testutil.RequireNoError(t, err)
}

func TestBandwidthProbeAckIsHeldOnlyForSmallTransfers(t *testing.T) {
	server := startTestServer(t, listener.Options{})
	peer := server.dialRaw(t)
	probe := encodeFrame(h2.FramePing, 0, 0, []byte(BandwidthProbePayload))
	isHeld := func() (result bool) {
		_, result = server.server.GetRPCServer().InspectConnection()
		return result
	}
	peer.writeFrames(probe)
	testutil.WaitUntil(t, "the ACK is held", isHeld)
	peer.writeFrames(encodeCall(1, "/test/Generate", encodeSize(ProbeBulkBytes)))
	if peer.requireStatus(codes.OK); isHeld() {
		t.Fatal("the ACK is still held after a bulk response")
	}
	readFrameOfType[*h2.PingFrame](peer)

	peer.writeFrames(probe)
	requireBytes(t, readFrameOfType[*h2.PingFrame](peer).Data[:], []byte(BandwidthProbePayload))
}
