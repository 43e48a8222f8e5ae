package rpc_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	testpb "google.golang.org/grpc/interop/grpc_testing"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"quorate/internal/testutil"
	"quorate/internal/transport/grpcbridge"
	"quorate/internal/transport/listener"
	. "quorate/internal/transport/rpc"
)

// generatedService implements part of gRPC's interoperability service.
type generatedService struct {
	testpb.UnimplementedTestServiceServer
	contexts chan context.Context
}

func (s *generatedService) UnaryCall(ctx context.Context, _ *testpb.SimpleRequest) (*testpb.SimpleResponse, error) {
	_, hasDeadline := ctx.Deadline()
	_, hasPeer := peer.FromContext(ctx)
	info := GetCallInfo(ctx)
	description := fmt.Sprintln(metadata.ValueFromIncomingContext(ctx, "token"), info.GetMetadata("token"), hasDeadline, hasPeer, info.GetTLSState() != nil)
	return &testpb.SimpleResponse{Username: description}, nil
}

func (s *generatedService) EmptyCall(ctx context.Context, _ *testpb.Empty) (*testpb.Empty, error) {
	s.contexts <- ctx
	<-ctx.Done()
	return nil, ctx.Err()
}

func (s *generatedService) FullDuplexCall(stream testpb.TestService_FullDuplexCallServer) error {
	for {
		request, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return makeDetailedError("end")
		} else if err != nil {
			return err
		}
		if err := stream.Send(&testpb.StreamingOutputCallResponse{Payload: request.GetPayload()}); err != nil {
			return err
		}
	}
}

func checkGeneratedService(t *testing.T, service *generatedService, conn grpc.ClientConnInterface) {
	client, ctx := testpb.NewTestServiceClient(conn), newTestContext(t)
	response, err := client.UnaryCall(metadata.AppendToOutgoingContext(ctx, "token", "a"), &testpb.SimpleRequest{})
	testutil.RequireNoError(t, err)
	requireBytes(t, []byte(response.GetUsername()), []byte("[a] a true true false\n"))

	callCtx, cancel := context.WithCancel(ctx)
	callErrors := make(chan error, 1)
	go func() {
		_, err := client.EmptyCall(callCtx, &testpb.Empty{})
		callErrors <- err
	}()
	handlerCtx := receiveValue(t, service.contexts)
	cancel()
	receiveValue(t, handlerCtx.Done())
	requireCode(t, receiveValue(t, callErrors), codes.Canceled)

	// The messages exceed all queues and windows, so both directions pause and resume.
	const messageCount = 100
	payload := makePayload(100_000)
	stream, err := client.FullDuplexCall(ctx)
	testutil.RequireNoError(t, err)
	go func() {
		for range messageCount {
			_ = stream.Send(&testpb.StreamingOutputCallRequest{Payload: &testpb.Payload{Body: payload}})
		}
		_ = stream.CloseSend()
	}()
	for range messageCount {
		response, err := stream.Recv()
		testutil.RequireNoError(t, err)
		requireBytes(t, response.GetPayload().GetBody(), payload)
	}
	if _, err := stream.Recv(); !errors.Is(err, makeDetailedError("end")) {
		t.Fatalf("stream ended with %v, expected the handler's error", err)
	}
}

func TestGeneratedServiceRunsOnEveryTransport(t *testing.T) {
	service, generated := newTestService(), &generatedService{contexts: make(chan context.Context, 1)}
	testpb.RegisterTestServiceServer(service.router, generated)
	t.Run("local", func(t *testing.T) { checkGeneratedService(t, generated, grpcbridge.NewLocalConn(service.router)) })
	t.Run("native", func(t *testing.T) {
		socket := testutil.RequireResult(net.Listen("tcp", "127.0.0.1:0"))(t)
		checkGeneratedService(t, generated, serveTestService(t, service, socket, listener.Options{}).dialGRPCGo(t))
	})
	t.Run("grpc-go", func(t *testing.T) {
		checkGeneratedService(t, generated, serveWithGRPCGo(t, service, listener.Options{}).dialGRPCGo(t))
	})
}

func TestLocalConnPassesCallInfo(t *testing.T) {
	router := NewRouter()
	testpb.RegisterTestServiceServer(router, &generatedService{})
	ctx := WithCallInfo(context.Background(), NewCallInfo(metadata.Pairs("token", "caller"), &tls.ConnectionState{}))
	response, err := testpb.NewTestServiceClient(grpcbridge.NewLocalConn(router)).UnaryCall(ctx, &testpb.SimpleRequest{})
	testutil.RequireNoError(t, err)
	requireBytes(t, []byte(response.GetUsername()), []byte("[caller] caller false true true\n"))
}

func TestRawHandlerPrecedesGeneratedAndUnknownHandlers(t *testing.T) {
	router := NewRouter()
	router.HandleUnary(testpb.TestService_UnaryCall_FullMethodName, func(flushQueue *FlushQueue, call Call, _ []byte) { call.Reply(flushQueue, []byte("raw")) })
	testpb.RegisterTestServiceServer(router, &generatedService{})
	router.HandleUnknown(func(string) StreamHandler {
		return func(_ *FlushQueue, stream ServerStream) Receiver {
			return &echoReceiver{stream: stream, closeErrors: make(chan error, 1)}
		}
	})
	invoke := adaptClientConn(grpcbridge.NewLocalConn(router))
	for method, expected := range map[string]string{testpb.TestService_UnaryCall_FullMethodName: "raw", "/other/Method": "request"} {
		response, err := invoke(newTestContext(t), method, []byte("request"))
		testutil.RequireNoError(t, err)
		requireBytes(t, response, []byte(expected))
	}
}
