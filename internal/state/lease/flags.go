package lease

// Flags are the replicated marks of a lease. No lease has any before cluster version 5.
type Flags uint8

const (
	// FlagUnrenewable marks a lease that keeps its keys until its deadline, but that no renewal extends.
	FlagUnrenewable Flags = 1 << iota
	// flagHasLockState marks a lease whose element of Snapshot.lockStates is valid.
	flagHasLockState
	// flagHasOwner marks a lease whose element of Snapshot.owners is valid. It needs cluster version 6.
	flagHasOwner
)

// An encoded lease has its flags in the highest byte of its TTL, which MaxTTLSeconds leaves free.
const (
	flagsShift = 56
	ttlMask    = 1<<flagsShift - 1
)

// HasFlag reports whether the lease has flag. It reads only the lease's own cache line.
func (l *Lease) HasFlag(flag Flags) bool { return l.flags&flag != 0 }

// SetFlag adds flag to lease, for the rest of its lifetime.
func (t *Table) SetFlag(lease *Lease, flag Flags) {
	t.hash ^= lease.computeFlagsHash()
	lease.flags |= flag
	t.hash ^= lease.computeFlagsHash()
	if flag&FlagUnrenewable != 0 {
		t.unrenewable.ReplaceOrInsert(unrenewableEntry{lease.Deadline, lease.ID})
	}
}

func (l *Lease) computeFlagsHash() uint64 {
	if l.flags == 0 {
		return 0
	}
	return Record{ID: l.ID, TTLSeconds: int64(l.flags) << flagsShift}.computeHash()
}

// AppendLease appends the encoding of the record and the flags of lease, which DecodeTable reads.
func AppendLease(buffer []byte, lease *Lease) []byte {
	record := lease.Record
	record.TTLSeconds |= int64(lease.flags) << flagsShift
	return AppendRecord(buffer, record)
}
