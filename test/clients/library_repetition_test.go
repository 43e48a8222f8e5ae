package clients

import (
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/api/coordinationpb"
	"quorate/client"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestUnansweredProclaimIsAppliedOnce(t *testing.T) {
	t.Parallel()
	for isExecuted, expectedValue := range map[bool]string{true: "later", false: "earlier"} {
		f, calls := newInterruptingFixture(t, coordinationpb.Coordination_Proclaim_FullMethodName)
		lock := f.acquireLock("leader")
		waitForProclaim := startCall(func() (any, error) { return nil, lock.Proclaim(f.ctx, "earlier") })
		call := <-calls
		if isExecuted {
			testutil.RequireNoError(t, call.forwardCall())
		}
		testutil.RequireNoError(t, lock.Proclaim(f.ctx, "later"))
		call.failCall()
		testutil.RequireResult(waitForProclaim())(t)
		f.requireValue(lock.Key, expectedValue)
	}
}

func TestStreamedReadIsRepeatedUntilFirstResponse(t *testing.T) {
	t.Parallel()
	f, calls := newInterruptingFixture(t, etcdserverpb.KV_RangeStream_FullMethodName)
	testutil.RequireResult(f.stock.Put(f.ctx, "key", "value"))(t)
	go func() { (<-calls).failCall() }()
	keyCount := 0
	for chunk := range testutil.RequireResult(f.store.GetStream(f.ctx, "key"))(t) {
		testutil.RequireNoError(t, chunk.Err())
		keyCount += len(chunk.Kvs)
	}
	if keyCount != 1 {
		t.Fatalf("the stream has %d keys, expected 1", keyCount)
	}
}

func TestCallsRunUnderLockOfOtherClient(t *testing.T) {
	t.Parallel()
	f := newLibraryFixture(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}).GetEndpoints()...)
	lock := f.acquireLock("leader")
	other := openLibrary(t, client.Config{Endpoints: f.stock.Endpoints(), TTL: 10 * time.Minute})
	testutil.RequireResult(other.Put(lock.Context(), "key", "value"))(t)
	testutil.RequireResult(other.Queue("queue").SubmitFenced(lock.Context(), []*client.Lock{lock}, client.Item{}))(t)
}

func TestIdleProducerRepeatsLostSubmission(t *testing.T) {
	t.Parallel()
	f, calls := newInterruptingFixture(t, coordinationpb.Coordination_Submit_FullMethodName)
	var revision int64
	for range 3 {
		revision = testutil.RequireResult(f.stock.Put(f.ctx, "key", ""))(t).Header.Revision
	}
	testutil.RequireResult(f.stock.Compact(f.ctx, revision))(t)
	go func() { (<-calls).failCall() }()
	f.submitItems(client.Item{})
	requireKeyCount(t, f.ctx, f.stock, f.name+"/items/", 1)
}
