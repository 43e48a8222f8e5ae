package lock

import "go.etcd.io/etcd/api/v3/etcdserverpb"

// newHolderRequest reads the first-created key under prefix. It scans the queue, so a hand-over does not use it.
func newHolderRequest(prefix []byte) *etcdserverpb.RangeRequest {
	return &etcdserverpb.RangeRequest{
		Key:        prefix,
		RangeEnd:   getPrefixEnd(prefix),
		SortTarget: etcdserverpb.RangeRequest_CREATE,
		SortOrder:  etcdserverpb.RangeRequest_ASCEND,
		Limit:      1,
	}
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

// newDeleteUnlessHolderOperation deletes the contender's key if an older key exists under its prefix.
func newDeleteUnlessHolderOperation(c *contender) *etcdserverpb.RequestOp {
	isNoKeyOlder := compareCreateRevision(c.prefix, c.createRevision-1)
	isNoKeyOlder[0].RangeEnd, isNoKeyOlder[0].Result = getPrefixEnd(c.prefix), etcdserverpb.Compare_GREATER
	return &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestTxn{
		RequestTxn: &etcdserverpb.TxnRequest{Compare: isNoKeyOlder, Failure: []*etcdserverpb.RequestOp{newDeleteOperation(c.key)}},
	}}
}
