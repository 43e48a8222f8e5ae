package proxy

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestTransferWindowGrowsWhileTransfersWaitForClients(t *testing.T) {
	const transferCount = 3200
	for _, transferTime := range []time.Duration{windowGrowthInterval / 2, maxTransferSlotTime} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			window := newTransferWindow(transferCount/transferRoundCount, func() time.Duration { return time.Since(startTime) })
			var transfers sync.WaitGroup
			for range transferCount {
				window.acquireSlot()
				transfers.Go(func() {
					time.Sleep(transferTime)
					window.releaseSlot()
				})
			}
			transfers.Wait()
			minDuration := transferRoundCount * transferTime
			maxDuration := minDuration + 8*windowGrowthInterval
			if duration := time.Since(startTime); duration < minDuration || duration > maxDuration {
				t.Errorf("transfers of %v took %v, expected %v to %v", transferTime, duration, minDuration, maxDuration)
			}
		})
	}
}

func TestTransferWindowDoesNotGrowAtLateTimer(t *testing.T) {
	window := newTransferWindow(100, func() time.Duration { return 0 })
	for range 10 {
		window.handleTimer(window.growthTime + windowGrowthInterval)
	}
	if freeCount := cap(window.slots) - len(window.slots); freeCount != minTransferSlotCount {
		t.Errorf("%d slots are free, expected %d", freeCount, minTransferSlotCount)
	}
}
