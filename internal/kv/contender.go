package kv

import (
	"bytes"
	"strconv"
)

// IsContenderKey reports whether key is prefix followed by its own lease's ID, which puts it in the queue of a lock.
// The ID is hexadecimal, except that the elections of npm's etcd3 write it in decimal.
func IsContenderKey(prefix, key []byte, leaseID int64) bool {
	suffix, hasPrefix := bytes.CutPrefix(key, prefix)
	if !hasPrefix || leaseID == 0 {
		return false
	}
	magnitude := uint64(leaseID)
	if leaseID < 0 {
		magnitude = -magnitude
		suffix, hasPrefix = bytes.CutPrefix(suffix, []byte("-"))
	}
	return hasPrefix && (isFormatOf(suffix, magnitude, 16) || isFormatOf(suffix, magnitude, 10))
}

// isFormatOf reports whether text is the result of strconv.FormatUint for number, which is not 0.
// Apply calls it for every leased key, most of which differ in the last digit.
func isFormatOf(text []byte, number, base uint64) bool {
	for ; number != 0; number /= base {
		if len(text) == 0 || text[len(text)-1] != "0123456789abcdef"[number%base] {
			return false
		}
		text = text[:len(text)-1]
	}
	return len(text) == 0
}

// ParseContenderLease returns a lease ID with which key is a contender, or 0 if there is none.
func ParseContenderLease(key []byte) int64 {
	prefix := GetQueuePrefix(key)
	for _, base := range []int{16, 10} {
		if leaseID, err := strconv.ParseInt(string(key[len(prefix):]), base, 64); err == nil && IsContenderKey(prefix, key, leaseID) {
			return leaseID
		}
	}
	return 0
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

// ContenderState is the state of a contender that apply grants, which needs cluster version 5. It is 0 for any other key.
// The values are those of coordinationpb.ContenderState, and are part of the store's records.
type ContenderState uint8

const (
	// ContenderWaiting marks a contender that has not been granted the lock.
	ContenderWaiting ContenderState = iota + 1
	// ContenderGranted marks the holder.
	ContenderGranted
	// ContenderBroken marks a holder that must release the lock.
	ContenderBroken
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

// MayBeMovedContender reports whether k is no contender now, but its name and version allow that it was one with an earlier lease.
// Other data can look the same, so only an earlier version of the key can decide.
func (k *KeyValue) MayBeMovedContender() bool {
	prefix := GetQueuePrefix(k.Key)
	return k.Version > 1 && len(prefix) > 0 && len(bytes.TrimLeft(k.Key[len(prefix):], "-0123456789abcdef")) == 0 && !k.IsContender(prefix)
}
