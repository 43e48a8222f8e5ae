package fsm

import (
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"quorate/internal/kv"
	"quorate/internal/state/coord"
	"quorate/internal/state/workqueue"
	"quorate/internal/wire"
)

// This file estimates a command's copies for admission. Below VersionTenures nothing else bounds them. An estimate
// waits for the tables only if a large value has been stored.

const copySizeSlotCount = 1024

// copySizes holds upper bounds of what one step copies, as far as that exceeds freeCopyBytesPerStep. They are not
// replicated, and fall only at a restore. Apply writes them, and any goroutine may read them.
type copySizes struct {
	// byName is indexed by the hash of the name of a lock or queue. It covers an item, a contender or a group.
	byName [copySizeSlotCount]atomic.Int64
	// maxBytes is the maximum of byName, and maxKeyBytes the length of the longest leased key.
	maxBytes    atomic.Int64
	maxKeyBytes atomic.Int64
}

func raiseMaximum(maximum *atomic.Int64, value int64) {
	if value > freeCopyBytesPerStep && value > maximum.Load() {
		maximum.Store(value)
	}
}

func (s *copySizes) getSlot(name []byte) *atomic.Int64 {
	return &s.byName[xxh3.Hash(name)%copySizeSlotCount]
}

func (s *copySizes) recordName(name []byte, byteCount int64) {
	raiseMaximum(s.getSlot(name), byteCount)
	raiseMaximum(&s.maxBytes, byteCount)
}

// recordPut follows a put of key, which may be any key.
func (s *copySizes) recordPut(key []byte, leaseID, byteCount int64) {
	if name, _ := workqueue.ParseItemKey(key); name != nil {
		s.recordName(name, byteCount)
	}
	if kv.IsContenderKey(kv.GetQueuePrefix(key), key, leaseID) {
		s.recordName(coord.ParseName(key), byteCount)
		raiseMaximum(&s.maxKeyBytes, int64(len(key)))
	}
}

// recordContender follows the creation of contender, whose group has values of about the size of its own.
func (s *copySizes) recordContender(contender *coord.Contender, valueBytes int) {
	byteCount := int64((len(contender.Key) + valueBytes + putOverheadBytes) * contender.GetGroupSize())
	if byteCount > freeCopyBytesPerStep {
		s.recordName(contender.GetName(), byteCount)
		raiseMaximum(&s.maxKeyBytes, int64(len(contender.Key)))
	}
}

// restoreCopySizes derives what an image lacks from the restored store and tables: the reservations of the items,
// and m.copySizes. valueLengths has the length of the value of each of contenders.
func (m *Machine) restoreCopySizes(contenders []*coord.Contender, valueLengths []int32) {
	sizes := &m.copySizes
	for index := range sizes.byName {
		sizes.byName[index].Store(0)
	}
	sizes.maxBytes.Store(0)
	sizes.maxKeyBytes.Store(0)
	m.queues.RestoreItemSizes(func(name []byte, item *workqueue.Entry) int {
		record, isPresent := m.readItem(item)
		if !isPresent {
			return 0
		}
		sizes.recordName(name, int64(len(record.Key)+len(record.Value)))
		return len(record.Key) + len(record.Value)
	})
	for index, contender := range contenders {
		if contender.State != 0 {
			sizes.recordContender(contender, int(valueLengths[index]))
		}
	}
}

// needsCopyEstimates reports whether admission must bound the copies of stored values.
func (m *Machine) needsCopyEstimates() bool {
	return m.copySizes.maxBytes.Load() != 0 && m.GetVersion() == VersionCoordination
}

// estimateNameCopy returns the cost of a rewrite or a grant of a contender of name.
func (m *Machine) estimateNameCopy(name []byte) (cost Cost) {
	if m.needsCopyEstimates() && m.copySizes.getSlot(name).Load() != 0 {
		m.readLeaseTable(func() { cost = m.estimateNameCopyLocked(name) })
	}
	return cost
}

// estimateNameCopyLocked does not charge a queue for its former items. The caller holds leaseMutex.
func (m *Machine) estimateNameCopyLocked(name []byte) Cost {
	byteCount := m.copySizes.getSlot(name).Load()
	if byteCount != 0 && m.queues.HasQueue(name) {
		byteCount = min(byteCount, m.queues.GetItemBytes(name))
	}
	return byteCount / copiedBytesPerCost
}

// estimateKeyCopy is estimateNameCopy for a rewrite or the deletion of key, which may be any key.
func (m *Machine) estimateKeyCopy(key []byte) Cost {
	if !m.needsCopyEstimates() {
		return 0
	}
	return m.estimateNameCopy(coord.ParseName(key))
}

// estimateTxnCopy returns the cost of the largest grant that a delete of request may cause. Others join the backlog.
func (m *Machine) estimateTxnCopy(request *wire.TxnRequest) (cost Cost) {
	if !m.needsCopyEstimates() {
		return 0
	}
	for _, branch := range [...][]wire.Operation{request.Success, request.Failure} {
		for index := range branch {
			switch operation := &branch[index]; operation.Kind { //nolint:exhaustive // The others cause no grant.
			case wire.OperationDelete:
				cost = max(cost, m.estimateKeyCopy(operation.Delete.Key))
			case wire.OperationTxn:
				cost = max(cost, m.estimateTxnCopy(operation.Txn))
			}
		}
	}
	return cost
}

// estimateRevokeCopy is estimateTxnCopy for the contenders of a lease.
func (m *Machine) estimateRevokeCopy(leaseID int64) (cost Cost) {
	if !m.needsCopyEstimates() {
		return 0
	}
	const maxInspectedCount = 128
	m.readLeaseTable(func() {
		inspectedCount := 0
		for contender := range m.locks.ScanLease(leaseID, coord.Position{}) {
			if inspectedCount++; inspectedCount > maxInspectedCount {
				cost = m.copySizes.maxBytes.Load() / copiedBytesPerCost
				return
			}
			cost = max(cost, m.estimateNameCopyLocked(contender.GetName()))
		}
	})
	return cost
}
