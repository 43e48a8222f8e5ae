package fsm

import (
	"bytes"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/kv"
	"quorate/internal/state/lease"
	"quorate/internal/state/mvcc"
)

// A lease's keys are deleted in one revision, and an expiry cannot be refused. So from cluster
// version 2 on, a command cannot attach a key to a lease that has reached one of these limits.
// A full lease takes about 25 ms to end, and every replica may propose one revocation at the same time.
const (
	MaxLeaseKeyCount = 50_000
	maxLeaseKeyBytes = 16 << 20
)

// leaseCostResolution is the step in which Machine.leaseCosts changes.
const leaseCostResolution Cost = 64

// ErrLeaseFull means that a put would attach a key to a lease that has reached a limit.
var ErrLeaseFull = status.Errorf(codes.FailedPrecondition,
	"quorate: the lease has reached the limit of %d keys or %d MiB of key names; grant another lease", MaxLeaseKeyCount, maxLeaseKeyBytes>>20)

// attachments is the keys that a command adds to a lease.
type attachments struct{ keyCount, keyBytes int64 }

func (a attachments) addKey(key []byte) attachments {
	return attachments{a.keyCount + 1, a.keyBytes + int64(len(key))}
}

func isLeaseFull(target *lease.Lease, added attachments) bool {
	return target.GetKeyCount()+added.keyCount >= MaxLeaseKeyCount || target.GetKeyBytes()+added.keyBytes >= maxLeaseKeyBytes
}

func (m *Machine) canAttachKey(target *lease.Lease, key []byte) bool {
	if !isLeaseFull(target, attachments{}) || m.GetVersion() == VersionInitial {
		return true
	}
	m.detachHiddenKeys(target)
	previous, _ := m.executor.transaction.Get(key)
	return previous.Lease == target.ID || !isLeaseFull(target, attachments{})
}

func (m *Machine) attachKey(leaseID int64, key []byte) {
	target := m.leases.Find(leaseID)
	previousCost := getPublishedCost(target)
	m.leases.AttachKey(target, m.store.FindKeyID(key), key)
	if target.AuthorizedWriter != m.callerID {
		target.AuthorizedWriter = 0
	}
	m.publishLeaseCost(target, previousCost)
	m.markLeaseIfLarge(target)
	m.recordContenderLease(target, key)
}

// detachKey may run long after a delete, when the key's lease has ended or its ID is in use again.
func (m *Machine) detachKey(previous kv.KeyValue) {
	if previous.Lease == 0 {
		return
	}
	if target := m.leases.Find(previous.Lease); target != nil {
		previousCost, id := getPublishedCost(target), m.store.FindKeyID(previous.Key)
		m.leases.DetachKey(target, id, previous.Key)
		m.publishLeaseCost(target, previousCost)
	}
}

// detachHiddenKeys makes the keys of target the same on all replicas, each of which completes a range delete at its own time.
func (m *Machine) detachHiddenKeys(target *lease.Lease) {
	sequence := m.store.GetLastDeletionSequence()
	if sequence != m.exactLeasesSequence {
		m.exactLeases, m.exactLeasesSequence = map[int64]bool{}, sequence
	}
	if sequence == 0 || m.exactLeases[target.ID] {
		return
	}
	previousCost, keyBytes := getPublishedCost(target), target.GetKeyBytes()
	if previousCost > 0 {
		m.exactLeases[target.ID] = true
	}
	m.keyIDs = slices.DeleteFunc(m.leases.GetSortedKeys(m.keyIDs, target), func(id mvcc.KeyID) bool {
		isHidden := m.store.IsKeyHidden(id)
		if isHidden {
			keyBytes -= int64(len(m.store.GetKey(id)))
		}
		return isHidden
	})
	m.leases.SetKeys(target, m.keyIDs, keyBytes)
	m.publishLeaseCost(target, previousCost)
}

func getPublishedCost(target *lease.Lease) Cost {
	return getLeaseKeysCost(target.GetKeyCount(), target.GetKeyBytes()) / leaseCostResolution * leaseCostResolution
}

func (m *Machine) publishLeaseCost(target *lease.Lease, previousCost Cost) {
	switch cost := getPublishedCost(target); cost {
	case previousCost:
	case 0:
		m.leaseCosts.Delete(target.ID)
	default:
		m.leaseCosts.Store(target.ID, cost)
	}
}

type restoredKey struct {
	id  mvcc.KeyID
	key []byte
}

func (m *Machine) attachRestoredKeys(target *lease.Lease, keys []restoredKey) {
	slices.SortFunc(keys, func(left, right restoredKey) int { return bytes.Compare(left.key, right.key) })
	m.keyIDs = m.keyIDs[:0]
	var keyBytes int64
	for _, restored := range keys {
		m.keyIDs, keyBytes = append(m.keyIDs, restored.id), keyBytes+int64(len(restored.key))
	}
	m.leases.SetKeys(target, m.keyIDs, keyBytes)
	m.publishLeaseCost(target, 0)
}
