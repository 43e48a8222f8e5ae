package replica

import (
	"math/rand/v2"
	"testing"

	"quorate/internal/raft"
	"quorate/internal/storage/wal"
	"quorate/internal/testutil"
	"quorate/test/memfs"
)

// The link is a third faster than the writes, so the receiver would catch up. Without the entry that follows its snapshot,
// it needs another, during which the same happens. All sizes are divided by scale.
func TestKnownIssueLargeSnapshotLosesItsLogOnNearlyFullDisk(t *testing.T) {
	testutil.ExpectFailure(t)
	const scale, stateBytes, writtenBytes = 256, 1 << 30, 768 << 20
	limits := ComputeWALLimits(8 << 20)
	options := wal.Options{SegmentBytes: 32 << 20 / scale, RetainedBytes: limits.RetainedBytes / scale, PinnedBytes: limits.PinnedBytes / scale}
	log, _, err := wal.Open(memfs.New(rand.New(rand.NewPCG(1, 2))), "/wal", options, raft.Position{})
	testutil.RequireNoError(t, err)
	defer log.Close()
	testutil.RequireNoError(t, log.Prepare())
	log.SetPinnedIndex(1)
	log.SetMinPinnedBytes(computePinnedLimit(stateBytes, 2*stateBytes) / scale)
	for index := uint64(1); log.GetAppendedBytes() < writtenBytes/scale; index++ {
		testutil.RequireNoError(t, log.Append(raft.HardState{Term: 1}, []raft.Entry{{Index: index, Term: 1}}))
		log.Release(index)
	}
	if entries, err := log.ReadEntries(1, 1); err != nil || len(entries) == 0 {
		t.Errorf("reading the entry after the snapshot gave %v, %v, expected that entry", entries, err)
	}
}
