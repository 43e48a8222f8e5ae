package e2e

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"quorate/internal/platform/memory"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// runBurst makes callCount concurrent calls, with clients in rotation. Each must succeed.
func runBurst(
	t *testing.T, clients []*clientv3.Client, callCount int,
	call func(ctx context.Context, kv pb.KVClient, index int) error,
) {
	t.Helper()
	// A proxy lets a call without a deadline wait for only 5 s, which would make the result depend on the machine's speed.
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	var group errgroup.Group
	for index := range callCount {
		kv := pb.NewKVClient(clients[index%len(clients)].ActiveConnection())
		group.Go(func() error { return call(ctx, kv, index) })
	}
	testutil.RequireNoError(t, group.Wait())
}

// forEachTier calls run with clientCount connections to a replica, and then through both proxy tiers.
func forEachTier(t *testing.T, memoryLimit string, run func(*testing.T, []*clientv3.Client)) {
	const clientCount = 32
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: []string{"--memory-limit", memoryLimit}})
	rackProxy := c.StartProxy()
	hostProxy := c.StartProxyTo([]string{rackProxy.ClientAddress})
	for name, endpoint := range map[string]*cluster.Endpoint{"replica": &c.Replicas[0].Endpoint, "host proxy": hostProxy} {
		clients := make([]*clientv3.Client, clientCount)
		for index := range clients {
			clients[index] = endpoint.NewClient()
		}
		t.Run(name, func(t *testing.T) { run(t, clients) })
	}
}

func TestBurstOfLargePutsIsAccepted(t *testing.T) {
	t.Parallel()
	forEachTier(t, "4GiB", func(t *testing.T, clients []*clientv3.Client) {
		for _, burst := range []struct{ clientCount, putCount, valueBytes int }{
			{1, 300, 1 << 20}, {len(clients), 96, 1 << 20}, {1, 300, 200 << 10},
		} {
			t.Logf("burst %+v", burst)
			request := &pb.PutRequest{Key: []byte("key"), Value: make([]byte, burst.valueBytes)}
			runBurst(t, clients[:burst.clientCount], burst.putCount, func(ctx context.Context, kv pb.KVClient, _ int) error {
				_, err := kv.Put(ctx, request)
				return err
			})
		}
	})
}

func TestBurstOfLargeReadsIsAnswered(t *testing.T) {
	t.Parallel()
	const readCount, valueBytes = 100, 1_000_000
	buildValue := func(index int) []byte { return bytes.Repeat([]byte{byte(index)}, valueBytes) }
	forEachTier(t, "1GiB", func(t *testing.T, clients []*clientv3.Client) {
		for index := range readCount {
			putValue(t, clients[0], fmt.Sprint(index), string(buildValue(index)))
		}
		for _, burst := range []struct{ clientCount, keyCount int }{{1, 1}, {1, readCount}, {len(clients), readCount}} {
			t.Logf("burst %+v", burst)
			runBurst(t, clients[:burst.clientCount], readCount, func(ctx context.Context, kv pb.KVClient, index int) error {
				keyIndex := index % burst.keyCount
				response, err := kv.Range(ctx, &pb.RangeRequest{Key: fmt.Append(nil, keyIndex)})
				if err == nil && (len(response.Kvs) != 1 || !bytes.Equal(response.Kvs[0].Value, buildValue(keyIndex))) {
					return fmt.Errorf("the response for key %d has another value", keyIndex)
				}
				return err
			})
		}
	})
}

// The proxy takes seconds to receive the burst, as it would a lasting excess. See journal/slow-burst-refused.md.
func TestSlowProxyAcceptsBurstOfLargePuts(t *testing.T) {
	if memory.IsRaceBuild() {
		t.Skip("the race detector alone slows the proxy of TestBurstOfLargePutsIsAccepted as much")
	}
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: []string{"--memory-limit", "4GiB"}})
	rackProxy := c.StartProxy()
	hostProxy := c.StartProxyTo([]string{rackProxy.ClientAddress})
	clients := make([]*clientv3.Client, 32)
	for index := range clients {
		clients[index] = hostProxy.NewClient()
		putValue(t, clients[index], "key", "")
	}
	hostProxy.LimitCPU(0.05)
	request := &pb.PutRequest{Key: []byte("key"), Value: make([]byte, 1<<20)}
	runBurst(t, clients, 96, func(ctx context.Context, kv pb.KVClient, _ int) error {
		_, err := kv.Put(ctx, request)
		return err
	})
}

// The responses are about twice the part of the output budget that one connection may hold.
func TestBurstOfMediumReadsIsAnswered(t *testing.T) {
	t.Parallel()
	client := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: []string{"--memory-limit", "1GiB"}}).NewClient()
	for _, burst := range []struct{ readCount, valueBytes int }{{1200, 60_000}, {3000, 24_000}} {
		t.Logf("burst %+v", burst)
		value := bytes.Repeat([]byte("v"), burst.valueBytes)
		putValue(t, client, "key", string(value))
		runBurst(t, []*clientv3.Client{client}, burst.readCount, func(ctx context.Context, kv pb.KVClient, _ int) error {
			response, err := kv.Range(ctx, &pb.RangeRequest{Key: []byte("key")})
			if err == nil && (len(response.Kvs) != 1 || !bytes.Equal(response.Kvs[0].Value, value)) {
				return fmt.Errorf("the response has %d keys or another value, expected the value of the put", len(response.Kvs))
			}
			return err
		})
	}
}
