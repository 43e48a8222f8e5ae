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
	strace, err := exec.LookPath("strace")
	if err != nil {
		t.Skip("delaying fsync needs strace")
	}
	c, ctx := cluster.Start(t, cluster.Options{ReplicaCount: 1}), testutil.NewContext(t)
	stock := c.NewClient()
	grantLease(t, stock)
	tracer := cluster.StartProgram(t, "strace", strace, "-f", "-p", fmt.Sprint(c.Replicas[0].GetPID()),
		"-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=300ms")
	tracer.WaitForLog("attached")
	stopTracer := sync.OnceFunc(tracer.Kill)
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
