package wal

import (
	"bytes"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"quorate/internal/raft"
	"quorate/internal/storage/vfs"
	"quorate/internal/testutil"
	"quorate/test/memfs"
)

// collectCrashStates returns the disks that a SIGKILL and a power loss would leave before each operation of run.
func collectCrashStates(memory *memfs.FS, run func()) (states []*memfs.FS) {
	memory.SetFaultHook(func(memfs.Operation, string) error {
		crashed := memory.Clone()
		crashed.Crash()
		states = append(states, memory.Clone(), crashed)
		return nil
	})
	defer memory.SetFaultHook(nil)
	run()
	return states
}

func listQuarantinedFiles(memory *memfs.FS) []string {
	return slices.DeleteFunc(memory.ListAllFiles(), func(path string) bool { return !strings.HasSuffix(path, ".damaged") })
}

func TestInterruptedRepairQuarantinesAllSegments(t *testing.T) {
	const intactCount = 8
	original, _, entries := writeLog(t)
	// This batch starts a segment, which therefore has no log ID.
	damageBatch(t, original, intactCount+1, 50)
	names := testutil.RequireResult(original.ListDirectory(testDirectory))(t)
	memory := original.Clone()
	for stateIndex, state := range collectCrashStates(memory, func() { openLog(t, memory, raft.Position{}) }) {
		if _, recovered := openLog(t, state, raft.Position{}); !areEntriesEqual(recovered.Entries, entries[:intactCount]) {
			t.Fatalf("state %d: recovered %d entries, expected the first %d", stateIndex, len(recovered.Entries), intactCount)
		}
		state.Crash()
		quarantinedPaths := listQuarantinedFiles(state)
		for _, name := range names {
			expected := testutil.RequireResult(vfs.ReadFile(original, filepath.Join(testDirectory, name), nil))(t)
			if !slices.ContainsFunc(quarantinedPaths, func(path string) bool {
				return bytes.Equal(testutil.RequireResult(vfs.ReadFile(state, path, nil))(t), expected)
			}) {
				t.Fatalf("state %d: none of the quarantined files %v has the content of %s", stateIndex, quarantinedPaths, name)
			}
		}
	}
}

// A segment that starts with the batch of a Reset resembles a repaired one.
func TestInterruptedResetQuarantinesNothing(t *testing.T) {
	memory := newMemory(1)
	log, _ := openLog(t, memory, raft.Position{})
	for index := range uint64(20) {
		snapshot := raft.Position{Index: index + 1, Term: 1}
		for _, state := range collectCrashStates(memory, func() { testutil.RequireNoError(t, log.Reset(raft.HardState{Term: 1}, snapshot)) }) {
			openLog(t, state, snapshot)
			if paths := listQuarantinedFiles(state); len(paths) > 0 {
				t.Fatalf("a crash during the reset to index %d quarantined %v, expected no file", snapshot.Index, paths)
			}
		}
	}
}
