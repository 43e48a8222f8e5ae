package fault

import (
	"context"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
)

// Terms that are shorter than the tick interval must still let abandoned leases expire.
func TestConstantLeaderTransfers(t *testing.T) {
	const duration, transferInterval = 6 * time.Second, 50 * time.Millisecond
	runScenario(t, func(h *harness) {
		var clients []*clientv3.Client
		var memberIDs []uint64
		for _, replica := range h.Replicas {
			status, err := replica.GetStatus()
			testutil.RequireNoError(h.t, err)
			clients, memberIDs = append(clients, replica.NewClient()), append(memberIDs, status.Header.MemberId)
		}
		ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
		defer cancel()
		for index, hasMoved, endTime := 0, false, time.Now().Add(duration); !hasMoved || time.Now().Before(endTime); index++ {
			testutil.RequireNoError(h.t, ctx.Err())
			// Only the leader accepts the call.
			if _, err := clients[index%replicaCount].MoveLeader(ctx, memberIDs[(index+1)%replicaCount]); err == nil {
				hasMoved = true
				time.Sleep(transferInterval)
			}
		}
	})
}
