package fsm

import (
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/state/auth"
	"quorate/internal/state/lease"
	"quorate/internal/transport/wire"
)

// MaxExpiriesPerEntry bounds the pause that a mass expiry causes. It is part of the
// log's meaning: replicas with different values would diverge.
const MaxExpiriesPerEntry = 512

// timePerExpiry spreads a mass expiry over log time, however frequent the entries are, so that it
// takes about half of the apply loop. Like MaxExpiriesPerEntry, it must be the same on all replicas.
const timePerExpiry = 18 * time.Microsecond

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
	m.appendLeaseResponse(id, ttlSeconds)
	return nil
}

// findWritableLease returns the ID in request and its lease, which is nil if it does not exist.
func (m *Machine) findWritableLease(request []byte) (int64, *lease.Lease, error) {
	id, err := wire.DecodeInt(request, wire.LeaseIDField)
	if err != nil {
		return 0, nil, err
	}
	target := m.leases.Find(id)
	if !m.canWriteLease(m.executor.user, target) {
		return 0, nil, rpctypes.ErrGRPCPermissionDenied
	}
	return id, target, nil
}

// applyLeaseRenew answers for an unknown lease with TTL 0, as etcd does.
func (m *Machine) applyLeaseRenew(request []byte) error {
	id, target, err := m.findWritableLease(request)
	if err != nil {
		return err
	}
	var ttlSeconds int64
	if target != nil {
		m.leases.Renew(target, m.GetLogTime())
		ttlSeconds = target.TTLSeconds
	}
	m.appendLeaseResponse(id, ttlSeconds)
	return nil
}

func (m *Machine) appendLeaseResponse(id, ttlSeconds int64) {
	if e := &m.executor; e.isResponding {
		e.response = wire.AppendLeaseResponse(e.response, e.buildHeader(m.store.GetRevision()), id, ttlSeconds)
	}
}

func (m *Machine) applyLeaseRevoke(request []byte) error {
	_, target, err := m.findWritableLease(request)
	if err != nil {
		return err
	}
	if target == nil {
		return rpctypes.ErrGRPCLeaseNotFound
	}
	m.executor.appendHeader(m.removeLease(target))
	return nil
}

// removeLease deletes target and its keys, in key order and in one revision, and returns the store's revision.
func (m *Machine) removeLease(target *lease.Lease) int64 {
	m.leases.Remove(target)
	keys := m.dropDeletedKeys(target.GetKeys())
	transaction := m.store.Begin()
	transaction.DeleteKeys(keys)
	return transaction.Commit()
}

// isKeyDeleted reports whether an attached key belongs to a pending range delete, which detaches it
// at a different time on each replica. The caller holds leaseMutex, and its command has not written yet.
func (m *Machine) isKeyDeleted(attachedKey string) bool {
	if !m.store.HasPendingDeletion() {
		return false
	}
	_, isFound, _ := m.store.GetLatest([]byte(attachedKey))
	return !isFound
}

func (m *Machine) dropDeletedKeys(attachedKeys []string) []string {
	return slices.DeleteFunc(attachedKeys, m.isKeyDeleted)
}

func (m *Machine) expireLeases(previousTime, logTime time.Duration) {
	if deadline, hasLeases := m.leases.GetEarliestDeadline(); !hasLeases || deadline > logTime {
		return
	}
	m.leaseMutex.Lock()
	defer m.leaseMutex.Unlock()
	for range min(max(logTime/timePerExpiry-previousTime/timePerExpiry, 1), MaxExpiriesPerEntry) {
		expired := m.leases.FindExpired(logTime)
		if expired == nil {
			return
		}
		m.removeLease(expired)
		m.expiredCount.Add(1)
	}
}

// GetLeaseCounts returns the number of leases, and of the expiries that this process applied.
// Any goroutine may call it.
func (m *Machine) GetLeaseCounts() (liveCount int, expiredCount uint64) {
	m.leaseMutex.Lock()
	defer m.leaseMutex.Unlock()
	return m.leases.GetCount(), m.expiredCount.Load()
}

// LeaseInfo describes a lease at the current log time.
type LeaseInfo struct {
	TTLSeconds int64
	// RemainingSeconds is rounded down.
	RemainingSeconds int64
	// Keys is sorted.
	Keys []string
}

// DescribeLease returns the lease with the given id, or ErrGRPCLeaseNotFound. Any goroutine may call it.
func (m *Machine) DescribeLease(identity auth.Identity, id int64, includesKeys bool) (LeaseInfo, error) {
	var info LeaseInfo
	m.leaseMutex.Lock()
	target := m.leases.Find(id)
	if target != nil {
		// Some time has passed since the last entry, so a whole number of seconds is an overestimate.
		info.TTLSeconds, info.RemainingSeconds = target.TTLSeconds, max(int64((target.Deadline-m.GetLogTime()-1)/time.Second), 0)
		if includesKeys {
			info.Keys = m.dropDeletedKeys(slices.Clone(target.GetKeys()))
		}
	}
	m.leaseMutex.Unlock()
	if err := m.authorizeKeyListing(identity, info.Keys); err != nil {
		return LeaseInfo{}, err
	}
	if target == nil {
		return LeaseInfo{}, rpctypes.ErrGRPCLeaseNotFound
	}
	slices.Sort(info.Keys)
	return info, nil
}

// ListLeases returns all leases in no particular order. identity needs read permission
// for every key that has a lease. Any goroutine may call it.
func (m *Machine) ListLeases(identity auth.Identity) ([]lease.Record, error) {
	m.leaseMutex.Lock()
	user, err := m.GetAuthState().ResolveUser(identity)
	if err != nil {
		m.leaseMutex.Unlock()
		return nil, err
	}
	records := m.leases.CopyRecords()
	var keys []string
	if !user.IsRoot() {
		keys = m.dropDeletedKeys(m.leases.CopyKeys())
	}
	m.leaseMutex.Unlock()
	if !canReadKeys(user, keys) {
		return nil, rpctypes.ErrGRPCPermissionDenied
	}
	return records, nil
}

func (m *Machine) authorizeKeyListing(identity auth.Identity, keys []string) error {
	user, err := m.GetAuthState().ResolveUser(identity)
	if err == nil && !canReadKeys(user, keys) {
		return rpctypes.ErrGRPCPermissionDenied
	}
	return err
}
