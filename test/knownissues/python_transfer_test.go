package knownissues

import (
	"os/exec"
	"testing"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// The block does not await the group's tasks yet, so the transfer does not count them as its work.
func TestKnownIssuePythonTransferInTaskGroupBodyLeavesTasksRunning(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	command := exec.CommandContext(t.Context(), "/usr/bin/python3", "-B", "testdata/transfer_in_task_group.py", c.Replicas[0].ClientAddress)
	command.Env = []string{"PYTHONPATH=../../python/src"}
	if output, err := command.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
}
