package lease

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// Owner identifies the user who granted a lease. It is 0 for a lease from before auth or cluster version 6.
type Owner uint64

// ownerBytes is the length of an Owner, which follows the encoded record of a lease with flagHasOwner.
const ownerBytes = 8

// DeriveOwner returns the Owner for userName. Only root chooses the names, so the hash need not resist collisions.
func DeriveOwner(userName []byte) Owner { return Owner(xxh3.Hash(userName) | 1) }

func (o Owner) computeHash(id int64) uint64 {
	if o == 0 {
		return 0
	}
	var buffer [8]byte
	return xxh3.HashSeed(binary.LittleEndian.AppendUint64(buffer[:0], uint64(id)), uint64(o))
}

// GetOwner returns the Owner of lease. Without one, it reads only the lease's own cache line.
func (t *Table) GetOwner(lease *Lease) Owner {
	if !lease.HasFlag(flagHasOwner) {
		return 0
	}
	t.Find(lease.ID)
	return *t.owners.getElement(t.SlotHint)
}

// SetOwner may be called once for a lease.
func (t *Table) SetOwner(lease *Lease, owner Owner) {
	t.SetFlag(lease, flagHasOwner)
	t.Find(lease.ID)
	t.storeOwner(t.SlotHint, owner)
	t.hash ^= owner.computeHash(lease.ID)
}

func (t *Table) storeOwner(slotIndex uint32, owner Owner) {
	for t.owners.length <= slotIndex {
		t.owners.appendElement(0)
	}
	*t.owners.getWritableElement(slotIndex) = owner
}
