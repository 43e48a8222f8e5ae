package rpc

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"quorate/internal/testutil"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"golang.org/x/sys/unix"
)

// newSocketPair returns the two ends of a Unix stream socket.
func newSocketPair(t *testing.T) (sockets [2]net.Conn) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	testutil.RequireNoError(t, err)
	for index, descriptor := range descriptors {
		file := os.NewFile(uintptr(descriptor), "socket")
		sockets[index], err = net.FileConn(file)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, file.Close())
	}
	return sockets
}

// feedConnection parses input in chunks, closes c, and checks that c wrote only valid frames.
func feedConnection(t *testing.T, c *connection, remote net.Conn, input []byte, chunkBytes uint8) {
	outputs := make(chan []byte)
	go func() {
		output, _ := io.ReadAll(remote)
		_ = remote.Close()
		outputs <- output
	}()
	var batch Batch
	c.poller.Poll(&batch, 0)
	var err error
	for chunk := range slices.Chunk(slices.Concat(encodeFrame(http2.FrameSettings, 0, 0, nil), input), int(chunkBytes)+1) {
		if err = c.parseInput(&batch, slices.Concat(c.partialFrame.getBytes(), chunk)); err != nil {
			break
		}
		c.poller.handleNotifications(&batch)
		batch.Flush()
	}
	c.closeConnection(&batch, err)
	c.poller.handleNotifications(&batch)
	batch.Flush()
	if c.streams.count != 0 || c.pendingUnaryBytes != 0 || c.abandonedCallCount != 0 || c.bufferedInputBytes.Load() != 0 {
		t.Fatalf("closed connection has %d streams, %d pending bytes, %d abandoned calls and %d input bytes",
			c.streams.count, c.pendingUnaryBytes, c.abandonedCallCount, c.bufferedInputBytes.Load())
	}
	framer := http2.NewFramer(nil, bytes.NewReader(bytes.TrimPrefix(<-outputs, []byte(http2.ClientPreface))))
	framer.ReadMetaHeaders = hpack.NewDecoder(headerTableBytes, nil)
	for err = nil; err == nil; {
		_, err = framer.ReadFrame()
	}
	if err != io.EOF && err != io.ErrUnexpectedEOF { //nolint:errorlint // The framer does not wrap them.
		t.Fatalf("connection wrote an invalid frame: %v", err)
	}
}

func newFuzzPoller(f *testing.F) *Poller {
	poller, err := NewPoller()
	testutil.RequireNoError(f, err)
	f.Cleanup(poller.Close)
	return poller
}

func FuzzServerInput(f *testing.F) {
	for _, testCase := range listConnectionErrorCases() {
		f.Add(testCase.input[:min(len(testCase.input), 400)], uint8(255))
	}
	f.Add(slices.Concat(encodeCall(1, "/test/Echo", []byte("a"), "grpc-timeout", "1S"), encodeCall(3, "/test/Stream", []byte("b"), "grpc-encoding", "gzip"),
		encodeFrame(http2.FrameSettings, 0, 0, []byte{0, 4, 0, 0, 0, 2}), encodeCall(5, "/test/Echo", []byte("c")),
		encodeFrame(http2.FrameWindowUpdate, 0, 5, encodeSize(2)), encodeCall(7, "/test/Fail", []byte("%"), "key-bin", "AA")), uint8(6))
	service, poller := newTestService(), newFuzzPoller(f)
	for _, method := range []string{"/test/AsyncEcho", "/test/Generate", "/test/Hold", "/test/Flood"} {
		delete(service.router.routes, method)
	}
	f.Fuzz(func(t *testing.T, input []byte, chunkBytes uint8) {
		sockets := newSocketPair(t)
		backend := newNativeBackend(service.router, ServerOptions{MaxMessageBytes: 1 << 16, MaxConcurrentStreams: 4}.applyDefaults())
		c, err := backend.newConnection(&handshakenSocket{socket: sockets[0], prefix: []byte(http2.ClientPreface)}, poller)
		testutil.RequireNoError(t, err)
		backend.waitGroup.Add(1)
		poller.notifyConnection(&c.connection)
		feedConnection(t, &c.connection, sockets[1], input, chunkBytes)
		for len(service.streams) > 0 {
			if receiver := <-service.streams; len(receiver.closeErrors) != 1 {
				t.Fatal("a stream did not receive HandleClose")
			}
		}
	})
}

func FuzzClientInput(f *testing.F) {
	for _, streamID := range []uint32{1, 3} {
		headers := encodeFrame(http2.FrameHeaders, http2.FlagHeadersEndHeaders, streamID, responseHeaderBlock)
		data := encodeFrame(http2.FrameData, 0, streamID, encodeMessage([]byte("response")))
		for _, trailers := range [][]byte{successTrailerBlock, encodeTrailers(convertToStatus(makeDetailedError("%")))} {
			f.Add(slices.Concat(headers, data, encodeFrame(http2.FrameHeaders, http2.FlagHeadersEndHeaders|http2.FlagHeadersEndStream, streamID, trailers)), uint8(9))
		}
		f.Add(slices.Concat(headers, data, data, encodeResetFrame(streamID), encodeFrame(http2.FrameGoAway, 0, 0, make([]byte, 8))), uint8(255))
	}
	poller := newFuzzPoller(f)
	f.Fuzz(func(t *testing.T, input []byte, chunkBytes uint8) {
		sockets := newSocketPair(t)
		conn, err := newClientConn(t.Context(), sockets[0], "localhost", ClientOptions{Poller: poller, MaxMessageBytes: 1 << 16})
		testutil.RequireNoError(t, err)
		completionCount := 0
		// A second HandleClose panics, because it closes done again.
		receiver := &waitingReceiver{done: make(chan struct{})}
		runBatch(func(batch *Batch) {
			conn.Call(batch, NewMethod("/test/Echo"), make([]byte, defaultWindowBytes), responseHandlerFunc(func(*Batch, []byte, error) { completionCount++ }))
			conn.OpenStream(batch, NewMethod("/test/Stream"), receiver)
		})
		feedConnection(t, &conn.connection.connection, sockets[1], input, chunkBytes)
		if receiveValue(t, receiver.done); completionCount != 1 {
			t.Fatalf("call completed %d times, expected 1", completionCount)
		}
	})
}

// compareHeaderDecoders decodes consecutive blocks with headerDecoder and with hpack.Decoder.
func compareHeaderDecoders(t *testing.T, blocks ...[]byte) {
	decoder, reference := headerDecoder{capacityBytes: headerTableBytes}, hpack.NewDecoder(headerTableBytes, nil)
	var list headerList
	for _, block := range blocks {
		expectedFields, expectedErr := reference.DecodeFull(block)
		err := decoder.decodeBlock(block, &list)
		// hpack.Decoder allows a table size update after a field if its table is empty,
		// and rejects a second update at the start if it is not. RFC 7541 has the opposite rules.
		if list.sizeBytes > maxHeaderListBytes || ((err == nil) != (expectedErr == nil) && slices.ContainsFunc(block, func(value byte) bool { return value&0xe0 == 0x20 })) {
			return
		}
		if (err == nil) != (expectedErr == nil) {
			t.Fatalf("block %x: error is %v, expected %v", block, err, expectedErr)
		} else if err != nil {
			return
		}
		isEqual := slices.EqualFunc(list.entries, expectedFields, func(entry headerEntry, expected hpack.HeaderField) bool {
			if expected.Name == timeoutField.name {
				return entry == headerEntry{timeoutField, parseTimeout([]byte(expected.Value)), int(expected.Size())}
			}
			return *entry.field == *newHeaderField(expected.Name, expected.Value) && entry.sizeBytes == int(expected.Size())
		})
		if !isEqual {
			t.Fatalf("block %x: entries differ from %v", block, expectedFields)
		}
	}
}

func FuzzHeaderDecoder(f *testing.F) {
	var encoder requestEncoder
	encoder.initializeEncoder("http", "localhost")
	method := NewMethod("/test/Echo", "key-bin", "value").WithTimeout(time.Second)
	f.Add(bytes.Clone(encoder.encodeHeaders(method)), bytes.Clone(encoder.encodeHeaders(method)))
	f.Add(encodeRequestHeaders("/test/Echo"), []byte{0x3f, 0x20, 0x40, 1, 'a', 1, 'b', 0xbe})
	f.Fuzz(func(t *testing.T, firstBlock, secondBlock []byte) { compareHeaderDecoders(t, firstBlock, secondBlock) })
}

func TestHeaderDecoderAgreesThroughEvictions(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var encoder requestEncoder
	encoder.initializeEncoder("http", "localhost")
	var blocks [][]byte
	for range 3000 {
		value := strings.Repeat(strconv.Itoa(random.IntN(20)), 1<<random.IntN(13))
		blocks = append(blocks, bytes.Clone(encoder.encodeHeaders(NewMethod("/test/Echo", "key", value).WithTimeout(time.Duration(random.IntN(100))))))
	}
	compareHeaderDecoders(t, blocks...)
}

func FuzzHeaderValues(f *testing.F) {
	f.Add("99999999H", int64(time.Hour+1))
	f.Add(" 100% é\n", int64(1))
	f.Fuzz(func(t *testing.T, text string, nanoseconds int64) {
		if parsed := parseTimeout([]byte(text)); parsed < -1 || parsed > maxTimeout {
			t.Fatalf("timeout %q is parsed as %v", text, parsed)
		}
		timeout := time.Duration(uint64(nanoseconds) % uint64(maxTimeout))
		if parsed := parseTimeout([]byte(formatTimeout(timeout))); parsed < timeout || parsed > timeout+timeout/1e5 {
			t.Fatalf("timeout %v is formatted and parsed as %v", timeout, parsed)
		}
		encoded := encodeStatusMessage(text)
		if newHeaderField("grpc-message", encoded).isMalformed || decodeStatusMessage(encoded) != strings.ToValidUTF8(text, "\uFFFD") {
			t.Fatalf("message %q is encoded as %q", text, encoded)
		}
	})
}
