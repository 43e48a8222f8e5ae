package rpc

import (
	"bytes"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// messageHeaderBytes is the size of the prefix of a gRPC message:
// a compression flag and a big-endian 32-bit length.
const messageHeaderBytes = 5

// marshalMessage encodes a proto.Message, or copies the bytes of a *[]byte.
func marshalMessage(message any) ([]byte, error) {
	switch typed := message.(type) {
	case *[]byte:
		return bytes.Clone(*typed), nil
	case proto.Message:
		encoded, err := proto.Marshal(typed)
		if err != nil {
			return nil, status.Errorf(codes.Internal, "grpc: error while marshaling: %v", err)
		}
		return encoded, nil
	}
	return nil, status.Errorf(codes.Internal, "rpc: message has type %T, expected proto.Message or *[]byte", message)
}

// unmarshalMessage decodes into a proto.Message, or copies into a *[]byte.
func unmarshalMessage(encoded []byte, message any) error {
	switch typed := message.(type) {
	case *[]byte:
		*typed = bytes.Clone(encoded)
		return nil
	case proto.Message:
		if err := proto.Unmarshal(encoded, typed); err != nil {
			return status.Errorf(codes.Internal, "grpc: error unmarshalling request: %v", err)
		}
		return nil
	}
	return status.Errorf(codes.Internal, "rpc: message has type %T, expected proto.Message or *[]byte", message)
}

// rawCodec is a grpc-go codec that also passes encoded messages through as *[]byte.
type rawCodec struct{}

func (rawCodec) Name() string { return "proto" }

func (rawCodec) Marshal(message any) ([]byte, error) { return marshalMessage(message) }

func (rawCodec) Unmarshal(encoded []byte, message any) error {
	return unmarshalMessage(encoded, message)
}
