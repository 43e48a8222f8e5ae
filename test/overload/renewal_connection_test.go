package overload

import (
	"context"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/client"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// These tests give package client the loads under which etcd's client, which has one connection, loses its lease.

func TestBurstOfLargeReadsEndsNoSessionOfPackage(t *testing.T) {
	t.Parallel()
	requireSessionLastsBesideReads(t, 5*time.Second, 40, 0)
}

func TestRangeStreamsBesideLargeReadsEndNoSessionOfPackage(t *testing.T) {
	t.Parallel()
	requireSessionLastsBesideReads(t, 7*time.Second, 7, 3)
}

func requireSessionLastsBesideReads(t *testing.T, ttl time.Duration, readerCount, rangeStreamCount int) {
	if cluster.RerunInNetworkNamespace(t) {
		return
	}
	f := startLargeReadFixture(t)
	request := f.putLargeRange(t)
	store := testutil.RequireResult(client.New(client.Config{Endpoints: f.watcher.Endpoints(), TTL: ttl}))(t)
	t.Cleanup(func() { store.Close() })
	session := testutil.RequireResult(store.NewSession(t.Context()))(t)
	for range readerCount {
		go func() {
			for t.Context().Err() == nil {
				_, _ = store.Get(t.Context(), "large")
			}
		}()
	}
	for range rangeStreamCount {
		go func() {
			for t.Context().Err() == nil {
				stream, err := pb.NewKVClient(store.GetConnection()).RangeStream(t.Context(), request)
				for err == nil {
					_, err = stream.Recv()
				}
			}
		}()
	}
	select {
	case <-session.Context().Done():
		t.Errorf("the session ended with %q, expected it to last four TTLs", context.Cause(session.Context()))
	case <-time.After(4 * ttl):
	}
}
