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

func TestInputIsDeferredOnlyWhileReadsAndWritesAreHeld(t *testing.T) {
	const busyCount, sparseCount = 2 * messagesPerLatency, 1
	for _, counts := range [][2]int{{busyCount, busyCount}, {busyCount, sparseCount}, {sparseCount, busyCount}} {
		reads, writes := newChannelFixture(t), newChannelFixture(t)
		reads.Writes = &writes.Channel
		for index, f := range []*channelFixture{reads, writes} {
			f.connectUpstream().stream.pacer = pacer{interval: 4 * time.Millisecond, dueTime: f.now}
			f.sendRequests([]Kind{KindRange, KindPut}[index], counts[index])
			f.advanceClock(0)
		}
		expected := reads.now + 1
		if counts[0] == counts[1] {
			expected = writes.current.pacer.dueTime
		}
		if actual := reads.getHoldEndTimeLocked(reads.now); actual != expected {
			t.Errorf("with %v unanswered reads and writes, input is deferred by %v, expected %v", counts, actual-reads.now, expected-reads.now)
		}
	}
}
