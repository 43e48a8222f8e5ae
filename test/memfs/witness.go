package memfs

// Witness is a wal.Witness for simulations. Its zero value is empty.
type Witness struct {
	diskID   [16]byte
	sequence uint64
	isStored bool
}

// Load implements wal.Witness.
func (w *Witness) Load() ([16]byte, uint64, bool) { return w.diskID, w.sequence, w.isStored }

// FindHighestSequence implements wal.Witness. The first half of a disk ID identifies its log.
func (w *Witness) FindHighestSequence(diskID [16]byte) (_ uint64, hasOtherLog bool) {
	if [8]byte(w.diskID[:]) != [8]byte(diskID[:]) {
		return 0, w.isStored
	}
	return w.sequence, false
}

// Store implements wal.Witness.
func (w *Witness) Store(diskID [16]byte, sequence uint64) error {
	*w = Witness{diskID: diskID, sequence: sequence, isStored: true}
	return nil
}

// Remove implements wal.Witness.
func (w *Witness) Remove() error {
	*w = Witness{}
	return nil
}
