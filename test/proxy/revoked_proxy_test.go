package proxy

import (
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// The workers use gRPC without retries, so every error of the proxies is visible.
func TestRevocationOfReplacedProxyCertificateFailsNoWorker(t *testing.T) {
	t.Parallel()
	for _, tierCount := range []int{1, 2} {
		t.Run(fmt.Sprint(tierCount, " tiers"), func(t *testing.T) {
			t.Parallel()
			c := cluster.Start(t, cluster.Options{ReplicaCount: 1, UseTLS: true})
			files := testutil.RequireResult(c.Certificates.IssueClient("rack"))(t)
			proxy := c.StartProxy("--cert", files.Certificate, "--key", files.Key)
			if tierCount == 2 {
				proxy = c.StartProxyTo([]string{proxy.ClientAddress})
			}
			conn := testutil.RequireResult(grpc.NewClient(proxy.ClientAddress, grpc.WithTransportCredentials(credentials.NewTLS(c.BuildTLSConfig("root")))))(t)
			defer conn.Close()
			ctx, kv, leases, locks := newContext(t), pb.NewKVClient(conn), pb.NewLeaseClient(conn), v3lockpb.NewLockClient(conn)
			watch := openHostWatch(t, conn)
			acquireLock := func() (*v3lockpb.LockResponse, error) {
				lease, err := leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: 600})
				if err != nil {
					return nil, err
				}
				return locks.Lock(ctx, &v3lockpb.LockRequest{Name: []byte("queue"), Lease: lease.ID})
			}
			holder, waiterResult := testutil.RequireResult(acquireLock())(t), make(chan error, 1)
			go func() {
				_, err := acquireLock()
				waiterResult <- err
			}()

			var putCount int64
			var isStopped atomic.Bool
			var workers sync.WaitGroup
			stopWorkers := func() {
				isStopped.Store(true)
				workers.Wait()
			}
			defer stopWorkers()
			key := []byte("own/watched")
			for name, call := range map[string]func() (any, error){
				"Put": func() (any, error) {
					putCount++
					return kv.Put(ctx, &pb.PutRequest{Key: key})
				},
				"Range":       func() (any, error) { return kv.Range(ctx, &pb.RangeRequest{Key: key}) },
				"LeaseLeases": func() (any, error) { return leases.LeaseLeases(ctx, &pb.LeaseLeasesRequest{}) },
			} {
				workers.Go(func() {
					for ; !isStopped.Load(); time.Sleep(5 * time.Millisecond) {
						if _, err := call(); err != nil {
							t.Errorf("%s returned %v", name, err)
							return
						}
					}
				})
			}
			testutil.RequireResult(cluster.RunQuorate("tls", "--output-dir", c.Certificates.Directory, "--client", "rack"))(t)
			replaced := testutil.RequireResult(filepath.Glob(filepath.Join(c.Certificates.Directory, "replaced", "rack-*.crt")))(t)
			testutil.RequireResult(c.RunQuorate(append([]string{"revoke", "certificate"}, replaced...)...))(t)
			c.Replicas[0].WaitForLog("closing a client connection")
			testutil.RequireResult(locks.Unlock(ctx, &v3lockpb.UnlockRequest{Key: holder.Key}))(t)
			testutil.RequireNoError(t, <-waiterResult)
			stopWorkers()

			if version := testutil.RequireResult(kv.Range(ctx, &pb.RangeRequest{Key: key}))(t).Kvs[0].Version; version != putCount {
				t.Fatalf("the key has version %d after %d puts", version, putCount)
			}
			for expectedVersion := int64(1); expectedVersion <= putCount; {
				for _, event := range testutil.RequireResult(watch.Recv())(t).Events {
					if event.Kv.Version != expectedVersion {
						t.Fatalf("the watch delivered version %d, expected %d", event.Kv.Version, expectedVersion)
					}
					expectedVersion++
				}
			}
		})
	}
}
