package peer

import (
	"context"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"quorate/internal/testutil"
)

func TestControlFrameOvertakesQueuedFrames(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, useTLS bool) {
		first, second := startPair(t, useTLS, func(first, second *testNode) {
			first.options.Timeout, second.options.Timeout = time.Hour, time.Hour
		})
		first.SendControl(2, []byte("first"))
		testutil.WaitUntil(t, "the first frame arrives", func() bool { return second.hasFrame("first") })

		released := make(chan struct{})
		defer close(released)
		first.SendInBackground(2, 1, false, func([]byte) [][]byte {
			<-released
			return nil
		})
		testutil.WaitUntil(t, "a control frame arrives", func() bool {
			first.SendControl(2, []byte("control"))
			return second.hasFrame("control")
		})
	})
}

func TestDamagedLengthClosesConnectionAtOnce(t *testing.T) {
	first, second := startPair(t, false, func(first, second *testNode) {
		first.options.Timeout, second.options.Timeout = time.Hour, time.Hour
	})
	sender, receiver := first.findActiveConnection(2), second.findActiveConnection(1)
	header := appendLengthChecksum(appendFrame(nil, kindPing))
	header[2] ^= 1
	testutil.RequireNoError(t, sender.socket.writeParts([][]byte{header}))
	testutil.WaitUntil(t, "the connection is closed", func() bool { return receiver.ctx.Err() != nil })
	if cause := context.Cause(receiver.ctx); !strings.Contains(cause.Error(), "frame length 65536") {
		t.Fatalf("connection ended with %v, expected a damaged length", cause)
	}
	first.waitForDelivery(t, second, "after")
}

func TestLossEstimator(t *testing.T) {
	for _, segmentsPerTick := range []uint32{40, 400, 4000} {
		random := rand.New(rand.NewPCG(1, 0))
		sentCount, lostCount := ^uint32(1000), ^uint32(10)
		estimator := lossEstimator{totalSentCount: sentCount, totalLostCount: lostCount}
		runTicks := func(tickCount int, lossRatio float64) (estimate float64) {
			for range tickCount {
				for range segmentsPerTick {
					if sentCount++; random.Float64() < lossRatio {
						lostCount++
					}
				}
				estimate = estimator.recordCounters(sentCount, lostCount)
			}
			return estimate
		}
		background := runTicks(50, 0.001)
		runTicks(1, 1)
		afterOutage, lossy, recovered := runTicks(8, 0), runTicks(15, 0.03), runTicks(50, 0)
		if background > 0.004 || afterOutage > 0.005 || lossy < 0.01 || lossy > 0.04 || recovered != 0 {
			t.Errorf("segmentsPerTick %d: estimates are %.4f at 0.1%% of loss, %.4f after an outage, %.4f at 3%% and %.4f afterwards",
				segmentsPerTick, background, afterOutage, lossy, recovered)
		}
	}
}
