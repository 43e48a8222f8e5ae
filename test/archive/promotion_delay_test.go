package archive

import (
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestStandbyContinuesAfterAskingForRestoreDelay(t *testing.T) {
	t.Parallel()
	c, location := cluster.Start(t, cluster.Options{ReplicaCount: 1}), t.TempDir()
	ctx, client := testutil.NewContext(t), c.NewClient()
	lease := testutil.RequireResult(client.Grant(ctx, 3600))(t)
	isFree := clientv3.Compare(clientv3.CreateRevision("job"), "=", 0)
	testutil.RequireResult(client.Txn(ctx).If(isFree).Then(clientv3.OpPut("job", "", clientv3.WithLease(lease.ID))).Commit())(t)
	startArchiver(t, c, location)
	standby := startStandby(t, location, 1).Replicas[0]
	waitForStandby(t, standby, putAndArchive(t, c, location, "first"))

	_, err := runStandbyCommand(standby, "promote", "--force")
	requireErrorText(t, err, "--restore-delay")
	waitForStandby(t, standby, putAndArchive(t, c, location, "second"))
	output := testutil.RequireResult(runStandbyCommand(standby, "promote", "--force", "--restore-delay", "1h"))(t)
	if !strings.Contains(output, "refused for the first 1h0m0s") {
		t.Errorf("output is %q, expected the delay of 1h", output)
	}
}
