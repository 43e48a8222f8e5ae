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

// All sizes are divided by scale. A setting of 8 MiB is that of a memory limit of 256 MiB.
func TestPinnedLogStaysWithinDocumentedSize(t *testing.T) {
	const scale, segmentBytes = 256, 32 << 20
	for _, test := range []struct{ snapshotLogBytes, stateBytes, freeDiskBytes, expectedPinnedBytes int64 }{
		{8 << 20, 64 << 20, 0, 128 << 20},
		{32 << 20, 64 << 20, 0, 512 << 20},
		{8 << 20, 384 << 20, 0, 384 << 20},
		{8 << 20, 64 << 20, 1 << 40, 128 << 20},
		{8 << 20, 1 << 30, 2 << 30, 512 << 20},
		{8 << 20, 1 << 30, 3328 << 20, 768 << 20},
		{8 << 20, 1 << 30, 1 << 40, 1 << 30},
	} {
		documentedBytes := test.expectedPinnedBytes + 192<<20
		limits := ComputeWALLimits(test.snapshotLogBytes)
		options := wal.Options{
			SegmentBytes: segmentBytes / scale, RetainedBytes: limits.RetainedBytes / scale, PinnedBytes: limits.PinnedBytes / scale,
		}
		disk := memfs.New(rand.New(rand.NewPCG(1, 2)))
		log, _, err := wal.Open(disk, "/wal", options, raft.Position{})
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, log.Prepare())
		log.SetPinnedIndex(1)
		log.SetMinPinnedBytes(computePinnedLimit(test.stateBytes, test.freeDiskBytes) / scale)
		for index := uint64(1); log.GetAppendedBytes() < 3*documentedBytes/scale; index++ {
			testutil.RequireNoError(t, log.Append(raft.HardState{Term: 1}, []raft.Entry{{Index: index, Term: 1}}))
			log.Release(index)
			if log.GetAppendedBytes() <= test.expectedPinnedBytes/scale {
				if entries, err := log.ReadEntries(1, 1); err != nil || len(entries) == 0 {
					t.Fatalf("%+v: reading the pinned entry after %d bytes gave %v, %v", test, log.GetAppendedBytes()*scale, entries, err)
				}
			}
		}
		segmentCount := int64(strings.Count(strings.Join(disk.ListAllFiles(), " "), ".wal"))
		if actualBytes := segmentCount * segmentBytes; actualBytes == 0 || actualBytes > documentedBytes {
			t.Errorf("%+v: the WAL has %d bytes, expected 1 to %d", test, actualBytes, documentedBytes)
		}
		testutil.RequireNoError(t, log.Close())
	}
}
