package rpc

import (
	"context"
	"encoding/json"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// JSONMethod is the path of a unary method whose messages are JSON in a BytesValue.
type JSONMethod[Request, Response any] string

// RegisterHandler adds the method to router. It runs like a generated handler.
func (m JSONMethod[Request, Response]) RegisterHandler(router *Router, handler func(context.Context, Request) (Response, error)) {
	RegisterMethod(router, string(m), func(ctx context.Context, message *wrapperspb.BytesValue) (*wrapperspb.BytesValue, error) {
		var request Request
		// An empty message, which earlier releases send to the version service, is the zero request.
		if err := json.Unmarshal(message.Value, &request); err != nil && len(message.Value) > 0 {
			return nil, status.Errorf(codes.InvalidArgument, "decode the request of %s: %v", m, err)
		}
		response, err := handler(ctx, request)
		if err != nil {
			return nil, err
		}
		encoded, err := json.Marshal(response)
		return wrapperspb.Bytes(encoded), err
	})
}

// SendRequest calls the method on conn.
func (m JSONMethod[Request, Response]) SendRequest(ctx context.Context, conn grpc.ClientConnInterface, request Request) (Response, error) {
	return m.invokeMethod(request, func(request, response *wrapperspb.BytesValue) error {
		return conn.Invoke(ctx, string(m), request, response)
	})
}

// ExchangeMessages calls the method through call, which takes and returns an encoded message.
func (m JSONMethod[Request, Response]) ExchangeMessages(request Request, call func([]byte) ([]byte, error)) (Response, error) {
	return m.invokeMethod(request, func(request, response *wrapperspb.BytesValue) error {
		message, err := MarshalMessage(request)
		if err == nil {
			message, err = call(message)
		}
		if err != nil {
			return err
		}
		return UnmarshalMessage(message, response)
	})
}

func (JSONMethod[Request, Response]) invokeMethod(request Request, invoke func(request, response *wrapperspb.BytesValue) error) (response Response, err error) {
	var message wrapperspb.BytesValue
	encoded, err := json.Marshal(request)
	if err == nil {
		err = invoke(wrapperspb.Bytes(encoded), &message)
	}
	if err == nil {
		err = json.Unmarshal(message.Value, &response)
	}
	return response, err
}
