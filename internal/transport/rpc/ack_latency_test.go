package rpc

import (
	"testing"
	"time"
)

func TestAckLatencyNeedsConsecutiveAcks(t *testing.T) {
	const prompt, late = maxAckLatency, time.Second
	for _, test := range []struct {
		latencies    []time.Duration
		idleDuration time.Duration
		isSlow       bool
	}{
		{latencies: []time.Duration{time.Minute, prompt}},
		{latencies: []time.Duration{late, prompt, late}},
		{latencies: []time.Duration{late, late}, isSlow: true},
		{latencies: []time.Duration{late, late, prompt, time.Minute, prompt}, isSlow: true},
		{latencies: []time.Duration{late, late, prompt, prompt}},
		{latencies: []time.Duration{prompt, late, late}, idleDuration: slowVerdictLifetime + 2*late},
		{latencies: []time.Duration{late, late}, idleDuration: time.Hour, isSlow: true},
	} {
		var latency ackLatency
		for _, duration := range test.latencies {
			latency.recordAck(latency.pingTime + duration)
			latency.pingTime += duration
		}
		if isSlow := latency.isSlow(latency.pingTime + test.idleDuration); isSlow != test.isSlow {
			t.Errorf("isSlow is %t at %v after the latencies %v, expected %t", isSlow, test.idleDuration, test.latencies, test.isSlow)
		}
	}
}
