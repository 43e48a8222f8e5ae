package clients

import (
	"net/http"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestMetricsCountRequestsAndExpiries(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	client, h := c.NewClient(), newHTTPClient(t, c)
	lease := testutil.RequireResult(client.Grant(t.Context(), 5))(t).ID
	testutil.RequireResult(client.Put(t.Context(), "expiring", "", clientv3.WithLease(lease)))(t)
	testutil.RequireResult(client.KeepAliveOnce(t.Context(), lease))(t)
	h.expectResponse("/v3/kv/put", `{"key":"YQ==","lease":1}`, http.StatusNotFound, "lease not found")
	cluster.WaitForKeyCount(t, client, "expiring", 0)

	metrics := h.expectResponse("/metrics", "", http.StatusOK, "")
	for _, line := range []string{
		`quorate_request_duration_seconds_count{method="Put"} 1`,
		`quorate_request_failures_total{code="NotFound",method="Put"} 1`,
		"quorate_lease_renewals_total 1", "quorate_leases_expired_total 1", "quorate_leader_changes_total 1",
		"quorate_is_leader 1", "quorate_revision 3", "quorate_watchers_lagging 0",
	} {
		if !strings.Contains(metrics, "\n"+line+"\n") {
			t.Errorf("metrics lack the line %q", line)
		}
	}
	if strings.Contains(metrics, "quorate_wal_sync_duration_seconds_count 0\n") {
		t.Error("metrics count no fsync")
	}
}

func TestPageDataRequiresRootRole(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	client, h := c.NewClient(), newHTTPClient(t, c)
	testutil.RequireResult(callLock(t.Context(), client, "jobs/\x00a", grantLease(t, client)))(t)
	enableAuth(t, client)
	h.expectResponse("/ui", "", http.StatusOK, "<title>Quorate</title>")
	for path, expectedText := range map[string]string{"/ui/state": `"leaseCount":1`, "/ui/locks": `"name":"jobs/\\x00a"`} {
		h.token = ""
		h.expectResponse(path, "", http.StatusBadRequest, "user name is empty")
		h.logIn("worker")
		h.expectResponse(path, "", http.StatusForbidden, "permission denied")
		h.logIn("root")
		h.expectResponse(path, "", http.StatusOK, expectedText)
	}
}
