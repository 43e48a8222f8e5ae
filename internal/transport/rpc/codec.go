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

// MarshalMessage encodes a proto.Message, or copies the bytes of a *[]byte.
func MarshalMessage(message any) ([]byte, error) {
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

// UnmarshalMessage decodes into a proto.Message, or copies into a *[]byte.
func UnmarshalMessage(encoded []byte, message any) error {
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
