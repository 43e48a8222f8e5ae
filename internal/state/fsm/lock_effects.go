package fsm

import (
	"bytes"

	"quorate/api/coordinationpb"
	"quorate/internal/kv"
	"quorate/internal/state/coord"
	"quorate/internal/wire"
)

// This file refuses the writes whose operations are each valid, but together would leave a part of a group, or a
// try-lock beside a holder. It applies from VersionTenures.

// maxCascadeMembers limits the members that one write deletes beyond its own ranges, to end their groups.
// It determines how entries apply.
const maxCascadeMembers = 1024

var (
	errCascadeTooLarge = (&coordinationpb.Failure{Reason: coordinationpb.Failure_REASON_LIMIT_REACHED}).NewError(
		"quorate: the write deletes members of groups of locks that have over %d other members, which must end in "+
			"the same revision; delete fewer keys at once", maxCascadeMembers)
	errPutInEndedGroup = newFailure(coordinationpb.Failure_REASON_LOCK_IN_USE,
		"the transaction deletes one member of a group of locks and puts another, but a group ends in one revision")
)

// lockEffects is scratch space for the operations that one write will execute.
type lockEffects struct {
	puts []*wire.PutRequest
	// splitGroups has one deleted member of each group that has other members outside of that member's range.
	splitGroups  []coord.Member
	cascadeCount int
}

// checkTxnLockEffects follows a successful planTxn of a write.
func (m *Machine) checkTxnLockEffects(request *wire.TxnRequest) error {
	if !m.beginLockEffects() {
		return nil
	}
	if _, err := m.collectLockEffects(request, m.executor.outcomes); err != nil {
		return err
	}
	for _, put := range m.lockEffects.puts {
		if m.isInSplitGroup(put.Key) {
			return errPutInEndedGroup
		}
		if m.takesNameOfMovedHolder(put) {
			return ErrLockInUse
		}
	}
	m.acceptLockEffects()
	return nil
}

// checkDeleteLockEffects is checkTxnLockEffects for a single delete.
func (m *Machine) checkDeleteLockEffects(request *wire.DeleteRequest) error {
	if !m.beginLockEffects() {
		return nil
	}
	if err := m.collectSplitGroups(request); err != nil {
		return err
	}
	m.acceptLockEffects()
	return nil
}

// beginLockEffects reports whether the write can have any.
func (m *Machine) beginLockEffects() bool {
	if m.GetVersion() < VersionTenures || (m.locks.Groups.IsEmpty() && !m.locks.HasAcquired()) {
		return false
	}
	clear(m.lockEffects.puts)
	clear(m.lockEffects.splitGroups)
	m.lockEffects = lockEffects{puts: m.lockEffects.puts[:0], splitGroups: m.lockEffects.splitGroups[:0]}
	return true
}

// acceptLockEffects makes commitWrite end the split groups, which a large range delete would not all visit.
func (m *Machine) acceptLockEffects() {
	m.deletedMembers = append(m.deletedMembers, m.lockEffects.splitGroups...)
}

// collectLockEffects takes the outcomes of the compares of request and its nested transactions from the start of
// outcomes, and returns the rest.
func (m *Machine) collectLockEffects(request *wire.TxnRequest, outcomes []bool) (_ []bool, err error) {
	branch := selectBranch(request, outcomes[0])
	outcomes = outcomes[1:]
	for index := 0; index < len(branch) && err == nil; index++ {
		switch operation := &branch[index]; operation.Kind {
		case wire.OperationPut:
			m.lockEffects.puts = append(m.lockEffects.puts, &operation.Put)
		case wire.OperationDelete:
			err = m.collectSplitGroups(&operation.Delete)
		case wire.OperationTxn:
			outcomes, err = m.collectLockEffects(operation.Txn, outcomes)
		case wire.OperationRange:
		}
	}
	return outcomes, err
}

// collectSplitGroups takes time in proportion to the members in the range, unless that has all members.
func (m *Machine) collectSplitGroups(request *wire.DeleteRequest) error {
	effects := &m.lockEffects
	for deleted := range m.locks.Groups.ScanSplitGroups(request.Key, request.End) {
		if effects.hasGroup(deleted.Group) {
			continue
		}
		// A group that a range delete of version 5 has split may still await the sweep.
		if m.store.GetUncommitted(deleted.Key).CreateRevision != deleted.Token {
			continue
		}
		effects.splitGroups = append(effects.splitGroups, deleted)
		for _, member := range deleted.Group.Members {
			if !kv.IsKeyInRange(member.Key, request.Key, request.End) {
				effects.cascadeCount++
			}
		}
		if effects.cascadeCount > maxCascadeMembers {
			return errCascadeTooLarge
		}
	}
	return nil
}

func (e *lockEffects) hasGroup(group *coord.Group) bool {
	for _, member := range e.splitGroups {
		if member.Group == group {
			return true
		}
	}
	return false
}

func (m *Machine) isInSplitGroup(key []byte) bool {
	if len(m.lockEffects.splitGroups) == 0 {
		return false
	}
	contender, _ := m.findContender(key)
	return contender != nil && m.lockEffects.hasGroup(contender.Group)
}

// takesNameOfMovedHolder reports whether put attaches NAME to the lease of its holder, which another put moves to
// another lease. checkTryLock has seen only the state before both.
func (m *Machine) takesNameOfMovedHolder(put *wire.PutRequest) bool {
	if put.Lease == 0 || len(m.lockEffects.puts) < 2 || m.findAcquired(put.Key) == nil {
		return false
	}
	holder := m.findFirstContender(put.Key)
	if !holder.IsAcquiredHolder() || holder.Lease != put.Lease {
		return false
	}
	for _, other := range m.lockEffects.puts {
		if other.Lease != put.Lease && bytes.Equal(other.Key, holder.Key) {
			return true
		}
	}
	return false
}
