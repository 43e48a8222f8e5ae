package fsm

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/zeebo/xxh3"

	"quorate/internal/kv"
	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/state/mvcc"
	"quorate/internal/state/quota"
	"quorate/internal/wire"
)

// A count of a quota's use reads countStepKeyCount keys per countStepInterval of log time, which is about a tenth
// of the apply loop, and takes up to maxCountSteps in one entry. These constants determine how entries apply.
const (
	countStepInterval = time.Millisecond
	countStepKeyCount = 1024
	maxCountSteps     = 16
)

// BuildQuotaCommand returns the command that sets limit. It needs VersionQuotas.
func BuildQuotaCommand(identity auth.Identity, limit quota.Limit) []byte {
	return command.Append(nil, command.KindSetQuota, identity, append(binary.AppendUvarint(nil, uint64(limit.LimitBytes)), limit.Prefix...))
}

func (m *Machine) applySetQuota(request []byte) error {
	scanner := wire.Scanner{Remaining: request}
	limitBytes := int64(scanner.ReadVarint())
	if scanner.IsMalformed || m.GetVersion() < VersionQuotas {
		return wire.ErrMalformed
	}
	return m.quotas.SetLimit(quota.Limit{Prefix: bytes.Clone(scanner.Remaining), LimitBytes: limitBytes})
}

// ListQuotas returns the quotas by prefix. Any goroutine may call it.
func (m *Machine) ListQuotas() []quota.Quota {
	m.leaseMutex.Lock()
	defer m.leaseMutex.Unlock()
	return m.quotas.ListQuotas()
}

func (m *Machine) hashQuotas() uint64 {
	if m.quotas.IsEmpty() {
		return 0
	}
	return xxh3.Hash(m.quotas.Encode())
}

func (m *Machine) advanceQuotaCounts(index uint64, previousTime, logTime time.Duration) {
	if stepCount := int(min(logTime/countStepInterval-previousTime/countStepInterval, maxCountSteps)); m.quotas.IsCounting() && stepCount > 0 {
		m.leaseMutex.Lock()
		defer m.leaseMutex.Unlock()
		m.quotas.AdvanceCounts(m.store.Begin(), stepCount*countStepKeyCount, index)
		m.totalCost += Cost(stepCount * countStepKeyCount)
	}
}

func getGrowthBytes(request *wire.PutRequest, previous *kv.KeyValue) int64 {
	if previous.Version != 0 {
		return int64(len(request.Value) - len(previous.Value))
	}
	return mvcc.GetLiveBytes(&kv.KeyValue{Key: request.Key, Value: request.Value})
}

func (e *executor) reserveQuota(request *wire.PutRequest) (isExceeded bool) {
	if !e.machine.quotas.CoversKey(request.Key) {
		return false
	}
	previous, _ := e.transaction.Get(request.Key)
	growthBytes := getGrowthBytes(request, &previous)
	if growthBytes < 0 && isJobCopy(&previous) && e.machine.GetVersion() >= VersionTenures {
		growthBytes = 0
	}
	return e.machine.quotas.ReserveGrowth(request.Key, growthBytes)
}

// releaseQuota precedes a delete. The store's own visits of deleted keys cannot serve, because their time differs between replicas.
func (m *Machine) releaseQuota(transaction *mvcc.Transaction, key, end []byte) {
	releaseKey := func(deleted kv.KeyValue) bool {
		m.quotas.RecordGrowth(deleted.Key, -mvcc.GetLiveBytes(&deleted))
		return true
	}
	switch {
	case len(end) > 0 && transaction.Count(key, end) > maxChargedDeleteCount:
		m.quotas.RecordLargeDelete(key, end)
	case len(end) > 0:
		transaction.Scan(key, end, releaseKey)
	case m.quotas.CoversKey(key):
		if deleted, isFound := transaction.Get(key); isFound {
			releaseKey(deleted)
		}
	}
}
