package wire

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// AppendStatus appends the gRPC code of err (1 byte) and its text.
func AppendStatus(buffer []byte, err error) []byte {
	converted := status.Convert(err)
	return append(append(buffer, byte(converted.Code())), converted.Message()...)
}

// DecodeStatus returns the error that AppendStatus encoded. It is never nil.
func DecodeStatus(data []byte) error {
	if len(data) == 0 || codes.Code(data[0]) == codes.OK {
		return ErrMalformed
	}
	return status.Error(codes.Code(data[0]), string(data[1:]))
}
