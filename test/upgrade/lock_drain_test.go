package upgrade

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// At cluster version 4, a key that two calls have written is deleted after 800 ms, far longer than a handover.
func TestLeaderDeletesSharedKeyBeforeHandover(t *testing.T) {
	t.Parallel()
	c := previousRelease.startCluster(t, cluster.Options{})
	restartAll(c, nil)
	leader := c.WaitForLeader()
	follower := c.ListReplicasExcept(leader)[0]
	client := follower.NewClient()
	testutil.RequireNoError(t, <-startLockCall(t, t.Context(), client))
	request := &v3lockpb.LockRequest{Name: []byte("job"), Lease: grantLease(t, client)}
	startCall := func(endpoint *cluster.Endpoint, expectedVersion int64) {
		locks := v3lockpb.NewLockClient(endpoint.NewClient().ActiveConnection())
		go func() { _, _ = locks.Lock(t.Context(), request) }()
		cluster.WaitUntil(t, "the call has written its key", func() error {
			keyValues := testutil.RequireResult(client.Get(t.Context(), fmt.Sprintf("job/%x", request.Lease)))(t).Kvs
			if len(keyValues) == 0 || keyValues[0].Version < expectedVersion {
				return fmt.Errorf("key is %v, expected version %d", keyValues, expectedVersion)
			}
			return nil
		})
	}
	proxy := c.StartProxy()
	startCall(&leader.Endpoint, 1)
	// The third write is the one with which the leader's call adopts its key again.
	startCall(proxy, 3)
	proxy.Kill()
	// Only a call that has lasted for 1 s fails at the start of the shutdown.
	time.Sleep(time.Second)
	getTerm := func() uint64 {
		return testutil.RequireResult(client.Status(t.Context(), follower.ClientAddress))(t).RaftTerm
	}
	initialTerm := getTerm()
	leader.SendSignal(syscall.SIGTERM)
	cluster.WaitUntil(t, "the key is deleted", func() error {
		term := getTerm()
		keyCount := testutil.RequireResult(client.Get(t.Context(), "job/", clientv3.WithPrefix()))(t).Count
		if keyCount == 1 {
			return nil
		}
		if term != initialTerm {
			t.Fatalf("key count is %d in term %d, expected the deletion in term %d", keyCount, term, initialTerm)
		}
		return fmt.Errorf("key count is %d, expected 1", keyCount)
	})
}
