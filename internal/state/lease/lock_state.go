package lease

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"
)

// LockState is what the commands of locks record about a lease. It is zero until the first such command.
type LockState struct {
	// Epoch is the lowest epoch that a command may name.
	Epoch uint64
	// LossRevision is the last revision at which the lease lost a contender, or was told to release one.
	// It is 0 until the lease has had a contender of Acquire.
	LossRevision int64
	// Binding identifies the processes whose exit revokes the lease, or is 0.
	Binding uint64
}

// lockStateBytes is the length of an encoded lease ID and its LockState, as little-endian 64-bit integers.
const lockStateBytes = 32

func (s LockState) appendEncoding(buffer []byte, id int64) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(id))
	buffer = binary.LittleEndian.AppendUint64(buffer, s.Epoch)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(s.LossRevision))
	return binary.LittleEndian.AppendUint64(buffer, s.Binding)
}

func (s LockState) computeHash(id int64) uint64 {
	const seed = 1 // Separates these hashes from those of records.
	if s == (LockState{}) {
		return 0
	}
	var buffer [lockStateBytes]byte
	return xxh3.HashSeed(s.appendEncoding(buffer[:0], id), seed)
}

// GetLockState returns the LockState of lease. Without one, it reads only the lease's own cache line.
func (t *Table) GetLockState(lease *Lease) LockState {
	if !lease.HasFlag(flagHasLockState) {
		return LockState{}
	}
	t.Find(lease.ID)
	return *t.lockStates.getElement(t.SlotHint)
}

// SetLockState replaces the LockState of lease.
func (t *Table) SetLockState(lease *Lease, state LockState) {
	previous := t.GetLockState(lease)
	if previous == state {
		return
	}
	t.hash ^= previous.computeHash(lease.ID) ^ state.computeHash(lease.ID)
	t.SetFlag(lease, flagHasLockState)
	t.Find(lease.ID)
	t.growLockStates()
	*t.lockStates.getWritableElement(t.SlotHint) = state
}

func (t *Table) growLockStates() {
	for t.lockStates.length < t.slots.length {
		t.lockStates.appendElement(LockState{})
	}
}

// EncodeLockStates is Encode for the LockState of each lease that has one.
func (s *Snapshot) EncodeLockStates(write func(part []byte)) {
	buffer := make([]byte, 0, lockStateBytes)
	for slotIndex := range s.lockStates.length {
		if lease := s.slots.getElement(slotIndex); lease.HasFlag(flagHasLockState) {
			write(s.lockStates.getElement(slotIndex).appendEncoding(buffer, lease.ID))
		}
	}
}

// RestoreLockStates sets the states in the output of EncodeLockStates. It must directly follow DecodeTable.
func (t *Table) RestoreLockStates(data []byte) error {
	// DecodeTable has restored flagHasLockState, with which GetLockState reads the array.
	for lease := range t.VisitLeases {
		if lease.HasFlag(flagHasLockState) {
			t.growLockStates()
			break
		}
	}
	for encoded := range slices.Chunk(data, lockStateBytes) {
		var lease *Lease
		if len(encoded) == lockStateBytes {
			lease = t.Find(int64(binary.LittleEndian.Uint64(encoded)))
		}
		if lease == nil {
			return fmt.Errorf("decode lock states: %x does not start with the ID of a lease", encoded)
		}
		t.SetLockState(lease, LockState{
			Epoch:        binary.LittleEndian.Uint64(encoded[8:]),
			LossRevision: int64(binary.LittleEndian.Uint64(encoded[16:])),
			Binding:      binary.LittleEndian.Uint64(encoded[24:]),
		})
	}
	return nil
}
