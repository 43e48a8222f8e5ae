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

// recordContenderLease is recordHolderLease if key, which a put has attached to target, has the name of a contender
// of target, or is a contender that has moved there.
func (m *Machine) recordContenderLease(target *lease.Lease, key []byte) {
	if target.TTLSeconds <= m.maxHolderTTLSeconds {
		return
	}
	if kv.IsContenderKey(kv.GetQueuePrefix(key), key, target.ID) ||
		(m.GetVersion() >= VersionTenures && m.store.GetUncommitted(key).ContenderStatus == kv.ContenderRetained) {
		m.recordHolderLease(target)
	}
}

// recordTryLockLease is recordHolderLease for the lease of a put whose request compares its key, which is the form of
// a try-lock. Its holder need not ever renew. leaseID may be 0.
func (m *Machine) recordTryLockLease(leaseID int64) {
	if leaseID != 0 && m.GetVersion() >= VersionTenures {
		m.recordHolderLease(m.leases.Find(leaseID))
	}
}

// findTryLockLease returns the argument of recordTryLockLease for the planned puts of root.
func (e *executor) findTryLockLease(root *wire.TxnRequest) (leaseID int64) {
	maxSeconds := e.machine.maxHolderTTLSeconds
	var compared *comparedKeys
	for _, put := range e.plan.puts {
		if put.Lease == 0 || e.machine.GetVersion() < VersionTenures {
			continue
		}
		ttlSeconds := e.machine.leases.Find(put.Lease).TTLSeconds
		if ttlSeconds <= maxSeconds {
			continue
		}
		if compared == nil {
			compared = &comparedKeys{}
			compared.addCompares(root)
		}
		if compared.hasRange || compared.keys[string(put.Key)] {
			leaseID = put.Lease
			maxSeconds = ttlSeconds
		}
	}
	return leaseID
}

// comparedKeys holds the keys of a transaction's compares. A range counts for all keys, so a lookup takes constant time.
type comparedKeys struct {
	keys     map[string]bool
	hasRange bool
}

func (c *comparedKeys) addCompares(request *wire.TxnRequest) {
	for index := range request.Compares {
		if c.keys == nil {
			c.keys = map[string]bool{}
		}
		c.keys[string(request.Compares[index].Key)] = true
		c.hasRange = c.hasRange || len(request.Compares[index].End) > 0
	}
	for _, branch := range request.GetBranches() {
		for index := range branch {
			if branch[index].Kind == wire.OperationTxn {
				c.addCompares(branch[index].Txn)
			}
		}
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
