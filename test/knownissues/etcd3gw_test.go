package knownissues

import (
	"net"
	"os/exec"
	"testing"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// The library's reader thread passes only events to its iterator, so this fails with any server. It needs Debian's python3-etcd3gw.
func TestKnownIssueEtcd3gwIgnoresEndOfWatch(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	client := c.NewClient()
	revision := testutil.RequireResult(client.Put(t.Context(), "key", ""))(t).Header.Revision
	testutil.RequireResult(client.Compact(t.Context(), revision))(t)
	host, port, _ := net.SplitHostPort(c.Replicas[0].ClientAddress)
	if output, err := exec.CommandContext(t.Context(), "/usr/bin/python3", "testdata/etcd3gw_compacted_watch.py", host, port).CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
}
