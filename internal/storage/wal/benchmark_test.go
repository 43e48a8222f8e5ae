package wal

import (
	"testing"

	"quorate/internal/raft"
	"quorate/internal/storage/vfs"
	"quorate/internal/testutil"
)

func BenchmarkRecoverGibibyte(b *testing.B) {
	directory := b.TempDir()
	log, _, err := Open(vfs.OS, directory, Options{}, raft.Position{})
	testutil.RequireNoError(b, err)
	testutil.RequireNoError(b, log.Prepare())
	for log.GetAppendedBytes() < 1<<30 {
		testutil.RequireNoError(b, log.Append(raft.HardState{Term: 1}, makeEntries(log.index.lastIndex+1, 60, 1, 1000)))
	}
	testutil.RequireNoError(b, log.Close())
	b.SetBytes(1 << 30)
	for b.Loop() {
		_, recovered, err := Open(vfs.OS, directory, Options{}, raft.Position{})
		if err != nil || uint64(len(recovered.Entries)) != log.index.lastIndex {
			b.Fatalf("recovered %d entries with error %v, expected %d", len(recovered.Entries), err, log.index.lastIndex)
		}
	}
}
