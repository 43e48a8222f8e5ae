package proxysim

import (
	"fmt"
	"testing"
	"time"

	"quorate/internal/testutil"
)

// A seed can pass after any change of timing, so only the failure rate of thousands of seeds shows a fix.
// See journal/read-order.md.
func TestKnownIssueCallExceedsLatencyBoundUnderSeveralFaults(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	for _, seed := range []uint64{1734, 1819, 1985, 2162, 2410, 2515, 2536, 2954, 4100451, 4100854} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runSeed(t, seed) })
	}
}

// Nearly every seed has a late read. A worker has 48 separate calls at a time, and most of their round trips meet a retransmission.
func TestKnownIssueBurstOfLargeReadsWaitsForSlotsOnLossyPath(t *testing.T) {
	const burstDuration, burstInterval, readInterval = 600 * time.Millisecond, 1300 * time.Millisecond, 300 * time.Microsecond
	testutil.ExpectFailure(t)
	t.Parallel()
	for seed := range uint64(5) {
		w := newWorld(t, seed)
		for _, k := range w.listWorkers() {
			k.meanInterval = 60 * time.Millisecond
			k.largeValuePercent = 50
			k.runCalls()
		}
		w.advanceTime(2 * time.Second)
		w.hosts[0].lossPercent = 3
		for delay := time.Duration(0); delay < burstInterval+burstDuration; delay += readInterval {
			if delay%burstInterval < burstDuration {
				w.runAfter(delay, func() { w.hosts[0].workers[0].startRead(0) })
			}
		}
		w.advanceTime(10 * time.Second)
	}
}
