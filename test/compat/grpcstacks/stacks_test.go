// Package grpcstacks runs clients of other gRPC implementations against the native transport.
package grpcstacks

import (
	"context"
	"crypto/tls"
	"encoding/pem"
	"fmt"
	"net"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/transport/listener"
	"quorate/internal/transport/reactor/reactortest"
	"quorate/internal/transport/rpc"
)

// echoReceiver returns each message. It counts the streams that are open.
type echoReceiver struct {
	stream          rpc.ServerStream
	openStreamCount *atomic.Int64
}

func (r echoReceiver) HandleMessage(flushQueue *rpc.FlushQueue, message []byte) {
	r.stream.Send(flushQueue, message)
}
func (r echoReceiver) HandleHalfClose(flushQueue *rpc.FlushQueue) { r.stream.Finish(flushQueue, nil) }
func (r echoReceiver) HandleWritable(*rpc.FlushQueue)             {}
func (r echoReceiver) HandleClose(*rpc.FlushQueue, error)         { r.openStreamCount.Add(-1) }

// startServer serves the methods that the scripts in testdata call, and returns its address.
func startServer(t *testing.T, tlsConfig *tls.Config) string {
	router := rpc.NewRouter()
	server := listener.NewServer(router, listener.Options{
		ServerOptions: rpc.ServerOptions{Pollers: reactortest.StartGroup(t), KeepaliveInterval: 100 * time.Millisecond},
		TLSConfig:     tlsConfig,
	})
	var openStreamCount atomic.Int64
	router.HandleUnary("/test/Echo", func(flushQueue *rpc.FlushQueue, call rpc.Call, request []byte) { call.Reply(flushQueue, request) })
	router.HandleUnary("/test/Fail", func(flushQueue *rpc.FlushQueue, call rpc.Call, request []byte) {
		call.Fail(flushQueue, status.Error(codes.NotFound, string(request)))
	})
	router.HandleUnary("/test/GetMetadata", func(flushQueue *rpc.FlushQueue, call rpc.Call, key []byte) {
		call.Reply(flushQueue, []byte(call.GetMetadata(string(key))))
	})
	router.HandleUnary("/test/CountStreams", func(flushQueue *rpc.FlushQueue, call rpc.Call, _ []byte) {
		call.Reply(flushQueue, strconv.AppendInt(nil, openStreamCount.Load(), 10))
	})
	router.HandleUnary("/test/Ignore", func(*rpc.FlushQueue, rpc.Call, []byte) {})
	router.HandleUnary("/test/ShutDown", func(flushQueue *rpc.FlushQueue, call rpc.Call, _ []byte) {
		go func() { _ = server.Shutdown(t.Context()) }()
		call.Reply(flushQueue, nil)
	})
	router.HandleStream("/test/Stream", func(_ *rpc.FlushQueue, stream rpc.ServerStream) rpc.Receiver {
		openStreamCount.Add(1)
		return echoReceiver{stream: stream, openStreamCount: &openStreamCount}
	})
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = server.Serve(socket) }()
	t.Cleanup(func() { _ = server.Shutdown(t.Context()) })
	return socket.Addr().String()
}

func TestOtherStacks(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	certificatePath := filepath.Join(t.TempDir(), "server.pem")
	if err := os.WriteFile(certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateSource.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	for script, interpreter := range map[string]string{"client.py": "/usr/bin/python3", "client.js": "node"} {
		for _, useTLS := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s,TLS=%t", script, useTLS), func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				command := exec.CommandContext(ctx, interpreter, filepath.Join("testdata", script))
				command.Env = append(os.Environ(), "NODE_PATH=../testdata/node/node_modules")
				if useTLS {
					command.Args = append(command.Args, startServer(t, &tls.Config{Certificates: certificateSource.TLS.Certificates}), certificatePath)
				} else {
					command.Args = append(command.Args, startServer(t, nil))
				}
				if output, err := command.CombinedOutput(); err != nil || string(output) != "passed\n" {
					t.Fatalf("%s: %v\n%s", script, err, output)
				}
			})
		}
	}
}
