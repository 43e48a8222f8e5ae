package batchrpc

import (
	"testing"
	"time"
)

func TestMessageRateFollowsLatency(t *testing.T) {
	for latency, expectedCount := range map[time.Duration]int{400 * time.Microsecond: 7629, 8 * time.Millisecond: 476, time.Second: 29} {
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
		if count < expectedCount || count > expectedCount+3 {
			t.Errorf("%d messages left in a second at latency %v, expected %d", count, latency, expectedCount)
		}
	}
}

func TestStreamsWithDifferentLatenciesSendTogether(t *testing.T) {
	for now := time.Hour; now < time.Hour+time.Second; now += 777 * time.Microsecond {
		slowTick := getNextTick(now, 9*time.Millisecond)
		if fastTick := getNextTick(slowTick-1, 1700*time.Microsecond); slowTick <= now || fastTick != slowTick {
			t.Fatalf("the slow stream sends at %v and the fast one at %v, expected equal times after %v", slowTick, fastTick, now)
		}
	}
}

func TestChannelReportsHoldOnlyWhileBusy(t *testing.T) {
	f := newChannelFixture(t)
	upstream := f.connectUpstream()
	upstream.stream.pacer = pacer{interval: 4 * time.Millisecond, dueTime: f.now}
	requireHold := func(state string, expected time.Duration) {
		t.Helper()
		if actual := f.GetHoldEndTime(f.now); actual != expected {
			t.Fatalf("the %s channel holds requests for %v, expected %v", state, actual-f.now, expected-f.now)
		}
	}
	f.sendRequests(KindRange, 1)
	f.advanceClock(0)
	requireHold("sparse", f.now+1)
	f.sendRequests(KindRange, 2*messagesPerLatency)
	f.advanceClock(0)
	requireHold("busy", upstream.stream.pacer.dueTime)
	upstream.answerRequests(f.flushQueue)
	requireHold("idle", f.now+1)
}
