package wire

// The fields of coordinationpb.AddResponse and coordinationpb.ArriveResponse.
const (
	AddValueField           = 2
	ArriveIsOpenField       = 2
	ArriveArrivedCountField = 3
)

// AddRequest is coordinationpb.AddRequest.
type AddRequest struct {
	Key   []byte
	Delta int64
}

// Decode replaces r by message.
func (r *AddRequest) Decode(message []byte) error {
	*r = AddRequest{}
	reader := NewReader(message)
	for reader.Next() {
		switch reader.Tag {
		case 1<<3 | BytesType:
			r.Key = reader.Bytes
		case 2<<3 | VarintType:
			r.Delta = int64(reader.Varint)
		}
	}
	return reader.GetError()
}

// ArriveRequest is coordinationpb.ArriveRequest.
type ArriveRequest struct {
	Name             []byte
	Generation       uint64
	Participant      []byte
	ParticipantCount int64
	SinceRevision    int64
}

// Decode replaces r by message.
func (r *ArriveRequest) Decode(message []byte) error {
	*r = ArriveRequest{}
	reader := NewReader(message)
	for reader.Next() {
		switch reader.Tag {
		case 1<<3 | BytesType:
			r.Name = reader.Bytes
		case 2<<3 | VarintType:
			r.Generation = reader.Varint
		case 3<<3 | BytesType:
			r.Participant = reader.Bytes
		case 4<<3 | VarintType:
			r.ParticipantCount = int64(reader.Varint)
		case 5<<3 | VarintType:
			r.SinceRevision = int64(reader.Varint)
		}
	}
	return reader.GetError()
}
