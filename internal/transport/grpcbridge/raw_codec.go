package grpcbridge

import "quorate/internal/transport/rpc"

// RawCodec is a grpc-go codec that also passes encoded messages through as *[]byte.
type RawCodec struct{}

// Name implements encoding.Codec.
func (RawCodec) Name() string { return "proto" }

// Marshal implements encoding.Codec.
func (RawCodec) Marshal(message any) ([]byte, error) {
	return rpc.MarshalMessage(message)
}

// Unmarshal implements encoding.Codec.
func (RawCodec) Unmarshal(encoded []byte, message any) error {
	return rpc.UnmarshalMessage(encoded, message)
}
