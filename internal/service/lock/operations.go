package lock

import (
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"quorate/internal/wire"
)

// addExtension adds a varint field that etcd's type of message lacks.
func addExtension(message proto.Message, fieldNumber protowire.Number, value uint64) {
	message.ProtoReflect().SetUnknown(wire.AppendExtension(message.ProtoReflect().GetUnknown(), fieldNumber, value))
}

func compareModRevision(key []byte, modRevision int64) []*etcdserverpb.Compare {
	return []*etcdserverpb.Compare{{
		Key:         key,
		Target:      etcdserverpb.Compare_MOD,
		TargetUnion: &etcdserverpb.Compare_ModRevision{ModRevision: modRevision},
	}}
}

func compareCreateRevision(key []byte, createRevision int64) []*etcdserverpb.Compare {
	return []*etcdserverpb.Compare{{
		Key:         key,
		Target:      etcdserverpb.Compare_CREATE,
		TargetUnion: &etcdserverpb.Compare_CreateRevision{CreateRevision: createRevision},
	}}
}

func compareLease(key []byte, leaseID int64) []*etcdserverpb.Compare {
	return []*etcdserverpb.Compare{{Key: key, Target: etcdserverpb.Compare_LEASE, TargetUnion: &etcdserverpb.Compare_Lease{Lease: leaseID}}}
}

// getFirstKey returns the first key of a range operation's response, or nil.
func getFirstKey(response *etcdserverpb.ResponseOp) *mvccpb.KeyValue {
	if keyValues := response.GetResponseRange().GetKvs(); len(keyValues) > 0 {
		return keyValues[0]
	}
	return nil
}

func newRangeOperation(request *etcdserverpb.RangeRequest) *etcdserverpb.RequestOp {
	return &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestRange{RequestRange: request}}
}

func newPutOperation(key, value []byte, leaseID int64) *etcdserverpb.RequestOp {
	return &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestPut{
		RequestPut: &etcdserverpb.PutRequest{Key: key, Value: value, Lease: leaseID},
	}}
}

func newDeleteOperation(key []byte) *etcdserverpb.RequestOp {
	return &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestDeleteRange{
		RequestDeleteRange: &etcdserverpb.DeleteRangeRequest{Key: key},
	}}
}
