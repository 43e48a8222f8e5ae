package kv

import (
	"bytes"
	"strconv"
)

// IsContenderKey reports whether key is prefix followed by its own lease's ID, which puts it in the queue of a lock.
// The ID is hexadecimal, except that the elections of npm's etcd3 write it in decimal.
func IsContenderKey(prefix, key []byte, leaseID int64) bool {
	var digits [20]byte
	suffix, hasPrefix := bytes.CutPrefix(key, prefix)
	return hasPrefix && leaseID != 0 &&
		(bytes.Equal(suffix, strconv.AppendInt(digits[:0], leaseID, 16)) || bytes.Equal(suffix, strconv.AppendInt(digits[:0], leaseID, 10)))
}

// ContenderStatus corrects IsContenderKey for a key whose lease has changed. From cluster version 4, whether a key is a
// contender is decided at its creation. Otherwise a put could take a holder out of its queue, or put an older key ahead of it.
// The values are part of the store's records and of the protocol.
type ContenderStatus uint8

const (
	// ContenderByLease means that IsContenderKey is right.
	ContenderByLease ContenderStatus = iota
	// ContenderRetained marks a contender that has left the lease of its name.
	ContenderRetained
	// ContenderExcluded marks other data that has been attached to the lease of its name.
	ContenderExcluded
)

// IsContender reports whether k is in the queue of the lock whose keys start with prefix, which ends with a slash.
func (k *KeyValue) IsContender(prefix []byte) bool {
	if k.ContenderStatus == ContenderByLease {
		return IsContenderKey(prefix, k.Key, k.Lease)
	}
	return k.ContenderStatus == ContenderRetained && bytes.Equal(prefix, GetQueuePrefix(k.Key))
}

// GetQueuePrefix returns the prefix of the only lock for which key can be a contender.
func GetQueuePrefix(key []byte) []byte { return key[:bytes.LastIndexByte(key, '/')+1] }

// GetContenderStatusAfterPut returns the status with which k stays a contender, or stays other data, when its lease becomes leaseID.
func (k *KeyValue) GetContenderStatusAfterPut(leaseID int64) ContenderStatus {
	if leaseID == k.Lease {
		return k.ContenderStatus
	}
	prefix := GetQueuePrefix(k.Key)
	switch isContender := k.IsContender(prefix); {
	case len(prefix) == 0 || isContender == IsContenderKey(prefix, k.Key, leaseID):
		return ContenderByLease
	case isContender:
		return ContenderRetained
	}
	return ContenderExcluded
}

// minGeneratedLeaseID is below all but one in 8 million of the lease IDs that Quorate and etcd generate.
const minGeneratedLeaseID = 1 << 40

// IsMovedContender reports whether k, for which no status was recorded, is a contender that a put has moved to another lease.
// findCreationLease, which may be nil, returns the lease that the key had at its CreateRevision. If that is unknown, a name that
// has the form of a generated lease ID counts: ignoring a holder is worse than waiting for data, which ends with its lease.
// The result determines how the entry that raises the cluster version to 4 applies.
func (k *KeyValue) IsMovedContender(findCreationLease func(KeyValue) (leaseID int64, isKnown bool)) bool {
	prefix := GetQueuePrefix(k.Key)
	suffix := k.Key[len(prefix):]
	if k.Version < 2 || k.Lease == 0 || len(prefix) == 0 || len(bytes.TrimLeft(suffix, "-0123456789abcdef")) > 0 || k.IsContender(prefix) {
		return false
	}
	if findCreationLease != nil {
		if leaseID, isKnown := findCreationLease(*k); isKnown {
			return IsContenderKey(prefix, k.Key, leaseID)
		}
	}
	leaseID, err := strconv.ParseInt(string(suffix), 16, 64)
	return err == nil && leaseID >= minGeneratedLeaseID && IsContenderKey(prefix, k.Key, leaseID)
}
