package e2e

import (
	"path/filepath"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// Without a quorum the restored member cannot publish its address. etcd's clients replace their endpoints by this list.
func TestMemberListOfRestoredClusterHasClientURL(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{})
	first, backupPath := c.Replicas[0], filepath.Join(t.TempDir(), "backup")
	requireOutput(t, "saved", cluster.Start(t, cluster.Options{ReplicaCount: 1}).RunQuorate, "snapshot", "save", backupPath)
	requireOutput(t, "", cluster.RunQuorate,
		"snapshot", "restore", backupPath, "--name", first.Name, "--data-dir", first.DataDirectory, "--cluster", c.FormatSeeds())
	first.Start()
	first.WaitForLog("serving clients")
	response := testutil.RequireResult(first.NewClient().MemberList(newTestContext(t), clientv3.WithSerializable()))(t)
	if urls := response.Members[0].ClientURLs; len(urls) != 1 || urls[0] != "http://"+first.ClientAddress {
		t.Errorf("the client URLs of %s are %v, expected only %s", first.Name, urls, first.ClientAddress)
	}
}
