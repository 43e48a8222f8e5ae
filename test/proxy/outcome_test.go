package proxy

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/kv/outcome"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestErrorOfAppliedWriteResemblesNoRefusal(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: []string{"--memory-limit=256MiB"}})
	client, ctx := c.NewClient(), newContext(t)
	putLargeValues(t, c.Replicas[0].ClientAddress, 10)
	put := &pb.PutRequest{Key: []byte("key"), Value: make([]byte, largeValueBytes), PrevKv: true}
	conn := dialWithSmallWindow(t, c.Replicas[0].ClientAddress)
	// Each unread list takes more of the connection's share of the output budget, until a put's response has no room.
	// A list that lacks memory takes none, so that response is as large as a part of a list.
	for putCount := int64(1); putCount < 200; putCount++ {
		_, err := pb.NewKVClient(conn).Put(ctx, put)
		if version := testutil.RequireResult(client.Get(ctx, "key"))(t).Kvs[0].Version; version != putCount {
			t.Fatalf("version is %d after a put that returned %v, expected %d", version, err, putCount)
		}
		if outcome.Classify(err) != outcome.Applied || status.Code(err) == codes.ResourceExhausted || strings.Contains(fmt.Sprint(err), "etcdserver") {
			t.Fatalf("an applied put returned %v", err)
		}
		if err != nil {
			return
		}
		list := testutil.RequireResult(conn.NewStream(ctx, &grpc.StreamDesc{}, pb.KV_Range_FullMethodName))(t)
		testutil.RequireNoError(t, list.SendMsg(&pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("b")}))
		testutil.RequireResult(list.Header())(t)
	}
	t.Fatal("no response was dropped")
}

func TestLeaderKillLosesNoResponseOfWriteThatScans(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	client := c.StartProxy().NewClient()
	var txnCount atomic.Int64
	var isStopped atomic.Bool
	contenders, ctx := errgroup.WithContext(newContext(t))
	for index := range 100 {
		contenders.Go(func() (err error) {
			// This is the transaction of concurrency.Mutex.
			for ; err == nil && !isStopped.Load(); txnCount.Add(1) {
				_, err = client.Txn(ctx).Then(clientv3.OpPut(fmt.Sprint("lock/", index), ""), clientv3.OpGet("lock/", clientv3.WithFirstCreate()...)).Commit()
			}
			return err
		})
	}
	for range 3 {
		leader, expectedCount := c.WaitForLeader(), txnCount.Load()+1000
		testutil.WaitUntil(t, "the transactions continue", func() bool { return txnCount.Load() >= expectedCount || ctx.Err() != nil })
		leader.Kill()
		leader.Start()
		leader.WaitUntilReady()
	}
	isStopped.Store(true)
	testutil.RequireNoError(t, contenders.Wait())
}
