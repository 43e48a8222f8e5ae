// Package mvcc stores keys, their revisions and the history of changes in memory.
//
// One goroutine writes; any number read. Ranges use etcd's (key, end) convention: an
// empty end selects one key, and the end "\x00" has no upper bound.
package mvcc

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"quorate/internal/snapshot"
)

type state struct {
	Revision, CompactRevision int64
	Live                      []*KeyValue
	Events                    []Event
	Hash                      uint64
	LiveBytes                 int64
}

// Store is a multi-version key-value store.
type Store struct{ state atomic.Pointer[state] }

// New returns an empty store at revision 1.
func New() *Store {
	s := &Store{}
	s.state.Store(&state{Revision: 1})
	return s
}

func (s *state) findKey(key []byte) (int, bool) {
	return slices.BinarySearchFunc(s.Live, key, func(kv *KeyValue, key []byte) int { return bytes.Compare(kv.Key, key) })
}

func (s *state) getRange(key, end []byte) []*KeyValue {
	first, found := s.findKey(key)
	switch {
	case len(end) == 0 && found:
		return s.Live[first : first+1]
	case len(end) == 0:
		return nil
	case string(end) == "\x00":
		return s.Live[first:]
	}
	last, _ := s.findKey(end)
	return s.Live[first:max(first, last)]
}

func (s *state) addTotals(kv *KeyValue, sign int64) {
	data := fmt.Appendf(nil, "%d %d %d %d %d %s%s", kv.CreateRevision, kv.ModRevision, kv.Version, kv.Lease, len(kv.Key), kv.Key, kv.Value)
	s.Hash += uint64(sign) * xxh3.Hash(data)
	s.LiveBytes += sign * int64(len(kv.Key)+len(kv.Value)+64)
}

func (s *state) setKey(kv KeyValue) {
	s.addTotals(&kv, 1)
	if index, found := s.findKey(kv.Key); found {
		s.addTotals(s.Live[index], -1)
		s.Live[index] = &kv
	} else {
		s.Live = slices.Insert(s.Live, index, &kv)
	}
}

// View reads the store at one revision.
type View struct{ state *state }

// Get returns the version of key at the view's revision.
func (v *View) Get(key []byte) (KeyValue, bool) {
	if index, found := v.state.findKey(key); found {
		return *v.state.Live[index], true
	}
	return KeyValue{}, false
}

// Scan visits the keys of the range in ascending order until visit returns false.
func (v *View) Scan(key, end []byte, visit func(KeyValue) bool) {
	for _, kv := range v.state.getRange(key, end) {
		if !visit(*kv) {
			return
		}
	}
}

// Count returns the number of keys in the range.
func (v *View) Count(key, end []byte) int64 { return int64(len(v.state.getRange(key, end))) }

// GetRevision returns the revision that the view reads.
func (v *View) GetRevision() int64 { return v.state.Revision }

// Close releases the view.
func (v *View) Close() {}

// Transaction is the writer's access to the store. It reads its own writes.
type Transaction struct {
	view  View
	store *Store
	base  *state
}

// Begin starts a transaction, which is valid until Commit.
func (s *Store) Begin() *Transaction {
	base := s.state.Load()
	return &Transaction{view: View{base}, store: s, base: base}
}

// Get returns the newest version of key.
func (t *Transaction) Get(key []byte) (KeyValue, bool) { return t.view.Get(key) }

// Scan visits the keys of the range in ascending order until visit returns false.
// visit must not write.
func (t *Transaction) Scan(key, end []byte, visit func(KeyValue) bool) { t.view.Scan(key, end, visit) }

// Count returns the number of keys in the range.
func (t *Transaction) Count(key, end []byte) int64 { return t.view.Count(key, end) }

// GetRevision returns the revision that Commit would return now.
func (t *Transaction) GetRevision() int64 { return t.view.state.Revision }

func (t *Transaction) prepareWrite() *state {
	if t.view.state == t.base {
		next := *t.base
		next.Revision++
		next.Live = slices.Clone(next.Live)
		t.view.state = &next
	}
	return t.view.state
}

// Put copies key and value into the store and returns the version that it replaced.
func (t *Transaction) Put(key, value []byte, lease int64) (previous KeyValue) {
	previous, found := t.Get(key)
	s := t.prepareWrite()
	kv := KeyValue{bytes.Clone(key), bytes.Clone(value), s.Revision, s.Revision, previous.Version + 1, lease}
	if found {
		kv.CreateRevision = previous.CreateRevision
	}
	s.setKey(kv)
	s.Events = append(s.Events, Event{KeyValue: kv, Previous: previous})
	return previous
}

// DeleteRange deletes the keys of the range and returns their number. visit, which may be
// nil, receives each deleted version in ascending key order and must not use the transaction.
func (t *Transaction) DeleteRange(key, end []byte, visit func(KeyValue)) int64 {
	count := t.Count(key, end)
	if count == 0 {
		return 0
	}
	s := t.prepareWrite()
	for _, kv := range s.getRange(key, end) {
		s.addTotals(kv, -1)
		s.Events = append(s.Events, Event{KeyValue{Key: kv.Key, ModRevision: s.Revision}, true, *kv})
		if visit != nil {
			visit(*kv)
		}
	}
	first, _ := s.findKey(key)
	s.Live = slices.Delete(s.Live, first, first+int(count))
	return count
}

// Commit publishes the writes and returns the store's revision.
func (t *Transaction) Commit() int64 {
	t.store.state.Store(t.view.state)
	return t.GetRevision()
}

func (s *state) findEvent(revision int64) int {
	return sort.Search(len(s.Events), func(i int) bool { return s.Events[i].ModRevision >= revision })
}

// Compact makes the revisions below revision unreadable.
func (s *Store) Compact(revision int64) error {
	next := *s.state.Load()
	if revision <= next.CompactRevision {
		return ErrCompacted
	}
	if revision > next.Revision {
		return ErrFutureRevision
	}
	next.CompactRevision, next.Events = revision, next.Events[next.findEvent(revision):]
	s.state.Store(&next)
	return nil
}

// Maintain does a bounded amount of memory reclamation and reports whether more is due.
func (s *Store) Maintain() (hasMore bool) { return false }

// AdvanceRevision raises the revision and compacts at it. It does nothing if revision
// is not above the current revision.
func (s *Store) AdvanceRevision(revision int64) {
	next := *s.state.Load()
	if revision > next.Revision {
		next.Revision, next.CompactRevision, next.Events = revision, revision, nil
		s.state.Store(&next)
	}
}

// Import adds kv with its own revisions and no event, to a store without readers or
// transactions so far. Call AdvanceRevision above every ModRevision afterwards.
func (s *Store) Import(kv KeyValue) {
	kv.Key, kv.Value = bytes.Clone(kv.Key), bytes.Clone(kv.Value)
	s.state.Load().setKey(kv)
}

// GetHash returns a hash of the current keys, the revision and the compaction revision.
func (s *Store) GetHash() uint64 {
	current := s.state.Load()
	data := binary.LittleEndian.AppendUint64(nil, uint64(current.Revision))
	return xxh3.HashSeed(binary.LittleEndian.AppendUint64(data, uint64(current.CompactRevision)), current.Hash)
}

func getEventSize(e *Event) int64 { return int64(len(e.Key) + len(e.Previous.Value) + 64) }

// FindCompactionRevision returns the lowest revision at which compaction brings
// the history within historyBudgetBytes, or 0 if no compaction is needed or possible.
func (s *Store) FindCompactionRevision(historyBudgetBytes int64) int64 {
	current := s.state.Load()
	for i := len(current.Events) - 1; i >= 0; i-- {
		if historyBudgetBytes -= getEventSize(&current.Events[i]); historyBudgetBytes < 0 {
			if revision := min(current.Events[i].ModRevision+1, current.Revision); revision > current.CompactRevision {
				return revision
			}
			break
		}
	}
	return 0
}

// Capture is the store's content at one revision.
type Capture struct{ state *state }

// Capture records the current content.
func (s *Store) Capture() *Capture { return &Capture{s.state.Load()} }

// BuildImage encodes the capture. Call it at most once, on any goroutine.
func (c *Capture) BuildImage() snapshot.Image {
	data, err := json.Marshal(c.state)
	if err != nil {
		panic(err)
	}
	return snapshot.Image{Metadata: []byte{0}, Chunks: [][]byte{data}}
}

// Restore replaces the store's content by image.
func (s *Store) Restore(image snapshot.Image) error {
	var next state
	if len(image.Chunks) != 1 || json.Unmarshal(image.Chunks[0], &next) != nil {
		return ErrMalformedImage
	}
	s.state.Store(&next)
	return nil
}

// GetRevision returns the newest committed revision.
func (s *Store) GetRevision() int64 { return s.state.Load().Revision }

// GetCompactRevision returns the compaction revision, or 0 before the first compaction.
func (s *Store) GetCompactRevision() int64 { return s.state.Load().CompactRevision }

// GetSizes returns the store's memory use.
func (s *Store) GetSizes() Sizes {
	current := s.state.Load()
	historyBytes := int64(len(current.Events)) * 64
	return Sizes{current.LiveBytes, historyBytes, current.LiveBytes + historyBytes, int64(len(current.Live))}
}

// GetLatest returns the version of key at the current revision, and that revision.
func (s *Store) GetLatest(key []byte) (kv KeyValue, found bool, revision int64) {
	view := View{s.state.Load()}
	kv, found = view.Get(key)
	return kv, found, view.GetRevision()
}

// OpenView opens a view at revision, or at the current revision if revision <= 0.
func (s *Store) OpenView(revision int64) (*View, error) {
	current := s.state.Load()
	switch {
	case revision <= 0 || revision == current.Revision:
		return &View{current}, nil
	case revision > current.Revision:
		return nil, ErrFutureRevision
	case revision < current.CompactRevision:
		return nil, ErrCompacted
	}
	keys := map[string]*KeyValue{}
	for _, kv := range current.Live {
		keys[string(kv.Key)] = kv
	}
	for i := len(current.Events) - 1; i >= 0 && current.Events[i].ModRevision > revision; i-- {
		event := &current.Events[i]
		if keys[string(event.Key)] = &event.Previous; event.Previous.Version == 0 {
			delete(keys, string(event.Key))
		}
	}
	live := slices.SortedFunc(maps.Values(keys), func(a, b *KeyValue) int { return bytes.Compare(a.Key, b.Key) })
	return &View{&state{Revision: revision, Live: live}}, nil
}

// ReadHistory visits the events of the revisions from fromRevision to toRevision
// inclusive, in order, until visit returns false. The *Event is valid only during the call.
func (s *Store) ReadHistory(fromRevision, toRevision int64, visit func(*Event) bool) error {
	current := s.state.Load()
	if fromRevision < current.CompactRevision {
		return ErrCompacted
	}
	for _, event := range current.Events[current.findEvent(fromRevision):] {
		if event.ModRevision > toRevision || !visit(&event) {
			break
		}
	}
	return nil
}
