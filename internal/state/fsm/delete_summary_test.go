package fsm

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestReplayedEntriesAreAuditedButNotCounted(t *testing.T) {
	for _, isReplaying := range []bool{false, true} {
		m := newTestMachine(t)
		m.IsReplaying = isReplaying
		var reportedCounts []int64
		m.ObserveLargeDeletes(func(_ string, _ int64, summary *DeleteSummary) {
			reportedCounts = append(reportedCounts, summary.KeyCount)
		})
		m.applyRequest(&pb.LeaseGrantRequest{ID: 1, TTL: 5})
		for index := range minLargeDeleteKeyCount {
			m.applyRequest(buildPut(fmt.Sprint("a", index), 0))
		}
		m.Apply(m.buildCommand(&pb.DeleteRangeRequest{Key: []byte("a"), RangeEnd: []byte("b")}), nil)
		m.Apply(m.buildCommand(buildPut("b", 0)), nil)
		m.setLogTime(time.Minute)
		expected := map[bool]string{false: "[100] 0 1", true: "[100] 0 0"}[isReplaying]
		leaseCount, expiredCount := m.GetLeaseCounts()
		if actual := fmt.Sprint(reportedCounts, " ", leaseCount, " ", expiredCount); actual != expected {
			t.Errorf("with IsReplaying %v the reported deletes, the leases and the expiries are %s, expected %s", isReplaying, actual, expected)
		}
	}
}
