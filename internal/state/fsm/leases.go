package fsm

import (
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/api/coordinationpb"
	"quorate/internal/state/command"
	"quorate/internal/state/lease"
	"quorate/internal/wire"
)

func (m *Machine) applyLeaseGrant(request []byte) error {
	id, ttlSeconds, err := wire.DecodeGrant(request)
	switch {
	case err != nil:
		return err
	case id == 0:
		return rpctypes.ErrGRPCLeaseNotFound
	case ttlSeconds > lease.MaxTTLSeconds:
		return rpctypes.ErrGRPCLeaseTTLTooLarge
	case m.leases.Find(id) != nil:
		return rpctypes.ErrGRPCLeaseExist
	}
	ttlSeconds = max(ttlSeconds, 1)
	m.leases.Grant(id, ttlSeconds, m.GetLogTime())
	m.recordLeaseOwner(id)
	m.leaseCount.Add(1)
	m.appendLeaseResponse(id, ttlSeconds)
	return nil
}

// findWritableLease returns the lease that c names, which is nil if it does not exist.
func (m *Machine) findWritableLease(c *command.Decoded) (*lease.Lease, error) {
	if c.RequestErr != nil {
		return nil, c.RequestErr
	}
	target := m.leases.Find(c.LeaseID)
	if !m.canWriteLeaseKeys(target) {
		return nil, rpctypes.ErrGRPCPermissionDenied
	}
	return target, nil
}

// applyLeaseRenew answers for an unknown lease with TTL 0, as etcd does, and so for an unrenewable one.
func (m *Machine) applyLeaseRenew(c *command.Decoded) error {
	target, err := m.findWritableLease(c)
	if err != nil {
		return err
	}
	if !isRenewable(target) {
		m.appendLeaseResponse(c.LeaseID, 0)
		return nil
	}
	m.recordHolderLease(target)
	if m.IsOverloaded() {
		m.leases.Extend(target, m.GetLogTime())
	} else {
		m.leases.Renew(target, m.GetLogTime())
	}
	m.appendLeaseResponse(c.LeaseID, target.GetPromisedSeconds(m.GetLogTime()))
	if e := &m.executor; e.isResponding {
		e.response = wire.AppendInt(e.response, coordinationpb.LossRevisionField, m.getLossRevision(target))
	}
	return nil
}

func (m *Machine) appendLeaseResponse(id, ttlSeconds int64) {
	if e := &m.executor; e.isResponding {
		e.response = wire.AppendLeaseResponse(e.response, e.buildHeader(m.store.GetRevision()), id, ttlSeconds)
	}
}

func (m *Machine) applyLeaseRevoke(c *command.Decoded) error {
	target, err := m.findWritableLease(c)
	if err != nil {
		return err
	}
	if target == nil {
		return rpctypes.ErrGRPCLeaseNotFound
	}
	if !m.canWriteLease(target) {
		return rpctypes.ErrGRPCPermissionDenied
	}
	m.revokeLease(target)
	m.executor.appendHeader(m.store.GetRevision())
	return nil
}

// revokeLease is removeLease for a command, whose large deletions are audited.
func (m *Machine) revokeLease(target *lease.Lease) {
	m.removeLease(target)
	if len(m.keyIDs) >= minLargeDeleteKeyCount {
		m.executor.deletions.addRange(m.store.GetKey(m.keyIDs[0]), nil, int64(len(m.keyIDs)))
	}
}

// removeLease deletes target and its keys, in key order and in one revision, and returns the cost of the keys.
func (m *Machine) removeLease(target *lease.Lease) Cost {
	m.detachHiddenKeys(target)
	if getPublishedCost(target) > 0 {
		m.leaseCosts.Delete(target.ID)
	}
	cost := getLeaseKeysCost(target.GetKeyCount(), target.GetKeyBytes())
	m.keyIDs = m.leases.GetSortedKeys(m.keyIDs, target)
	m.forgetLeasedItems()
	cost += m.prepareLeaseDeletion(target.ID)
	m.leases.Remove(target)
	m.leaseCount.Add(-1)
	transaction := m.store.Begin()
	if !m.quotas.IsEmpty() {
		for _, id := range m.keyIDs {
			m.releaseQuota(transaction, m.store.GetKey(id), nil)
		}
	}
	transaction.DeleteKeys(m.keyIDs)
	m.commitWrite(transaction)
	m.totalCost += cost
	return cost
}

// GetLeaseCounts returns the number of leases, and of the expiries that this process applied without replaying them.
// Any goroutine may call it.
func (m *Machine) GetLeaseCounts() (liveCount int, expiredCount uint64) {
	return int(m.leaseCount.Load()), m.expiredCount.Load()
}
