package isolation

import (
	"context"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestBlockedCallsAreLimitedToShareOfTheirClient(t *testing.T) {
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: []string{"--memory-limit=512MiB"}})
	other := c.NewClient()
	leaseID := int64(testutil.RequireResult(other.Grant(t.Context(), 3600))(t).ID)
	waiting := &v3lockpb.LockRequest{Name: make([]byte, 128<<10), Lease: int64(testutil.RequireResult(other.Grant(t.Context(), 3600))(t).ID)}
	locks := v3lockpb.NewLockClient(other.ActiveConnection())
	testutil.RequireResult(locks.Lock(t.Context(), &v3lockpb.LockRequest{Name: waiting.Name, Lease: leaseID}))(t)
	for _, load := range []struct {
		name      string
		callCount int
		// send blocks unless it is refused.
		send func(ctx context.Context, client *clientv3.Client) error
	}{
		{"calls without a request", 1200, func(ctx context.Context, client *clientv3.Client) error {
			stream, err := client.ActiveConnection().NewStream(ctx, &grpc.StreamDesc{ClientStreams: true}, v3lockpb.Lock_Lock_FullMethodName)
			if err != nil {
				return err
			}
			return stream.RecvMsg(new(v3lockpb.LockResponse))
		}},
		{"large requests", 60, func(ctx context.Context, client *clientv3.Client) error {
			_, err := v3lockpb.NewLockClient(client.ActiveConnection()).Lock(ctx, waiting)
			return err
		}},
	} {
		t.Run(load.name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), cluster.Timeout)
			defer cancel()
			heavy, results := c.NewClient(), make(chan error, load.callCount)
			for range load.callCount {
				go func() { results <- load.send(ctx, heavy) }()
			}
			requireRefusal(t, <-results, "output memory limit of 32 MiB")
			testutil.RequireResult(locks.Lock(ctx, &v3lockpb.LockRequest{Name: []byte(load.name), Lease: leaseID}))(t)
		})
	}
}
