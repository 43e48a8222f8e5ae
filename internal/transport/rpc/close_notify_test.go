package rpc_test

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"testing"

	h2 "golang.org/x/net/http2"

	"quorate/internal/testutil"
	"quorate/internal/transport/listener"
)

// truncationDetector replaces the end of the TCP stream by an error, because crypto/tls reports it like a close_notify.
type truncationDetector struct{ net.Conn }

func (d truncationDetector) Read(buffer []byte) (int, error) {
	byteCount, err := d.Conn.Read(buffer)
	if errors.Is(err, io.EOF) {
		err = errors.New("the TCP stream ended without close_notify")
	}
	return byteCount, err
}

func TestServerSendsCloseNotify(t *testing.T) {
	for name, causeClose := range map[string]func(*testServer, *rawPeer){
		"shutdown":       func(server *testServer, _ *rawPeer) { go server.server.Drain(testTimeout) },
		"protocol error": func(_ *testServer, peer *rawPeer) { _ = peer.framer.WriteData(2, false, nil) },
		"client's close": func(_ *testServer, peer *rawPeer) { _ = peer.socket.(*tls.Conn).CloseWrite() },
	} {
		t.Run(name, func(t *testing.T) {
			serverTLS, _ := getTestTLSConfigs()
			server := startTestServer(t, listener.Options{TLSConfig: serverTLS})
			config := server.clientTLS.Clone()
			config.NextProtos, config.ServerName = []string{h2.NextProtoTLS}, "127.0.0.1"
			peer := newRawPeer(t, tls.Client(truncationDetector{dialSocket(t, server.address)}, config))
			testutil.RequireResult(peer.framer.ReadFrame())(t)
			causeClose(server, peer)
			for {
				frame, err := peer.framer.ReadFrame()
				if errors.Is(err, io.EOF) {
					return
				}
				testutil.RequireNoError(t, err)
				if ping, isPing := frame.(*h2.PingFrame); isPing {
					_ = peer.framer.WritePing(true, ping.Data)
				}
			}
		})
	}
}
