package mvcc

import (
	"bytes"
	"maps"
	"slices"
)

// model is the naive reference: a map of the current keys and a list of all events ever.
type model struct {
	revision, compactRevision int64
	keys                      map[string]KeyValue
	events                    []Event
}

func newModel() *model { return &model{revision: 1, keys: map[string]KeyValue{}} }

func (m *model) cloneModel() *model {
	return &model{m.revision, m.compactRevision, maps.Clone(m.keys), slices.Clone(m.events)}
}

func (m *model) putKey(key, value []byte, lease int64) KeyValue {
	previous, found := m.keys[string(key)]
	kv := KeyValue{Key: key, Value: value, CreateRevision: m.revision + 1, ModRevision: m.revision + 1, Version: previous.Version + 1, Lease: lease}
	if found {
		kv.CreateRevision = previous.CreateRevision
	}
	m.keys[string(key)] = kv
	m.events = append(m.events, Event{KeyValue: kv, Previous: previous})
	return previous
}

func (m *model) deleteRange(key, end []byte) []KeyValue {
	deleted := selectRange(m.keys, key, end)
	for _, kv := range deleted {
		delete(m.keys, string(kv.Key))
		m.events = append(m.events, Event{KeyValue: KeyValue{Key: kv.Key, ModRevision: m.revision + 1}, IsDelete: true, Previous: kv})
	}
	return deleted
}

func (m *model) commitTransaction() int64 {
	if len(m.events) > 0 {
		m.revision = max(m.revision, m.events[len(m.events)-1].ModRevision)
	}
	return m.revision
}

func (m *model) compactHistory(revision int64) error {
	switch {
	case revision <= m.compactRevision:
		return ErrCompacted
	case revision > m.revision:
		return ErrFutureRevision
	}
	m.compactRevision = revision
	return nil
}

// getKeysAt undoes the events after revision.
func (m *model) getKeysAt(revision int64) map[string]KeyValue {
	keys := maps.Clone(m.keys)
	for _, e := range slices.Backward(m.events) {
		if e.ModRevision <= revision {
			break
		}
		if keys[string(e.Key)] = e.Previous; e.Previous.Version == 0 {
			delete(keys, string(e.Key))
		}
	}
	return keys
}

func (m *model) getEvents(fromRevision, toRevision int64) (events []Event) {
	for _, e := range m.events {
		if fromRevision <= e.ModRevision && e.ModRevision <= toRevision {
			events = append(events, e)
		}
	}
	return events
}

// getHistoryBytes returns what HistoryBytes would be after compaction at revision.
func (m *model) getHistoryBytes(revision int64) (total int64) {
	for _, e := range m.getEvents(revision, m.revision) {
		total += eventBytes
		if e.Previous.Version != 0 {
			total += int64(getRecordSize(&e.Previous))
		}
		if e.IsDelete {
			total += int64(getRecordSize(&e.KeyValue)) + deletedKeyBytes
		}
	}
	return total
}

func selectRange(keys map[string]KeyValue, key, end []byte) (selected []KeyValue) {
	if len(end) == 0 {
		if kv, found := keys[string(key)]; found {
			return []KeyValue{kv}
		}
		return nil
	}
	for name, kv := range keys {
		if name >= string(key) && (string(end) == "\x00" || name < string(end)) {
			selected = append(selected, kv)
		}
	}
	slices.SortFunc(selected, func(a, b KeyValue) int { return bytes.Compare(a.Key, b.Key) })
	return selected
}

func isSameKeyValue(a, b KeyValue) bool {
	return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) && a.Lease == b.Lease &&
		a.CreateRevision == b.CreateRevision && a.ModRevision == b.ModRevision && a.Version == b.Version
}

func isSameEvent(a, b Event) bool {
	return a.IsDelete == b.IsDelete && isSameKeyValue(a.KeyValue, b.KeyValue) && isSameKeyValue(a.Previous, b.Previous)
}
