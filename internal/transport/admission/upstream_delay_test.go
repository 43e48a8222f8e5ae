package admission

import (
	"testing"
	"time"
)

func TestOnlyStandingQueueCountsAsUpstreamDelay(t *testing.T) {
	const slowLatency = 2 * toleratedLatency
	var delay UpstreamDelay
	var now time.Duration
	for _, step := range []struct {
		name                        string
		responseCount               int
		interval, latency, expected time.Duration
	}{
		{"a sequential client of a slow upstream", 100, slowLatency, slowLatency, 0},
		{"a fast response", 1, time.Millisecond, time.Millisecond, 0},
		{"the burst after a failover", 1000, 100 * time.Microsecond, slowLatency, 0},
		{"a standing queue", 100, 10 * time.Millisecond, slowLatency, slowLatency - toleratedLatency},
		{"the end of the queue", 1, time.Millisecond, toleratedLatency, 0},
	} {
		for range step.responseCount {
			now += step.interval
			delay.RecordResponse(now, step.latency)
		}
		if actual := delay.GetDelay(now); actual != step.expected {
			t.Errorf("after %s the delay is %v, expected %v", step.name, actual, step.expected)
		}
		if actual := delay.GetDelay(now + 2*maxResponseGap); actual != 0 {
			t.Errorf("long after %s the delay is %v, expected 0", step.name, actual)
		}
	}
}
