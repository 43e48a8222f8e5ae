package clients

import (
	"fmt"
	"os/exec"
	"sync"
	"testing"
	"time"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// The applied log time trails that of the leader while the disk is slow.
func TestRemainingTTLIsNotOverstatedOnSlowDisk(t *testing.T) {
	t.Parallel()
	c, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}), testutil.NewContext(t)
	stock := c.NewClient()
	grantLease(t, stock)
	stopTracer := delayReplicaFsync(t, c, "300ms")
	leaseID := testutil.RequireResult(stock.Grant(ctx, 5))(t).ID
	var reportedExpiry time.Time
	for ttl := int64(0); ttl >= 0; time.Sleep(10 * time.Millisecond) {
		sendTime := time.Now()
		if ttl = testutil.RequireResult(stock.TimeToLive(ctx, leaseID))(t).TTL; ttl < 4 {
			stopTracer()
		} else {
			reportedExpiry = sendTime.Add(time.Duration(ttl) * time.Second)
		}
	}
	// A healthy leader advances the log time every 100 ms.
	if excess := time.Until(reportedExpiry); excess > 100*time.Millisecond {
		t.Fatalf("the lease expired %v before the end of its reported TTL", excess)
	}
}

func delayReplicaFsync(t *testing.T, c *cluster.Cluster, delay string) (stopTracer func()) {
	strace, err := exec.LookPath("strace")
	if err != nil {
		t.Skip("delaying fsync needs strace")
	}
	tracer := cluster.StartProgram(t, "strace", strace, "-f", "-p", fmt.Sprint(c.Replicas[0].GetPID()),
		"-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter="+delay)
	tracer.WaitForLog("attached")
	return sync.OnceFunc(tracer.Kill)
}
