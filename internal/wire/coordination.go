package wire

import "quorate/internal/kv"

// AcquireRequest is coordinationpb.AcquireRequest.
type AcquireRequest struct {
	Name               []byte
	Value              []byte
	Lease              int64
	Epoch              uint64
	IsOnlyIfFree       bool
	ChecksLossRevision bool
}

// Decode replaces r by message.
func (r *AcquireRequest) Decode(message []byte) error {
	*r = AcquireRequest{}
	reader := NewReader(message)
	for reader.Next() {
		switch reader.Tag {
		case 1<<3 | BytesType:
			r.Name = reader.Bytes
		case 2<<3 | VarintType:
			r.Lease = int64(reader.Varint)
		case 3<<3 | VarintType:
			r.Epoch = reader.Varint
		case 4<<3 | BytesType:
			r.Value = reader.Bytes
		case 5<<3 | VarintType:
			r.IsOnlyIfFree = reader.Varint != 0
		case 6<<3 | VarintType:
			r.ChecksLossRevision = reader.Varint != 0
		}
	}
	return reader.GetError()
}

// AppendAcquiredContender appends the contender of a coordinationpb.AcquireResponse, whose current version is record.
func AppendAcquiredContender(buffer []byte, record *kv.KeyValue, form int64) []byte {
	const contenderField = 2
	const keyField, leaseField, tokenField, modRevisionField, stateField, formField = 2, 3, 4, 5, 7, 8
	buffer, offset := BeginMessage(buffer, contenderField)
	buffer = AppendBytes(buffer, keyField, record.Key)
	buffer = AppendInt(buffer, leaseField, record.Lease)
	buffer = AppendInt(buffer, tokenField, record.CreateRevision)
	buffer = AppendInt(buffer, modRevisionField, record.ModRevision)
	buffer = AppendInt(buffer, stateField, int64(record.ContenderState))
	return EndMessage(AppendInt(buffer, formField, form), offset)
}

// ReleasePreviousStateField is the field previous_state of coordinationpb.ReleaseResponse.
const ReleasePreviousStateField = 2

// ReleaseRequest is coordinationpb.ReleaseRequest.
type ReleaseRequest struct {
	Key   []byte
	Lease int64
	Epoch uint64
	Token int64
}

// Decode replaces r by message.
func (r *ReleaseRequest) Decode(message []byte) error {
	*r = ReleaseRequest{}
	reader := NewReader(message)
	for reader.Next() {
		switch reader.Tag {
		case 1<<3 | BytesType:
			r.Key = reader.Bytes
		case 2<<3 | VarintType:
			r.Lease = int64(reader.Varint)
		case 3<<3 | VarintType:
			r.Epoch = reader.Varint
		case 4<<3 | VarintType:
			r.Token = int64(reader.Varint)
		}
	}
	return reader.GetError()
}
