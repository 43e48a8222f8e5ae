package cluster

import (
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"quorate/internal/testutil"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/grpcbridge"
)

// OpenExchange opens a batch stream with the handshake of a proxy. Its messages have the type *[]byte.
func OpenExchange(t *testing.T, conn *grpc.ClientConn) grpc.ClientStream {
	description := &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}
	ctx := metadata.AppendToOutgoingContext(testutil.NewContext(t), batchrpc.BuildHandshakeMetadata(0)...)
	codec := grpc.ForceCodec(grpcbridge.RawCodec{})
	return testutil.RequireResult(conn.NewStream(ctx, description, batchrpc.ExchangeMethod, codec))(t)
}
