package clients

import (
	"bufio"
	"fmt"
	"io"
	"maps"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func commitOperations(t *testing.T, client *clientv3.Client, operations ...clientv3.Op) (revision int64) {
	t.Helper()
	return testutil.RequireResult(client.Txn(t.Context()).Then(operations...).Commit())(t).Header.Revision
}

func requireValues(t *testing.T, client *clientv3.Client, expected map[string]string) {
	t.Helper()
	actual := map[string]string{}
	for _, keyValue := range testutil.RequireResult(client.Get(t.Context(), "", clientv3.WithPrefix()))(t).Kvs {
		actual[string(keyValue.Key)] = string(keyValue.Value)
	}
	if !maps.Equal(actual, expected) {
		t.Fatalf("keys differ (-expected +actual):\n%.2000s", cmp.Diff(expected, actual))
	}
}

func TestUndoCommandKeepsLaterChangesAndLeasedKeys(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, UseTLS: true})
	client, proxy := c.NewClient(), c.StartProxy()
	enableAuth(t, client)
	runUndo := func(arguments string, expectedCode int, pattern string) {
		t.Helper()
		commandLine := append(strings.Fields("undo --user worker:worker "+arguments), c.BuildClientFlags(proxy.ClientAddress)...)
		expectExit(t, startCommand(t, c, commandLine...), expectedCode, pattern)
	}
	put, withLease := clientv3.OpPut, clientv3.WithLease(clientv3.LeaseID(grantLease(t, client)))
	commitOperations(t, client, put("jobs/a/1", "\x00\xff"), put("jobs/a/2", "old"), put("jobs/a/3", "old"), put("jobs/a/lock", "", withLease), put("jobs/b", "old"), put("other", ""))
	commitOperations(t, client, clientv3.OpDelete("jobs/a/", clientv3.WithPrefix()), clientv3.OpDelete("other"))
	commitOperations(t, client, put("jobs/b", "mistaken"), put("jobs/c", "mistaken"), put("jobs/lock", "", withLease))
	commitOperations(t, client, put("jobs/a/2", "later"), put("jobs/a/3", "later"), put("jobs/d", "later"))
	commitOperations(t, client, clientv3.OpDelete("jobs/a/3"))
	commitOperations(t, client, put("unrelated", ""))

	const preview = "restore\tjobs/a/1\nkeep-changed\tjobs/a/2\nkeep-changed\tjobs/a/3\nkeep-leased\tjobs/a/lock\nrevert\tjobs/b\ndelete\tjobs/c\nkeep-leased\tjobs/lock\n"
	runUndo("jobs/ 3-4", 2, preview+"1 keys to restore.*nothing written.*")
	requireValues(t, client, map[string]string{"jobs/a/2": "later", "jobs/b": "mistaken", "jobs/c": "mistaken", "jobs/d": "later", "jobs/lock": "", "unrelated": ""})
	runUndo("jobs/b 4 --json", 2, `\{"action":"revert","key":"jobs/b"\}\n.*`)
	runUndo("jobs/ 3-4 --yes", 0, preview+".*wrote 3 keys.*")
	requireValues(t, client, map[string]string{"jobs/a/1": "\x00\xff", "jobs/a/2": "later", "jobs/b": "old", "jobs/d": "later", "jobs/lock": "", "unrelated": ""})
	runUndo("jobs/ 3-4 --yes", 2, ".*nothing written: every key is kept")
	runUndo("jobs/ 3 --yes --overwrite", 0, ".*wrote 3 keys.*")
	requireValues(t, client, map[string]string{"jobs/a/1": "\x00\xff", "jobs/a/2": "old", "jobs/a/3": "old", "jobs/b": "old", "jobs/lock": "", "unrelated": ""})

	runUndo("jobs/ 7", 2, ".*nothing to undo.*")
	runUndo("other 3", 1, ".*permission denied.*")
	runUndo("jobs/ 99", 1, ".*revision 99 does not exist.*")
	for _, revision := range []string{"1", "x", "4-3", "3-"} {
		runUndo("jobs/ "+revision, 1, ".*REVISION is .*")
	}
	testutil.RequireResult(client.Compact(t.Context(), 3))(t)
	runUndo("jobs/ 3 --yes", 1, "quorate: the state before revision 3 has left the history.*")
}

func TestUndoCommandRestoresLargePrefixDespiteCompactionAndFailover(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	client, expected := c.NewClient(), map[string]string{}
	for range 200 {
		var puts []clientv3.Op
		for range 100 {
			key := fmt.Sprint("jobs/", len(expected))
			if expected[key] = key; len(expected)%5000 == 0 {
				expected[key] = strings.Repeat("v", 1400<<10)
			}
			puts = append(puts, clientv3.OpPut(key, expected[key]))
		}
		commitOperations(t, client, puts...)
	}
	revision := commitOperations(t, client, clientv3.OpDelete("jobs/", clientv3.WithPrefix()))

	// The command waits in its preview while the pipe is full.
	undo := cluster.BuildCommand(t.Context(), nil, "undo", "jobs/", fmt.Sprint(revision), "--yes", "--timeout", "1m", "--endpoints", strings.Join(c.GetEndpoints(), ","))
	undo.Stderr = t.Output()
	preview := bufio.NewReader(testutil.RequireResult(undo.StdoutPipe())(t))
	testutil.RequireNoError(t, undo.Start())
	testutil.RequireResult(preview.ReadString('\n'))(t)
	commitOperations(t, client, clientv3.OpPut("jobs/9998", "later"), clientv3.OpPut("jobs/9999", "later"))
	revision = commitOperations(t, client, clientv3.OpDelete("jobs/9999"))
	expected["jobs/9998"] = "later"
	delete(expected, "jobs/9999")
	firstWrite := client.Watch(t.Context(), "jobs/0", clientv3.WithRev(revision))
	go func() { _, _ = io.Copy(io.Discard, preview) }()
	<-firstWrite
	testutil.RequireResult(client.Compact(t.Context(), revision))(t)
	c.WaitForLeader().Kill()
	testutil.RequireNoError(t, undo.Wait())
	c.WaitUntilReady()
	requireValues(t, client, expected)
}

func TestAuditLogHasRevisionOfLargeDelete(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	enableAuth(t, c.NewClient())
	for _, endpoint := range []string{c.GetEndpoints()[0], c.StartProxy().ClientAddress} {
		client := logInUser(t, c, "worker", endpoint)
		var puts []clientv3.Op
		for index := range 120 {
			puts = append(puts, clientv3.OpPut(fmt.Sprint("jobs/", index), strings.Repeat("v", 2000)))
		}
		// The previous values make a response that a proxy fetches separately.
		deletion := clientv3.OpDelete("jobs/", clientv3.WithPrefix())
		for _, operation := range []clientv3.Op{deletion, clientv3.OpTxn(nil, []clientv3.Op{deletion}, nil), clientv3.OpDelete("jobs/", clientv3.WithPrefix(), clientv3.WithPrevKV())} {
			commitOperations(t, client, puts...)
			revision := commitOperations(t, client, clientv3.OpDelete("jobs/9", clientv3.WithPrefix()))
			testutil.RequireResult(client.Do(t.Context(), operation))(t)
			c.Replicas[0].WaitForLog(fmt.Sprint("key=jobs/ rangeEnd=jobs0 deleted=109 revision=", revision+1))
		}
	}
	if lineCount := strings.Count(c.Replicas[0].ReadLog(), "msg=audit action=kv.delete user=worker"); lineCount != 6 {
		t.Errorf("the log has %d deletions, expected 6", lineCount)
	}
}
