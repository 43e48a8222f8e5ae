package proxy

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	cpb "quorate/api/coordinationpb"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// cycleLock acquires and releases a free lock. A second execution of either command would change its response.
func cycleLock(ctx context.Context, client cpb.CoordinationClient, name []byte, leaseID int64) error {
	acquired, err := client.Acquire(ctx, &cpb.AcquireRequest{Name: name, Lease: leaseID})
	if err != nil || acquired.Contender.Token != acquired.Header.Revision {
		return fmt.Errorf("Acquire of %s returned %v and %w", name, acquired, err)
	}
	request := &cpb.ReleaseRequest{Key: acquired.Contender.Key, Lease: leaseID, Token: acquired.Contender.Token}
	released, err := client.Release(ctx, request)
	if released.GetPreviousState() != cpb.ContenderState_CONTENDER_STATE_GRANTED {
		return fmt.Errorf("Release of %s returned %v and %w", name, released, err)
	}
	return nil
}

func TestCommandsExecuteOnceAcrossFailovers(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	host, racks := startTiers(c)
	conn := dialWithoutRetries(t, host.ClientAddress)
	leaseID := testutil.RequireResult(pb.NewLeaseClient(conn).LeaseGrant(newContext(t),
		&pb.LeaseGrantRequest{TTL: 600}))(t).ID
	var cycleCount atomic.Int64
	var isStopped atomic.Bool
	workers, ctx := errgroup.WithContext(t.Context())
	for index := range 32 {
		workers.Go(func() (err error) {
			for ; err == nil && !isStopped.Load(); cycleCount.Add(1) {
				err = cycleLock(ctx, cpb.NewCoordinationClient(conn), fmt.Append(nil, "lock", index), leaseID)
			}
			return err
		})
	}
	waitForCycles := func() {
		expectedCount := cycleCount.Load() + 200
		testutil.WaitUntil(t, "commands succeed", func() bool {
			return cycleCount.Load() >= expectedCount ||
				ctx.Err() != nil
		})
	}
	waitForCycles()
	findUpstream(host, racks).Kill()
	waitForCycles()
	c.WaitForLeader().Kill()
	waitForCycles()
	isStopped.Store(true)
	testutil.RequireNoError(t, workers.Wait())
}
