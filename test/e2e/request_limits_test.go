package e2e

import (
	"fmt"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"quorate/internal/testutil"
	"quorate/internal/wire"
	"quorate/test/cluster"
)

func buildOperations(count int, build func(key string) clientv3.Op) []clientv3.Op {
	operations := make([]clientv3.Op, count)
	for index := range operations {
		operations[index] = build(fmt.Sprint("keys/", index))
	}
	return operations
}

// Only the first replica has the flags. The others must apply its entries alike, also when they replay them.
func TestRaisedRequestLimitsApplyOnEveryReplica(t *testing.T) {
	t.Parallel()
	const operationCount = 4096
	c := cluster.New(t, cluster.Options{})
	c.Replicas[0].Arguments = append(c.Replicas[0].Arguments, "--max-txn-ops=4096", "--max-request-bytes=3145728")
	c.StartAll()
	rack := c.StartProxyTo([]string{c.Replicas[0].ClientAddress})
	puts := buildOperations(operationCount+1, func(key string) clientv3.Op { return clientv3.OpPut(key, "value") })
	gets := buildOperations(operationCount, func(key string) clientv3.Op { return clientv3.OpGet(key) })
	ctx, client := newTestContext(t), c.Replicas[0].NewClient()

	testutil.RequireResult(client.Txn(ctx).Then(puts[:operationCount]...).Commit())(t)
	response := testutil.RequireResult(client.Txn(ctx).Then(gets...).Commit())(t)
	if len(response.Responses) != operationCount || response.Responses[operationCount-1].GetResponseRange().Count != 1 {
		t.Fatalf("the read has %d responses or lacks the last key, expected %d", len(response.Responses), operationCount)
	}
	requireEtcdError(t, "large put", putBytes(t, client, wire.MaxRaisedRequestBytes-100), nil)

	_, err := client.Txn(ctx).Then(puts...).Commit()
	requireEtcdError(t, "transaction above the flag", err, rpctypes.ErrTooManyOps)
	_, err = client.Txn(ctx).Then(slices.Concat(puts[:200], []clientv3.Op{clientv3.OpTxn(nil, nil, nil)})...).Commit()
	requireEtcdError(t, "long transaction with a nested one", err, rpctypes.ErrTooManyOps)
	requireEtcdError(t, "put above the flag", putBytes(t, client, wire.MaxRaisedRequestBytes), rpctypes.ErrRequestTooLarge)
	requireEtcdError(t, "proxy without the flag", putBytes(t, rack.NewClient(), 2<<20), rpctypes.ErrRequestTooLarge)
	other := c.Replicas[1].NewClient()
	requireEtcdError(t, "replica without the flag", putBytes(t, other, 2<<20), rpctypes.ErrRequestTooLarge)
	_, err = other.Txn(ctx).Then(puts[:129]...).Commit()
	requireEtcdError(t, "transaction on a replica without the flag", err, rpctypes.ErrTooManyOps)

	c.Replicas[2].Kill()
	c.Replicas[2].Start()
	c.WaitUntilReady()
	for _, replica := range c.Replicas {
		cluster.WaitForKeyCount(t, replica.NewClient(), "keys/", operationCount)
	}
	requireEqualHashes(t, c.Replicas)
}

func putBytes(t *testing.T, client *clientv3.Client, valueBytes int) error {
	t.Helper()
	request := &pb.PutRequest{Key: []byte("large"), Value: make([]byte, valueBytes)}
	_, err := pb.NewKVClient(client.ActiveConnection()).Put(newTestContext(t), request, grpc.WaitForReady(true))
	return err
}

func TestRaisedRequestLimitsWorkThroughProxies(t *testing.T) {
	t.Parallel()
	const valueBytes = wire.MaxRaisedRequestBytes - 100
	c := cluster.Start(t, cluster.Options{
		ReplicaCount: 1, Flags: []string{"--max-txn-ops=8192", "--max-request-bytes=3MiB", "--memory-limit=128MiB"},
	})
	host := c.StartProxyTo([]string{c.StartProxy().ClientAddress}, "--max-request-bytes=3MiB")
	ctx, client := newTestContext(t), host.NewClient()
	events := client.Watch(ctx, "large", clientv3.WithRev(1))
	requireEtcdError(t, "large put", putBytes(t, client, valueBytes), nil)
	requireValue(t, client, "large", string(make([]byte, valueBytes)))
	if response := <-events; len(response.Events) != 1 || len(response.Events[0].Kv.Value) != valueBytes {
		t.Errorf("the watch has %d events and the error %v, expected the large put", len(response.Events), response.Err())
	}
	puts := buildOperations(wire.MaxRaisedTxnOperations, func(key string) clientv3.Op { return clientv3.OpPut(key, "") })
	testutil.RequireResult(client.Txn(ctx).Then(puts...).Commit())(t)
	cluster.WaitForKeyCount(t, client, "keys/", wire.MaxRaisedTxnOperations)
}

func TestRequestLimitFlagsAreValidated(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	requireFailure(t, "--max-txn-ops is 8193, expected 128 to 8192", cluster.RunQuorate,
		"serve", "--data-dir", directory, "--max-txn-ops=8193")
	requireFailure(t, "--max-request-bytes is 10485760, expected 1572864 to 3145728", cluster.RunQuorate,
		"proxy", "--max-request-bytes=10MiB")
}
