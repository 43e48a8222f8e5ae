package replica

import (
	"math/rand/v2"
	"strings"
	"testing"

	"quorate/internal/raft"
	"quorate/internal/storage/wal"
	"quorate/internal/testutil"
	"quorate/test/memfs"
)

// The sizes are those of a memory limit of 256 MiB, divided by scale.
func TestPinnedLogStaysWithinDocumentedSize(t *testing.T) {
	const scale, snapshotLogBytes, segmentBytes = 256, 8 << 20, 32 << 20
	const documentedBytes = 16*snapshotLogBytes + 192<<20
	limits := ComputeWALLimits(snapshotLogBytes)
	options := wal.Options{
		SegmentBytes: segmentBytes / scale, RetainedBytes: limits.RetainedBytes / scale, PinnedBytes: limits.PinnedBytes / scale,
	}
	disk := memfs.New(rand.New(rand.NewPCG(1, 2)))
	log, _, err := wal.Open(disk, "/wal", options, raft.Position{})
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, log.Prepare())
	defer log.Close()
	log.SetPinnedIndex(1)
	for index := uint64(1); log.GetAppendedBytes() < 3*documentedBytes/scale; index++ {
		testutil.RequireNoError(t, log.Append(raft.HardState{Term: 1}, []raft.Entry{{Index: index, Term: 1}}))
		log.Release(index)
	}
	segmentCount := strings.Count(strings.Join(disk.ListAllFiles(), " "), ".wal")
	if actualBytes := segmentCount * segmentBytes; actualBytes == 0 || actualBytes > documentedBytes {
		t.Errorf("the WAL has %d bytes, expected 1 to %d", actualBytes, documentedBytes)
	}
}
