package upgrade

import (
	"fmt"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestUndoAsksAboutItemsOfVersion5(t *testing.T) {
	t.Parallel()
	c, ctx := coordinationRelease.startCluster(t, cluster.Options{ReplicaCount: 1}), testutil.NewContext(t)
	for _, name := range []string{"early", "renders"} {
		testutil.RequireResult(c.RunQuorate("queue", "submit", name, "--id", "a", "scene"))(t)
	}
	testutil.RequireResult(c.NewClient().Put(ctx, "shop/items/1", "data"))(t)
	restartAll(c, nil)
	client := c.NewClient()
	undoDeletion := func(prefix string, choiceFlags ...string) {
		t.Helper()
		revision := testutil.RequireResult(client.Delete(ctx, prefix, clientv3.WithPrefix()))(t).Header.Revision
		arguments := []string{"undo", prefix, fmt.Sprint(revision), "--yes", "--submit-items"}
		if len(choiceFlags) > 0 {
			if _, err := c.RunQuorate(arguments...); err == nil || !strings.Contains(err.Error(), "--ambiguous-items") {
				t.Fatalf("the undo of %s has the error %v, expected it to ask for --ambiguous-items", prefix, err)
			}
		}
		testutil.RequireResult(c.RunQuorate(append(arguments, choiceFlags...)...))(t)
		if count := testutil.RequireResult(client.Get(ctx, prefix, clientv3.WithPrefix()))(t).Count; count != 1 {
			t.Errorf("%s has %d keys after the undo, expected 1", prefix, count)
		}
	}
	undoDeletion("early/", "--ambiguous-items=items")
	finalizeUpgrade(t, c)
	undoDeletion("renders/", "--ambiguous-items=items")
	undoDeletion("shop/", "--ambiguous-items=data")
	// The key has now been created at version 6.
	undoDeletion("shop/")
	output := testutil.RequireResult(c.RunQuorate("queue", "list"))(t)
	if !strings.Contains(output, "early") || !strings.Contains(output, "renders") || strings.Contains(output, "shop") {
		t.Errorf("the queues are %q, expected early and renders", output)
	}
}
