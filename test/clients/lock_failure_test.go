package clients

import (
	"context"
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func waitForKeyVersion(t *testing.T, client *clientv3.Client, key string, minVersion int64) {
	t.Helper()
	cluster.WaitUntil(t, "the key is written again", func() error {
		if keyValues := testutil.RequireResult(client.Get(t.Context(), key))(t).Kvs; len(keyValues) == 0 || keyValues[0].Version < minVersion {
			return fmt.Errorf("key is %v, expected version %d", keyValues, minVersion)
		}
		return nil
	})
}

// logInWithToken returns a context with a token that no client library replaces.
func logInWithToken(t *testing.T, anonymous *clientv3.Client, user string) context.Context {
	t.Helper()
	token := testutil.RequireResult(anonymous.Authenticate(t.Context(), user, user))(t).Token
	return metadata.AppendToOutgoingContext(t.Context(), rpctypes.TokenFieldNameGRPC, token)
}

func requireKeyCount(t *testing.T, ctx context.Context, kv clientv3.KV, prefix string, expectedCount int) {
	t.Helper()
	if keyValues := testutil.RequireResult(kv.Get(ctx, prefix, clientv3.WithPrefix()))(t).Kvs; len(keyValues) != expectedCount {
		t.Fatalf("keys under %q are %v, expected %d", prefix, keyValues, expectedCount)
	}
}

func TestCallsThatTimedOutOnPausedReplicaHaveNoEffect(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	leader := c.WaitForLeader()
	follower := c.ListReplicasExcept(leader)[0]
	client, pausedClient := leader.NewClient(), follower.NewClient()
	for trial := range 10 {
		name, leaseID := fmt.Sprint("job", trial), grantLease(t, pausedClient)
		holder := testutil.RequireResult(callLock(t.Context(), client, name, grantLease(t, client)))(t)
		follower.Pause()
		for _, send := range []func(context.Context) error{
			func(ctx context.Context) error {
				_, err := callLock(ctx, pausedClient, name, leaseID)
				return err
			},
			func(ctx context.Context) error {
				_, err := tryLock(ctx, pausedClient, "try-lock", leaseID)
				return err
			},
		} {
			ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
			if err := send(ctx); err == nil {
				t.Fatal("a call on the paused replica succeeded")
			}
			cancel()
		}
		retry := startWaiter(t, t.Context(), client, name, leaseID)
		follower.Resume()
		// These writes follow those of the delayed calls in the log.
		for range 5 {
			grantLease(t, pausedClient)
		}
		requireKeyCount(t, t.Context(), client, "try-lock", 0)
		testutil.RequireResult(callUnlock(t.Context(), client, holder.Key))(t)
		if !isLockHeld(t, client, requireGrant(t, retry)) {
			t.Fatal("the delayed call deleted the key of its retry")
		}
	}
}

func TestCallThatFailedWithoutQuorumLeavesNoKey(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	leader := c.WaitForLeader()
	clients := []*clientv3.Client{leader.NewClient(), c.StartProxy().NewClient()}
	leaseIDs, followers := []int64{grantLease(t, clients[0]), grantLease(t, clients[1])}, c.ListReplicasExcept(leader)
	for _, follower := range followers {
		follower.Pause()
	}
	var calls sync.WaitGroup
	for index, client := range clients {
		calls.Go(func() {
			if _, err := callLock(t.Context(), client, fmt.Sprint("job", index), leaseIDs[index]); status.Code(err) != codes.Unavailable {
				t.Errorf("error without a quorum is %v, expected Unavailable", err)
			}
		})
	}
	calls.Wait()
	// The followers now read the calls' entries from their sockets, so those commit.
	for _, follower := range followers {
		follower.Resume()
	}
	c.WaitUntilReady()
	cluster.WaitForKeyCount(t, clients[0], "job", 0)
}

// tryLock takes the lock in the form of npm's etcd3 and the Python libraries.
func tryLock(ctx context.Context, kv clientv3.KV, name string, leaseID int64) (*clientv3.TxnResponse, error) {
	put := clientv3.OpPut(name, "", clientv3.WithLease(clientv3.LeaseID(leaseID)))
	return kv.Txn(ctx).If(clientv3.Compare(clientv3.CreateRevision(name), "=", 0)).Then(put).Commit()
}

func TestCanceledCallKeepsKeyOfAnotherCallWithSameLease(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	client := c.NewClient()
	for canceledIndex := range 2 {
		name, leaseID := fmt.Sprint("job", canceledIndex), grantLease(t, client)
		key := fmt.Sprintf("%s/%x", name, leaseID)
		holder := testutil.RequireResult(callLock(t.Context(), client, name, grantLease(t, client)))(t)
		var cancels [2]context.CancelFunc
		var results [2]<-chan lockResult
		clients := []*clientv3.Client{c.Replicas[0].NewClient(), c.Replicas[1].NewClient()}
		for index := range 2 {
			var ctx context.Context
			ctx, cancels[index] = context.WithCancel(t.Context())
			results[index] = startWaiter(t, ctx, clients[index], name, leaseID)
		}
		waitForKeyVersion(t, client, key, 2)
		cancels[canceledIndex]()
		requireCanceledCallLeaves(t, clients[canceledIndex], name)
		testutil.RequireResult(callUnlock(t.Context(), client, holder.Key))(t)
		if token := requireGrant(t, results[1-canceledIndex]).Header.Revision; token != holder.Header.Revision+1 {
			t.Fatalf("token is %d, expected the key's first position %d", token, holder.Header.Revision+1)
		}
	}
}

func TestShutdownDeletesKeysOfWaitingCalls(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	client := c.NewClient()
	testutil.RequireResult(callLock(t.Context(), client, "job", grantLease(t, client)))(t)
	leader := c.WaitForLeader()
	for _, stopped := range []*cluster.Endpoint{c.StartProxy(), &c.ListReplicasExcept(leader)[0].Endpoint, &leader.Endpoint} {
		var waiters []<-chan lockResult
		for range 10 {
			waiters = append(waiters, startWaiter(t, t.Context(), stopped.NewClient(), "job", grantLease(t, client)))
		}
		stopped.SendSignal(syscall.SIGTERM)
		for _, waiter := range waiters {
			if err := (<-waiter).err; status.Code(err) != codes.Unavailable {
				t.Fatalf("error of a waiting call is %v, expected Unavailable", err)
			}
		}
		stopped.WaitForExit()
		cluster.WaitForKeyCount(t, client, "job/", 1)
		c.StartAll()
	}
}

func TestShutdownFailsNoLockCallWithinItsFirstSecond(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	leader := c.WaitForLeader()
	followers := c.ListReplicasExcept(leader)
	client := followers[1].NewClient()
	for _, stopped := range []*cluster.Replica{followers[0], leader} {
		holder := testutil.RequireResult(callLock(t.Context(), client, stopped.Name, grantLease(t, client)))(t)
		startTime := time.Now()
		waiter := startWaiter(t, t.Context(), stopped.NewClient(), stopped.Name, grantLease(t, client))
		stopped.SendSignal(syscall.SIGTERM)
		stopped.WaitForLog("shutting down")
		testutil.RequireResult(client.Delete(t.Context(), string(holder.Key)))(t)
		if err := (<-waiter).err; err != nil && time.Since(startTime) < time.Second {
			t.Fatalf("Lock returned %v after %v, expected no error within 1 s", err, time.Since(startTime))
		}
		stopped.WaitForExit()
		c.StartAll()
	}
}

func TestProxyShutdownFailsNoLockCallWithinItsFirstSecond(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	client, proxy := c.NewClient(), c.StartProxy()
	testutil.RequireResult(callLock(t.Context(), client, "job", grantLease(t, client)))(t)
	startTime := time.Now()
	waiter := startWaiter(t, t.Context(), proxy.NewClient(), "job", grantLease(t, client))
	proxy.SendSignal(syscall.SIGTERM)
	if err := (<-waiter).err; time.Since(startTime) < time.Second {
		t.Fatalf("Lock returned %v after %v, expected no error within 1 s", err, time.Since(startTime))
	}
}

// A transferring leader accepts no proposal, and followers that stop with it exit meanwhile.
func TestLeaderDeletesKeysOfOldCallsBeforeHandover(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	leader := c.WaitForLeader()
	follower := c.ListReplicasExcept(leader)[0]
	client := follower.NewClient()
	testutil.RequireResult(callLock(t.Context(), client, "job", grantLease(t, client)))(t)
	startWaiter(t, t.Context(), leader.NewClient(), "job", grantLease(t, client))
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

func TestRestartOfAllReplicasDeletesKeyOfLockCall(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	client := c.WaitForLeader().NewClient()
	testutil.RequireResult(callLock(t.Context(), client, "job", grantLease(t, client)))(t)
	waiter := startWaiter(t, t.Context(), client, "job", grantLease(t, client))
	for _, replica := range c.Replicas {
		replica.SendSignal(syscall.SIGTERM)
	}
	<-waiter
	for _, replica := range c.Replicas {
		replica.WaitForExit()
	}
	c.StartAll()
	requireKeyCount(t, t.Context(), c.NewClient(), "job/", 1)
}

func TestEnablingAuthDeletesKeyOfAnonymousWaiter(t *testing.T) {
	t.Parallel()
	client := cluster.Start(t, cluster.Options{ReplicaCount: 1}).NewClient()
	testutil.RequireResult(callLock(t.Context(), client, "jobs/a", grantLease(t, client)))(t)
	waiter := startWaiter(t, t.Context(), client, "jobs/a", grantLease(t, client))
	enableAuth(t, client)
	if err := (<-waiter).err; rpctypes.ErrorDesc(err) != rpctypes.ErrUserEmpty.Error() {
		t.Fatalf("error of the anonymous waiter is %v, expected an empty user name", err)
	}
	requireKeyCount(t, logInWithToken(t, client, "root"), client, "jobs/a/", 1)
}

func TestTokenInUseDoesNotExpire(t *testing.T) {
	t.Parallel()
	const tokenTTL = 4 * time.Second
	c := cluster.Start(t, cluster.Options{Flags: []string{"--auth-token-ttl", tokenTTL.String()}})
	direct, proxied := c.Replicas[0].NewClient(), c.StartProxy().NewClient()
	leaseIDs := []int64{grantLease(t, direct), grantLease(t, direct)}
	holder := testutil.RequireResult(callLock(t.Context(), direct, "jobs/a", grantLease(t, direct)))(t)
	enableAuth(t, direct)
	clients, results := []*clientv3.Client{direct, proxied}, make(chan error, 2)
	for index, client := range clients {
		ctx := logInWithToken(t, client, "worker")
		go func() {
			lock, err := callLock(ctx, client, "jobs/a", leaseIDs[index])
			if err == nil {
				_, err = callUnlock(ctx, client, lock.Key)
			}
			results <- err
		}()
	}
	idleCtx := logInWithToken(t, direct, "root")
	renewalContexts := []context.Context{logInWithToken(t, direct, "worker"), logInWithToken(t, proxied, "worker")}
	for deadline := time.Now().Add(2 * tokenTTL); time.Now().Before(deadline); time.Sleep(tokenTTL / 20) {
		for index, client := range clients {
			testutil.RequireResult(client.KeepAliveOnce(renewalContexts[index], clientv3.LeaseID(leaseIDs[index])))(t)
		}
	}
	// This replica has not seen the token before.
	testutil.RequireResult(callUnlock(renewalContexts[0], c.Replicas[1].NewClient(), holder.Key))(t)
	for range clients {
		if err := <-results; err != nil {
			t.Errorf("a call that waited for longer than the token's TTL failed: %v", err)
		}
	}
	if _, err := callUnlock(idleCtx, direct, holder.Key); rpctypes.ErrorDesc(err) != rpctypes.ErrInvalidAuthToken.Error() {
		t.Errorf("error with an unused token is %v, expected an invalid token", err)
	}
}
