package fsm

import (
	"cmp"
	"math"
	"slices"
	"time"

	"quorate/internal/kv"
	"quorate/internal/wire"
)

// sharedKeyWithdrawalDelay is the log time in which another waiting call of the lease can adopt a rewritten key. It determines how entries apply.
const sharedKeyWithdrawalDelay = time.Second

// withdrawal deletes key at the log time deadline, unless it has been written after modRevision.
type withdrawal struct {
	key         []byte
	modRevision int64
	deadline    time.Duration
}

// WithdrawWaiters deletes the keys that calls on memberID have written last and still wait on, because a removed member can commit nothing.
// A key with a predecessor has not been granted, and the member applies no later entry. Any other call writes the key before it is granted.
// Every replica must call it for the entry that removes the member.
func (m *Machine) WithdrawWaiters(memberID uint64) {
	if m.GetVersion() < Version4 {
		return
	}
	for _, waiter := range m.findWaiters(memberID) {
		deadline := m.GetLogTime()
		if waiter.Version > 1 {
			deadline += sharedKeyWithdrawalDelay
		}
		m.withdrawals = append(m.withdrawals, withdrawal{slices.Clone(waiter.Key), waiter.ModRevision, deadline})
		m.hashChange(memberID, uint64(waiter.ModRevision), uint64(deadline))
	}
	slices.SortStableFunc(m.withdrawals, func(left, right withdrawal) int { return cmp.Compare(left.deadline, right.deadline) })
	m.applyDueWithdrawals()
}

// findWaiters returns the contenders with a kv.CreatorID of memberID that have a predecessor with a lease.
func (m *Machine) findWaiters(memberID uint64) []kv.KeyValue {
	m.leaseMutex.Lock()
	defer m.leaseMutex.Unlock()
	contenders := m.collectLeasedKeys(func(keyValue *kv.KeyValue) bool { return keyValue.CreatorID.IsServedBy(memberID) })
	if len(contenders) == 0 {
		return nil
	}
	oldestRevisions := map[string]int64{}
	for _, keyValue := range contenders {
		oldestRevisions[string(kv.GetQueuePrefix(keyValue.Key))] = math.MaxInt64
	}
	m.collectLeasedKeys(func(keyValue *kv.KeyValue) bool {
		if prefix := kv.GetQueuePrefix(keyValue.Key); keyValue.CreateRevision < oldestRevisions[string(prefix)] && keyValue.IsContender(prefix) {
			oldestRevisions[string(prefix)] = keyValue.CreateRevision
		}
		return false
	})
	return slices.DeleteFunc(contenders, func(keyValue kv.KeyValue) bool {
		return keyValue.CreateRevision <= oldestRevisions[string(kv.GetQueuePrefix(keyValue.Key))]
	})
}

func (m *Machine) getWithdrawalDeadline() time.Duration {
	if len(m.withdrawals) == 0 {
		return math.MaxInt64
	}
	return m.withdrawals[0].deadline
}

func (m *Machine) applyDueWithdrawals() {
	if m.getWithdrawalDeadline() > m.GetLogTime() {
		return
	}
	m.leaseMutex.Lock()
	defer m.leaseMutex.Unlock()
	transaction := m.store.Begin()
	for ; m.getWithdrawalDeadline() <= m.GetLogTime(); m.withdrawals = m.withdrawals[1:] {
		due := m.withdrawals[0]
		if current, isFound := transaction.Get(due.key); isFound && current.ModRevision == due.modRevision {
			m.releaseQuota(transaction, due.key, nil)
			transaction.DeleteRange(due.key, nil, m.detachKey)
		}
	}
	transaction.Commit()
}

// The fields of an encoded withdrawal, which starts with its key.
const (
	withdrawalKeyField = iota + 1
	withdrawalRevisionField
	withdrawalDeadlineField
)

func encodeWithdrawals(withdrawals []withdrawal) (data []byte) {
	for _, w := range withdrawals {
		data = wire.AppendBytes(data, withdrawalKeyField, w.key)
		data = wire.AppendInt(wire.AppendInt(data, withdrawalRevisionField, w.modRevision), withdrawalDeadlineField, int64(w.deadline))
	}
	return data
}

func decodeWithdrawals(data []byte) (withdrawals []withdrawal, err error) {
	reader := wire.NewReader(data)
	for reader.Next() {
		switch last := len(withdrawals) - 1; {
		case reader.Tag == withdrawalKeyField<<3|wire.BytesType:
			withdrawals = append(withdrawals, withdrawal{key: slices.Clone(reader.Bytes)})
		case last >= 0 && reader.Tag == withdrawalRevisionField<<3|wire.VarintType:
			withdrawals[last].modRevision = int64(reader.Varint)
		case last >= 0 && reader.Tag == withdrawalDeadlineField<<3|wire.VarintType:
			withdrawals[last].deadline = time.Duration(reader.Varint)
		default:
			return nil, wire.ErrMalformed
		}
	}
	return withdrawals, reader.GetError()
}
