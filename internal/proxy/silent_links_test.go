package proxy

import (
	"testing"
	"time"

	"quorate/internal/transport/reactor"
)

func TestOnlyUnexplainedSilenceCounts(t *testing.T) {
	t.Parallel()
	const checkCount = 10
	for name, test := range map[string]struct {
		increment        reactor.TCPProgress
		expectedDuration time.Duration
	}{
		"silence":               {reactor.TCPProgress{}, checkCount * maxSilencePerCheck},
		"slow response":         {reactor.TCPProgress{ReceivedBytes: 1}, 0},
		"large request":         {reactor.TCPProgress{AcknowledgedBytes: minForwardedBytesPerSecond}, checkCount*maxSilencePerCheck - pingIntervalBytes*time.Second/minForwardedBytesPerSecond},
		"unacknowledged output": {reactor.TCPProgress{HasUnacknowledgedOutput: true}, 0},
	} {
		monitor, progress, silence := linkMonitor{isProbing: true}, test.increment, time.Duration(0)
		for range checkCount {
			silence = monitor.recordProgress(progress, 2*maxSilencePerCheck)
			progress.ReceivedBytes += test.increment.ReceivedBytes
			progress.AcknowledgedBytes += test.increment.AcknowledgedBytes
		}
		if silence != test.expectedDuration {
			t.Errorf("%s: the silence is %v, expected %v", name, silence, test.expectedDuration)
		}
	}
}
