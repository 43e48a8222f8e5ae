package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestQuotaRefusesPutsUntilKeysAreDeleted(t *testing.T) {
	t.Parallel()
	client := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: []string{"--quota", "1MiB"}}).NewClient()
	ctx := t.Context()
	granted, err := client.Grant(ctx, 600)
	requireEtcdError(t, "grant", err, nil)
	_, err = client.Put(ctx, "large", strings.Repeat("x", 1200<<10), clientv3.WithLease(granted.ID))
	requireEtcdError(t, "put that crosses the quota", err, nil)

	_, err = client.Put(ctx, "small", "1")
	requireEtcdError(t, "put", err, rpctypes.ErrNoSpace)
	_, err = client.Txn(ctx).Then(clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpPut("small", "1")}, nil)).Commit()
	requireEtcdError(t, "nested put", err, rpctypes.ErrNoSpace)
	_, err = client.KeepAliveOnce(ctx, granted.ID)
	requireEtcdError(t, "renewal", err, nil)
	_, err = client.Txn(ctx).Then(clientv3.OpDelete("large")).Commit()
	requireEtcdError(t, "delete", err, nil)
	_, err = client.Put(ctx, "small", "1")
	requireEtcdError(t, "put after the delete", err, nil)
}

// The three limits make the read run inline, in the first tier and in the last one.
func TestLargeRangesAreComplete(t *testing.T) {
	t.Parallel()
	client := cluster.Start(t, cluster.Options{ReplicaCount: 1}).NewClient()
	const keyCount, keysPerTxn = 40000, 125
	for first := 0; first < keyCount; first += keysPerTxn {
		var puts []clientv3.Op
		for index := first; index < first+keysPerTxn; index++ {
			puts = append(puts, clientv3.OpPut(fmt.Sprintf("k%05d", index), strings.Repeat("x", 100)))
		}
		_, err := client.Txn(t.Context()).Then(puts...).Commit()
		requireEtcdError(t, "fill", err, nil)
	}
	requireKeys := func(response *pb.RangeResponse, expectedCount int) {
		t.Helper()
		if len(response.Kvs) != expectedCount || response.Count != keyCount || response.More != (expectedCount < keyCount) {
			t.Fatalf("response has %d keys, count %d and more %v, expected %d of %d", len(response.Kvs), response.Count, response.More, expectedCount, keyCount)
		}
		for index, keyValue := range response.Kvs {
			if expected := fmt.Sprintf("k%05d", index); string(keyValue.Key) != expected {
				t.Fatalf("key %d is %s, expected %s", index, keyValue.Key, expected)
			}
		}
	}
	kv := pb.NewKVClient(client.ActiveConnection())
	for _, limit := range []int{20, 5000, keyCount} {
		request := &pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l"), Limit: int64(limit)}
		response, err := kv.Range(t.Context(), request, grpc.MaxCallRecvMsgSize(64<<20))
		requireEtcdError(t, "range", err, nil)
		requireKeys(response, limit)

		stream, err := kv.RangeStream(t.Context(), request)
		merged := new(pb.RangeResponse)
		for err == nil {
			var chunk *pb.RangeStreamResponse
			if chunk, err = stream.Recv(); err == nil {
				merged.Kvs, merged.Count, merged.More = append(merged.Kvs, chunk.RangeResponse.Kvs...), chunk.RangeResponse.Count, chunk.RangeResponse.More
			}
		}
		requireEtcdError(t, "range stream", err, io.EOF)
		requireKeys(merged, limit)
	}
}

func TestReplicaWithoutQuorumLimitsReads(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	conn := c.Replicas[0].NewClient().ActiveConnection()
	kv := pb.NewKVClient(conn)
	c.Replicas[1].Kill()
	c.Replicas[2].Kill()
	cluster.WaitUntil(t, "a require-leader read is refused", func() error {
		_, err := kv.Range(clientv3.WithRequireLeader(t.Context()), &pb.RangeRequest{Key: []byte("a"), Serializable: true})
		if !errors.Is(err, rpctypes.ErrGRPCNoLeader) {
			return fmt.Errorf("result is %w", err)
		}
		return nil
	})
	_, err := kv.Range(t.Context(), &pb.RangeRequest{Key: []byte("a"), Serializable: true})
	requireEtcdError(t, "serializable read", err, nil)

	// Together these reads exceed the memory for pending reads. A read and its timeout start
	// at the end of its stream, so all are pending at once however long their transfer takes.
	const readCount, requestBytes = 100, 1500 << 10
	request := &pb.RangeRequest{Key: make([]byte, requestBytes)}
	var streams [readCount]grpc.ClientStream
	for index := range streams {
		streams[index] = testutil.RequireResult(conn.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true}, pb.KV_Range_FullMethodName))(t)
		testutil.RequireNoError(t, streams[index].SendMsg(request))
	}
	// gRPC sends its streams round-robin, so this request arrives after the others.
	_, err = kv.Range(t.Context(), &pb.RangeRequest{Key: request.Key, Serializable: true})
	requireEtcdError(t, "large serializable read", err, nil)
	for _, stream := range streams {
		testutil.RequireNoError(t, stream.CloseSend())
	}
	admittedCount := 0
	for _, stream := range streams {
		if err := stream.RecvMsg(new(pb.RangeResponse)); !errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) {
			admittedCount++
			requireEtcdError(t, "admitted read", err, rpctypes.ErrGRPCTimeout)
		}
	}
	if expectedCount := (128 << 20) / requestBytes; admittedCount != expectedCount {
		t.Fatalf("admittedCount is %d, expected %d", admittedCount, expectedCount)
	}
	c.StartAll()
	_, err = kv.Range(t.Context(), request)
	requireEtcdError(t, "read with a quorum", err, nil)
}

// The client sends far more renewals than a stream may have in flight, and the leader dies meanwhile.
func TestPipelinedRenewalsAreAnsweredInOrder(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	leader := c.WaitForLeader()
	leases := pb.NewLeaseClient(c.ListReplicasExcept(leader)[0].NewClient().ActiveConnection())
	ctx := newTestContext(t)
	_, err := leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: 7, TTL: 600})
	requireEtcdError(t, "grant", err, nil)
	stream, err := leases.LeaseKeepAlive(ctx)
	requireEtcdError(t, "open stream", err, nil)
	const requestCount = 200000
	go func() {
		for id := int64(1); id <= requestCount && stream.Send(&pb.LeaseKeepAliveRequest{ID: id}) == nil; {
			id++
		}
		_ = stream.CloseSend()
	}()
	for id := int64(1); id <= requestCount; id++ {
		if id == 1000 {
			leader.Kill()
		}
		if response, err := stream.Recv(); err != nil || response.ID != id || (response.TTL == 600) != (id == 7) {
			t.Fatalf("response %d is %v, error is %v", id, response, err)
		}
	}
	_, err = stream.Recv()
	requireEtcdError(t, "end of the stream", err, io.EOF)
}

func TestLeaseExpiresNoEarlierThanItsTTL(t *testing.T) {
	t.Parallel()
	client := cluster.Start(t, cluster.Options{}).NewClient()
	const ttl = 5 * time.Second
	granted, err := client.Grant(t.Context(), int64(ttl.Seconds()))
	requireEtcdError(t, "grant", err, nil)
	written, err := client.Put(t.Context(), "worker", "1", clientv3.WithLease(granted.ID))
	requireEtcdError(t, "put", err, nil)
	renewalTime := time.Now()
	_, err = client.KeepAliveOnce(t.Context(), granted.ID)
	requireEtcdError(t, "renewal", err, nil)
	ctx, cancel := context.WithTimeout(t.Context(), cluster.Timeout)
	defer cancel()
	response := <-client.Watch(ctx, "worker", clientv3.WithRev(written.Header.Revision+1))
	if elapsed := time.Since(renewalTime); len(response.Events) != 1 || response.Events[0].Type != clientv3.EventTypeDelete || elapsed < ttl {
		t.Fatalf("events %v after the renewal are %v, expected one delete after at least %v", elapsed, response.Events, ttl)
	}
}

// Each stream stalls on flow control and holds one chunk, so the client's share of the output budget limits their number.
func TestUnreadRangeStreamsAreLimited(t *testing.T) {
	t.Parallel()
	// The output budget is 64 MiB, and a chunk has about 200 KiB.
	const minStreamCount, maxStreamCount = 64, 160
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: []string{"--memory-limit=1GiB"}})
	client := c.NewClient()
	for index := range 40 {
		putValue(t, client, fmt.Sprint("k", index), strings.Repeat("x", 20<<10))
	}
	config := c.BuildClientConfig()
	// A fixed window keeps the client from accepting whole responses.
	config.DialOptions = append(config.DialOptions, grpc.WithStaticStreamWindowSize(256<<10))
	slowClient, err := clientv3.New(config)
	requireEtcdError(t, "connect", err, nil)
	defer slowClient.Close()
	kv := pb.NewKVClient(slowClient.ActiveConnection())
	readFirstChunk := func(ctx context.Context, kv pb.KVClient) error {
		stream, err := kv.RangeStream(ctx, &pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l")})
		if err == nil {
			_, err = stream.Recv()
		}
		return rpctypes.Error(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for range minStreamCount {
		requireEtcdError(t, "stream within the limit", readFirstChunk(ctx, kv), nil)
	}
	for count := minStreamCount; count < maxStreamCount && err == nil; count++ {
		err = readFirstChunk(ctx, kv)
	}
	requireEtcdError(t, "stream beyond the limit", err, rpctypes.ErrTooManyRequests)
	requireEtcdError(t, "stream of another client", readFirstChunk(ctx, pb.NewKVClient(client.ActiveConnection())), nil)
	putValue(t, client, "other", "1")
	requireValue(t, client, "other", "1")
	cancel()
	testutil.WaitUntil(t, "a stream is admitted again", func() bool { return readFirstChunk(t.Context(), kv) == nil })
}
