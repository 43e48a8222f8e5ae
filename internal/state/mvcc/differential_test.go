package mvcc

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

// storeMachine is a rapid state machine over a harness.
type storeMachine struct {
	*harness
	views    []openedView
	captures []capturedModel
}

type openedView struct {
	*View
	keys map[string]KeyValue
}

type capturedModel struct {
	*Capture
	model *model
	hash  uint64
}

var (
	keyGenerator = rapid.Custom(func(t *rapid.T) []byte {
		prefix := rapid.SampledFrom([]string{"", "a", "/a/long/common/prefix/", string(bytes.Repeat([]byte("k"), 130))}).Draw(t, "prefix")
		return append([]byte(prefix), rapid.SliceOfN(rapid.SampledFrom([]byte{0, 'a', 'b', 0xff}), 0, 2).Draw(t, "suffix")...)
	})
	endGenerator = rapid.OneOf(rapid.Just([]byte(nil)), keyGenerator, rapid.Just(noUpperBound))
)

func (m *storeMachine) runTransaction(t *rapid.T) {
	transaction := m.store.Begin()
	// rapid abandons an action by panicking when it runs out of input.
	defer m.commitTransaction(transaction)
	for range rapid.IntRange(0, 5).Draw(t, "operationCount") {
		key := keyGenerator.Draw(t, "key")
		switch rapid.IntRange(0, 11).Draw(t, "operation") {
		case 0, 1, 2:
			value := bytes.Repeat([]byte{byte(m.model.revision)}, rapid.IntRange(0, 160).Draw(t, "valueLength"))
			m.putKey(transaction, key, value, rapid.Int64().Draw(t, "lease"))
		case 3:
			for i := range rapid.IntRange(1, 100).Draw(t, "keyCount") {
				m.putKey(transaction, fmt.Appendf(bytes.Clone(key), "%d", i), key, 0)
			}
		case 4:
			m.deleteRange(transaction, key, endGenerator.Draw(t, "end"))
		case 6, 7:
			m.deleteRangeLazily(transaction, key, endGenerator.Draw(t, "end"))
		case 9:
			m.deleteKeys(transaction, key, endGenerator.Draw(t, "end"), rapid.IntRange(1, 2).Draw(t, "stride"))
		case 8:
			view, keys := transaction.OpenView(), maps.Clone(m.model.keys)
			m.views = append(m.views, openedView{view, keys})
		case 5:
			checkRange(t, transaction, m.model.keys, key, endGenerator.Draw(t, "end"), math.MaxInt)
		default:
			kv, found, revision := m.store.GetLatest(key)
			checkKeyValue(t, "GetLatest before Commit", kv, m.model.getKeysAt(m.model.revision)[string(key)])
			checkEqual(t, "found", found, kv.Version != 0)
			checkEqual(t, "revision of GetLatest", revision, m.model.revision)
			m.addView(t)
			m.checkHistory(m.store.ReadHistory, m.model.revision, math.MaxInt64)
		}
	}
}

func (m *storeMachine) drawRevision(t *rapid.T) int64 {
	return rapid.Int64Range(max(m.model.compactRevision-1, 1), m.model.revision+1).Draw(t, "revision")
}

func (m *storeMachine) addView(t *rapid.T) {
	revision := m.drawRevision(t)
	view, err := m.store.OpenView(revision)
	switch {
	case revision < m.model.compactRevision:
		checkError(t, "OpenView", err, ErrCompacted)
		checkError(t, "ReadHistory", m.store.ReadHistory(revision, revision, nil, nil), ErrCompacted)
	case revision > m.model.revision:
		checkError(t, "OpenView", err, ErrFutureRevision)
	default:
		checkError(t, "OpenView", err, nil)
		checkEqual(t, "view revision", view.GetRevision(), revision)
		m.views = append(m.views, openedView{view, m.model.getKeysAt(revision)})
	}
}

func (m *storeMachine) readViews(t *rapid.T) {
	for _, view := range m.views {
		checkRange(t, view, view.keys, keyGenerator.Draw(t, "key"), endGenerator.Draw(t, "end"), rapid.IntRange(1, 500).Draw(t, "limit"))
		if view.store == nil {
			continue
		}
		if view.state == m.store.state.Load() {
			m.checkHistory(view.ReadHistory, view.GetRevision()+1, math.MaxInt64)
		} else {
			checkError(t, "ReadHistory after Restore", view.ReadHistory(view.GetRevision()+1, math.MaxInt64, nil, nil), ErrCompacted)
		}
	}
}

func (m *storeMachine) closeViews(t *rapid.T) {
	m.readViews(t)
	count := len(m.views) - rapid.IntRange(0, len(m.views)).Draw(t, "remainingCount")
	for _, view := range m.views[:count] {
		view.Close()
	}
	m.views = m.views[count:]
}

func (m *storeMachine) compactToBudget(t *rapid.T) {
	if m.store.HasPendingDeletion() {
		// The history's size is exact only afterwards.
		m.compactHistory(m.store.FindCompactionRevision(rapid.Int64Range(0, 4096).Draw(t, "budget")))
		return
	}
	budget := rapid.Int64Range(0, m.model.getHistoryBytes(m.model.compactRevision)+1).Draw(t, "budget")
	expected := m.model.compactRevision
	for expected < m.model.revision && m.model.getHistoryBytes(expected) > budget {
		expected++
	}
	if expected == m.model.compactRevision {
		expected = 0
	}
	checkEqual(t, "FindCompactionRevision", m.store.FindCompactionRevision(budget), expected)
	m.compactHistory(expected)
}

func (m *storeMachine) maintainStore(t *rapid.T) {
	expectedHash := m.store.GetHash()
	for range rapid.IntRange(1, 300).Draw(t, "callCount") {
		m.store.ReclaimMemory()
	}
	checkEqual(t, "hash after ReclaimMemory", m.store.GetHash(), expectedHash)
}

func (m *storeMachine) restoreCapture(t *rapid.T) {
	m.captures = append(m.captures, capturedModel{m.store.Capture(), m.model.cloneModel(), m.store.GetHash()})
	if rapid.Bool().Draw(t, "isRestored") {
		captured := m.captures[len(m.captures)-1-rapid.IntRange(0, len(m.captures)-1).Draw(t, "captureAge")]
		checkError(t, "Restore", m.store.Restore(captured.BuildImage(), nil), nil)
		checkEqual(t, "hash after Restore", m.store.GetHash(), captured.hash)
		m.model = captured.model.cloneModel()
	}
}

func (m *storeMachine) advanceRevision(t *rapid.T) {
	revision := m.model.revision + rapid.SampledFrom([]int64{-1, 0, 1, 1 << 51}).Draw(t, "increment")
	if m.store.AdvanceRevision(revision); revision > m.model.revision {
		m.model.revision, m.model.compactRevision = revision, revision
	}
}

func TestStoreMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &storeMachine{harness: newHarness(t, smallLimits)}
		t.Repeat(map[string]func(*rapid.T){
			"":                      func(*rapid.T) { m.checkContent() },
			"write":                 m.runTransaction,
			"writeTwice":            func(t *rapid.T) { m.runTransaction(t); m.runTransaction(t) },
			"compact":               func(t *rapid.T) { m.compactHistory(m.drawRevision(t)) },
			"compactToBudget":       m.compactToBudget,
			"advanceTime":           func(*rapid.T) { m.store.AdvanceTime(time.Hour) },
			"maintainIncrementally": func(*rapid.T) { m.store.ReclaimMemoryIncrementally() },
			"maintainOnce":          func(*rapid.T) { m.store.ReclaimMemory() },
			"maintain":              m.maintainStore,
			"reclaim":               func(t *rapid.T) { m.closeViews(t); m.maintainStore(t) },
			"readViews":             func(t *rapid.T) { m.addView(t); m.readViews(t) },
			"readHistory": func(t *rapid.T) {
				m.checkHistory(m.store.ReadHistory, max(m.drawRevision(t), m.model.compactRevision), m.drawRevision(t))
			},
			"restore":         m.restoreCapture,
			"advanceRevision": m.advanceRevision,
		})
	})
}

// TestLargeStoreMatchesModel grows the tree to three levels and shrinks it to nothing, twice.
func TestLargeStoreMatchesModel(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			h := newHarness(t, smallLimits)
			drawKey := func() []byte {
				return fmt.Appendf(nil, "/registry/%d/a-long-common-infix/%d", random.IntN(40), random.IntN(1000))
			}
			var wasThreeLevels bool
			for round := range 16 {
				view, viewKeys := h.openView(0), h.model.getKeysAt(h.model.revision)
				writeRandomly(h, random, drawKey, round%8 < 4)
				if round%8 == 7 {
					transaction := h.store.Begin()
					h.deleteRangeLazily(transaction, nil, noUpperBound)
					h.commitTransaction(transaction)
				}
				h.compactHistory(h.model.revision - random.Int64N(300))
				for range 5 {
					bounds := [][]byte{drawKey(), drawKey()}
					slices.SortFunc(bounds, bytes.Compare)
					checkRange(t, view, viewKeys, bounds[0], bounds[1], math.MaxInt)
				}
				view.Close()
				for range random.IntN(10000) {
					h.store.ReclaimMemory()
				}
				if root := h.store.state.Load().root.Load(); !root.isLeaf() && !root.branch.Load().children[0].node.isLeaf() {
					wasThreeLevels = true
				}
				if round%5 == 4 {
					checkError(t, "Restore", h.store.Restore(h.store.Capture().BuildImage(), nil), nil)
				}
				h.checkContent()
			}
			checkEqual(t, "wasThreeLevels", wasThreeLevels, true)
			h.store.AdvanceRevision(h.model.revision + 1)
			maintainFully(h.store)
			emptied := h.store.state.Load()
			checkInvariants(t, emptied)
			checkEqual(t, "isLeaf of the root of an empty store", emptied.root.Load().isLeaf(), true)
			checkEqual(t, "live record bytes of an empty store", emptied.slabs.usedBytes-emptied.slabs.deadBytes, 0)
		})
	}
}

func writeRandomly(h *harness, random *rand.Rand, drawKey func() []byte, isGrowing bool) {
	for range 2500 {
		transaction, key := h.store.Begin(), drawKey()
		switch choice := random.IntN(100); {
		case choice < 10:
			h.putKey(transaction, []byte("/hot"), key, 0)
		case choice < 12:
			h.deleteRange(transaction, []byte("/hot"), nil)
		case isGrowing || choice < 30:
			h.putKey(transaction, key, key[random.IntN(len(key)):], random.Int64())
		case choice < 99:
			h.deleteRange(transaction, key, nil)
		default:
			h.deleteRangeLazily(transaction, key, append(bytes.Clone(key[:bytes.LastIndexByte(key, '/')]), '0'))
		}
		h.commitTransaction(transaction)
		h.store.ReclaimMemory()
	}
}
