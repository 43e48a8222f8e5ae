package upgrade

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/prometheus/procfs"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestFirstStartAfterUpgradeStaysWithinSmallestMemoryLimit(t *testing.T) {
	runForEachRelease(t, releases[2:], checkFirstStartMemory)
}

func checkFirstStartMemory(t *testing.T, earlier release) {
	const limitMiB, keyCount = 128, 120
	value := make([]byte, 100_000)
	rand.Read(value)
	// The peak depends on how full the last WAL segment is. One holds about 330 of these puts.
	for putCount := 900; putCount < 1230; putCount += 80 {
		c := earlier.startCluster(t, cluster.Options{ReplicaCount: 1, Flags: []string{fmt.Sprintf("--memory-limit=%dMiB", limitMiB)}})
		replica, client := c.Replicas[0], c.NewClient()
		for index := range putCount {
			testutil.RequireResult(client.Put(t.Context(), fmt.Sprint(index%keyCount), string(value)))(t)
		}
		replica.Kill()
		replica.CommandPrefix = nil
		c.StartAll()
		testutil.RequireResult(client.Get(t.Context(), "0"))(t)
		process := testutil.RequireResult(procfs.NewProc(replica.GetPID()))(t)
		if peakMiB := testutil.RequireResult(process.NewStatus())(t).VmHWM >> 20; peakMiB > limitMiB {
			t.Errorf("after %d puts, the peak resident size is %d MiB, expected at most the limit of %d MiB", putCount, peakMiB, limitMiB)
		}
		replica.Kill()
	}
}
