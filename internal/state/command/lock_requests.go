package command

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/wire"
)

// NewMissingFieldError refuses a request of the Coordination service that lacks field.
func NewMissingFieldError(field string) error {
	return status.Errorf(codes.InvalidArgument, "quorate: the request has no %s", field)
}

// DecodeAcquire decodes and validates message.
func DecodeAcquire(request *wire.AcquireRequest, message []byte) error {
	switch err := request.Decode(message); {
	case err != nil:
		return err
	case len(request.Name) == 0:
		return NewMissingFieldError("name")
	case request.Lease == 0:
		return NewMissingFieldError("lease")
	}
	return nil
}

// DecodeRelease decodes and validates message.
func DecodeRelease(request *wire.ReleaseRequest, message []byte) error {
	switch err := request.Decode(message); {
	case err != nil:
		return err
	case len(request.Key) == 0:
		return NewMissingFieldError("key")
	case request.Lease == 0:
		return NewMissingFieldError("lease")
	case request.Token <= 0:
		return NewMissingFieldError("token")
	}
	return nil
}
