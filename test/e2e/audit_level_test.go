package e2e

import (
	"testing"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestAuditLinesAreWrittenAtEveryLogLevel(t *testing.T) {
	t.Parallel()
	replica := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: []string{"--log-level", "error"}}).Replicas[0]
	testutil.RequireResult(replica.NewClient().RoleAdd(t.Context(), "workers"))(t)
	replica.WaitForLog("action=auth.addRole")
}
