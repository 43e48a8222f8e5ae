package sim

import (
	"errors"
	"slices"
	"sort"

	"quorate/internal/kv"
	"quorate/internal/state/mvcc"
)

// version is a comparable mvcc.KeyValue. The zero value stands for a missing key.
type version struct {
	value                                      string
	createRevision, modRevision, number, lease int64
}

func convertKeyValue(keyValue *mvcc.KeyValue) version {
	if keyValue.Version == 0 {
		return version{}
	}
	return version{string(keyValue.Value), keyValue.CreateRevision, keyValue.ModRevision, keyValue.Version, keyValue.Lease}
}

// change is a comparable mvcc.Event. A delete has a zero current version.
type change struct {
	key      string
	revision int64
	current  version
	state    kv.ContenderState
}

// history is the reference store: each revision as the first replica to apply it reported it.
type history struct {
	// revisions is indexed by revision. Revision 1 is the empty store.
	revisions [][]change
	keys      map[string][]change
}

func (h *history) getLastRevision() int64 { return int64(len(h.revisions) - 1) }

// getVersion returns the state of key at revision.
func (h *history) getVersion(key string, revision int64) version {
	changes := h.keys[key]
	count := sort.Search(len(changes), func(index int) bool { return changes[index].revision > revision })
	if count == 0 {
		return version{}
	}
	return changes[count-1].current
}

// observeHistory reads what a watcher on n would receive, and so checks completeness and agreement.
// A new process is read from its oldest retained revision.
func (k *checker) observeHistory(n *node) {
	store := n.replica.GetMachine().GetStore()
	lastRevision, compactRevision := store.GetRevision(), store.GetCompactRevision()
	if lastRevision < n.observedRevision {
		reportViolation(checkerRevisions, "n%d went back from revision %d to %d", n.id, n.observedRevision, lastRevision)
	}
	// One step can install a snapshot, apply later entries before any other replica, and compact them. Another replica must supply those revisions.
	if compactRevision > k.history.getLastRevision()+1 {
		return
	}
	firstRevision := max(n.observedRevision+1, 2)
	if firstRevision < compactRevision {
		k.cluster.counters["compacted watch"]++
		if err := store.ReadHistory(firstRevision, lastRevision, nil, func(*mvcc.Event) bool { return false }); !errors.Is(err, mvcc.ErrCompacted) {
			reportViolation(checkerWatches, "n%d read revision %d below compaction revision %d with error %v", n.id, firstRevision, compactRevision, err)
		}
	}
	if err := k.observeRevisions(n, store.ReadHistory, compactRevision, lastRevision); err != nil {
		reportViolation(checkerWatches, "n%d cannot read revisions %d to %d: %v", n.id, firstRevision, lastRevision, err)
	}
}

// observeRevisions reads the revisions of n up to lastRevision that are new and not below compactRevision.
func (k *checker) observeRevisions(n *node, readHistory func(first, last int64, _ mvcc.RangeFilter, visit func(*mvcc.Event) bool) error, compactRevision, lastRevision int64) error {
	firstRevision := max(n.observedRevision+1, 2, compactRevision)
	if firstRevision > lastRevision {
		n.observedRevision = lastRevision
		return nil
	}
	var events []mvcc.Event
	if err := readHistory(firstRevision, lastRevision, nil, func(event *mvcc.Event) bool {
		events = append(events, *event)
		return true
	}); err != nil {
		return err
	}
	n.observedRevision = lastRevision
	for revision := firstRevision; revision <= lastRevision; revision++ {
		count := 0
		for count < len(events) && events[count].ModRevision == revision {
			count++
		}
		k.observeRevision(n, revision, events[:count], revision > compactRevision)
		events = events[count:]
	}
	if len(events) > 0 {
		reportViolation(checkerWatches, "n%d delivered revision %d out of order", n.id, events[0].ModRevision)
	}
	return nil
}

func (k *checker) observeRevision(n *node, revision int64, events []mvcc.Event, hasPreviousVersions bool) {
	h := &k.history
	if len(events) == 0 || revision > h.getLastRevision()+1 {
		reportViolation(checkerWatches, "n%d has %d events at revision %d, and the history ends at %d", n.id, len(events), revision, h.getLastRevision())
	}
	changes := make([]change, len(events))
	for index := range events {
		event := &events[index]
		changes[index] = change{string(event.Key), revision, convertKeyValue(&event.KeyValue), event.ContenderState}
	}
	if revision > h.getLastRevision() {
		if remaining := k.recordLockEvents(changes); len(remaining) > 0 {
			k.checkNewRevision(remaining)
		}
		h.revisions = append(h.revisions, changes)
		for _, added := range changes {
			h.keys[added.key] = append(h.keys[added.key], added)
		}
	} else if !slices.Equal(changes, h.revisions[revision]) {
		reportViolation(checkerDurability, "n%d has %+v at revision %d, which was applied as %+v", n.id, changes, revision, h.revisions[revision])
	}
	for index := range events {
		actual, expected := convertKeyValue(&events[index].Previous), h.getVersion(changes[index].key, revision-1)
		if hasPreviousVersions && actual != expected {
			reportViolation(checkerWatches, "n%d has previous version %+v at revision %d, expected %+v", n.id, actual, revision, expected)
		}
	}
}

// checkNewRevision requires that a client's request or a lease's end explains changes.
func (k *checker) checkNewRevision(changes []change) {
	first := changes[0]
	previous := k.history.getVersion(first.key, first.revision-1)
	if first.current == (version{}) {
		k.checkDeletion(changes, previous)
		return
	}
	w := k.writes[first.current.value]
	if w == nil || (w.isBatch && !isBatchChange(changes)) || (!w.isBatch && len(changes) != 1) || w.key != first.key || w.revision != 0 || w.isRejected {
		reportViolation(checkerRevisions, "changes %+v do not match exactly one pending write: %+v", changes, w)
	}
	w.revision = first.revision
	expected := version{w.value, previous.createRevision, first.revision, previous.number + 1, w.lease}
	if previous.number == 0 {
		expected.createRevision = first.revision
	}
	if first.current != expected {
		reportViolation(checkerRevisions, "%s became %+v, expected %+v", first.key, first.current, expected)
	}
	k.checkGuard(w, first.revision-1, true)
}
