package knownissues

import (
	"os/exec"
	"testing"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// The package sees the same cancellation as at a shutdown, which must use no attempt.
func TestKnownIssueWatchdogOfPythonWorkerUsesNoAttempt(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	testutil.RequireResult(c.RunQuorate("queue", "submit", "q", "value"))(t)
	command := exec.CommandContext(t.Context(), "/usr/bin/python3", "-B", "testdata/watchdog_worker.py", c.Replicas[0].ClientAddress)
	command.Env = []string{"PYTHONPATH=../../python/src"}
	if output, err := command.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
}
