package rpc

import (
	"context"
	"path"

	"google.golang.org/grpc"
)

// RegisterMethod adds a unary method that has protobuf messages but no generated service.
// It runs like a generated handler.
func RegisterMethod[Request, Response any](router *Router, method string, handler func(context.Context, *Request) (*Response, error)) {
	handleCall := func(_ any, ctx context.Context, decodeRequest func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		request := new(Request)
		if err := decodeRequest(request); err != nil {
			return nil, err
		}
		return handler(ctx, request)
	}
	router.RegisterService(&grpc.ServiceDesc{
		ServiceName: path.Dir(method)[1:],
		Methods:     []grpc.MethodDesc{{MethodName: path.Base(method), Handler: handleCall}},
	}, nil)
}
