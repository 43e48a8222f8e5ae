package clients

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// The keys under data/a fit only after the deletions under data/b and the reverts under data/c.
func TestUndoFreesQuotaBeforeItRestores(t *testing.T) {
	t.Parallel()
	const keyCount = 10
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	client, value := c.NewClient(), strings.Repeat("v", 200_000)
	writeKeys := func(prefix, value string) (revision int64) {
		for index := range keyCount {
			revision = testutil.RequireResult(client.Put(t.Context(), fmt.Sprint(prefix, index), value))(t).Header.Revision
		}
		return revision
	}
	testutil.RequireResult(c.RunQuorate("quota", "set", "data/", "4MiB"))(t)
	writeKeys("data/a", value+value)
	writeKeys("data/c", "small")
	expected := testutil.RequireResult(client.Get(t.Context(), "data/", clientv3.WithPrefix()))(t).Kvs
	firstRevision := testutil.RequireResult(client.Delete(t.Context(), "data/a", clientv3.WithPrefix()))(t).Header.Revision
	writeKeys("data/b", value)
	revisions := fmt.Sprintf("%d-%d", firstRevision, writeKeys("data/c", value))
	undo := cluster.BuildCommand(t.Context(), nil, "undo", "data/", revisions, "--yes", "--timeout", "1m", "--endpoints", c.Replicas[0].ClientAddress)
	undo.Env = append(undo.Env, "TMPDIR="+t.TempDir())
	if output, err := undo.CombinedOutput(); err != nil {
		t.Fatalf("undo returned %v and printed %q", err, output)
	}
	actual := testutil.RequireResult(client.Get(t.Context(), "data/", clientv3.WithPrefix()))(t).Kvs
	if !slices.EqualFunc(actual, expected, func(left, right *mvccpb.KeyValue) bool {
		return bytes.Equal(left.Key, right.Key) && bytes.Equal(left.Value, right.Value)
	}) {
		t.Errorf("the %d keys differ from the %d before revision %d", len(actual), len(expected), firstRevision)
	}
}
