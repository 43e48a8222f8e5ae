package wire

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/anypb"
)

// detailsFlag is added to the code of a status with details. Release 0.4 does not know it.
const detailsFlag = 0x40

// AppendStatus appends one of these encodings of err. They are part of the log format.
//
//	gRPC code (1 byte) | text
//	gRPC code + detailsFlag (1 byte) | length, text | for each detail: length, type URL | length, value
func AppendStatus(buffer []byte, err error) []byte {
	converted := status.Convert(err)
	details := converted.Proto().GetDetails()
	if len(details) == 0 {
		return append(append(buffer, byte(converted.Code())), converted.Message()...)
	}
	buffer = append(buffer, byte(converted.Code())|detailsFlag)
	buffer = protowire.AppendString(buffer, converted.Message())
	for _, detail := range details {
		buffer = protowire.AppendString(buffer, detail.TypeUrl)
		buffer = protowire.AppendBytes(buffer, detail.Value)
	}
	return buffer
}

// DecodeStatus returns the error that AppendStatus encoded. It is never nil.
func DecodeStatus(data []byte) error {
	if len(data) == 0 || codes.Code(data[0]&^detailsFlag) == codes.OK {
		return ErrMalformed
	}
	if !HasStatusDetails(data) {
		return status.Error(codes.Code(data[0]), string(data[1:]))
	}
	scanner := Scanner{Remaining: data[1:]}
	decoded := status.New(codes.Code(data[0]&^detailsFlag), string(scanner.ReadBytes())).Proto()
	for len(scanner.Remaining) > 0 && !scanner.IsMalformed {
		// ErrorProto copies the value.
		decoded.Details = append(decoded.Details, &anypb.Any{TypeUrl: string(scanner.ReadBytes()),
			Value: scanner.ReadBytes()})
	}
	if scanner.IsMalformed {
		return ErrMalformed
	}
	return status.ErrorProto(decoded)
}

// HasStatusDetails reports whether data, a result of AppendStatus, has details.
func HasStatusDetails(data []byte) bool { return len(data) > 0 && data[0]&detailsFlag != 0 }

// RemoveStatusDetails returns an error with only the code and the text of err, which release 0.4 can decode.
func RemoveStatusDetails(err error) error {
	converted := status.Convert(err)
	return status.Error(converted.Code(), converted.Message())
}
