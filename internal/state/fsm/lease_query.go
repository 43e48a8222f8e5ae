package fsm

import (
	"bytes"
	"cmp"
	"slices"
	"time"
	"unsafe"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/kv"
	"quorate/internal/state/coord"
	"quorate/internal/state/lease"
	"quorate/internal/state/mvcc"
	"quorate/internal/wire"
)

// leaseReading is the result of a lease query before it is encoded. The second pass of a streamed response reuses it.
type leaseReading struct {
	// granted holds the contenders that apply grants.
	granted []*coord.Contender
	logTime time.Duration
	records []lease.Record
	keys    [][]byte
	// keyValues refers to the memory of the view.
	keyValues  []kv.KeyValue
	contenders *contenderPage
	queues     *queuePage
}

func (r *leaseReading) getRemainingSeconds(record lease.Record) int64 {
	// Some time has passed since the last entry, so a whole number of seconds is an overestimate.
	return max(int64((record.Deadline-r.logTime-1)/time.Second), 0)
}

// readLeaseTable runs read between two commands. Only one reader at a time competes with apply for leaseMutex.
func (m *Machine) readLeaseTable(read func()) {
	m.leaseReaderMutex.Lock()
	defer m.leaseReaderMutex.Unlock()
	m.leaseMutex.Lock()
	defer m.leaseMutex.Unlock()
	read()
}

// beginLeaseRead calls copyLeases, except in a second pass, and returns a view of the same state.
func (q *Query) beginLeaseRead(options *QueryOptions, copyLeases func(*lease.Table)) (view *mvcc.View, err error) {
	e := &q.executor
	e.machine.readLeaseTable(func() {
		if view, err = e.openView(0); !e.isSecondPass() {
			q.leases = leaseReading{logTime: max(e.machine.GetLogTime(), options.MinLogTime)}
			copyLeases(e.machine.leases)
		}
	})
	return view, cmp.Or(err, e.beginRead(options))
}

// ReadTimeToLive returns an encoded LeaseTimeToLiveResponse. It may wait for the command that is being applied.
func (q *Query) ReadTimeToLive(options *QueryOptions, id int64, includesKeys bool) ([]byte, error) {
	const idField, remainingField, grantedField, keysField = 2, 3, 4, 5
	e := &q.executor
	var keyIDs []mvcc.KeyID
	view, err := q.beginLeaseRead(options, func(table *lease.Table) {
		if target := table.Peek(id); target != nil {
			if q.leases.records = []lease.Record{target.Record}; includesKeys {
				keyIDs = table.AppendKeys(nil, target)
			}
		}
	})
	if e.heldBytes = len(keyIDs) * int(unsafe.Sizeof([]byte{})); err != nil || (len(keyIDs) > maxInlineKeyCount && !e.reserveMemory(0)) {
		return e.finishRead(err)
	}
	e.visitReadableKeys(view, keyIDs, func(key []byte) { q.leases.keys = append(q.leases.keys, key) })
	sortInTimeSlices(e, q.leases.keys, bytes.Compare)
	e.appendHeader(view.GetRevision())
	remainingSeconds, grantedSeconds := int64(-1), int64(0)
	for _, record := range q.leases.records {
		remainingSeconds, grantedSeconds = q.leases.getRemainingSeconds(record), record.TTLSeconds
	}
	e.response = wire.AppendInt(wire.AppendInt(wire.AppendInt(e.response, idField, id), remainingField, remainingSeconds), grantedField, grantedSeconds)
	for _, key := range q.leases.keys {
		if e.chargeCost(0) && e.reserveResponse(len(key)) {
			e.response = wire.AppendBytes(e.response, keysField, key)
		}
	}
	return e.finishRead(nil)
}

// visitReadableKeys visits those of keyIDs that exist in view. It stops the evaluation at one that the user may not read.
func (e *executor) visitReadableKeys(view *mvcc.View, keyIDs []mvcc.KeyID, visit func(key []byte)) {
	for _, id := range keyIDs {
		switch keyValue, isFound := view.GetByID(id); {
		case !e.checkSource(view) || !e.chargeCost(1):
			return
		case isFound && !e.access.CanRead(keyValue.Key, nil):
			e.stopEvaluation(rpctypes.ErrGRPCPermissionDenied)
		case isFound:
			visit(keyValue.Key)
		}
	}
}

// ReadLeases returns an encoded LeaseLeasesResponse, in the order of the deadlines like etcd's. The caller
// needs read permission for every key that has a lease. It may wait for the command that is being applied.
func (q *Query) ReadLeases(options *QueryOptions) ([]byte, error) {
	const leasesField, idField = 2, 1
	e := &q.executor
	view, snapshot, err := q.beginLeaseScan(options, false)
	if err != nil || !e.reserveMemory(0) {
		return e.finishRead(err)
	}
	canReadAllKeys := e.access.CanRead([]byte{0}, []byte{0})
	var buffer [16]mvcc.KeyID
	for target := range snapshot.VisitLeases {
		if !e.chargeCost(1) {
			return e.finishRead(nil)
		}
		if q.leases.records = append(q.leases.records, target.Record); !canReadAllKeys {
			e.visitReadableKeys(view, snapshot.AppendKeys(buffer[:0], target), func([]byte) {})
		}
	}
	sortInTimeSlices(e, q.leases.records, func(left, right lease.Record) int {
		return cmp.Or(cmp.Compare(left.Deadline, right.Deadline), cmp.Compare(left.ID, right.ID))
	})
	e.appendHeader(view.GetRevision())
	for _, record := range q.leases.records {
		if e.chargeCost(0) && e.reserveResponse(0) {
			e.response = wire.AppendBytes(e.response, leasesField, wire.AppendInt(make([]byte, 0, 16), idField, record.ID))
		}
	}
	return e.finishRead(nil)
}

// ReadLeasedKeys returns the response of wire.ListLeasedKeysMethod. It visits
// only keys that have a lease, and contenders. It may wait for the command that is being applied.
func (q *Query) ReadLeasedKeys(options *QueryOptions, request *wire.RangeRequest) ([]byte, error) {
	e := &q.executor
	view, snapshot, err := q.beginLeaseScan(options, true)
	if err == nil && !e.access.CanRead(request.Key, request.End) {
		err = rpctypes.ErrGRPCPermissionDenied
	}
	if err != nil || !e.reserveMemory(0) {
		return e.finishRead(err)
	}
	var buffer [16]mvcc.KeyID
	for target := range snapshot.VisitLeases {
		if !e.chargeCost(1) {
			return e.finishRead(nil)
		}
		previousCount := len(q.leases.keyValues)
		for _, id := range snapshot.AppendKeys(buffer[:0], target) {
			keyValue, isFound := view.GetByID(id)
			if !e.checkSource(view) || !e.chargeCost(1) || !e.reserveMemory(0) {
				return e.finishRead(nil)
			}
			if isFound && keyValue.Lease == target.ID && kv.IsKeyInRange(keyValue.Key, request.Key, request.End) {
				q.leases.keyValues = append(q.leases.keyValues, keyValue)
				e.heldBytes += int(unsafe.Sizeof(keyValue))
			}
		}
		if len(q.leases.keyValues) > previousCount {
			q.leases.records = append(q.leases.records, target.Record)
		}
	}
	q.addPermanentContenders(view, request)
	e.appendHeader(view.GetRevision())
	for index := 0; index < len(q.leases.keyValues) && e.chargeCost(0); index++ {
		e.appendLockKey(&q.leases.keyValues[index], false)
	}
	for _, record := range q.leases.records {
		if e.chargeCost(0) && e.reserveResponse(0) {
			remaining := wire.AppendInt(make([]byte, 0, 32), wire.GrantTTLField, q.leases.getRemainingSeconds(record))
			e.response = wire.AppendBytes(e.response, wire.RemainingTTLField, wire.AppendInt(remaining, wire.GrantIDField, record.ID))
		}
	}
	q.appendDescriptions(request)
	return e.finishRead(nil)
}

// addPermanentContenders adds the contenders in the range of request that a put has detached from their lease.
// They block their locks for ever.
func (q *Query) addPermanentContenders(view *mvcc.View, request *wire.RangeRequest) {
	e := &q.executor
	if e.isSecondPass() {
		return
	}
	var keys [][]byte
	e.machine.readLeaseTable(func() {
		for contender := range e.machine.locks.ScanLease(0, coord.Position{}) {
			if kv.IsKeyInRange(contender.Key, request.Key, request.End) {
				keys = append(keys, contender.Key)
			}
		}
	})
	for _, key := range keys {
		keyValue, _ := view.Get(key)
		if !e.checkSource(view) || !e.chargeCost(1) || !e.reserveMemory(0) {
			return
		}
		if keyValue.Lease == 0 && coord.IsContender(&keyValue) {
			q.leases.keyValues = append(q.leases.keyValues, keyValue)
			e.heldBytes += int(unsafe.Sizeof(keyValue))
		}
	}
}

// beginLeaseScan is beginLeaseRead for all leases. The snapshot is empty in a second pass.
func (q *Query) beginLeaseScan(
	options *QueryOptions, includesContenders bool,
) (view *mvcc.View, snapshot *lease.Snapshot, err error) {
	snapshot, leaseCount := new(lease.Snapshot), 0
	view, err = q.beginLeaseRead(options, func(current *lease.Table) {
		snapshot, leaseCount = current.TakeSnapshot(), current.GetCount()
		if includesContenders {
			q.leases.granted = q.executor.machine.locks.ListGranted()
		}
	})
	// Apply copies each page of the snapshot that it modifies.
	q.executor.heldBytes = leaseCount * int(unsafe.Sizeof(lease.Record{})+unsafe.Sizeof(lease.Lease{}))
	if err == nil && q.executor.reserveMemory(0) {
		q.leases.records = slices.Grow(q.leases.records, leaseCount)
	}
	return view, snapshot, err
}
