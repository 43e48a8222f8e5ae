package wire

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// MaxSubmittedItems limits the items of one SubmitRequest.
const MaxSubmittedItems = 128

// The field duplicate_indexes of coordinationpb.SubmitResponse, and the field job of ClaimResponse and
// CompleteResponse.
const (
	SubmitDuplicatesField = 2
	ClaimJobField         = 3
	// WaitJobField is the field job of coordinationpb.WaitResponse.
	WaitJobField = 2
)

// Item is coordinationpb.Item.
type Item struct {
	ID       []byte
	Value    []byte
	Priority int32
}

func (i *Item) decodeFields(message []byte) error {
	*i = Item{}
	reader := NewReader(message)
	for reader.Next() {
		switch reader.Tag {
		case 1<<3 | BytesType:
			i.ID = reader.Bytes
		case 2<<3 | BytesType:
			i.Value = reader.Bytes
		case 3<<3 | VarintType:
			i.Priority = int32(reader.Varint)
		}
	}
	return reader.GetError()
}

// SubmitRequest is coordinationpb.SubmitRequest.
type SubmitRequest struct {
	Name []byte
	// Items has at most MaxSubmittedItems of the ItemCount items.
	Items            []Item
	ItemCount        int
	MaxAttempts      int32
	DeadLetterPrefix []byte
	SinceRevision    int64
	Fences           []Compare
}

// Decode replaces r by message. It reuses the memory of r.Items.
func (r *SubmitRequest) Decode(message []byte) error {
	*r = SubmitRequest{Items: r.Items[:0]}
	reader := NewReader(message)
	for reader.Next() {
		switch reader.Tag {
		case 1<<3 | BytesType:
			r.Name = reader.Bytes
		case 2<<3 | BytesType:
			var item Item
			if err := item.decodeFields(reader.Bytes); err != nil {
				return err
			}
			r.ItemCount++
			if r.ItemCount <= MaxSubmittedItems {
				r.Items = append(r.Items, item)
			}
		case 3<<3 | VarintType:
			r.MaxAttempts = int32(reader.Varint)
		case 4<<3 | BytesType:
			r.DeadLetterPrefix = reader.Bytes
		case 5<<3 | VarintType:
			r.SinceRevision = int64(reader.Varint)
		case 6<<3 | BytesType:
			if len(r.Fences) == MaxTxnOperations {
				return rpctypes.ErrGRPCTooManyOps
			}
			if err := decodeFence(appendElement(&r.Fences), reader.Bytes); err != nil {
				return err
			}
		}
	}
	return reader.GetError()
}

// Job is coordinationpb.Job.
type Job struct {
	Item         Item
	Attempt      int32
	ItemRevision int64
	Owner        []byte
}

// AppendFields appends the encoding of j.
func (j *Job) AppendFields(buffer []byte) []byte {
	item := &j.Item
	buffer = appendLength(buffer, 1, getBytesSize(item.ID)+getBytesSize(item.Value)+getIntSize(int64(item.Priority)))
	buffer = AppendBytes(AppendBytes(buffer, 1, item.ID), 2, item.Value)
	buffer = AppendInt(buffer, 3, int64(item.Priority))
	buffer = AppendInt(AppendInt(buffer, 2, int64(j.Attempt)), 3, j.ItemRevision)
	return AppendBytes(buffer, 4, j.Owner)
}

// DecodeJob decodes the value of a granted worker's key. isJob is false for other values, which a put may have written.
func DecodeJob(value []byte) (job Job, isJob bool) {
	reader := NewReader(value)
	for reader.Next() {
		switch reader.Tag {
		case 1<<3 | BytesType:
			if job.Item.decodeFields(reader.Bytes) != nil {
				return Job{}, false
			}
		case 2<<3 | VarintType:
			job.Attempt = int32(reader.Varint)
		case 3<<3 | VarintType:
			job.ItemRevision = int64(reader.Varint)
		case 4<<3 | BytesType:
			job.Owner = reader.Bytes
		}
	}
	return job, reader.GetError() == nil && len(job.Item.ID) > 0 && job.Attempt > 0 && job.ItemRevision > 0
}

// CompleteRequest is coordinationpb.CompleteRequest.
type CompleteRequest struct {
	Key          []byte
	Lease        int64
	Epoch        uint64
	Token        int64
	ItemRevision int64
	// Txn has the fences as its compares, and the operations as its success branch.
	Txn        TxnRequest
	ClaimsNext bool
}

// GetKey returns r.Key.
func (r *CompleteRequest) GetKey() []byte { return r.Key }

// GetLease returns r.Lease.
func (r *CompleteRequest) GetLease() int64 { return r.Lease }

// GetEpoch returns r.Epoch.
func (r *CompleteRequest) GetEpoch() uint64 { return r.Epoch }

// GetToken returns r.Token.
func (r *CompleteRequest) GetToken() int64 { return r.Token }

// Decode replaces r by message. It reuses the memory of r.Txn.
func (r *CompleteRequest) Decode(message []byte) error {
	*r = CompleteRequest{Txn: TxnRequest{Compares: r.Txn.Compares[:0], Success: r.Txn.Success[:0]}}
	var decoder txnDecoder
	reader := NewReader(message)
	for reader.Next() {
		var err error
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
			r.ItemRevision = int64(reader.Varint)
		case 6<<3 | BytesType:
			err = decoder.decodeOperation(appendElement(&r.Txn.Success), reader.Bytes, 0)
		case 7<<3 | BytesType:
			err = decodeFence(appendElement(&r.Txn.Compares), reader.Bytes)
		case 8<<3 | VarintType:
			r.ClaimsNext = reader.Varint != 0
		}
		if err != nil {
			return err
		}
		if r.Txn.getLongestListLength() > MaxTxnOperations {
			return rpctypes.ErrGRPCTooManyOps
		}
	}
	return reader.GetError()
}

// CheckOperations returns etcd's error for fences and operations that are invalid in every state.
func (r *CompleteRequest) CheckOperations() error {
	if err := r.Txn.validateFields(MaxTxnOperations); err != nil || len(r.Txn.Success) < 2 {
		return err
	}
	return r.Txn.CheckDuplicateKeys()
}

func decodeFence(compare *Compare, message []byte) error {
	*compare = Compare{Target: pb.Compare_CREATE, Result: pb.Compare_EQUAL}
	reader := NewReader(message)
	for reader.Next() {
		switch reader.Tag {
		case 1<<3 | BytesType:
			compare.Key = reader.Bytes
		case 2<<3 | VarintType:
			compare.Number = int64(reader.Varint)
		case 3<<3 | VarintType:
			compare.MaxModRevision = int64(reader.Varint)
		}
	}
	if err := reader.GetError(); err != nil || compare.Number > 0 {
		return err
	}
	// A missing key has the create revision 0, so that token would pass exactly when the lock is not held.
	return status.Errorf(codes.InvalidArgument, "quorate: the fence of key %.256q has token %d, expected a positive number",
		compare.Key, compare.Number)
}
