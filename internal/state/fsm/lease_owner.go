package fsm

// A lease's keys decide who may use it, as in etcd. These rules cover what the keys cannot: a lease that has none, and
// a key that is not attached yet. They do not apply to root, nor once the owner is deleted.

import (
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/state/auth"
	"quorate/internal/state/lease"
)

// recordLeaseOwner makes the caller of the current command the owner of the new lease with leaseID.
func (m *Machine) recordLeaseOwner(leaseID int64) {
	if m.GetVersion() >= VersionTenures && m.GetAuthState().IsEnabled {
		m.leases.SetOwner(m.leases.Find(leaseID), lease.DeriveOwner(m.executor.callerName))
	}
}

// findOtherOwner returns the owner of target if that restricts the caller of the current command, or nil.
func (m *Machine) findOtherOwner(target *lease.Lease) *auth.User {
	if target == nil || m.executor.access.IsRoot() {
		return nil
	}
	owner := m.leases.GetOwner(target)
	if owner == 0 || owner == lease.DeriveOwner(m.executor.callerName) {
		return nil
	}
	return m.callers.findOwner(owner)
}

// findOwner returns the user of t.state, or nil if it does not exist.
func (t *callerTable) findOwner(owner lease.Owner) *auth.User {
	if t.namesByOwner == nil {
		t.namesByOwner = map[lease.Owner]string{}
		for _, name := range t.state.Users.ListNames() {
			t.namesByOwner[lease.DeriveOwner([]byte(name))] = name
		}
	}
	return t.state.Users.Find(t.namesByOwner[owner])
}

// canWriteLease reports whether the caller of the current command may end or change target, which may be nil. Another
// user's lease without keys requires a key that both may write, as for a transfer.
func (m *Machine) canWriteLease(target *lease.Lease) bool {
	if !m.canWriteLeaseKeys(target) {
		return false
	}
	owner := m.findOtherOwner(target)
	if owner == nil || m.executor.access.SharesWritableKey(owner.Access) {
		return true
	}
	m.detachHiddenKeys(target)
	return target.GetKeyCount() > 0
}

// checkOwnerAccess refuses to attach a key for which the renewals of target's owner would fail. The executor's
// transaction must be open.
func (m *Machine) checkOwnerAccess(target *lease.Lease, key []byte) error {
	owner := m.findOtherOwner(target)
	if owner == nil || owner.CanWrite(key, nil) {
		return nil
	}
	if previous, _ := m.executor.transaction.Get(key); previous.Lease == target.ID {
		return nil
	}
	return rpctypes.ErrGRPCPermissionDenied
}
