package mvcc

// View reads the store at one revision, also after that revision is compacted. Compactions
// after OpenView release no memory until Close, so callers must bound a view's lifetime.
type View struct {
	reader
	store    *Store
	revision int64
	epoch    *epoch
}

// OpenView opens a view at revision, or at the current revision if revision <= 0.
// It returns ErrCompacted or ErrFutureRevision if revision is not readable.
func (s *Store) OpenView(revision int64) (*View, error) {
	current := s.state.Load()
	pinned, readerCount := current.pinEpoch()
	defer readerCount.Add(-1)
	switch currentRevision := current.revision.Load(); {
	case revision <= 0:
		revision = currentRevision
	case revision > currentRevision:
		return nil, ErrFutureRevision
	case revision < pinned.compactRevision:
		return nil, ErrCompacted
	}
	pinned.viewCount.Add(1)
	return &View{reader{state: current, endSequence: current.findSequenceAfter(revision, pinned.firstSequence)}, s, revision, pinned}, nil
}

// OpenView opens a view of the keys as the transaction sees them now, without its later writes.
// The view may be read after Commit, and has no history.
func (t *Transaction) OpenView() *View {
	current := t.state.epoch.Load()
	current.viewCount.Add(1)
	return &View{reader: reader{state: t.state, endSequence: t.state.history.nextSequence}, revision: t.GetRevision(), epoch: current}
}

// GetRevision returns the revision that the view reads.
func (v *View) GetRevision() int64 { return v.revision }

// Close releases the view, which must not be read afterwards. Further calls do nothing.
func (v *View) Close() {
	if v.epoch != nil {
		v.epoch.viewCount.Add(-1)
		*v = View{revision: v.revision}
	}
}

// Get returns the version of key, and whether the key exists.
func (v *View) Get(key []byte) (kv KeyValue, found bool) {
	_, readerCount := v.state.pinEpoch()
	defer readerCount.Add(-1)
	return v.reader.Get(key)
}

// Scan visits the keys of the range in ascending order until visit returns false.
func (v *View) Scan(key, end []byte, visit func(KeyValue) bool) {
	_, readerCount := v.state.pinEpoch()
	defer readerCount.Add(-1)
	v.reader.Scan(key, end, visit)
}

// Count returns the number of keys in the range. It inspects only the leaves at the range's
// limits and those in which a key was created or deleted after the view's revision.
func (v *View) Count(key, end []byte) int64 {
	_, readerCount := v.state.pinEpoch()
	defer readerCount.Add(-1)
	return v.reader.Count(key, end)
}
