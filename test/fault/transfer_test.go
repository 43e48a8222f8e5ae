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
	const transferCount, transferInterval = 120, 50 * time.Millisecond
	runScenario(t, func(h *harness) {
		var clients []*clientv3.Client
		var memberIDs []uint64
		for _, replica := range h.Replicas {
			client := replica.NewClient()
			status, err := client.Status(newTimeoutContext(h.t), replica.ClientAddress)
			testutil.RequireNoError(h.t, err)
			clients, memberIDs = append(clients, client), append(memberIDs, status.Header.MemberId)
		}
		ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
		defer cancel()
		for index, actualCount := 0, 0; actualCount < transferCount; index++ {
			testutil.RequireNoError(h.t, ctx.Err())
			// Only the leader accepts the call.
			if _, err := clients[index%replicaCount].MoveLeader(ctx, memberIDs[(index+1)%replicaCount]); err == nil {
				actualCount++
				time.Sleep(transferInterval)
			}
		}
	})
}
