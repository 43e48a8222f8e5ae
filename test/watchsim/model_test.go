package watchsim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"quorate/api/coordinationpb"
	"quorate/internal/kv"
	"quorate/internal/state/mvcc"
	"quorate/internal/wire"
)

// protectedKey is the one key for which a token's permission can be revoked.
const protectedKey = "b1"

// model is the committed log, and the history that follows from it. It does not use the store to derive that history.
type model struct {
	log []func(*machine)
	// leader has applied the whole log. It provides snapshots.
	leader *machine

	revision, compactRevision int64
	values                    map[string]*mvccpb.KeyValue
	events                    []*mvccpb.Event
	commitTimes               map[int64]time.Duration
	// revocationRevisions has the revision at which each token lost its permission.
	revocationRevisions map[string]int64
}

// machine is the state of one replica.
type machine struct {
	store                        *mvcc.Store
	revokedTokens, expiredTokens map[string]bool
}

func newMachine() *machine { return &machine{mvcc.New(), map[string]bool{}, map[string]bool{}} }

func newModel() *model {
	return &model{
		leader: newMachine(), revision: 1, values: map[string]*mvccpb.KeyValue{},
		commitTimes: map[int64]time.Duration{}, revocationRevisions: map[string]int64{},
	}
}

func (m *model) commitEntry(entry func(*machine)) {
	m.log = append(m.log, entry)
	entry(m.leader)
}

// putKeys writes distinct keys in one revision, and returns it.
func (w *world) putKeys(valueBytes int, keys ...string) int64 {
	return w.putContenders(0, valueBytes, keys...)
}

// putContenders is putKeys with a contender's state. The state 0 is only for keys that have never had another.
func (w *world) putContenders(state kv.ContenderState, valueBytes int, keys ...string) int64 {
	m := w.model
	m.revision++
	m.commitTimes[m.revision] = w.now
	value := fmt.Append(make([]byte, valueBytes), m.revision)
	for _, key := range keys {
		written, previous := &mvccpb.KeyValue{Key: []byte(key), Value: value, CreateRevision: m.revision, ModRevision: m.revision, Version: 1}, m.values[key]
		if previous != nil {
			written.CreateRevision, written.Version = previous.CreateRevision, previous.Version+1
		}
		written.ProtoReflect().SetUnknown(wire.AppendExtension(nil, coordinationpb.ContenderStateField, uint64(state)))
		m.values[key], m.events = written, append(m.events, &mvccpb.Event{Kv: written, PrevKv: previous})
	}
	m.commitEntry(func(target *machine) {
		transaction := target.store.Begin()
		for _, key := range keys {
			if state == 0 {
				transaction.Put([]byte(key), value, 0)
			} else {
				transaction.PutContender([]byte(key), value, 0, 0, state)
			}
		}
		transaction.Commit()
	})
	return m.revision
}

func (w *world) deleteRange(start, end string) {
	m, eventCount := w.model, len(w.model.events)
	for _, key := range slices.Sorted(maps.Keys(m.values)) {
		if kv.IsKeyInRange([]byte(key), []byte(start), []byte(end)) {
			m.events = append(m.events, &mvccpb.Event{Type: mvccpb.Event_DELETE, Kv: &mvccpb.KeyValue{Key: []byte(key), ModRevision: m.revision + 1}, PrevKv: m.values[key]})
			delete(m.values, key)
		}
	}
	if len(m.events) == eventCount {
		return
	}
	m.revision++
	m.commitTimes[m.revision] = w.now
	m.commitEntry(func(target *machine) {
		transaction := target.store.Begin()
		transaction.DeleteRangeLazily([]byte(start), []byte(end), nil)
		transaction.Commit()
	})
}

func (w *world) compactHistory(revision int64) {
	if revision <= w.model.compactRevision {
		return
	}
	w.model.compactRevision = revision
	w.model.commitEntry(func(target *machine) {
		if err := target.store.Compact(revision); err != nil {
			w.t.Fatalf("compact at revision %d: %v", revision, err)
		}
	})
}

func (m *model) revokePermission(token string) {
	if !m.leader.revokedTokens[token] {
		m.revocationRevisions[token] = m.revision
		m.commitEntry(func(target *machine) { target.revokedTokens[token] = true })
	}
}

func (m *model) expireToken(token string) {
	m.commitEntry(func(target *machine) { target.expiredTokens[token] = true })
}

func listKeys(prefix string, count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprint(prefix, index))
	}
	return keys
}
