package overload

import (
	"context"
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"quorate/client"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestSessionReconnectsToProxyWithWriteBacklog(t *testing.T) {
	requireSessionMovesToProxyWithWriteBacklog(t, (*cluster.Endpoint).Kill)
}

func TestKnownIssueSessionStaysOnFrozenProxyBesideWriteBacklog(t *testing.T) {
	testutil.ExpectFailure(t)
	requireSessionMovesToProxyWithWriteBacklog(t, (*cluster.Endpoint).Pause)
}

// requireSessionMovesToProxyWithWriteBacklog applies injectFault to a session's proxy while the other proxy sends one write for longer than the TTL.
func requireSessionMovesToProxyWithWriteBacklog(t *testing.T, injectFault func(*cluster.Endpoint)) {
	t.Parallel()
	const ttl, valueBytes, linkBytesPerSecond, maxConnectionCount = 10 * time.Second, 1_400_000, 50_000, 100
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	firstProxy, link := c.StartProxy(), startNarrowLink(t, c.StartProxy())
	nextProxy := c.StartProxyTo([]string{link.address})
	backends := slices.Repeat([]*cluster.Backend{{Address: nextProxy.ClientAddress}}, maxConnectionCount)
	backends[0] = &cluster.Backend{Address: firstProxy.ClientAddress}
	store := testutil.RequireResult(client.New(client.Config{Endpoints: []string{cluster.StartBalancer(t, backends...)}, TTL: ttl}))(t)
	defer store.Close()
	session := testutil.RequireResult(store.NewSession(t.Context()))(t)
	writer, value := nextProxy.NewClient(), make([]byte, valueBytes)
	_, _ = rand.Read(value)
	link.setRate(linkBytesPerSecond)
	defer link.setRate(rate.Inf)
	writeResult := make(chan error, 1)
	go func() {
		_, err := writer.Put(t.Context(), "large", string(value))
		writeResult <- err
	}()
	time.Sleep(500 * time.Millisecond)
	injectFault(firstProxy)
	select {
	case <-session.Context().Done():
		t.Errorf("the session ended with %q, expected it to outlast its TTL of %v", context.Cause(session.Context()), ttl)
	case err := <-writeResult:
		t.Errorf("the write returned %v, expected it to occupy the link for the TTL of %v", err, ttl)
	case <-time.After(ttl):
	}
}
