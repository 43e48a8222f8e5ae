package watch

import (
	"errors"
	"sync/atomic"

	"quorate/internal/state/mvcc"
)

// maxRetainedRevisions bounds the compacted history that an overloaded Hub keeps in memory.
const maxRetainedRevisions = 1 << 18

// StoreSource is the Source of a replica. It holds a view at the dispatched revision,
// so that a compaction at the current revision cuts off no watcher that keeps up.
type StoreSource struct {
	hub   *Hub
	store *mvcc.Store
	// view is nil while there is no watcher.
	view *mvcc.View

	isOpen          atomic.Bool
	isAdvancePosted atomic.Bool
	// notifiedRevision and notifiedCompactRevision belong to the store's writer.
	notifiedRevision, notifiedCompactRevision int64
	// advance is the task that NotifyApplied posts, allocated once.
	advance func()
}

// NewStoreSource returns the Source with which hub serves store's history.
func NewStoreSource(hub *Hub, store *mvcc.Store) *StoreSource {
	s := &StoreSource{hub: hub, store: store}
	s.advance = func() {
		s.isAdvancePosted.Store(false)
		hub.AdvanceSource(s)
		// A view delays the cleaning of later compactions, so it is replaced even without a new revision.
		if s.view != nil {
			s.MarkDispatched(s.view.GetRevision())
		}
	}
	return s
}

// NotifyApplied must be called by the store's writer after it commits. Its cost does not depend on the watchers.
func (s *StoreSource) NotifyApplied() {
	revision, compactRevision := s.store.GetRevision(), s.store.GetCompactRevision()
	hasChanged := revision != s.notifiedRevision || compactRevision != s.notifiedCompactRevision
	if hasChanged && s.isOpen.Load() && !s.isAdvancePosted.Swap(true) {
		s.hub.Post(s.advance)
	}
	s.notifiedRevision, s.notifiedCompactRevision = revision, compactRevision
}

// Open implements Session.OpenSource.
func (s *StoreSource) Open() (source Source, currentRevision int64) {
	if s.view == nil {
		s.isOpen.Store(true)
		// Opening the current revision cannot fail.
		s.view, _ = s.store.OpenView(0)
	}
	return s, s.store.GetRevision()
}

// GetRevision implements Source.
func (s *StoreSource) GetRevision() int64 {
	return s.store.GetRevision()
}

// ReadHistory implements Source.
func (s *StoreSource) ReadHistory(fromRevision, toRevision int64, filter mvcc.RangeFilter, visit func(*mvcc.Event) bool) (int64, error) {
	err := mvcc.ErrCompacted
	if fromRevision > s.view.GetRevision() && fromRevision+maxRetainedRevisions > s.store.GetCompactRevision() {
		err = s.view.ReadHistory(fromRevision, toRevision, filter, visit)
	}
	if errors.Is(err, mvcc.ErrCompacted) {
		if fromRevision == s.store.GetCompactRevision() {
			visit = omitPrevious(fromRevision, visit)
		}
		err = s.store.ReadHistory(fromRevision, toRevision, filter, visit)
	}
	if errors.Is(err, mvcc.ErrCompacted) {
		return 0, &CompactedError{Revision: s.store.GetCompactRevision()}
	}
	return toRevision, err
}

// omitPrevious hides the values that the events of the compaction revision replaced. They are
// older than the compaction, so etcd omits them, and Kubernetes' storage tests expect that.
func omitPrevious(compactRevision int64, visit func(*mvcc.Event) bool) func(*mvcc.Event) bool {
	return func(event *mvcc.Event) bool {
		if event.ModRevision == compactRevision {
			event = &mvcc.Event{KeyValue: event.KeyValue, IsDelete: event.IsDelete}
		}
		return visit(event)
	}
}

// MarkDispatched implements Source.
func (s *StoreSource) MarkDispatched(revision int64) {
	// If revision is compacted already, the older view stays until the Hub has caught up.
	if view, err := s.store.OpenView(revision); err == nil {
		s.view.Close()
		s.view = view
	}
}

// Close implements Source.
func (s *StoreSource) Close() {
	s.isOpen.Store(false)
	s.view.Close()
	s.view = nil
}
