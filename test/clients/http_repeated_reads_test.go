package clients

import (
	"net/http"
	"strings"
	"testing"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// A connection that repeats a read moves to a poller, and must get the responses that it got before.
func TestRepeatedJSONReadsGetTheSameResponses(t *testing.T) {
	t.Parallel()
	const repeatCount = 40
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	endpoints := []*cluster.Endpoint{&c.Replicas[0].Endpoint, c.StartProxy()}
	enableAuth(t, c.NewClient())
	root := logInUser(t, c, "root")
	testutil.RequireResult(root.Put(t.Context(), "jobs/small", "b"))(t)
	testutil.RequireResult(root.Put(t.Context(), "jobs/large", strings.Repeat("bbb", 100_000)))(t)
	for _, endpoint := range endpoints {
		for _, last := range []struct {
			body           string
			expectedStatus int
			expectedText   string
		}{
			{formatKeyRequest("jobs/large"), http.StatusOK, strings.Repeat("YmJi", 100_000)},
			{formatKeyRequest("other"), http.StatusForbidden, "permission denied"},
			{`{"key":`, http.StatusBadRequest, `"code":3`},
			{`{"key":"YQ==","revision":1.7994001910711e+15}`, http.StatusBadRequest, "may be rounded"},
		} {
			h := newHTTPClient(t, c)
			h.endpoint = endpoint
			h.logIn("worker")
			firstText := h.expectResponse("/v3/kv/range", formatKeyRequest("jobs/small"), http.StatusOK, `"value":"Yg=="`)
			for range repeatCount {
				h.expectResponse("/v3/kv/range", formatKeyRequest("jobs/small"), http.StatusOK, firstText)
			}
			h.expectResponse("/v3/kv/range", last.body, last.expectedStatus, last.expectedText)
		}
	}
}
