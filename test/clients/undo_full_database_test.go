package clients

import (
	"fmt"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// Past --quota, a replica refuses every transaction with a put, including one that shortens a value.
func TestUndoRevertsChangeThatExceededDatabaseQuota(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: []string{"--quota=2MiB"}})
	client := c.NewClient()
	putKey := func(key, value string) int64 {
		return testutil.RequireResult(client.Put(t.Context(), key, value))(t).Header.Revision
	}
	putKey("config/a", "good")
	firstRevision, lastRevision := putKey("config/a", "mistaken"), int64(0)
	for index := range 21 {
		lastRevision = putKey(fmt.Sprint("config/b", index), strings.Repeat("v", 100_000))
	}
	revisions := fmt.Sprintf("%d-%d", firstRevision, lastRevision)
	undo := cluster.BuildCommand(t.Context(), nil, "undo", "config/", revisions, "--yes", "--endpoints", c.Replicas[0].ClientAddress)
	undo.Env = append(undo.Env, "TMPDIR="+t.TempDir())
	if output, err := undo.CombinedOutput(); err != nil {
		t.Fatalf("undo returned %v and printed %q", err, output)
	}
	actual := testutil.RequireResult(client.Get(t.Context(), "config/", clientv3.WithPrefix()))(t).Kvs
	if len(actual) != 1 || string(actual[0].Value) != "good" {
		t.Errorf("config/ has %d keys, expected only config/a with the value good", len(actual))
	}
}
