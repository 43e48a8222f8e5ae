package codec

import "google.golang.org/protobuf/encoding/protowire"

// AppendAcquire appends an AcquireRequest with checks_loss_revision.
func AppendAcquire(buffer []byte, name string, leaseID int64, epoch uint64, value []byte) []byte {
	buffer = protowire.AppendString(protowire.AppendTag(buffer, 1, protowire.BytesType), name)
	buffer = appendInteger(appendInteger(buffer, 2, leaseID), 3, int64(epoch))
	return appendInteger(appendBytes(buffer, 4, value), 6, 1)
}

// AppendRelease appends a ReleaseRequest.
func AppendRelease(buffer, key []byte, leaseID int64, epoch uint64, token int64) []byte {
	buffer = appendInteger(appendBytes(buffer, 1, key), 2, leaseID)
	return appendInteger(appendInteger(buffer, 3, int64(epoch)), 4, token)
}

// AppendListContenders appends a ListContendersRequest with omit_values.
func AppendListContenders(buffer, name []byte, leaseID int64) []byte {
	return appendInteger(appendInteger(appendBytes(buffer, 1, name), 2, leaseID), 5, 1)
}

// DecodeAcquire decodes an AcquireResponse into LockKey, Token and ContenderState.
func (r *Response) DecodeAcquire(message []byte) error {
	return r.decodeFields(message, func(field *fieldReader) {
		if field.number != 2 {
			return
		}
		contender := fieldReader{rest: field.bytes}
		for contender.readField() {
			switch contender.number {
			case 2:
				r.LockKey = contender.bytes
			case 4:
				r.Token = contender.integer
			case 7:
				r.ContenderState = contender.integer
			}
		}
		field.inheritError(&contender)
	})
}

// DecodeRelease decodes a ReleaseResponse. ContenderState is its previous_state.
func (r *Response) DecodeRelease(message []byte) error {
	return r.decodeFields(message, func(field *fieldReader) {
		if field.number == 2 {
			r.ContenderState = field.integer
		}
	})
}
