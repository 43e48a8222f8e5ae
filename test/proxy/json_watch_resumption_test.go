package proxy

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// python3-etcd3gw ignores `canceled` and the end of the response.
func TestPythonJSONWatchContinuesAfterStall(t *testing.T) {
	t.Parallel()
	const stallFlag, putCount = "--watch-stall-timeout=1s", 250
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: []string{stallFlag}})
	upstream := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	for _, endpoint := range []*cluster.Endpoint{&c.Replicas[0].Endpoint, upstream.StartProxy(stallFlag)} {
		client, ctx := endpoint.NewClient(), newContext(t)
		body := strings.NewReader(`{"create_request":{"key":"YQ=="}}`)
		request := testutil.RequireResult(http.NewRequestWithContext(ctx, http.MethodPost, endpoint.GetURL("/v3/watch"), body))(t)
		request.Header.Set("User-Agent", "python-requests/2.28.1")
		response, err := http.DefaultClient.Do(request)
		testutil.RequireNoError(t, err)
		t.Cleanup(func() { response.Body.Close() })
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
}
