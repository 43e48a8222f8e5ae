package fsm

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/api/coordinationpb"
	"quorate/internal/kv"
	"quorate/internal/state/lease"
	"quorate/internal/wire"
)

// Origin describes the restore that created the cluster. It is the zero value in any other cluster, and is immutable.
type Origin struct {
	// AncestorIDs lists the clusters from whose data this one was restored, the oldest first.
	AncestorIDs []uint64
	// DelayEnd is the log time until which the lock holders of the former cluster may still run.
	DelayEnd time.Duration
}

// GetOrigin returns the origin of the cluster. Any goroutine may call it.
func (m *Machine) GetOrigin() *Origin { return m.origin.Load() }

// GetRestoreDelay returns the log time for which the cluster still refuses new leased keys and grants, or 0.
// Any goroutine may call it.
func (m *Machine) GetRestoreDelay() time.Duration {
	return max(m.GetOrigin().DelayEnd-m.GetLogTime(), 0)
}

// checkRestoreDelay must precede each new leased key and each grant of a lock. Its error has REASON_RESTORE_DELAY.
func (m *Machine) checkRestoreDelay() error {
	remaining := m.GetRestoreDelay()
	if remaining == 0 {
		return nil
	}
	failure := &coordinationpb.Failure{
		Reason:                 coordinationpb.Failure_REASON_RESTORE_DELAY,
		RetryDelayMilliseconds: remaining.Milliseconds() + 1,
	}
	return failure.NewError("quorate: the cluster was restored, and accepts no new lock or leased key for %v, "+
		"because holders of the former cluster may still run", remaining.Truncate(time.Second)+time.Second)
}

// checkAttachment decides whether a put may give key the lease target. The executor's transaction must be open.
func (m *Machine) checkAttachment(target *lease.Lease, key []byte) error {
	isUnrenewable := target.HasFlag(lease.FlagUnrenewable)
	if !isUnrenewable && m.GetRestoreDelay() == 0 {
		return nil
	}
	if previous, _ := m.executor.transaction.Get(key); previous.Lease == target.ID {
		return nil
	}
	if isUnrenewable {
		return rpctypes.ErrGRPCLeaseNotFound
	}
	return m.checkRestoreDelay()
}

// recordHolderLease notes that target may protect a lock, so that a restore of this state waits for its TTL.
func (m *Machine) recordHolderLease(target *lease.Lease) {
	if target.TTLSeconds > m.maxHolderTTLSeconds && m.GetVersion() >= VersionCoordination {
		m.maxHolderTTLSeconds = target.TTLSeconds
	}
}

// recordContenderLease is recordHolderLease if key has the name of a contender of target.
func (m *Machine) recordContenderLease(target *lease.Lease, key []byte) {
	if target.TTLSeconds > m.maxHolderTTLSeconds && kv.IsContenderKey(kv.GetQueuePrefix(key), key, target.ID) {
		m.recordHolderLease(target)
	}
}

// encodeRestoreState returns the image's restoreSection, which is a sequence of varints:
//
//	maxHolderTTLSeconds | Origin.DelayEnd | each of Origin.AncestorIDs
func encodeRestoreState(maxHolderTTLSeconds int64, origin *Origin) []byte {
	data := binary.AppendUvarint(nil, uint64(maxHolderTTLSeconds))
	data = binary.AppendUvarint(data, uint64(origin.DelayEnd))
	for _, id := range origin.AncestorIDs {
		data = binary.AppendUvarint(data, id)
	}
	return data
}

func (m *Machine) decodeRestoreState(data []byte) error {
	var maxHolderTTLSeconds int64
	var origin Origin
	if len(data) > 0 {
		scanner := wire.Scanner{Remaining: data}
		maxHolderTTLSeconds = int64(scanner.ReadVarint())
		origin.DelayEnd = time.Duration(scanner.ReadVarint())
		for len(scanner.Remaining) > 0 && !scanner.IsMalformed {
			origin.AncestorIDs = append(origin.AncestorIDs, scanner.ReadVarint())
		}
		if scanner.IsMalformed || uint64(maxHolderTTLSeconds) > lease.MaxTTLSeconds || origin.DelayEnd < 0 {
			return fmt.Errorf("decode restore state: %x is malformed", data)
		}
	}
	m.maxHolderTTLSeconds = maxHolderTTLSeconds
	m.origin.Store(&origin)
	return nil
}

// hashRestoreState omits the ancestors, which affect no command, so that a backup has the hash of its cluster.
func (m *Machine) hashRestoreState() uint64 {
	if m.GetVersion() < VersionCoordination {
		return 0
	}
	return xxh3.Hash(encodeRestoreState(m.maxHolderTTLSeconds, &Origin{DelayEnd: m.GetOrigin().DelayEnd}))
}
