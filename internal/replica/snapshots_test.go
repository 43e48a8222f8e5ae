package replica

import (
	"bytes"
	"errors"
	"strings"
	"syscall"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/raft"
	"quorate/internal/storage/snapshot"
	"quorate/internal/testutil"
	"quorate/test/memfs"
)

// deliverSnapshot passes s to r as the leader of its term would.
func (r *Replica) deliverSnapshot(t *testing.T, s *snapshot.Snapshot) {
	t.Helper()
	var stream bytes.Buffer
	testutil.RequireNoError(t, snapshot.Write(&stream, s))
	header := &raft.Message{Type: raft.MessageSnapshot, Term: s.Position.Term}
	testutil.RequireNoError(t, r.ReceiveSnapshot(2, header.AppendEncoded(nil), &stream))
}

// A save that resumed would keep the snapshot store, and so all WAL writes, for its whole paced duration.
func TestReceivedSnapshotEndsPeriodicSave(t *testing.T) {
	config := newTestConfig()
	config.SnapshotLogBytes = 4 << 20
	r := startReplica(t, config)
	var received *capturedState
	laterFileCount := 0
	config.FS.(*memfs.FS).SetFaultHook(func(operation memfs.Operation, path string) error {
		switch {
		case operation != memfs.OperationCreate || !strings.Contains(path, SnapshotDirectoryName):
		case received != nil:
			laterFileCount++
		default:
			received = r.apply.captureState()
			received.position = raft.Position{Index: 1000, Term: 9}
			r.deliverSnapshot(t, received.buildSnapshot())
			laterFileCount = 0
			return r.Step(StageConsensus)
		}
		return nil
	})
	for received == nil {
		r.proposePuts(1, PriorityNormal, 1, 1<<20)
		for stage := range StageCount {
			testutil.RequireNoError(t, r.Step(stage))
		}
	}
	testutil.RequireNoError(t, r.Step(StageSnapshot))
	if laterFileCount != 0 || r.periodicSave.isSaving.Load() {
		t.Fatalf("the periodic save created %d files after a snapshot was received, expected it to end", laterFileCount)
	}
}

func TestInterruptedSaveReportsDiskError(t *testing.T) {
	config := newTestConfig()
	config.SnapshotLogBytes = 1 << 20
	r := startReplica(t, config)
	config.FS.(*memfs.FS).SetFaultHook(func(operation memfs.Operation, path string) error {
		if operation != memfs.OperationRename || !strings.Contains(path, SnapshotDirectoryName) {
			return nil
		}
		r.periodicSave.interruptSave()
		return syscall.EIO
	})
	var err error
	for err == nil {
		r.proposePuts(1, PriorityNormal, 100, 1000)
		for stage := range StageCount {
			err = r.Step(stage)
		}
	}
	if !errors.Is(err, syscall.EIO) {
		t.Fatalf("the replica stopped with %v, expected %v", err, syscall.EIO)
	}
}

func TestWALGrowthFollowsSaveProgress(t *testing.T) {
	const snapshotLogBytes = 100 << 20
	var walBytes int64
	save := periodicSave{getWALBytes: func() int64 { return walBytes }, wakeStorage: func() {}}
	exchangeProgress := save.limitGrowth(logVolume{}, snapshotLogBytes)
	for _, step := range []struct {
		walBytes                 int64
		completedShare, dueShare float64
		mayGrow                  bool
	}{{0, 0, 0, true}, {75 << 19, 0, 0.5, true}, {140 << 20, 0, 1, false}, {140 << 20, 0.25, 1, true}, {200 << 20, 1, 1, true}, {201 << 20, 1, 1, false}} {
		walBytes = step.walBytes
		if dueShare := exchangeProgress(step.completedShare); dueShare != step.dueShare || save.mayLogGrow() != step.mayGrow {
			t.Errorf("dueShare is %v and mayLogGrow is %v, expected %+v", dueShare, save.mayLogGrow(), step)
		}
	}
	if save.limitGrowth(logVolume{}, snapshotLogBytes); save.mayLogGrow() {
		t.Error("a resumed save permits more growth than the first attempt")
	}
}

// copyLargeValue applies copyCount small commands that each write 1 MiB.
func (r steppedReplica) copyLargeValue(copyCount int) {
	r.proposePuts(1, PriorityNormal, 1, 1<<20)
	for range copyCount {
		g := r.proposeGroup(newTestGroup().addCommands(1, PriorityNormal, 1, encodePut(r.t, &pb.PutRequest{Key: []byte("key"), IgnoreValue: true})))
		r.advanceClock(r.config.ElectionTimeout / 50)
		r.stepUntilIdle()
		testutil.RequireNoError(r.t, g.GetResult(0).Err)
	}
}

func TestReplayNeedsNoMoreMemoryThanServing(t *testing.T) {
	config := newTestConfig()
	config.HistoryBytes, config.SnapshotLogBytes = 8<<20, 1<<30
	var peakBytes [2]int64
	for run := range peakBytes {
		r := steppedReplica{testutil.RequireResult(Open(config))(t), t}
		r.SubscribeApplied(func() { peakBytes[run] = max(peakBytes[run], r.GetMachine().GetStore().GetSizes().AllocatedBytes) })
		if r.stepUntilAvailable(); run == 0 {
			r.copyLargeValue(200)
		}
		testutil.RequireNoError(t, r.Close())
	}
	if servingBytes, replayBytes := peakBytes[0], peakBytes[1]; servingBytes > 32<<20 || replayBytes > servingBytes+2<<20 {
		t.Fatalf("the store's peak is %d bytes in serving and %d in replay, with HistoryBytes %d", servingBytes, replayBytes, config.HistoryBytes)
	}
}

func TestWrittenBytesTriggerSnapshot(t *testing.T) {
	config := newTestConfig()
	config.SnapshotLogBytes = 16 << 20
	r := startReplica(t, config)
	r.copyLargeValue(30)
	if testutil.RequireResult(r.transfers.snapshots.Load())(t) == nil {
		t.Fatalf("no snapshot exists after 30 MiB of writes with SnapshotLogBytes %d", config.SnapshotLogBytes)
	}
}
