package fault

import (
	"context"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// Terms that are shorter than the tick interval must still let abandoned leases expire.
func TestConstantLeaderTransfers(t *testing.T) {
	const transferCount, transferInterval = 120, 50 * time.Millisecond
	runScenario(t, func(h *harness) {
		var clients []*clientv3.Client
		var memberIDs []uint64
		for _, replica := range h.Replicas {
			status, err := replica.GetStatus()
			testutil.RequireNoError(h.t, err)
			clients, memberIDs = append(clients, replica.NewClient()), append(memberIDs, status.Header.MemberId)
		}
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		timeout := time.AfterFunc(cluster.Timeout, cancel)
		defer timeout.Stop()
		for index, actualCount := 0, 0; actualCount < transferCount; index++ {
			testutil.RequireNoError(h.t, ctx.Err())
			// Only the leader accepts the call.
			if _, err := clients[index%replicaCount].MoveLeader(ctx, memberIDs[(index+1)%replicaCount]); err == nil {
				actualCount++
				timeout.Reset(cluster.Timeout)
				time.Sleep(transferInterval)
			}
		}
	})
}
