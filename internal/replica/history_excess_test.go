package replica

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/testutil"
)

func TestSnapshotWaitsForTheCompactionOfAHistoryAboveTheMemory(t *testing.T) {
	config := &Config{HistoryBytes: 64 << 20, MaxStateBytes: 512 << 20}
	var excess historyExcess
	for index, step := range []struct {
		historyMiB int64
		now        time.Duration
		isDelayed  bool
	}{
		{500, time.Second, false},
		{2500, time.Second, true},
		{500, 2 * time.Second, true},
		{100, 3 * time.Second, false},
		{2500, time.Minute, true},
		{2500, time.Minute + maxExcessDelay, false},
		{2500, time.Hour, false},
	} {
		if actual := excess.delaysSnapshot(config, step.historyMiB<<20, step.now); actual != step.isDelayed {
			t.Errorf("the delay in step %d is %v, expected %v", index, actual, step.isDelayed)
		}
	}
}

func TestApplyStartsNoSnapshotOfAHistoryAboveTheMemory(t *testing.T) {
	config := newTestConfig()
	// A snapshot at the last put, as the random part of its interval can cause, would leave no log for the next.
	config.MaxStateBytes, config.SnapshotLogBytes = 1<<20, 4*minExcessBytes
	r := startReplica(t, config)
	put := &pb.PutRequest{Key: []byte("key"), Value: make([]byte, 1<<20)}
	for range minExcessBytes>>20 + 8 {
		testutil.RequireNoError(t, r.Propose(encodePut(t, put), PriorityNormal, nil))
		r.stepUntilIdle()
		put.Value, put.IgnoreValue = nil, true
	}
	r.apply.config.SnapshotLogBytes = 1
	for _, historyBytes := range []int64{1 << 20, minExcessBytes} {
		r.apply.config.HistoryBytes = historyBytes
		r.apply.startSnapshotIfDue()
		if isSaving := r.periodicSave.isSaving.Load(); isSaving != (historyBytes == minExcessBytes) {
			t.Errorf("isSaving is %v with a HistoryBytes of %d", isSaving, historyBytes)
		}
	}
}
