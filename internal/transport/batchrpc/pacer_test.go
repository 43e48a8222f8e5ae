package batchrpc

import (
	"testing"
	"time"
)

func TestMessageRateFollowsLatency(t *testing.T) {
	for latency, expectedCount := range map[time.Duration]int{400 * time.Microsecond: 10_000, 8 * time.Millisecond: 500, time.Second: 25} {
		var p pacer
		now := time.Hour
		for range 100 {
			p.recordMessage(now, 0)
			now += latency
			p.finishSample(now)
		}
		count := 0
		for endTime := now + time.Second; now < endTime; now += 10 * time.Microsecond {
			if now >= p.dueTime {
				p.recordMessage(now, 0)
				count++
			}
		}
		if count < expectedCount || count > expectedCount+2 {
			t.Errorf("%d messages left in a second at latency %v, expected %d", count, latency, expectedCount)
		}
	}
}
