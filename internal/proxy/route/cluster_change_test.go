package route

import (
	"testing"
	"time"

	"quorate/internal/transport/batchrpc"
)

func TestHostFollowsOneOfTwoRacksOnlyIfThatRackHasLeftItsCluster(t *testing.T) {
	w := newWorld(t, 2, 1, "")
	rack := &w.servers[0].status
	// A status without a tier marks the other address as gone, as a refused connection does.
	rack.Tier, rack.Header.ClusterID, w.servers[1].status = batchrpc.ReplicaTier+1, 2, batchrpc.Status{}
	if w.runFor(time.Minute); w.proxies[0].ClusterID != 1 {
		t.Fatal("the host has followed a rack that was started with another cluster")
	}
	rack.FormerClusterID = 1
	if w.runFor(time.Minute); w.proxies[0].ClusterID != 2 {
		t.Fatal("the host has not followed a rack that moved from its cluster")
	}
}
