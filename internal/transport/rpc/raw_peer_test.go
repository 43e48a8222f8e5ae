package rpc_test

import (
	"crypto/tls"
	"encoding/binary"
	"net"
	"runtime/debug"
	"slices"
	"strconv"
	"testing"
	"time"

	h2 "golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"

	"quorate/internal/testutil"
	"quorate/internal/transport/http2"
	. "quorate/internal/transport/rpc"
)

// rawPeer is a client that sends arbitrary frames to a test server. Its writes ignore
// errors, because the server may close the connection first; tests check what it reads.
type rawPeer struct {
	t      *testing.T
	socket net.Conn
	framer *h2.Framer
}

func isRaceBuild() bool {
	info, _ := debug.ReadBuildInfo()
	return slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

func dialSocket(t *testing.T, address string) net.Conn { return dialNetwork(t, "tcp", address) }

func dialNetwork(t *testing.T, network, address string) net.Conn {
	socket, err := net.Dial(network, address)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	testutil.RequireNoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
	return socket
}

func (s *testServer) dialRaw(t *testing.T, settings ...h2.Setting) *rawPeer {
	socket := dialSocket(t, s.address)
	if s.clientTLS != nil {
		config := s.clientTLS.Clone()
		config.NextProtos, config.ServerName = []string{h2.NextProtoTLS}, "127.0.0.1"
		socket = tls.Client(socket, config)
	}
	return newRawPeer(t, socket, settings...)
}

func newRawPeer(t *testing.T, socket net.Conn, settings ...h2.Setting) *rawPeer {
	peer := &rawPeer{t: t, socket: socket, framer: h2.NewFramer(socket, socket)}
	peer.framer.AllowIllegalWrites = true
	peer.framer.ReadMetaHeaders = hpack.NewDecoder(http2.HeaderTableBytes, nil)
	_, _ = socket.Write([]byte(h2.ClientPreface))
	_ = peer.framer.WriteSettings(settings...)
	return peer
}

func encodeRequestHeaders(path string, extraPairs ...string) []byte {
	return EncodeStatelessHeaders(append([]string{":method", "POST", ":scheme", "http", ":path", path, "content-type", GRPCContentType}, extraPairs...)...)
}

func encodeMessage(body []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(body))), body...)
}

func encodeFrame(kind h2.FrameType, flags h2.Flags, streamID uint32, payload []byte) []byte {
	header := append(binary.BigEndian.AppendUint32(nil, uint32(len(payload))<<8|uint32(kind)), byte(flags))
	return append(binary.BigEndian.AppendUint32(header, streamID), payload...)
}

func encodeHeadersFrame(streamID uint32, path string, extraPairs ...string) []byte {
	return encodeFrame(h2.FrameHeaders, h2.FlagHeadersEndHeaders, streamID, encodeRequestHeaders(path, extraPairs...))
}

func encodeLastDataFrame(streamID uint32, data []byte) []byte {
	return encodeFrame(h2.FrameData, h2.FlagDataEndStream, streamID, data)
}

func encodeCall(streamID uint32, path string, request []byte, extraPairs ...string) []byte {
	return slices.Concat(encodeHeadersFrame(streamID, path, extraPairs...), encodeLastDataFrame(streamID, encodeMessage(request)))
}

func encodeResetFrame(streamID uint32) []byte {
	return encodeFrame(h2.FrameRSTStream, 0, streamID, encodeSize(int(h2.ErrCodeCancel)))
}

func (p *rawPeer) writeFrames(frames ...[]byte) { _, _ = p.socket.Write(slices.Concat(frames...)) }

// readFrameOfType discards frames until one has type Frame.
func readFrameOfType[Frame h2.Frame](p *rawPeer) Frame {
	p.t.Helper()
	for {
		received, err := p.framer.ReadFrame()
		testutil.RequireNoError(p.t, err)
		if typed, isMatch := received.(Frame); isMatch {
			return typed
		}
	}
}

// readStatus returns the code of the next trailers.
func (p *rawPeer) readStatus() codes.Code {
	p.t.Helper()
	for {
		for _, field := range readFrameOfType[*h2.MetaHeadersFrame](p).Fields {
			if field.Name == "grpc-status" {
				code, err := strconv.Atoi(field.Value)
				testutil.RequireNoError(p.t, err)
				return codes.Code(code)
			}
		}
	}
}

func (p *rawPeer) requireStatus(expected codes.Code) {
	p.t.Helper()
	if code := p.readStatus(); code != expected {
		p.t.Fatalf("status is %v, expected %v", code, expected)
	}
}

func (p *rawPeer) requireReset(expected h2.ErrCode) {
	p.t.Helper()
	if code := readFrameOfType[*h2.RSTStreamFrame](p).ErrCode; code != expected {
		p.t.Fatalf("RST_STREAM has code %v, expected %v", code, expected)
	}
}

// waitForProcessing returns when the server has handled all earlier frames. It discards the responses.
func (p *rawPeer) waitForProcessing() {
	p.t.Helper()
	_ = p.framer.WritePing(false, [8]byte{1})
	readFrameOfType[*h2.PingFrame](p)
}
