package wire

import "quorate/internal/kv"

// AcquireOptions has the fields that coordinationpb.AcquireRequest and AcquireAnyRequest have in common.
type AcquireOptions struct {
	Value              []byte
	Lease              int64
	Epoch              uint64
	IsOnlyIfFree       bool
	ChecksLossRevision bool
}

func (o *AcquireOptions) decodeField(reader *Reader) {
	switch reader.Tag {
	case 2<<3 | VarintType:
		o.Lease = int64(reader.Varint)
	case 3<<3 | VarintType:
		o.Epoch = reader.Varint
	case 4<<3 | BytesType:
		o.Value = reader.Bytes
	case 5<<3 | VarintType:
		o.IsOnlyIfFree = reader.Varint != 0
	case 6<<3 | VarintType:
		o.ChecksLossRevision = reader.Varint != 0
	}
}

// AcquireRequest is coordinationpb.AcquireRequest.
type AcquireRequest struct {
	AcquireOptions
	Name []byte
	// Capacity and Weight are the fields of the share, if HasShare is set.
	HasShare bool
	Capacity int64
	Weight   int64
}

// Decode replaces r by message.
func (r *AcquireRequest) Decode(message []byte) error {
	*r = AcquireRequest{}
	reader := NewReader(message)
	for reader.Next() {
		switch reader.Tag {
		case 1<<3 | BytesType:
			r.Name = reader.Bytes
		case 7<<3 | BytesType:
			if err := r.mergeShare(reader.Bytes); err != nil {
				return err
			}
		default:
			r.decodeField(&reader)
		}
	}
	return reader.GetError()
}

const capacityField, weightField = 1, 2

func (r *AcquireRequest) mergeShare(message []byte) error {
	r.HasShare = true
	reader := NewReader(message)
	for reader.Next() {
		switch reader.Tag {
		case capacityField<<3 | VarintType:
			r.Capacity = int64(reader.Varint)
		case weightField<<3 | VarintType:
			r.Weight = int64(reader.Varint)
		}
	}
	return reader.GetError()
}

// SetIDField is the field set_id of coordinationpb.AcquireAnyRequest.
const SetIDField = 7

// AcquireAnyRequest is coordinationpb.AcquireAnyRequest. It decodes the names only on demand.
type AcquireAnyRequest struct {
	AcquireOptions
	SetID     []byte
	NameCount int
	message   []byte
}

const anyNameTag = 1<<3 | BytesType

// Decode replaces r by message.
func (r *AcquireAnyRequest) Decode(message []byte) error {
	*r = AcquireAnyRequest{message: message}
	reader := NewReader(message)
	for reader.Next() {
		switch reader.Tag {
		case anyNameTag:
			r.NameCount++
		case SetIDField<<3 | BytesType:
			r.SetID = reader.Bytes
		default:
			r.decodeField(&reader)
		}
	}
	return reader.GetError()
}

// ListNames returns a new slice of the names, which refer to the message.
func (r *AcquireAnyRequest) ListNames() [][]byte {
	names := make([][]byte, 0, r.NameCount)
	for reader := NewReader(r.message); reader.Next(); {
		if reader.Tag == anyNameTag {
			names = append(names, reader.Bytes)
		}
	}
	return names
}

// AppendAcquiredContender appends the contender of a coordinationpb.AcquireResponse, whose current version is record.
// It has the share of request.
func AppendAcquiredContender(buffer []byte, record *kv.KeyValue, form int64, request *AcquireRequest) []byte {
	const contenderField = 2
	const keyField, leaseField, tokenField, modRevisionField, stateField, formField = 2, 3, 4, 5, 7, 8
	buffer, offset := BeginMessage(buffer, contenderField)
	buffer = AppendBytes(buffer, keyField, record.Key)
	buffer = AppendInt(buffer, leaseField, record.Lease)
	buffer = AppendInt(buffer, tokenField, record.CreateRevision)
	buffer = AppendInt(buffer, modRevisionField, record.ModRevision)
	buffer = AppendInt(buffer, stateField, int64(record.ContenderState))
	buffer = AppendInt(buffer, formField, form)
	if request.HasShare {
		const shareField = 9
		var shareOffset int
		buffer, shareOffset = BeginMessage(buffer, shareField)
		buffer = AppendInt(buffer, capacityField, request.Capacity)
		buffer = EndMessage(AppendInt(buffer, weightField, request.Weight), shareOffset)
	}
	return EndMessage(buffer, offset)
}

// ReleasePreviousStateField is the field previous_state of coordinationpb.ReleaseResponse.
const ReleasePreviousStateField = 2

// ReleaseRequest is coordinationpb.ReleaseRequest.
type ReleaseRequest struct {
	Key      []byte
	Lease    int64
	Epoch    uint64
	Token    int64
	IsUnused bool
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
		case 5<<3 | VarintType:
			r.IsUnused = reader.Varint != 0
		}
	}
	return reader.GetError()
}
