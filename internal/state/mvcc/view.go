package mvcc

// View reads the store at one revision, also after that revision is compacted. Compactions
// after OpenView release no memory until Close, so callers must bound a view's lifetime.
type View struct {
	reader
	store    *Store
	revision int64
	// partialEventCount is the number of events of revision that a Transaction's view sees, and otherwise 0.
	partialEventCount uint64
	epoch             *epoch
	isRevocable       bool
	// hasFailed means that a read found the view revoked.
	hasFailed bool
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
	endSequence := current.findSequenceAfter(revision, pinned.firstSequence)
	return &View{reader: reader{state: current, endSequence: endSequence}, store: s, revision: revision, epoch: pinned}, nil
}

// OpenView opens a view of the keys as the transaction sees them now, without its later writes.
// The view may be read after Commit, and has no history.
func (t *Transaction) OpenView() *View {
	current := t.state.epoch.Load()
	current.viewCount.Add(1)
	endSequence := t.state.history.nextSequence
	return &View{
		reader: reader{state: t.state, endSequence: endSequence}, revision: t.GetRevision(), epoch: current,
		partialEventCount: endSequence - t.state.committedEndSequence.Load(),
	}
}

// ViewPosition is a point in the history: after Revision and the first EventCount events of the next one. It is equal on all replicas.
type ViewPosition struct {
	Revision   int64
	EventCount uint64
}

// GetPosition returns the point that v reads.
func (v *View) GetPosition() ViewPosition {
	if v.partialEventCount == 0 {
		return ViewPosition{Revision: v.revision}
	}
	return ViewPosition{v.revision - 1, v.partialEventCount}
}

// OpenViewAt is OpenView for a position. The view has no history.
func (s *Store) OpenViewAt(position ViewPosition) (*View, error) {
	v, err := s.OpenView(position.Revision)
	if err != nil || position.EventCount == 0 {
		return v, err
	}
	if position.EventCount > v.state.committedEndSequence.Load()-v.endSequence {
		v.Close()
		return nil, ErrFutureRevision
	}
	v.revision, v.endSequence, v.partialEventCount = v.revision+1, v.endSequence+position.EventCount, position.EventCount
	return v, nil
}

// GetRevision returns the revision that the view reads.
func (v *View) GetRevision() int64 { return v.revision }

// Close releases the view, which must not be read afterwards. Further calls do nothing.
func (v *View) Close() {
	switch {
	case v.isRevocable:
		v.epoch.revocableViewCount.Add(-1)
	case v.epoch != nil:
		v.epoch.viewCount.Add(-1)
	}
	*v = View{revision: v.revision}
}

// ViewBudget accounts for the compacted history that revocable views retain.
type ViewBudget interface {
	GetLimitBytes() int
	TryReserve(byteCount int) bool
	Release(byteCount int)
}

// SetViewBudget lets revocable views take up to half of budget. It may be called once, on any goroutine.
func (s *Store) SetViewBudget(budget ViewBudget) { s.viewBudget.Store(&budget) }

// MakeRevocable lets the writer revoke v if it retains more than the ViewBudget allows. Its
// Get, GetByID, Scan and Count then find no keys and set HasFailed. It must not be used to read history.
func (v *View) MakeRevocable() {
	v.isRevocable = true
	v.epoch.revocableViewCount.Add(1)
	v.epoch.viewCount.Add(-1)
}

// HasFailed reports whether a read of v returned no keys because v was revoked.
func (v *View) HasFailed() bool { return v.hasFailed }

// IsRevoked reports whether the next read of v would fail.
func (v *View) IsRevoked() bool { return v.isRevocable && v.epoch.isRevoked.Load() }

// chargeViews reserves the growth of the history since compaction passed the oldest revocable views, or revokes them.
func (s *Store) chargeViews() {
	current, budget := s.state.Load(), s.viewBudget.Load()
	oldest, retainedBytes := current.oldestEpoch, 0
	if oldest.firstSequence != current.epoch.Load().firstSequence && oldest.revocableViewCount.Load() != 0 {
		retainedBytes = int(current.history.totalBytes - oldest.endTotalBytes)
	}
	switch addedBytes := retainedBytes - s.reservedViewBytes; {
	case budget == nil || addedBytes == 0:
	case addedBytes < 0:
		(*budget).Release(-addedBytes)
		s.reservedViewBytes = retainedBytes
	case retainedBytes <= (*budget).GetLimitBytes()/2 && (*budget).TryReserve(addedBytes):
		s.reservedViewBytes = retainedBytes
	default:
		oldest.isRevoked.Store(true)
	}
}

// runRead calls read with an epoch pinned, unless the view is revoked.
func (v *View) runRead(read func()) {
	if v.isRevocable {
		v.epoch.viewCount.Add(1)
		defer v.epoch.viewCount.Add(-1)
		if v.epoch.isRevoked.Load() {
			v.hasFailed = true
			return
		}
	}
	_, readerCount := v.state.pinEpoch()
	defer readerCount.Add(-1)
	read()
}

// Get returns the version of key, and whether the key exists.
func (v *View) Get(key []byte) (kv KeyValue, found bool) {
	v.runRead(func() { kv, found = v.reader.Get(key) })
	return kv, found
}

// GetByID is Get for any id that the store has assigned. The view retains the IDs of its own keys only:
// that of a key which a pending deletion hides may be released or reused, and then finds nothing.
func (v *View) GetByID(id KeyID) (kv KeyValue, found bool) {
	v.runRead(func() { v.readEntry(v.state.getPendingDeletions(), v.state.getEntry(id), &kv) })
	return kv, kv.Version != 0
}

// Scan visits the keys of the range in ascending order until visit returns false.
func (v *View) Scan(key, end []byte, visit func(KeyValue) bool) {
	v.runRead(func() { v.reader.Scan(key, end, visit) })
}

// Count returns the number of keys in the range. It inspects only the leaves at the range's
// limits and those in which a key was created or deleted after the view's revision.
func (v *View) Count(key, end []byte) (count int64) {
	v.runRead(func() { count = v.reader.Count(key, end) })
	return count
}
