package proxy

import (
	"context"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	cpb "quorate/api/coordinationpb"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

const (
	waitingState = cpb.ContenderState_CONTENDER_STATE_WAITING
	grantedState = cpb.ContenderState_CONTENDER_STATE_GRANTED
)

func (c coordinationCaller) startWait(ctx context.Context, contender *cpb.Contender) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := c.Wait(ctx, &cpb.WaitRequest{Key: contender.Key, Token: contender.Token})
		result <- err
	}()
	return result
}

func (c coordinationCaller) releaseContender(contender *cpb.Contender) {
	request := &cpb.ReleaseRequest{Key: contender.Key, Lease: contender.Lease, Epoch: 1, Token: contender.Token}
	testutil.RequireResult(c.Release(c.ctx, request))(c.t)
}

func TestWaitReturnsOnlyForIntactGrant(t *testing.T) {
	t.Parallel()
	runOnEveryPath(t, nil, func(*cluster.Cluster) {}, func(c coordinationCaller) {
		requireLost := func(result <-chan error) {
			c.t.Helper()
			c.requireFailure(<-result, codes.FailedPrecondition, cpb.Failure_REASON_CONTENDER_LOST)
		}
		holder, deleted, next := c.acquireLock(grantedState), c.acquireLock(waitingState), c.acquireLock(waitingState)
		deletedResult, nextResult := c.startWait(c.ctx, deleted), c.startWait(c.ctx, next)
		testutil.RequireNoError(c.t, <-c.startWait(c.ctx, holder))
		requireLost(c.startWait(c.ctx, &cpb.Contender{Key: holder.Key, Token: holder.Token + 1}))
		for key, expected := range map[string]codes.Code{"": codes.InvalidArgument, "other/1": codes.PermissionDenied} {
			if err := <-c.startWait(c.ctx, &cpb.Contender{Key: []byte(key), Token: 1}); status.Code(err) != expected {
				c.t.Errorf("error for the key %q is %v, expected %v", key, err, expected)
			}
		}

		// A call that times out leaves its contender in the queue.
		ctx, cancel := context.WithTimeout(c.ctx, 100*time.Millisecond)
		defer cancel()
		if <-c.startWait(ctx, next) == nil {
			c.t.Fatal("Wait succeeded behind a holder")
		}
		c.releaseContender(deleted)
		requireLost(deletedResult)
		testutil.RequireResult(c.Break(c.ctx, &cpb.BreakRequest{Name: c.name, Token: holder.Token}))(c.t)
		requireLost(c.startWait(c.ctx, holder))
		if len(nextResult) > 0 {
			c.t.Fatalf("Wait returned %v behind a marked holder", <-nextResult)
		}
		c.releaseContender(holder)
		testutil.RequireNoError(c.t, <-nextResult)
	})
}

// A read at the revision of the response must show the predecessor's last writes.
func TestWaitReturnsRevisionOfGrant(t *testing.T) {
	t.Parallel()
	runOnEveryPath(t, nil, func(*cluster.Cluster) {}, func(c coordinationCaller) {
		holder := c.acquireLock(grantedState)
		for range 20 {
			next := c.acquireLock(waitingState)
			release := &cpb.ReleaseRequest{Key: holder.Key, Lease: holder.Lease, Epoch: 1, Token: holder.Token}
			releaseRevisions := make(chan int64, 1)
			// The grant should closely follow the first read of Wait.
			time.AfterFunc(2*time.Millisecond, func() {
				response, _ := c.Release(c.ctx, release)
				releaseRevisions <- response.GetHeader().GetRevision()
			})
			response := testutil.RequireResult(c.Wait(c.ctx, &cpb.WaitRequest{Key: next.Key, Token: next.Token}))(c.t)
			if releaseRevision := <-releaseRevisions; response.Header.Revision <= releaseRevision {
				c.t.Fatalf("Wait returned revision %d, expected one above %d", response.Header.Revision, releaseRevision)
			}
			holder = next
		}
	})
}

func TestElectionServiceFollowsGrants(t *testing.T) {
	t.Parallel()
	runOnEveryPath(t, nil, func(*cluster.Cluster) {}, func(c coordinationCaller) {
		election, request := v3electionpb.NewElectionClient(c.conn), &v3electionpb.LeaderRequest{Name: c.name}
		proclaimValue := func(contender *cpb.Contender, value string) error {
			leader := &v3electionpb.LeaderKey{Name: c.name, Key: contender.Key, Rev: contender.Token}
			_, err := election.Proclaim(c.ctx, &v3electionpb.ProclaimRequest{Leader: leader, Value: []byte(value)})
			return err
		}
		observer := testutil.RequireResult(election.Observe(c.ctx, request))(c.t)
		requireObserved := func(expected *cpb.Contender, expectedValue string, minRevision int64) {
			c.t.Helper()
			response := testutil.RequireResult(observer.Recv())(c.t)
			if response.Kv.CreateRevision != expected.Token || string(response.Kv.Value) != expectedValue ||
				response.Header.Revision < minRevision {
				c.t.Fatalf("Observe sent %v, expected %s with %q from revision %d",
					response, expected.Key, expectedValue, minRevision)
			}
		}

		kv := pb.NewKVClient(c.conn)
		testutil.RequireResult(kv.Put(c.ctx, &pb.PutRequest{Key: c.name, Lease: c.grantLease()}))(c.t)
		first, second := c.acquireLock(waitingState), c.acquireLock(waitingState)
		if response, err := election.Leader(c.ctx, request); status.Convert(err).Message() != "election: no leader" {
			c.t.Fatalf("Leader returned %v and %v behind a try-lock, expected no leader", response, err)
		}
		if err := proclaimValue(first, "early"); status.Convert(err).Message() != "election: not leader" {
			c.t.Fatalf("error of a waiter's Proclaim is %v, expected not leader", err)
		}
		release := testutil.RequireResult(kv.DeleteRange(c.ctx, &pb.DeleteRangeRequest{Key: c.name}))(c.t)
		requireObserved(first, "owner", release.Header.Revision)
		testutil.RequireNoError(c.t, proclaimValue(first, "proclaimed"))
		requireObserved(first, "proclaimed", 0)
		testutil.RequireResult(c.Break(c.ctx, &cpb.BreakRequest{Name: c.name, Token: first.Token}))(c.t)
		if err := proclaimValue(first, "late"); status.Convert(err).Message() != "election: not leader" {
			c.t.Fatalf("error of a marked holder's Proclaim is %v, expected not leader", err)
		}
		c.releaseContender(first)
		requireObserved(second, "owner", 0)
	})
}
