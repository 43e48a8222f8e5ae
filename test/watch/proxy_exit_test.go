package watch

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func openUnreadJSONWatch(t *testing.T, endpoint *cluster.Endpoint, key string, usesHTTP2 bool) {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetHTTP1(!usesHTTP2)
	transport.Protocols.SetUnencryptedHTTP2(usesHTTP2)
	body := fmt.Sprintf(`{"create_request":{"key":%q}}`, base64.StdEncoding.EncodeToString([]byte(key)))
	response, err := transport.RoundTrip(testutil.RequireResult(http.NewRequestWithContext(t.Context(), http.MethodPost, endpoint.GetURL("/v3/watch"), strings.NewReader(body)))(t))
	testutil.RequireNoError(t, err)
	if t.Cleanup(func() { response.Body.Close() }); response.StatusCode != http.StatusOK {
		t.Fatalf("the watch over %s has status %d, expected 200", response.Proto, response.StatusCode)
	}
}

// A draining proxy renews no lease, and a service manager starts the next one only after its exit.
func TestStalledAndJSONWatchersDoNotDelayExitOfProxy(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	proxy := c.StartProxy()
	openRawWatch(t, c, proxy, &pb.WatchCreateRequest{Key: []byte(loadPrefix)})
	for _, key := range []string{loadPrefix, "idle"} {
		openUnreadJSONWatch(t, proxy, key, false)
		openUnreadJSONWatch(t, proxy, key, true)
	}
	client := proxy.NewClient()
	events := startFollower(t, client, 2)
	for range 100 {
		events.waitForRevision(t, putKey(t, client, loadPrefix, strings.Repeat("v", 100<<10)))
	}
	startTime := time.Now()
	if proxy.Stop(); time.Since(startTime) > 3*time.Second {
		t.Errorf("the proxy exited after %v, expected about a second", time.Since(startTime))
	}
}
