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
