package fsm

import (
	"bytes"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/kv"
	"quorate/internal/state/coord"
	"quorate/internal/state/lease"
)

var (
	errLeaseHasOtherKeys = newFailure(coordinationpb.Failure_REASON_LEASE_HAS_OTHER_KEYS,
		"the holder can get notice only by the end of its lease, which has other keys; set force to end them too")
	errHolderHasNoLease = newFailure(coordinationpb.Failure_REASON_HOLDER_HAS_NO_LEASE,
		"the holder has no lease, so it cannot get notice; set immediately to delete its key")
)

func (m *Machine) applyBreak(request *coordinationpb.BreakRequest) (proto.Message, error) {
	if !coord.CanUseLock(m.executor.access, request.Name) {
		return nil, rpctypes.ErrGRPCPermissionDenied
	}
	contender, record := m.findHolder(request.Name, request.Token)
	if record.Version == 0 {
		return new(coordinationpb.BreakResponse), nil
	}
	holder := describeTryLock(&record)
	if contender != nil {
		holder = describeContender(contender, &record, m.getEffectiveState(contender))
	}
	deadline := m.GetLogTime()
	switch {
	case request.Immediately:
		transaction := m.store.Begin()
		for _, key := range m.listLockKeys(contender, record.Key) {
			m.deleteKey(transaction, key)
		}
		m.commitWrite(transaction)
	case contender != nil && contender.BreakDeadline != 0:
		deadline = contender.BreakDeadline
	case record.Lease == 0:
		return nil, errHolderHasNoLease
	case contender != nil && m.isMarkObserved(contender):
		deadline = m.markContender(contender)
	default:
		if err := m.endRenewals(contender, &record, request.Force); err != nil {
			return nil, err
		}
		deadline = m.leases.Find(record.Lease).Deadline
	}
	m.appliedBreak = request
	notice := max(deadline-m.GetLogTime(), 0).Round(time.Millisecond)
	return &coordinationpb.BreakResponse{Holder: holder, NoticeMilliseconds: notice.Milliseconds()}, nil
}

// listNotifiedMembers returns the contenders whose clients a break of contender must reach.
func (m *Machine) listNotifiedMembers(contender *coord.Contender) []*coord.Contender {
	if m.GetVersion() < VersionTenures {
		return []*coord.Contender{contender}
	}
	members, _ := m.listMembers(contender)
	return members
}

func (m *Machine) isMarkObserved(contender *coord.Contender) bool {
	missesMark := func(member *coord.Contender) bool { return !member.ObservesMark() }
	return !slices.ContainsFunc(m.listNotifiedMembers(contender), missesMark)
}

// endRenewals makes the lease of holder unrenewable, and each other one to which a put has moved a member of its group.
// contender is nil for a try-lock.
func (m *Machine) endRenewals(contender *coord.Contender, holder *kv.KeyValue, isForced bool) error {
	leaseIDs := []int64{holder.Lease}
	if contender != nil {
		for _, member := range m.listNotifiedMembers(contender) {
			if member.Lease != 0 && !slices.Contains(leaseIDs, member.Lease) {
				leaseIDs = append(leaseIDs, member.Lease)
			}
		}
	}
	lockKeys := m.listLockKeys(contender, holder.Key)
	for _, leaseID := range leaseIDs {
		if err := m.checkOtherKeys(m.leases.Find(leaseID), lockKeys, isForced); err != nil {
			return err
		}
	}
	for _, leaseID := range leaseIDs {
		m.leases.SetFlag(m.leases.Find(leaseID), lease.FlagUnrenewable)
	}
	return nil
}

// findHolder returns the key that holds name with token, which is absent if there is none. For a try-lock,
// the contender is nil.
func (m *Machine) findHolder(name []byte, token int64) (*coord.Contender, kv.KeyValue) {
	first := m.findFirstContender(name)
	for contender := range m.locks.ScanQueue(name, coord.Position{Token: token}) {
		if contender.Token != token {
			break
		}
		if !m.removeIfDeleted(contender) && m.getEffectiveState(contender) != kv.ContenderWaiting {
			return contender, m.store.GetUncommitted(contender.Key)
		}
	}
	if record := m.store.GetUncommitted(name); record.CreateRevision == token && isTryLock(&record, first) {
		return nil, record
	}
	return nil, kv.KeyValue{}
}

// isTryLock reports whether record, the key NAME, is a try-lock. first is the oldest contender of NAME, or nil.
func isTryLock(record *kv.KeyValue, first *coord.Contender) bool {
	return record.Lease != 0 &&
		(first == nil || first.State == kv.ContenderWaiting || !coord.IsGuard(record, first.Key))
}

// getEffectiveState also derives a state for a contender that apply does not grant.
func (m *Machine) getEffectiveState(contender *coord.Contender) kv.ContenderState {
	if contender.Form != coord.FormClientKey {
		return contender.State
	}
	return getClientKeyState(contender, m.findFirstContender(contender.GetName()), m.store.Begin())
}

// getClientKeyState lets contender hold the lock if it is first, unless it has the wait marker of release 0.4.
func getClientKeyState(contender, first *coord.Contender, source keySource) kv.ContenderState {
	if contender != first {
		return kv.ContenderWaiting
	}
	if marker, _ := source.Get(coord.FormatWaitMarker(contender.Key)); coord.IsWaitMarker(&marker, contender) {
		return kv.ContenderWaiting
	}
	return kv.ContenderGranted
}

// listLockKeys returns holderKey if contender is nil, and otherwise the key, the guard and the check marker of each
// member of its group, as far as they exist.
func (m *Machine) listLockKeys(contender *coord.Contender, holderKey []byte) (keys [][]byte) {
	if contender == nil {
		return [][]byte{holderKey}
	}
	members, _ := m.listMembers(contender)
	for _, member := range members {
		keys = append(keys, member.Key)
		for _, key := range [][]byte{member.GetName(), coord.FormatCheckMarker(member.Key)} {
			if record := m.store.GetUncommitted(key); record.Lease != 0 && bytes.Equal(record.Value, member.Key) {
				keys = append(keys, key)
			}
		}
	}
	return keys
}

// checkOtherKeys decides whether the caller may end target, if lockKeys are the keys that it means to end.
func (m *Machine) checkOtherKeys(target *lease.Lease, lockKeys [][]byte, isForced bool) error {
	switch {
	case target.HasFlag(lease.FlagUnrenewable) || !m.hasOtherKeys(target, lockKeys):
		return nil
	case !isForced:
		return errLeaseHasOtherKeys
	case !m.canWriteLease(target):
		return rpctypes.ErrGRPCPermissionDenied
	}
	return nil
}

func (m *Machine) hasOtherKeys(target *lease.Lease, lockKeys [][]byte) bool {
	m.detachHiddenKeys(target)
	otherCount := target.GetKeyCount()
	for _, key := range lockKeys {
		if m.store.GetUncommitted(key).Lease == target.ID {
			otherCount--
		}
	}
	return otherCount > 0
}

// markContender tells a holder to release its group, and returns the log time at which that is deleted otherwise.
// Every later renewal reports the mark, so the holder's own deadline is before that time.
func (m *Machine) markContender(contender *coord.Contender) time.Duration {
	deadline := m.leases.Find(contender.Lease).GetRenewedDeadline(m.GetLogTime())
	members, _ := m.listMembers(contender)
	for index, member := range members {
		origin := member.Origin
		origin.BreakDeadline = deadline
		m.recordLoss(member.Lease)
		members[index] = m.replaceOrigin(member, origin)
	}
	m.totalCost += m.putContenderStates(kv.ContenderBroken, members...)
	return deadline
}

// shareContender records that a client which sees no mark may use contender, which it replaces in the table.
// That client could outlast the deadline of a mark, so its lease ends instead, unless that would end other keys.
func (m *Machine) shareContender(contender *coord.Contender) {
	if contender.Form == coord.FormClientKey {
		return
	}
	origin := contender.Origin
	origin.IsShared = true
	if origin.BreakDeadline != 0 && contender.Lease != 0 {
		origin.BreakDeadline = 0
		if target := m.leases.Find(contender.Lease); !m.hasOtherKeys(target, m.listLockKeys(contender, contender.Key)) {
			m.leases.SetFlag(target, lease.FlagUnrenewable)
		}
	}
	if origin != contender.Origin {
		m.replaceOrigin(contender, origin)
	}
}

// reuseContender precedes a response with an existing contender, which it may replace. After a transfer, the caller
// is not its creator, and may not check the loss revision.
func (m *Machine) reuseContender(contender *coord.Contender, checksLoss bool) *coord.Contender {
	// The response shows an existing mark.
	if checksLoss || !contender.ObservesMark() || contender.BreakDeadline != 0 || m.GetVersion() < VersionTenures {
		return contender
	}
	origin := contender.Origin
	origin.IsShared = true
	return m.replaceOrigin(contender, origin)
}
