package fsm

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"quorate/internal/kv"
	"quorate/internal/state/coord"
	"quorate/internal/wire"
)

// Before VersionContenders, and in etcd, a put could move a lock holder's key to another lease and leave no mark.
// Such a key can equal ordinary data, so only the operator can decide. See journal/contender-status.md.

// AmbiguousChoice is the operator's decision on all ambiguous contenders. It is empty if none was made.
type AmbiguousChoice string

const (
	// AmbiguousAsLocks puts each key in the queue of its lock, which it then blocks until it is deleted.
	AmbiguousAsLocks AmbiguousChoice = "locks"
	// AmbiguousAsData ignores the keys.
	AmbiguousAsData AmbiguousChoice = "data"
)

const maxListedAmbiguousCount = 50

// SelectContenders returns those of the ambiguous keys that become contenders, or an error that asks for a choice.
func (c AmbiguousChoice) SelectContenders(ambiguous []kv.KeyValue) ([]kv.KeyValue, error) {
	if c == AmbiguousAsData || len(ambiguous) == 0 {
		return nil, nil
	}
	if c == AmbiguousAsLocks {
		return ambiguous, nil
	}
	var list strings.Builder
	for _, stored := range ambiguous[:min(len(ambiguous), maxListedAmbiguousCount)] {
		fmt.Fprintf(&list, "\n  %.100q with lease %x", stored.Key, stored.Lease)
	}
	return nil, fmt.Errorf("%d keys may be data, or lock holders that moved to another lease. "+
		"Pass --ambiguous-contenders=data if none is a holder, "+
		"or =locks to let each block its lock until it is deleted:%s",
		len(ambiguous), list.String())
}

// HasContenderName reports whether keyValue is no contender, but would be one with another lease, and has been changed.
func HasContenderName(keyValue *kv.KeyValue) bool {
	return keyValue.MayBeMovedContender() && keyValue.ContenderStatus == kv.ContenderByLease &&
		kv.ParseContenderLease(keyValue.Key) != 0
}

// ListAmbiguousContenders returns, without their values, the keys from before version 4 that may hold a lock but are in
// no queue: those of MayHaveHolder whose creation is compacted, and former contenders without a lease.
// It reads all keys. Any goroutine may call it, but not during the entry that raises the cluster version to 4.
func (m *Machine) ListAmbiguousContenders() (ambiguous []kv.KeyValue) {
	// The current revision is always readable.
	view, _ := m.store.OpenView(0)
	defer view.Close()
	lastRevision := view.GetRevision()
	if m.GetVersion() >= VersionContenders {
		m.readLeaseTable(func() { lastRevision = m.version4Revision })
	}
	view.Scan([]byte{0}, []byte{0}, func(stored kv.KeyValue) bool {
		if stored.CreateRevision <= lastRevision && HasContenderName(&stored) && m.isAmbiguous(&stored) {
			ambiguous = append(ambiguous, kv.KeyValue{
				Key: append([]byte(nil), stored.Key...), CreateRevision: stored.CreateRevision, Lease: stored.Lease,
			})
		}
		return true
	})
	return ambiguous
}

func (m *Machine) isAmbiguous(stored *kv.KeyValue) bool {
	oldest := m.findOldestVersion(stored)
	if coord.IsContender(&oldest) {
		return !m.IsUnmarkedContender(stored)
	}
	if oldest.Version == 1 {
		return false
	}
	return MayHaveHolder(stored, func(leaseID int64) (isFound bool) {
		m.readLeaseTable(func() { isFound = m.leases.Peek(leaseID) != nil })
		return isFound
	})
}

// MayHaveHolder reports whether keyValue, for which HasContenderName holds, has a lease, or the lease of its name exists.
// A put without a lease leaves a holder's key in its queue.
func MayHaveHolder(keyValue *kv.KeyValue, hasLease func(leaseID int64) bool) bool {
	if keyValue.Lease != 0 {
		return true
	}
	prefix := kv.GetQueuePrefix(keyValue.Key)
	return slices.ContainsFunc([]int{16, 10}, func(base int) bool {
		leaseID, err := strconv.ParseInt(string(keyValue.Key[len(prefix):]), base, 64)
		return err == nil && kv.IsContenderKey(prefix, keyValue.Key, leaseID) && hasLease(leaseID)
	})
}

// BuildFinalizeCommand is BuildVersionCommand for NewestVersion. Its entry first makes contenders of the given keys,
// each of which follows the version as: key length (varint) | key | create revision (varint).
func BuildFinalizeCommand(contenders []kv.KeyValue) []byte {
	command := BuildVersionCommand(NewestVersion)
	for _, contender := range contenders {
		command = binary.AppendUvarint(protowire.AppendBytes(command, contender.Key), uint64(contender.CreateRevision))
	}
	return command
}

// retainChosenContenders applies the keys of BuildFinalizeCommand, except those that were deleted since their listing.
func (m *Machine) retainChosenContenders(encoded []byte) {
	var contenders []kv.KeyValue
	scanner := wire.Scanner{Remaining: encoded}
	for len(scanner.Remaining) > 0 {
		stored, _ := m.store.Begin().Get(scanner.ReadBytes())
		if int64(scanner.ReadVarint()) == stored.CreateRevision && HasContenderName(&stored) {
			contenders = append(contenders, stored)
		}
	}
	m.retainContenders(contenders)
}
