package replica

import (
	"testing"
	"time"
)

func TestLargeWindowFollowsBandwidth(t *testing.T) {
	const commandBytes, commandCount = 128 << 10, 2000
	var window largeWindow
	for _, phase := range []struct {
		bytesPerSecond, minInflightBytes int
	}{{1 << 30, maxLargeWindowBytes}, {50 << 20, minLargeWindowBytes}, {1 << 30, maxLargeWindowBytes}} {
		var now time.Duration
		var proposalTimes []time.Duration
		window.inflightBytes = 0
		for index := range commandCount {
			for ; !window.isFull(); window.inflightBytes += commandBytes {
				proposalTimes = append(proposalTimes, now)
			}
			now += commandBytes * time.Second / time.Duration(phase.bytesPerSecond)
			latency := now - proposalTimes[0]
			if index > commandCount/2 && (latency > 2*targetCommitLatency || window.inflightBytes < phase.minInflightBytes) {
				t.Fatalf("%+v: latency is %v with %d bytes in flight, expected at most %v", phase, latency, window.inflightBytes, 2*targetCommitLatency)
			}
			window.recordCommit(commandBytes, latency)
			proposalTimes, window.inflightBytes = proposalTimes[1:], window.inflightBytes-commandBytes
		}
	}
}

func TestClosedLargeWindowReopensAtMinimumSize(t *testing.T) {
	window := largeWindow{growthBytes: maxLargeWindowBytes - minLargeWindowBytes}
	if window.setClosed(true); !window.isFull() {
		t.Fatal("a closed window admits a command, expected none")
	}
	if window.setClosed(false); window != (largeWindow{}) || window.isFull() {
		t.Fatalf("the reopened window is %+v, expected an open one of the minimum size", window)
	}
}
