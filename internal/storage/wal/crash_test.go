package wal

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"quorate/internal/raft"
	"quorate/internal/storage/vfs"
	"quorate/internal/testutil"
	"quorate/test/memfs"
)

// logModel is the state that recovery must return.
type logModel struct {
	hardState raft.HardState
	snapshot  raft.Position
	entries   []raft.Entry
	sequence  uint64
}

func (m logModel) getLastIndex() uint64 { return m.snapshot.Index + uint64(len(m.entries)) }

// crashWorkload issues random operations. Recovery may return acknowledged or pending, and nothing else.
type crashWorkload struct {
	t                     *testing.T
	random                *rand.Rand
	memory                *memfs.FS
	log                   *Log
	acknowledged, pending logModel
}

func (w *crashWorkload) recoverLog(memory *memfs.FS) (*Log, logModel) {
	log, recovered, err := Open(memory, testDirectory, testOptions, w.acknowledged.snapshot)
	testutil.RequireNoError(w.t, err)
	if recovered.IsDamaged || log.GetSequence() < w.acknowledged.sequence {
		w.t.Fatalf("damage %q, sequence %d, expected at least %d", recovered.Damage, log.GetSequence(), w.acknowledged.sequence)
	}
	for _, model := range []logModel{w.acknowledged, w.pending} {
		if recovered.HardState == model.hardState && areEntriesEqual(recovered.Entries, model.entries) {
			return log, model
		}
	}
	w.t.Fatalf("recovered %+v with %d entries, expected %+v with %d or %+v with %d", recovered.HardState, len(recovered.Entries),
		w.acknowledged.hardState, len(w.acknowledged.entries), w.pending.hardState, len(w.pending.entries))
	return nil, logModel{}
}

func (w *crashWorkload) reopenLog() {
	for {
		w.log, w.pending = w.recoverLog(w.memory)
		if w.log.Prepare() == nil {
			w.pending.sequence = w.log.GetSequence()
			w.acknowledged = w.pending
			return
		}
		testutil.RequireNoError(w.t, w.log.Close())
	}
}

func (w *crashWorkload) runOperation() error {
	model := w.acknowledged
	switch choice := w.random.IntN(20); {
	case choice == 0: // Install a snapshot that conflicts with the log or lies beyond it.
		model.hardState.Term++
		model.snapshot = raft.Position{Index: model.snapshot.Index + 1 + w.random.Uint64N(20), Term: model.hardState.Term}
		model.entries = nil
		w.acknowledged.snapshot, w.acknowledged.entries, w.pending = model.snapshot, nil, model
		return w.log.Reset(model.hardState, model.snapshot)
	case choice <= 2 && len(model.entries) > 0:
		offset := w.random.IntN(len(model.entries))
		model.snapshot = raft.Position{Index: model.entries[offset].Index, Term: model.entries[offset].Term}
		model.entries = model.entries[offset+1:]
		w.acknowledged, w.pending = model, model
		w.log.Release(model.snapshot.Index)
		return nil
	case choice == 3:
		model.entries = model.entries[:w.random.IntN(len(model.entries)+1)]
	}
	model.hardState = raft.HardState{Term: model.hardState.Term + 100, Vote: raft.MemberID(w.random.IntN(5))}
	entryCount := w.random.IntN(4)
	if len(model.entries) < len(w.acknowledged.entries) {
		entryCount++
	}
	entries := makeEntries(model.getLastIndex()+1, entryCount, model.hardState.Term, []int{0, 50, 3000, 20000}[w.random.IntN(4)])
	w.plantForgedBatches(entries)
	model.entries = slices.Concat(model.entries, entries)
	w.pending = model
	return w.log.Append(model.hardState, entries)
}

// checkReads compares what ReadEntries and LocateData find with the acknowledged entries.
func (w *crashWorkload) checkReads() {
	for offset, entry := range w.acknowledged.entries {
		expected := w.acknowledged.entries[offset:]
		actual := testutil.RequireResult(w.log.ReadEntries(entry.Index, math.MaxUint64))(w.t)
		if len(actual) == 0 || !areEntriesEqual(actual, expected[:min(len(actual), len(expected))]) {
			w.t.Fatalf("ReadEntries(%d) returned %d entries that are no prefix of the %d expected", entry.Index, len(actual), len(expected))
		}
		location, isFound := w.log.LocateData(entry.Index, entry.Term)
		if !isFound {
			continue
		}
		content := testutil.RequireResult(vfs.ReadFile(w.memory, location.Path, nil))(w.t)
		if len(content)/vfs.BlockBytes != location.FileBytes/vfs.BlockBytes || !bytes.HasPrefix(content[location.Offset:], entry.Data) {
			w.t.Fatalf("location %+v in a file of %d bytes does not hold the data of entry %d", location, len(content), entry.Index)
		}
	}
}

func TestRecoveryAfterCrashAtEveryOperation(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			w := &crashWorkload{t: t, random: random, memory: memfs.New(random)}
			w.memory.SetFaultHook(func(operation memfs.Operation, _ string) error {
				if operation == memfs.OperationRead {
					return nil
				}
				clone := w.memory.Clone()
				clone.Crash()
				w.recoverLog(clone)
				if random.IntN(25) == 0 {
					return syscall.ENOSPC
				}
				return nil
			})
			w.reopenLog()
			for operationIndex := range 120 {
				if err := w.runOperation(); err == nil {
					w.pending.sequence = w.log.GetSequence()
					w.acknowledged = w.pending
				} else if !errors.Is(err, syscall.ENOSPC) || !errors.Is(w.log.Append(raft.HardState{}, nil), syscall.ENOSPC) {
					t.Fatalf("error %v is not a sticky ENOSPC", err)
				} else {
					testutil.RequireNoError(t, w.log.Close())
					w.reopenLog()
				}
				if operationIndex%4 == 0 {
					w.checkReads()
				}
				if random.IntN(20) == 0 {
					[]func(){w.memory.Crash, w.memory.KillProcess}[random.IntN(2)]()
					w.reopenLog()
				}
			}
		})
	}
}

func TestPrepareSyncsBatchOfKilledProcess(t *testing.T) {
	for seed := range uint64(20) {
		memory := newMemory(seed)
		log, _ := openLog(t, memory, raft.Position{})
		testutil.RequireNoError(t, log.Append(raft.HardState{}, nil)) // Rotates to the first spare segment.
		memory.SetFaultHook(func(operation memfs.Operation, _ string) error {
			if operation == memfs.OperationSync {
				memory.KillProcess()
			}
			return nil
		})
		if log.Append(raft.HardState{Term: 1}, makeEntries(1, 1, 1, 100)) == nil {
			t.Fatal("Append of a killed process succeeded")
		}
		memory.SetFaultHook(nil)
		_, beforeCrash := openLog(t, memory, raft.Position{})
		memory.Crash()
		_, afterCrash := openLog(t, memory, raft.Position{})
		if len(beforeCrash.Entries) != 1 || !areEntriesEqual(afterCrash.Entries, beforeCrash.Entries) {
			t.Fatalf("seed %d: %d entries after the crash, expected %d", seed, len(afterCrash.Entries), len(beforeCrash.Entries))
		}
	}
}
