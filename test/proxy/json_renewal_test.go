package proxy

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// Patroni 3.0 takes any error response for the loss of its lock, and tries another endpoint only after a connection error or a timeout.
func TestJSONRenewalWithoutQuorumFailsAtTransport(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	body := fmt.Sprintf(`{"ID":"%d"}`, testutil.RequireResult(c.NewClient().Grant(newContext(t), 3600))(t).ID)
	renewLease := func() (string, error) {
		request := testutil.RequireResult(http.NewRequestWithContext(newContext(t), http.MethodPost, c.Replicas[0].GetURL("/v3/lease/keepalive"), strings.NewReader(body)))(t)
		response, err := c.NewHTTPClient().Do(request)
		if err != nil {
			return "", err
		}
		defer response.Body.Close()
		return string(testutil.RequireResult(io.ReadAll(response.Body))(t)), nil
	}
	if response := testutil.RequireResult(renewLease())(t); !strings.Contains(response, `"TTL":"3600"`) {
		t.Fatalf("the renewal returned %s, expected the TTL", response)
	}
	for _, other := range c.Replicas[1:] {
		other.Kill()
	}
	// The first renewal waits until the replica knows that it is cut off, and the second does not.
	for range 2 {
		if response, err := renewLease(); err == nil {
			t.Fatalf("the renewal returned %s, expected a closed connection", response)
		}
	}
}
