package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"quorate/internal/testutil"
	"quorate/test/cluster"
	"quorate/test/fault/audit"
)

// checkedLoad is the audit's workload, with clients that follow the membership.
type checkedLoad struct {
	*audit.Recorder
	t *testing.T
	// otherRevisions holds the revisions of the changes that the test itself made during the load.
	otherRevisions []int64
	// history is set by finishLoad.
	history *audit.History
}

func startLoad(t *testing.T, c *cluster.Cluster) *checkedLoad {
	t.Helper()
	config := audit.Config{
		Replicas: c.GetEndpoints(), BalancesAllClients: true, TLS: c.BuildTLSConfig("root"),
		RequestInterval: 10 * time.Millisecond, OperationTimeout: 10 * time.Second,
	}
	load := &checkedLoad{Recorder: testutil.RequireResult(audit.StartRecorder(config))(t), t: t}
	t.Cleanup(load.Close)
	load.waitForProgress()
	return load
}

// waitForProgress waits for further writes and acquisitions, and for a watcher to see the earlier writes.
func (l *checkedLoad) waitForProgress() {
	l.t.Helper()
	initial := l.GetProgress()
	cluster.WaitUntil(l.t, "the load makes progress", func() error {
		current := l.GetProgress()
		if current.WriteCount < initial.WriteCount+50 || current.AcquisitionCount < initial.AcquisitionCount+5 || current.WatchedRevision < initial.WrittenRevision {
			return fmt.Errorf("progress is %+v, and was %+v", current, initial)
		}
		return nil
	})
}

// finishLoad stops the load, checks its history and the state of replicas, and returns the stock clients' failed requests.
func (l *checkedLoad) finishLoad(replicas []*cluster.Replica) (failures []audit.Operation) {
	t := l.t
	t.Helper()
	l.waitForProgress()
	l.history = testutil.RequireResult(l.Finish())(t)
	for _, violation := range audit.CheckHistory(l.history) {
		t.Errorf("%s: %s", violation.Checker, violation.Description)
	}
	revisions := slices.Clone(l.otherRevisions)
	for _, change := range l.history.Changes {
		revisions = append(revisions, change.Revision)
	}
	slices.Sort(revisions)
	if revisions = slices.Compact(revisions); revisions[0]+int64(len(revisions))-1 != l.history.FinalRevision {
		t.Errorf("the watch delivered only %d of the revisions from %d to %d", len(revisions), revisions[0], l.history.FinalRevision)
	}
	requireEqualHashes(t, replicas)
	marker := l.history.Changes[len(l.history.Changes)-1]
	for _, replica := range replicas {
		requireValue(t, replica.NewClient(), marker.Key, marker.Value)
	}
	failures = l.history.FailedLockCalls
	for _, operation := range l.history.Operations {
		if operation.IsStockCall && !operation.IsAcknowledged {
			failures = append(failures, operation)
		}
	}
	t.Logf("recorded %v; failed requests: %+v", l.GetCounts(), failures)
	return failures
}
