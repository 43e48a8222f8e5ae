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

const writeBacklogTTL = 10 * time.Second

func TestSessionReconnectsToProxyWithWriteBacklog(t *testing.T) {
	requireSessionMovesToProxyWithWriteBacklog(t, (*cluster.Endpoint).Kill)
}

func TestSessionLeavesFrozenProxyBesideWriteBacklog(t *testing.T) {
	requireSessionMovesToProxyWithWriteBacklog(t, (*cluster.Endpoint).Pause)
}

func TestBrokenLockEndsAfterReconnectionToProxyWithWriteBacklog(t *testing.T) {
	t.Parallel()
	f := startWriteBacklogFixture(t)
	lock := testutil.RequireResult(f.newClient(t, f.balancerAddress).Lock(t.Context(), "job"))(t)
	f.startLargeWrite(t)
	f.firstProxy.Kill()
	f.requireLockEndsAfterDeletion(t, lock)
}

// The write starts within the 100 ms for which a holder defers the watches of its keys.
func TestBrokenLockEndsWhileItsWatchWaitsBehindWrites(t *testing.T) {
	t.Parallel()
	f := startWriteBacklogFixture(t)
	lock := testutil.RequireResult(f.newClient(t, f.nextProxy.ClientAddress).Lock(t.Context(), "job"))(t)
	f.startLargeWrite(t)
	f.requireLockEndsAfterDeletion(t, lock)
}

// requireSessionMovesToProxyWithWriteBacklog applies injectFault to a session's proxy while the other proxy sends one write for longer than the TTL.
func requireSessionMovesToProxyWithWriteBacklog(t *testing.T, injectFault func(*cluster.Endpoint)) {
	t.Parallel()
	f := startWriteBacklogFixture(t)
	session := testutil.RequireResult(f.newClient(t, f.balancerAddress).NewSession(t.Context()))(t)
	writeResult := f.startLargeWrite(t)
	injectFault(f.firstProxy)
	select {
	case <-session.Context().Done():
		t.Errorf("the session ended with %q, expected it to outlast its TTL of %v", context.Cause(session.Context()), writeBacklogTTL)
	case err := <-writeResult:
		t.Errorf("the write returned %v, expected it to occupy the link for the TTL of %v", err, writeBacklogTTL)
	case <-time.After(writeBacklogTTL):
	}
}

// writeBacklogFixture has a load balancer that sends its first connection to firstProxy, and the others to nextProxy.
type writeBacklogFixture struct {
	rackProxy, firstProxy, nextProxy *cluster.Endpoint
	balancerAddress                  string
	// uplink connects nextProxy to rackProxy.
	uplink *narrowLink
}

func startWriteBacklogFixture(t *testing.T) *writeBacklogFixture {
	const maxConnectionCount = 100
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	f := &writeBacklogFixture{firstProxy: c.StartProxy(), rackProxy: c.StartProxy()}
	f.uplink = startNarrowLink(t, f.rackProxy)
	f.nextProxy = c.StartProxyTo([]string{f.uplink.address})
	backends := slices.Repeat([]*cluster.Backend{{Address: f.nextProxy.ClientAddress}}, maxConnectionCount)
	backends[0] = &cluster.Backend{Address: f.firstProxy.ClientAddress}
	f.balancerAddress = cluster.StartBalancer(t, backends...)
	return f
}

func (*writeBacklogFixture) newClient(t *testing.T, address string) *client.Client {
	store := testutil.RequireResult(client.New(client.Config{Endpoints: []string{address}, TTL: writeBacklogTTL}))(t)
	t.Cleanup(func() { store.Close() })
	return store
}

// startLargeWrite occupies uplink for 28 s, or until the end of the test. The channel receives the write's result.
func (f *writeBacklogFixture) startLargeWrite(t *testing.T) <-chan error {
	const valueBytes, linkBytesPerSecond = 1_400_000, 50_000
	writer, value := f.nextProxy.NewClient(), make([]byte, valueBytes)
	_, _ = rand.Read(value)
	f.uplink.setRate(linkBytesPerSecond)
	t.Cleanup(func() { f.uplink.setRate(rate.Inf) })
	writeResult := make(chan error, 1)
	go func() {
		_, err := writer.Put(t.Context(), "large", string(value))
		writeResult <- err
	}()
	time.Sleep(500 * time.Millisecond)
	return writeResult
}

func (f *writeBacklogFixture) requireLockEndsAfterDeletion(t *testing.T, lock *client.Lock) {
	testutil.RequireResult(f.rackProxy.NewClient().Delete(t.Context(), lock.Key))(t)
	select {
	case <-lock.Context().Done():
	case <-time.After(writeBacklogTTL):
		t.Errorf("the lock is valid %v after the deletion of %q, expected it to end within that TTL", writeBacklogTTL, lock.Key)
	}
}
