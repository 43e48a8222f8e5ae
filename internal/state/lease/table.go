package lease

import (
	"container/heap"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
)

// MaxTTLSeconds is etcd's limit, which keeps a TTL within a time.Duration.
const MaxTTLSeconds = 9_000_000_000

// Table holds all leases.
type Table struct {
	leases map[int64]*Lease
	queue  expiryQueue
	// hash is the XOR of the hashes of all records.
	hash uint64
}

// NewTable returns an empty table.
func NewTable() *Table {
	return &Table{leases: map[int64]*Lease{}}
}

// DecodeTable returns a table with no attached keys from a sequence of encoded records.
func DecodeTable(data []byte) (*Table, error) {
	if len(data)%RecordBytes != 0 {
		return nil, fmt.Errorf("decode leases: length %d is not a multiple of %d", len(data), RecordBytes)
	}
	table := NewTable()
	for encoded := range slices.Chunk(data, RecordBytes) {
		record := decodeRecord(encoded)
		if record.ID == 0 || table.Find(record.ID) != nil {
			return nil, fmt.Errorf("decode leases: ID %x is zero or occurs twice", record.ID)
		}
		table.insertRecord(record)
	}
	return table, nil
}

// Find returns the lease with the given id, or nil.
func (t *Table) Find(id int64) *Lease {
	return t.leases[id]
}

// Grant adds a lease whose id is not in use.
func (t *Table) Grant(id, ttlSeconds int64, logTime time.Duration) {
	t.insertRecord(Record{ID: id, TTLSeconds: ttlSeconds, Deadline: computeDeadline(ttlSeconds, logTime)})
}

func (t *Table) insertRecord(record Record) {
	lease := &Lease{Record: record}
	t.leases[record.ID] = lease
	heap.Push(&t.queue, lease)
	t.hash ^= record.computeHash()
}

// Renew restarts the TTL of lease at logTime, in constant time. It never shortens the lease.
func (t *Table) Renew(lease *Lease, logTime time.Duration) {
	t.hash ^= lease.computeHash()
	lease.Deadline = max(lease.Deadline, computeDeadline(lease.TTLSeconds, logTime))
	t.hash ^= lease.computeHash()
}

// Remove deletes lease from the table. The lease keeps its keys.
func (t *Table) Remove(lease *Lease) {
	delete(t.leases, lease.ID)
	heap.Remove(&t.queue, lease.queueIndex)
	t.hash ^= lease.computeHash()
}

// FindExpired returns the first lease in (deadline, ID) order if it is due at logTime, else nil.
// The result depends only on the records, so a replica that was restored from a snapshot agrees.
func (t *Table) FindExpired(logTime time.Duration) *Lease {
	for len(t.queue) > 0 && t.queue[0].deadline <= logTime {
		first := &t.queue[0]
		if first.deadline == first.lease.Deadline {
			return first.lease
		}
		first.deadline = first.lease.Deadline
		heap.Fix(&t.queue, 0)
	}
	return nil
}

// GetEarliestDeadline returns a lower bound of all deadlines.
func (t *Table) GetEarliestDeadline() (deadline time.Duration, hasLeases bool) {
	if len(t.queue) == 0 {
		return 0, false
	}
	return t.queue[0].deadline, true
}

// GetCount returns the number of leases.
func (t *Table) GetCount() int {
	return len(t.queue)
}

// CopyRecords returns the records in an order that differs between replicas.
func (t *Table) CopyRecords() []Record {
	records := make([]Record, len(t.queue))
	for index, entry := range t.queue {
		records[index] = entry.lease.Record
	}
	return records
}

// CopyKeys returns the keys of all leases.
func (t *Table) CopyKeys() []string {
	var keys []string
	for _, entry := range t.queue {
		keys = append(keys, entry.lease.keys...)
	}
	return keys
}

// GetHash returns a hash of all records.
func (t *Table) GetHash() uint64 {
	return t.hash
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
