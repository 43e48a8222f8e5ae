package clients

import (
	"io"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/api/coordinationpb"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestLocksCommandExplainsUnusualHolders(t *testing.T) {
	t.Parallel()
	c, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}), testutil.NewContext(t)
	client := c.NewClient()
	permanent := testutil.RequireResult(callLock(ctx, client, "permanent", grantLease(t, client)))(t)
	testutil.RequireResult(client.Put(ctx, string(permanent.Key), "note"))(t)
	testutil.RequireResult(client.Put(ctx, "permanent/data", ""))(t)

	testutil.RequireResult(callLock(ctx, client, "both", grantLease(t, client)))(t)
	testutil.RequireResult(client.Put(ctx, "both", "", clientv3.WithLease(clientv3.LeaseID(grantLease(t, client)))))(t)

	// The try-lock creates a guard, which follows the holder to another lease.
	coordination := coordinationpb.NewCoordinationClient(client.ActiveConnection())
	acquisition := &coordinationpb.AcquireRequest{
		Name: []byte("marked"), Lease: grantLease(t, client), ChecksLossRevision: true,
	}
	marked := testutil.RequireResult(coordination.Acquire(ctx, acquisition))(t).Contender
	testutil.RequireResult(tryLock(ctx, client, "marked", grantLease(t, client)))(t)
	transfer := &coordinationpb.TransferRequest{
		Key: marked.Key, Lease: marked.Lease, Token: marked.Token, NewLease: grantLease(t, client),
	}
	testutil.RequireResult(coordination.Transfer(ctx, transfer))(t)
	notice := &coordinationpb.BreakRequest{Name: acquisition.Name, Token: marked.Token}
	testutil.RequireResult(coordination.Break(ctx, notice))(t)

	expectExit(t, startCommand(t, c, "locks"), 0, `NAME [^\n]*`+
		`\nboth +queue [^\n]*\[held in both forms\]\nboth +key [^\n]*\[held in both forms\]`+
		`\nmarked +queue [^\n]*\[broken\]`+
		`\npermanent +queue +\d+ +- +0 +- +note \[no lease[^\n]*`)
	response, err := c.NewHTTPClient().Get(c.Replicas[0].GetURL("/ui/locks"))
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	page := string(testutil.RequireResult(io.ReadAll(response.Body))(t))
	for _, note := range []string{`["held in both forms"]`, `["broken"]`, `["no lease`} {
		if !strings.Contains(page, note) {
			t.Errorf("/ui/locks returned %s, expected the note %s", page, note)
		}
	}
}
