package lock

import "go.etcd.io/etcd/api/v3/etcdserverpb"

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
