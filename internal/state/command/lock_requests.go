package command

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/state/coord"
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
	case request.HasShare:
		share, err := parseShare(request.Capacity, request.Weight)
		request.Weight = share.Weight
		return err
	}
	return nil
}

// parseShare validates the fields of a coordinationpb.Share, and fills in the default weight.
func parseShare(capacity, weight int64) (coord.Share, error) {
	if capacity < 0 || weight < 0 || weight > max(capacity, 1) {
		return coord.Share{}, status.Errorf(codes.InvalidArgument, "quorate: the share has capacity %d and weight %d, "+
			"expected a weight from 1 to the capacity, or capacity 0 and weight 1 for a shared lock", capacity, weight)
	}
	return coord.Share{Capacity: capacity, Weight: max(weight, 1)}, nil
}

// MaxGroupSize limits the resources of AcquireAll.
const MaxGroupSize = 128

// DecodeAcquireAll decodes and validates message. It also returns the share of each resource.
func DecodeAcquireAll(message []byte) (*coordinationpb.AcquireAllRequest, []coord.Share, error) {
	request := new(coordinationpb.AcquireAllRequest)
	switch err := proto.Unmarshal(message, request); {
	case err != nil:
		return nil, nil, wire.ErrMalformed
	case len(request.Resources) == 0 || len(request.Resources) > MaxGroupSize:
		return nil, nil, status.Errorf(codes.InvalidArgument,
			"quorate: the request has %d resources, expected 1 to %d", len(request.Resources), MaxGroupSize)
	case request.Lease == 0:
		return nil, nil, NewMissingFieldError("lease")
	}
	shares := make([]coord.Share, len(request.Resources))
	isUsed := map[string]bool{}
	for index, resource := range request.Resources {
		if len(resource.Name) == 0 {
			return nil, nil, NewMissingFieldError("name in a resource")
		}
		// The key of one member would be a try-lock on another member's name.
		for _, key := range []string{string(resource.Name), string(coord.FormatKey(resource.Name, request.Lease))} {
			if isUsed[key] {
				return nil, nil, status.Errorf(codes.InvalidArgument,
					"quorate: the name %.256q is repeated, or is the key NAME/<lease ID> of another resource", key)
			}
			isUsed[key] = true
		}
		if resource.Share != nil {
			var err error
			if shares[index], err = parseShare(resource.Share.Capacity, resource.Share.Weight); err != nil {
				return nil, nil, err
			}
		}
	}
	return request, shares, nil
}

// DecodeAcquireAny decodes message, and validates all but its names.
func DecodeAcquireAny(request *wire.AcquireAnyRequest, message []byte) error {
	switch err := request.Decode(message); {
	case err != nil:
		return err
	case request.NameCount == 0 && len(request.SetID) == 0:
		return NewMissingFieldError("names and no set_id")
	case request.NameCount > coord.MaxSetNames:
		return status.Errorf(codes.InvalidArgument,
			"quorate: the request has %d names, expected at most %d", request.NameCount, coord.MaxSetNames)
	case len(request.SetID) != 0 && len(request.SetID) != len(coord.SetID{}):
		return status.Errorf(codes.InvalidArgument,
			"quorate: set_id has %d bytes, expected %d", len(request.SetID), len(coord.SetID{}))
	case request.Lease == 0:
		return NewMissingFieldError("lease")
	}
	return nil
}

// ListSetNames returns the names of request, if they are valid.
func ListSetNames(request *wire.AcquireAnyRequest) ([][]byte, error) {
	names := request.ListNames()
	byteCount := 0
	for _, name := range names {
		if len(name) == 0 {
			return nil, status.Error(codes.InvalidArgument, "quorate: one of the request's names is empty")
		}
		byteCount += len(name)
	}
	if byteCount > coord.MaxSetNameBytes {
		return nil, status.Errorf(codes.InvalidArgument,
			"quorate: the request's names have %d bytes, expected at most %d", byteCount, coord.MaxSetNameBytes)
	}
	return names, nil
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
