package bench

import (
	"errors"
	"io"
	"net"
	"strings"
	"sync"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

// tamperer makes a correct server look faulty. Its functions may be nil, and never run concurrently.
type tamperer struct {
	// changeRequest may modify a request. It returns false to discard it.
	changeRequest func(request proto.Message) bool
	// changeResponse may modify a response. callID identifies the call.
	changeResponse func(callID int, response proto.Message)

	mutex     sync.Mutex
	callCount int
}

// startProxy returns the address of a gRPC proxy that passes all messages for upstreamAddress through f.
func (f *tamperer) startProxy(t *testing.T, upstreamAddress string) string {
	upstream, err := grpc.NewClient(upstreamAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, call grpc.ServerStream) error { return f.forwardCall(upstream, call) }))
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() {
		server.Stop()
		_ = upstream.Close()
	})
	return listener.Addr().String()
}

func newMessage(descriptor protoreflect.MessageDescriptor) proto.Message {
	messageType, err := protoregistry.GlobalTypes.FindMessageByName(descriptor.FullName())
	if err != nil {
		panic(err)
	}
	return messageType.New().Interface()
}

func (f *tamperer) forwardCall(upstream *grpc.ClientConn, call grpc.ServerStream) error {
	path, _ := grpc.MethodFromServerStream(call)
	descriptor, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(strings.ReplaceAll(path[1:], "/", ".")))
	if err != nil {
		return err
	}
	method := descriptor.(protoreflect.MethodDescriptor)
	forwarded, err := upstream.NewStream(call.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, path)
	if err != nil {
		return err
	}
	f.mutex.Lock()
	f.callCount++
	callID := f.callCount
	f.mutex.Unlock()

	go func() {
		defer func() { _ = forwarded.CloseSend() }()
		for request := newMessage(method.Input()); call.RecvMsg(request) == nil; request = newMessage(method.Input()) {
			f.mutex.Lock()
			shouldForward := f.changeRequest == nil || f.changeRequest(request)
			f.mutex.Unlock()
			if shouldForward && forwarded.SendMsg(request) != nil {
				return
			}
		}
	}()
	for {
		response := newMessage(method.Output())
		if err := forwarded.RecvMsg(response); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if f.changeResponse != nil {
			f.mutex.Lock()
			f.changeResponse(callID, response)
			f.mutex.Unlock()
		}
		if err := call.SendMsg(response); err != nil {
			return err
		}
	}
}

// tamperRequests changes the requests of one type.
func tamperRequests[Request proto.Message](change func(Request)) *tamperer {
	return &tamperer{changeRequest: func(message proto.Message) bool {
		if request, isMatch := message.(Request); isMatch {
			change(request)
		}
		return true
	}}
}

// tamperResponses changes the responses of one type.
func tamperResponses[Response proto.Message](change func(callID int, response Response)) *tamperer {
	return &tamperer{changeResponse: func(callID int, message proto.Message) {
		if response, isMatch := message.(Response); isMatch {
			change(callID, response)
		}
	}}
}
