package wire

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/kv"
)

// Field numbers of the KV responses.
const (
	RangeKeyValuesField      = 2
	RangeMoreField           = 3
	RangeCountField          = 4
	RangeStreamResponseField = 1
	PutPreviousField         = 2
	DeleteCountField         = 2
	DeletePreviousField      = 3
	TxnSucceededField        = 2
	TxnResponsesField        = 3
)

// RangeRequest is etcdserverpb.RangeRequest.
type RangeRequest struct {
	Key, End                                []byte
	Limit, Revision                         int64
	MinModRevision, MaxModRevision          int64
	MinCreateRevision, MaxCreateRevision    int64
	SortOrder                               pb.RangeRequest_SortOrder
	SortTarget                              pb.RangeRequest_SortTarget
	IsSerializable, IsKeysOnly, IsCountOnly bool
	Selection                               KeySelection
	// RequiresWritePermission is the value of RequireWritePermissionField.
	RequiresWritePermission bool
	// CreatorID is the value of CreatorIDField.
	CreatorID kv.CreatorID
}

// Decode replaces r with the content of message. It returns etcd's error for a request that is invalid in every state.
func (r *RangeRequest) Decode(message []byte) error {
	*r = RangeRequest{}
	if err := r.mergeFields(message); err != nil {
		return err
	}
	return r.validateFields()
}

// FindKeyOffset returns 0 unless message is a valid RangeRequest that has only a key, which is then message[keyOffset:].
func FindKeyOffset(message []byte) (keyOffset uint8) {
	if len(message) < 3 || message[0] != 1<<3|BytesType {
		return 0
	}
	scanner := Scanner{Remaining: message[1:]}
	if key := scanner.ReadBytes(); len(key) > 0 && len(scanner.Remaining) == 0 && !scanner.IsMalformed {
		return uint8(len(message) - len(key))
	}
	return 0
}

func (r *RangeRequest) mergeFields(message []byte) error {
	reader := NewReader(message)
	for reader.Next() {
		switch reader.Tag {
		case 1<<3 | BytesType:
			r.Key = reader.Bytes
		case 2<<3 | BytesType:
			r.End = reader.Bytes
		case 3<<3 | VarintType:
			r.Limit = int64(reader.Varint)
		case 4<<3 | VarintType:
			r.Revision = int64(reader.Varint)
		case 5<<3 | VarintType:
			r.SortOrder = pb.RangeRequest_SortOrder(reader.Varint)
		case 6<<3 | VarintType:
			r.SortTarget = pb.RangeRequest_SortTarget(reader.Varint)
		case 7<<3 | VarintType:
			r.IsSerializable = reader.Varint != 0
		case 8<<3 | VarintType:
			r.IsKeysOnly = reader.Varint != 0
		case 9<<3 | VarintType:
			r.IsCountOnly = reader.Varint != 0
		case 10<<3 | VarintType:
			r.MinModRevision = int64(reader.Varint)
		case 11<<3 | VarintType:
			r.MaxModRevision = int64(reader.Varint)
		case 12<<3 | VarintType:
			r.MinCreateRevision = int64(reader.Varint)
		case 13<<3 | VarintType:
			r.MaxCreateRevision = int64(reader.Varint)
		case KeySelectionField<<3 | VarintType:
			r.Selection = KeySelection(reader.Varint)
		case RequireWritePermissionField<<3 | VarintType:
			r.RequiresWritePermission = reader.Varint != 0
		case CreatorIDField<<3 | VarintType:
			r.CreatorID = kv.CreatorID(reader.Varint)
		}
	}
	return reader.GetError()
}

// Append appends the encoding of r.
func (r *RangeRequest) Append(buffer []byte) []byte {
	buffer = AppendInt(AppendInt(AppendBytes(AppendBytes(buffer, 1, r.Key), 2, r.End), 3, r.Limit), 4, r.Revision)
	buffer = AppendInt(AppendInt(buffer, 5, int64(r.SortOrder)), 6, int64(r.SortTarget))
	buffer = AppendBool(AppendBool(AppendBool(buffer, 7, r.IsSerializable), 8, r.IsKeysOnly), 9, r.IsCountOnly)
	buffer = AppendInt(AppendInt(buffer, 10, r.MinModRevision), 11, r.MaxModRevision)
	buffer = AppendInt(AppendInt(buffer, 12, r.MinCreateRevision), 13, r.MaxCreateRevision)
	if r.RequiresWritePermission {
		buffer = AppendExtension(buffer, RequireWritePermissionField, 1)
	}
	return AppendExtension(AppendExtension(buffer, KeySelectionField, uint64(r.Selection)), CreatorIDField, uint64(r.CreatorID))
}

func (r *RangeRequest) validateFields() error {
	if len(r.Key) == 0 {
		return rpctypes.ErrGRPCEmptyKey
	}
	if r.SortOrder < pb.RangeRequest_NONE || r.SortOrder > pb.RangeRequest_DESCEND ||
		r.SortTarget < pb.RangeRequest_KEY || r.SortTarget > pb.RangeRequest_VALUE {
		return rpctypes.ErrGRPCInvalidSortOption
	}
	return nil
}

// HasRevisionFilters reports whether any revision bound is set.
func (r *RangeRequest) HasRevisionFilters() bool {
	return r.MinModRevision|r.MaxModRevision|r.MinCreateRevision|r.MaxCreateRevision != 0
}

// IsKeyOrder reports whether the result is in ascending key order.
func (r *RangeRequest) IsKeyOrder() bool {
	return r.SortTarget == pb.RangeRequest_KEY && r.SortOrder != pb.RangeRequest_DESCEND
}

// PutRequest is etcdserverpb.PutRequest.
type PutRequest struct {
	Key, Value                                  []byte
	Lease                                       int64
	ReturnsPrevious, IgnoresValue, IgnoresLease bool
	// ReturnsReceipt is the value of ReceiptField.
	ReturnsReceipt bool
	// CreatorID is the value of CreatorIDField.
	CreatorID kv.CreatorID
}

// Decode replaces r with the content of message. It returns etcd's error for a request that is invalid in every state.
func (r *PutRequest) Decode(message []byte) error {
	*r = PutRequest{}
	if err := r.mergeFields(message); err != nil {
		return err
	}
	return r.validateFields()
}

func (r *PutRequest) mergeFields(message []byte) error {
	reader := NewReader(message)
	for reader.Next() {
		switch reader.Tag {
		case 1<<3 | BytesType:
			r.Key = reader.Bytes
		case 2<<3 | BytesType:
			r.Value = reader.Bytes
		case 3<<3 | VarintType:
			r.Lease = int64(reader.Varint)
		case 4<<3 | VarintType:
			r.ReturnsPrevious = reader.Varint != 0
		case 5<<3 | VarintType:
			r.IgnoresValue = reader.Varint != 0
		case 6<<3 | VarintType:
			r.IgnoresLease = reader.Varint != 0
		case ReceiptField<<3 | VarintType:
			r.ReturnsReceipt = reader.Varint != 0
		case CreatorIDField<<3 | VarintType:
			r.CreatorID = kv.CreatorID(reader.Varint) & kv.MaxCreatorID
		}
	}
	return reader.GetError()
}

// HasOptions reports whether any field is set besides Key, Value and Lease.
func (r *PutRequest) HasOptions() bool {
	return r.ReturnsPrevious || r.IgnoresValue || r.IgnoresLease || r.ReturnsReceipt || r.CreatorID != 0
}

func (r *PutRequest) validateFields() error {
	switch {
	case len(r.Key) == 0:
		return rpctypes.ErrGRPCEmptyKey
	case r.IgnoresValue && len(r.Value) != 0:
		return rpctypes.ErrGRPCValueProvided
	case r.IgnoresLease && r.Lease != 0:
		return rpctypes.ErrGRPCLeaseProvided
	}
	return nil
}

// DeleteRequest is etcdserverpb.DeleteRangeRequest.
type DeleteRequest struct {
	Key, End        []byte
	ReturnsPrevious bool
}

// Decode replaces r with the content of message. It returns etcd's error for a request that is invalid in every state.
func (r *DeleteRequest) Decode(message []byte) error {
	*r = DeleteRequest{}
	if err := r.mergeFields(message); err != nil {
		return err
	}
	return r.validateFields()
}

func (r *DeleteRequest) mergeFields(message []byte) error {
	reader := NewReader(message)
	for reader.Next() {
		switch reader.Tag {
		case 1<<3 | BytesType:
			r.Key = reader.Bytes
		case 2<<3 | BytesType:
			r.End = reader.Bytes
		case 3<<3 | VarintType:
			r.ReturnsPrevious = reader.Varint != 0
		}
	}
	return reader.GetError()
}

func (r *DeleteRequest) validateFields() error {
	if len(r.Key) == 0 {
		return rpctypes.ErrGRPCEmptyKey
	}
	return nil
}
