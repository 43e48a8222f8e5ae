// Package lease holds the replicated TTL leases. Deadlines are in log time. Except for the keys of leases that
// have more than a few, its memory has no pointers, so the garbage collector does not scan it.
// Nothing here is safe for concurrent use, unless it says otherwise.
package lease

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/zeebo/xxh3"

	"quorate/internal/state/mvcc"
)

// MaxTTLSeconds is etcd's limit, which keeps a TTL within a time.Duration.
const MaxTTLSeconds = 9_000_000_000

// inlineKeyCapacity makes a Lease fill one cache line.
const inlineKeyCapacity = 5

// Record is the replicated state of a lease, without its keys: those follow from the key-value store.
type Record struct {
	ID         int64
	TTLSeconds int64
	Deadline   time.Duration
}

// Lease is a Record with its attached keys. Those include the keys that a pending
// range delete has not visited yet, and so may differ between replicas.
type Lease struct {
	Record
	keyBytes int64
	// AuthorizedWriter, if not 0, identifies a user who has write permission for every attached
	// key. It is a local cache that keeps the permission check of a renewal O(1).
	AuthorizedWriter uint32
	keyCount         uint32
	flags            Flags
	// inlineKeys holds the keys, in no particular order, if they fit. Otherwise its first element is an index of Snapshot.keySets.
	inlineKeys [inlineKeyCapacity]mvcc.KeyID
}

func (l *Lease) getKeySetIndex() uint32 { return uint32(l.inlineKeys[0]) }

// GetKeyCount returns the number of attached keys.
func (l *Lease) GetKeyCount() int64 { return int64(l.keyCount) }

// GetKeyBytes returns the total length of the attached keys, without their values.
func (l *Lease) GetKeyBytes() int64 { return l.keyBytes }

// getInlineKeys returns the attached keys if they are stored in l itself.
func (l *Lease) getInlineKeys() (ids []mvcc.KeyID, isInline bool) {
	if l.keyCount > inlineKeyCapacity {
		return nil, false
	}
	return l.inlineKeys[:l.keyCount], true
}

// GetRenewedDeadline returns the deadline after a renewal at logTime.
func (r Record) GetRenewedDeadline(logTime time.Duration) time.Duration {
	return max(r.Deadline, computeDeadline(r.TTLSeconds, logTime))
}

func computeDeadline(ttlSeconds int64, logTime time.Duration) time.Duration {
	return logTime + min(time.Duration(ttlSeconds)*time.Second, math.MaxInt64-logTime)
}

// RecordBytes is the length of an encoded Record: ID, TTL and deadline as little-endian 64-bit integers.
const RecordBytes = 24

// AppendRecord appends the encoding of record.
func AppendRecord(buffer []byte, record Record) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(record.ID))
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(record.TTLSeconds))
	return binary.LittleEndian.AppendUint64(buffer, uint64(record.Deadline))
}

func decodeRecord(data []byte) Record {
	return Record{
		ID:         int64(binary.LittleEndian.Uint64(data)),
		TTLSeconds: int64(binary.LittleEndian.Uint64(data[8:])),
		Deadline:   time.Duration(binary.LittleEndian.Uint64(data[16:])),
	}
}

func (r Record) computeHash() uint64 {
	var buffer [RecordBytes]byte
	return xxh3.Hash(AppendRecord(buffer[:0], r))
}
