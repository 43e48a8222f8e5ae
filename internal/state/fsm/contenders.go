package fsm

import (
	"bytes"
	"iter"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/kv"
	"quorate/internal/state/command"
	"quorate/internal/state/coord"
	"quorate/internal/state/mvcc"
	"quorate/internal/wire"
)

// collectLeasedKeys returns those keys of ids that exist, have a lease and satisfy isSelected, in key order.
func (m *Machine) collectLeasedKeys(ids iter.Seq[mvcc.KeyID], isSelected func(*kv.KeyValue) bool) (selected []kv.KeyValue) {
	// The current revision is always readable.
	view, _ := m.store.OpenView(0)
	defer view.Close()
	var keyValue kv.KeyValue
	for id := range ids {
		if keyValue, _ = view.GetByID(id); keyValue.Lease != 0 && isSelected(&keyValue) {
			selected = append(selected, keyValue)
		}
	}
	slices.SortFunc(selected, func(left, right kv.KeyValue) int { return bytes.Compare(left.Key, right.Key) })
	return selected
}

// findOldestVersion returns the oldest retained version of keyValue, without its value, or else the zero value.
func (m *Machine) findOldestVersion(keyValue *kv.KeyValue) kv.KeyValue {
	// Only a reader can be overtaken by a compaction.
	view, err := m.store.OpenView(max(keyValue.CreateRevision, m.store.GetCompactRevision()))
	if err != nil {
		return kv.KeyValue{}
	}
	defer view.Close()
	oldest, _ := view.Get(keyValue.Key)
	if oldest.CreateRevision != keyValue.CreateRevision {
		return kv.KeyValue{}
	}
	oldest.Key = keyValue.Key
	oldest.Value = nil
	return oldest
}

// retainContenders writes each key again with its value and lease, because the status is part of an immutable record.
func (m *Machine) retainContenders(contenders []kv.KeyValue) {
	transaction := m.store.Begin()
	for _, contender := range contenders {
		transaction.PutRetainedContender(contender)
		m.indexClientKey(contender.Key)
	}
	transaction.Commit()
}

// adoptContender precedes a permitted transaction that executes put if compare holds, and otherwise reads its key. With that, etcd's concurrency
// package creates or takes the key of its lease, which gets kv.ClientCreatorID. If a Lock or Campaign call owns the key, that takes another write.
func (e *executor) adoptContender(compare *wire.Compare, put *wire.PutRequest) error {
	if compare.Target != pb.Compare_CREATE || compare.Result != pb.Compare_EQUAL || compare.Number != 0 || put.Lease == 0 {
		return nil
	}
	// No put records a kv.CreatorID before VersionContenders.
	switch current, isFound := e.transaction.Get(put.Key); {
	case !isFound && kv.IsContenderKey(kv.GetQueuePrefix(put.Key), put.Key, put.Lease):
		put.CreatorID = kv.ClientCreatorID
	case e.machine.isForeignContender(&current, put.Lease):
		return NewForeignKeyError(put.Key)
	case current.ContenderState != 0 && current.CreatorID == 0 && current.Lease == put.Lease:
		e.machine.shareContender(e.machine.locks.Find(&current))
	case current.CreatorID != 0 && current.CreatorID != kv.ClientCreatorID && current.Lease == put.Lease:
		e.executePut(&wire.PutRequest{Key: put.Key, Value: current.Value, Lease: put.Lease, CreatorID: kv.ClientCreatorID})
		e.transaction.Commit()
		e.transaction = e.machine.store.Begin()
	}
	return nil
}

// isForeignContender reports whether etcd's concurrency package would take record, which may be absent, for the
// exclusive lock of leaseID, although another lease can hold that name through it or beside it.
func (m *Machine) isForeignContender(record *kv.KeyValue, leaseID int64) bool {
	if record.ContenderState == 0 || m.GetVersion() < VersionTenures ||
		!kv.IsContenderKey(kv.GetQueuePrefix(record.Key), record.Key, leaseID) {
		return false
	}
	contender := m.locks.Find(record)
	return record.Lease != leaseID || !contender.Share.IsExclusive() ||
		contender.Form == coord.FormWorker || contender.Form == coord.FormAnyWaiter
}

// isPutOrRead reports whether request compares one key, and starts its branches with a put and a plain read of that key.
// Its failure branch can neither write nor be rejected, because adoptContender commits before it.
func isPutOrRead(request *wire.TxnRequest) bool {
	if len(request.Compares) != 1 || len(request.Compares[0].End) != 0 || len(request.Success) == 0 || len(request.Failure) == 0 || len(request.Failure) > 2 {
		return false
	}
	if last := &request.Failure[len(request.Failure)-1]; last.Kind != wire.OperationRange || last.Range.Revision != 0 {
		return false
	}
	key := request.Compares[0].Key
	return request.Success[0].Kind == wire.OperationPut && bytes.Equal(request.Success[0].Put.Key, key) && command.IsPlainRead(&request.Failure[0], key)
}
