package rpc_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quorate/internal/testutil"
	"quorate/internal/transport/grpcbridge"
	"quorate/internal/transport/listener"
	. "quorate/internal/transport/rpc"
)

var (
	bidirectionalStream = &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}
	// boundarySizes surround the frame size, the initial windows and the output limits.
	boundarySizes = []int{0, 1, 16378, 16379, 16380, 65529, 65530, 65531, 256 << 10, 1 << 20, 3 << 20}
)

type invokeFunc func(ctx context.Context, method string, request []byte, metadataPairs ...string) ([]byte, error)

// forEachClient runs test with the native client and with grpc-go's.
func forEachClient(t *testing.T, server *testServer, test func(t *testing.T, invoke invokeFunc)) {
	t.Run("native", func(t *testing.T) {
		conn := server.dialNative(t, ClientOptions{})
		test(t, func(_ context.Context, method string, request []byte, metadataPairs ...string) ([]byte, error) {
			result := <-startCall(conn, NewMethod(method, metadataPairs...).WithTimeout(testTimeout), request)
			return result.response, result.err
		})
	})
	t.Run("grpc-go", func(t *testing.T) { test(t, adaptClientConn(server.dialGRPCGo(t))) })
}

func adaptClientConn(conn grpc.ClientConnInterface, options ...grpc.CallOption) invokeFunc {
	return func(ctx context.Context, method string, request []byte, metadataPairs ...string) (response []byte, err error) {
		err = conn.Invoke(metadata.AppendToOutgoingContext(ctx, metadataPairs...), method, &request, &response, options...)
		return response, err
	}
}

func checkUnaryOutcomes(t *testing.T, invoke invokeFunc) {
	ctx := newTestContext(t)
	for _, size := range boundarySizes {
		response, err := invoke(ctx, "/test/Echo", makePayload(size))
		testutil.RequireNoError(t, err)
		requireBytes(t, response, makePayload(size))
	}
	longValue := strings.Repeat("~", 20000)
	response, err := invoke(ctx, "/test/Metadata", nil, "token", "a", "key-bin", "\x00\xff", "token", "b", "long", longValue)
	testutil.RequireNoError(t, err)
	requireBytes(t, response, []byte(`key-bin="\x00\xff",long="`+longValue+`",token="a",token="b"`))

	for _, testCase := range []struct {
		method, request string
		expected        error
	}{
		{"/test/Fail", "", status.Error(codes.NotFound, "")},
		{"/test/Fail", "100% é\n+", status.Error(codes.NotFound, "100% é\n+")},
		{"/test/Fail", longValue, status.Error(codes.NotFound, longValue)},
		{"/test/FailWithDetails", "text", makeDetailedError("text")},
		{"/test/Absent", "", status.Error(codes.Unimplemented, "unknown method Absent for service test")},
		{"/absent/Echo", "", status.Error(codes.Unimplemented, "unknown service absent")},
	} {
		_, err := invoke(ctx, testCase.method, []byte(testCase.request))
		if !proto.Equal(status.Convert(err).Proto(), status.Convert(testCase.expected).Proto()) {
			t.Errorf("%s returned %.200v, expected %.200v", testCase.method, err, testCase.expected)
		}
	}
}

func TestUnaryOutcomesAgreeWithGRPCGo(t *testing.T) {
	forEachServer(t, listener.Options{}, func(t *testing.T, server *testServer) { forEachClient(t, server, checkUnaryOutcomes) })
	t.Run("local", func(t *testing.T) {
		checkUnaryOutcomes(t, adaptClientConn(grpcbridge.NewLocalConn(newTestService().router)))
	})
}

func TestOversizedRequestAgreesWithGRPCGo(t *testing.T) {
	forEachServer(t, listener.Options{ServerOptions: ServerOptions{MaxMessageBytes: 1000}}, func(t *testing.T, server *testServer) {
		forEachClient(t, server, func(t *testing.T, invoke invokeFunc) {
			for _, size := range []int{1001, 2 << 20} {
				_, err := invoke(newTestContext(t), "/test/Echo", make([]byte, size))
				if expected := status.Errorf(codes.ResourceExhausted, "grpc: received message larger than max (%d vs. 1000)", size); !errors.Is(err, expected) {
					t.Errorf("error is %v, expected %v", err, expected)
				}
			}
			_, err := invoke(newTestContext(t), "/test/Echo", make([]byte, 1000))
			testutil.RequireNoError(t, err)
		})
	})
}

func TestGzipAgreesWithGRPCGo(t *testing.T) {
	forEachServer(t, listener.Options{ServerOptions: ServerOptions{MaxMessageBytes: 1 << 20}}, func(t *testing.T, server *testServer) {
		invoke := adaptClientConn(server.dialGRPCGo(t), grpc.UseCompressor("gzip"))
		for _, size := range []int{0, 100, 1 << 19} {
			response, err := invoke(newTestContext(t), "/test/Echo", makePayload(size))
			testutil.RequireNoError(t, err)
			requireBytes(t, response, makePayload(size))
		}
		_, err := invoke(newTestContext(t), "/test/Echo", make([]byte, 1<<20+1))
		if expected := status.Error(codes.ResourceExhausted, "grpc: received message after decompression larger than max 1048576"); !errors.Is(err, expected) {
			t.Errorf("error is %v, expected %v", err, expected)
		}
	})
}

func TestConcurrentCallsKeepTheirResponses(t *testing.T) {
	forEachServer(t, listener.Options{}, func(t *testing.T, server *testServer) {
		forEachClient(t, server, func(t *testing.T, invoke invokeFunc) {
			group, ctx := errgroup.WithContext(newTestContext(t))
			for seed := range uint64(24) {
				group.Go(func() error {
					random := rand.New(rand.NewPCG(seed, 0))
					for range 30 {
						request := makePayload(random.IntN(1 << random.IntN(20)))
						method := []string{"/test/Echo", "/test/AsyncEcho"}[random.IntN(2)]
						if response, err := invoke(ctx, method, request, "unique", fmt.Sprint(random.IntN(500))); err != nil || !bytes.Equal(response, request) {
							return fmt.Errorf("seed %d: %d bytes returned %d bytes: %w", seed, len(request), len(response), err)
						}
					}
					return nil
				})
			}
			testutil.RequireNoError(t, group.Wait())
		})
	})
}

func checkEchoStream(t *testing.T, conn grpc.ClientConnInterface) {
	stream, err := conn.NewStream(newTestContext(t), bidirectionalStream, "/test/Stream")
	testutil.RequireNoError(t, err)
	var response []byte
	for _, size := range boundarySizes {
		request := makePayload(size)
		testutil.RequireNoError(t, stream.SendMsg(&request))
		testutil.RequireNoError(t, stream.RecvMsg(&response))
		requireBytes(t, response, request)
	}
	testutil.RequireNoError(t, stream.CloseSend())
	if err := stream.RecvMsg(&response); !errors.Is(err, io.EOF) {
		t.Fatalf("stream ended with %v, expected io.EOF", err)
	}
}

func TestStreamsAgreeWithGRPCGo(t *testing.T) {
	forEachServer(t, listener.Options{}, func(t *testing.T, server *testServer) {
		checkEchoStream(t, server.dialGRPCGo(t))
		testutil.RequireNoError(t, receiveValue(t, receiveValue(t, server.streams).closeErrors))

		stream, responses := openTestStream(server.dialNative(t, ClientOptions{StreamWindowBytes: 1}), NewMethod("/test/Stream"))
		runAndFlush(func(flushQueue *FlushQueue) {
			for _, size := range boundarySizes {
				stream.Send(flushQueue, makePayload(size))
			}
			stream.CloseSend(flushQueue)
		})
		for _, size := range boundarySizes {
			response, err := responses.PopMessage(newTestContext(t))
			testutil.RequireNoError(t, err)
			requireBytes(t, response, makePayload(size))
		}
		if _, err := responses.PopMessage(newTestContext(t)); !errors.Is(err, io.EOF) {
			t.Fatalf("stream ended with %v, expected io.EOF", err)
		}
	})
	t.Run("local", func(t *testing.T) { checkEchoStream(t, grpcbridge.NewLocalConn(newTestService().router)) })
}

func TestWritableNotificationsDeliverEveryMessageInOrder(t *testing.T) {
	const streamCount, messageCount = 4, 4000
	forEachServer(t, listener.Options{}, func(t *testing.T, server *testServer) {
		nativeConn, grpcGoConn := server.dialNative(t, ClientOptions{}), server.dialGRPCGo(t)
		group, ctx := errgroup.WithContext(newTestContext(t))
		checkMessages := func(receiveMessage func() ([]byte, error)) error {
			for index := range messageCount {
				if message, err := receiveMessage(); err != nil || !bytes.HasPrefix(message, encodeSize(index)) {
					return fmt.Errorf("message %d is %.4x: %w", index, message, err)
				}
			}
			if _, err := receiveMessage(); !errors.Is(err, io.EOF) {
				return fmt.Errorf("stream did not end with io.EOF: %w", err)
			}
			return nil
		}
		request := encodeSize(messageCount)
		for range streamCount {
			nativeStream, responses := openTestStream(nativeConn, NewMethod("/test/Flood"))
			runAndFlush(func(flushQueue *FlushQueue) { nativeStream.Send(flushQueue, request) })
			group.Go(func() error { return checkMessages(func() ([]byte, error) { return responses.PopMessage(ctx) }) })

			stream, err := grpcGoConn.NewStream(ctx, bidirectionalStream, "/test/Flood")
			testutil.RequireNoError(t, err)
			testutil.RequireNoError(t, stream.SendMsg(&request))
			group.Go(func() error {
				return checkMessages(func() (message []byte, err error) {
					err = stream.RecvMsg(&message)
					return message, err
				})
			})
		}
		testutil.RequireNoError(t, group.Wait())
	})
}
