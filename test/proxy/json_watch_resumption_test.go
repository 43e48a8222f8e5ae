package proxy

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

const jsonStallFlag = "--watch-stall-timeout=1s"

// python3-etcd3gw ignores `canceled` and the end of the response.
func TestPythonJSONWatchContinuesAfterStall(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: []string{jsonStallFlag}})
	upstream := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	for _, endpoint := range []*cluster.Endpoint{&c.Replicas[0].Endpoint, upstream.StartProxy(jsonStallFlag)} {
		checkJSONWatchResumption(t, endpoint, endpoint.NewClient(), "", func() {})
	}
}

func TestPythonJSONWatchWithExpiredTokenContinuesAfterStall(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: []string{"--auth-token-ttl=3s"}})
	setup, ctx := c.NewClient(), newContext(t)
	endpoint := c.StartProxy(jsonStallFlag)
	for _, user := range []string{"root", "watcher"} {
		testutil.RequireResult(setup.UserAdd(ctx, user, "password"))(t)
		testutil.RequireResult(setup.UserGrantRole(ctx, user, "root"))(t)
	}
	testutil.RequireResult(setup.AuthEnable(ctx))(t)
	root := testutil.RequireResult(clientv3.New(clientv3.Config{Endpoints: c.GetEndpoints(), Username: "root", Password: "password"}))(t)
	t.Cleanup(func() { _ = root.Close() })
	token := testutil.RequireResult(setup.Authenticate(ctx, "watcher", "password"))(t).Token
	checkJSONWatchResumption(t, endpoint, root, token, func() {
		// Tokens and leases expire on the same clock.
		testutil.RequireResult(root.Put(ctx, "timer", "", clientv3.WithLease(testutil.RequireResult(root.Grant(ctx, 8))(t).ID)))(t)
		cluster.WaitForKeyCount(t, root, "timer", 0)
	})
}

// checkJSONWatchResumption calls beforeStall once the watch is open.
func checkJSONWatchResumption(t *testing.T, endpoint *cluster.Endpoint, client *clientv3.Client, token string, beforeStall func()) {
	const putCount = 250
	ctx := newContext(t)
	body := strings.NewReader(`{"create_request":{"key":"YQ=="}}`)
	request := testutil.RequireResult(http.NewRequestWithContext(ctx, http.MethodPost, endpoint.GetURL("/v3/watch"), body))(t)
	request.Header.Set("User-Agent", "python-requests/2.28.1")
	if token != "" {
		request.Header.Set("Authorization", token)
	}
	response, err := http.DefaultClient.Do(request)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { response.Body.Close() })
	beforeStall()
	var lastRevision int64
	// The events exceed the socket buffers.
	for range putCount {
		lastRevision = testutil.RequireResult(client.Put(ctx, "a", strings.Repeat("v", 64<<10)))(t).Header.Revision
	}
	endpoint.WaitForLog("cutting off late watchers")
	decoder, isCanceled := json.NewDecoder(response.Body), false
	for revision := lastRevision - putCount; revision < lastRevision; {
		var document watchDocument
		if err := decoder.Decode(&document); err != nil || document.Result == nil {
			t.Fatalf("%s ended the watch at revision %d of %d: %v %s", endpoint.Name, revision, lastRevision, err, document.Error)
		}
		isCanceled = isCanceled || document.Result.Canceled
		for _, encoded := range document.Result.Events {
			var event struct {
				KV struct {
					ModRevision int64 `json:"mod_revision,string"`
				}
			}
			testutil.RequireNoError(t, json.Unmarshal(encoded, &event))
			if revision++; event.KV.ModRevision != revision {
				t.Fatalf("%s sent revision %d, expected %d", endpoint.Name, event.KV.ModRevision, revision)
			}
		}
	}
	if !isCanceled {
		t.Errorf("%s did not report the cancellation", endpoint.Name)
	}
}
