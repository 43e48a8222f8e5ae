package clients

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/client"
	"quorate/internal/kv/outcome"
	"quorate/internal/testutil"
	"quorate/internal/transport/certs"
	"quorate/test/cluster"
)

// failingKVServer fails its first put.
type failingKVServer struct {
	etcdserverpb.UnimplementedKVServer
	firstErr error
	putCount atomic.Int32
}

func (s *failingKVServer) Put(context.Context, *etcdserverpb.PutRequest) (*etcdserverpb.PutResponse, error) {
	if s.putCount.Add(1) == 1 {
		return nil, s.firstErr
	}
	return &etcdserverpb.PutResponse{}, nil
}

func TestLibraryRepeatsOnlyRefusedWrites(t *testing.T) {
	t.Parallel()
	for firstErr, isRefusal := range map[error]bool{
		rpctypes.ErrGRPCRequestTooManyRequests:                   true,
		status.Error(codes.Unavailable, outcome.NotProposedText): true,
		rpctypes.ErrGRPCTimeout:                                  false,
		outcome.ErrResponseDropped:                               false,
		// Release 0.3 sends this after an applied write.
		status.Error(codes.ResourceExhausted, "quorate: the revision of the response was compacted, and retaining it exceeds the output memory limit"): false,
		// Release 0.2 quotes the cause.
		status.Error(codes.ResourceExhausted, "quorate: the request was applied, but its response was dropped: etcdserver: too many requests"): false,
	} {
		listener, server, service := testutil.RequireResult(net.Listen("tcp", "127.0.0.1:0"))(t), newProbedServer(), &failingKVServer{firstErr: firstErr}
		etcdserverpb.RegisterKVServer(server, service)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
		_, err := openLibrary(t, client.Config{Endpoints: []string{listener.Addr().String()}}).Put(testutil.NewContext(t), "key", "value")
		if putCount := service.putCount.Load(); isRefusal && err != nil || !isRefusal && (putCount != 1 || !errors.Is(err, client.ErrOutcomeUnknown)) {
			t.Errorf("after %q the put was sent %d times and returned %v", firstErr, putCount, err)
		}
	}
}

// startOtherCluster starts an empty descendant of formerID, of one replica, at the client address of a stopped replica.
func startOtherCluster(t *testing.T, stopped *cluster.Replica, formerID uint64) {
	descendant := cluster.New(t, cluster.Options{ReplicaCount: 1})
	descendant.RestoreEmpty(formerID)
	other := descendant.Replicas[0]
	other.ClientAddress, other.Arguments = stopped.ClientAddress, append(other.Arguments, "--listen-client", stopped.ClientAddress)
	other.Start()
	other.WaitUntilReady()
}

func TestLibraryIgnoresOtherClusterAtOneEndpoint(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	ctx, replaced := testutil.NewContext(t), c.Replicas[0]
	// Each client starts on a random endpoint.
	var locks []*client.Lock
	for index := range 12 {
		locks = append(locks, newLibraryFixture(t, c.GetEndpoints()...).acquireLock(fmt.Sprint("job", index)))
	}
	formerID := c.GetID()
	replaced.Kill()
	startOtherCluster(t, replaced, formerID)
	store := openLibrary(t, client.Config{Endpoints: c.GetEndpoints()[1:]})

	// Without a quorum, only the other cluster answers.
	c.Replicas[1].Kill()
	time.Sleep(3 * time.Second)
	c.Replicas[1].Start()
	for _, lock := range locks {
		cluster.WaitUntil(t, "a fenced write is answered", func() error {
			_, err := lock.Commit(ctx, clientv3.OpPut("results/"+lock.Name, ""))
			if !errors.Is(err, client.ErrOutcomeUnknown) {
				testutil.RequireNoError(t, err)
			}
			return err
		})
		if testutil.RequireResult(store.Get(ctx, "results/"+lock.Name))(t).Count != 1 {
			t.Fatalf("the write under %s is not in the lock's cluster", lock.Name)
		}
	}
}

func TestLongLivedClientsDiscardFormerCluster(t *testing.T) {
	t.Parallel()
	for _, usesProxy := range []bool{false, true} {
		c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
		replica, endpoint := c.Replicas[0], c.GetEndpoints()[0]
		if usesProxy {
			endpoint = c.StartProxy().ClientAddress
		}
		f := newLibraryFixture(t, endpoint)
		testutil.RequireResult(f.store.Put(f.ctx, "config/former", "1"))(t)
		lock, cache := f.acquireLock("job"), testutil.RequireResult(f.store.NewCache(f.ctx, "config/"))(t)
		watch := startCommand(t, c, "watch", "config/", "--prefix", "--after-revision", "0", "--endpoints", endpoint)
		observer := startCommand(t, c, "elect", "job", "--observe", "--endpoints", endpoint)
		holder := startCommand(t, c, "lock", "other", "--ttl", "10m", "--endpoints", endpoint, "--", "sh", "-c", "echo started; sleep 600")
		watch.WaitForLog("former")
		observer.WaitForLog("tester")
		holder.WaitForLog("started")

		// The new cluster's revision is lower, so a resumed watch would wait in silence.
		formerID := c.GetID()
		replica.Kill()
		startOtherCluster(t, replica, formerID)
		testutil.RequireResult(replica.NewClient().Put(f.ctx, "config/new", "2"))(t)
		f.waitForCause(lock.Context(), client.ErrClusterChanged)
		_, err := lock.Commit(f.ctx)
		requireErrorIs(t, err, client.ErrClusterChanged)
		testutil.WaitUntil(t, "the cache shows the new cluster", func() bool { return cache.GetStatus().Revision == 2 })
		waitForCache(t, cache, 2, map[string]string{"config/new": "2"})
		expectExit(t, watch, 3, "2\tPUT\tconfig/former\t1\n.*another cluster.*")
		expectExit(t, observer, 3, "3\ttester\n.*another cluster.*")
		expectExit(t, holder, 76, "started\n.*another cluster")
		testutil.RequireNoError(t, f.acquireLock("job").Unlock())
	}
}

func newBackends(c *cluster.Cluster) (backends []*cluster.Backend) {
	for _, address := range c.GetEndpoints() {
		backends = append(backends, &cluster.Backend{Address: address})
	}
	return backends
}

// findServingBackend returns the index of the backend that answers a read of a large value.
func (f libraryFixture) findServingBackend(backends []*cluster.Backend) int {
	const valueBytes = 20000
	if testutil.RequireResult(f.store.Get(f.ctx, "large"))(f.t).Count == 0 {
		testutil.RequireResult(f.store.Put(f.ctx, "large", strings.Repeat("v", valueBytes)))(f.t)
	}
	for _, backend := range backends {
		backend.ResponseBytes.Store(0)
	}
	testutil.RequireResult(f.store.Get(f.ctx, "large"))(f.t)
	return slices.IndexFunc(backends, func(backend *cluster.Backend) bool { return backend.ResponseBytes.Load() > valueBytes })
}

func TestLibraryLeavesPausedServerBehindLoadBalancer(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	backends := newBackends(c)
	endpoint := cluster.StartBalancer(t, backends...)
	f := newLibraryFixture(t, endpoint)
	// gRPC's pings alone would end the connection only after the default TTL.
	f.store = openLibrary(t, client.Config{Endpoints: []string{endpoint}})
	lock, cache := f.acquireLock("job"), testutil.RequireResult(f.store.NewCache(f.ctx, "config/"))(t)
	paused := c.Replicas[f.findServingBackend(backends)]
	paused.Pause()
	other := c.ListReplicasExcept(paused)[0]
	other.WaitUntilReady()
	revision := testutil.RequireResult(other.NewClient().Put(f.ctx, "config/a", "1"))(t).Header.Revision
	waitForCache(t, cache, revision, map[string]string{"config/a": "1"})
	testutil.RequireResult(lock.Commit(lock.Context()))(t)
}

func TestLibraryLeavesSlowServer(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	for _, backendsPerEndpoint := range []int{1, 3} {
		backends := newBackends(c)
		var endpoints []string
		for endpointBackends := range slices.Chunk(backends, backendsPerEndpoint) {
			endpoints = append(endpoints, cluster.StartBalancer(t, endpointBackends...))
		}
		f := newLibraryFixture(t, endpoints...)
		slowIndex := f.findServingBackend(backends)
		backends[slowIndex].ResponseDelay.Store(int64(50 * time.Millisecond))
		testutil.WaitUntil(t, "another server answers", func() bool { return f.findServingBackend(backends) != slowIndex })
	}
}

// The handshakes of all clients would keep an overloaded cluster from recovering.
func TestLibraryOpensFewConnectionsWhileClusterIsStalled(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	backend := newBackends(c)[0]
	f := newLibraryFixture(t, cluster.StartBalancer(t, backend))
	testutil.RequireResult(f.stock.Get(f.ctx, "key"))(t)
	testutil.RequireResult(f.store.Get(f.ctx, "key"))(t)
	c.Replicas[0].Pause()
	backend.ConnectionCount.Store(0)
	ctx, cancel := context.WithTimeout(f.ctx, time.Second)
	defer cancel()
	_, err := f.store.Get(ctx, "key")
	requireErrorIs(t, err, context.DeadlineExceeded)
	if connectionCount := backend.ConnectionCount.Load(); connectionCount > 3 {
		t.Errorf("the client opened %d connections in a second, expected at most 3", connectionCount)
	}
}

func TestCommandsContinueAfterCARotation(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, UseTLS: true})
	replica, flags := c.Replicas[0], c.BuildClientFlags(c.GetEndpoints()...)
	watch := startCommand(t, c, slices.Concat([]string{"watch", "key", "--after-revision", "0", "--count", "2"}, flags)...)
	holder := startCommand(t, c, slices.Concat([]string{"lock", "job", "--ttl", "10m"}, flags, []string{"--", "sh", "-c", "echo started; sleep 600"})...)
	holder.WaitForLog("started")
	testutil.RequireResult(c.RunQuorate("put", "key", "before"))(t)
	watch.WaitForLog("before")

	// Without its files, the generator creates another CA.
	caFile := certs.GetClientFiles(c.Certificates.Directory, "root").TrustedCA
	testutil.RequireNoError(t, errors.Join(os.Remove(caFile), os.Remove(strings.TrimSuffix(caFile, "crt")+"key")))
	testutil.RequireResult(c.Certificates.IssueClient("root"))(t)
	testutil.RequireResult(c.Certificates.IssueServer(replica.Name, []string{replica.Host}))(t)
	replica.Kill()
	c.StartAll()
	testutil.RequireResult(c.RunQuorate("put", "key", "after"))(t)
	expectExit(t, watch, 0, "3\tPUT\tkey\tbefore\n4\tPUT\tkey\tafter")
	holder.SendSignal(syscall.SIGTERM)
	expectExit(t, holder, 143, "started")
	requireKeyCount(t, t.Context(), c.NewClient(), "job", 0)
}
