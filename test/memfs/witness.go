package memfs

// Witness is a wal.Witness for simulations. Its zero value is empty.
type Witness struct {
	diskID   [16]byte
	sequence uint64
	isStored bool
}

// Load implements wal.Witness.
func (w *Witness) Load() ([16]byte, uint64, bool) { return w.diskID, w.sequence, w.isStored }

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
