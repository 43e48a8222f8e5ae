package raft

import "time"

const (
	// sendsPerRoundTrip bounds the packets between a leader and a follower, which on a real network cost more than their bytes.
	sendsPerRoundTrip = 4
	// sendBurstCount lets the messages of a single request pass without a delay.
	sendBurstCount = 4
	// A shorter interval than minSendInterval is not worth a timer, and a longer one than maxSendInterval saves few packets.
	minSendInterval, maxSendInterval = 250 * time.Microsecond, 2 * time.Millisecond
)

// sendPacer is a token bucket for the flushes that send to one peer.
type sendPacer struct {
	roundTripTime time.Duration
	// refillTime is when the bucket is full again.
	refillTime time.Duration
}

// recordRoundTrip follows a lower sample at once and a higher one slowly, so that a pause does not slow the link.
func (p *sendPacer) recordRoundTrip(sample time.Duration) {
	if p.roundTripTime != 0 {
		sample = min(sample, p.roundTripTime+p.roundTripTime/16+time.Microsecond)
	}
	p.roundTripTime = max(sample, 1)
}

func (p *sendPacer) getInterval() time.Duration {
	if interval := p.roundTripTime / sendsPerRoundTrip; interval >= minSendInterval {
		return min(interval, maxSendInterval)
	}
	return 0
}

func (p *sendPacer) getSendTime() time.Duration { return p.refillTime - sendBurstCount*p.getInterval() }

func (p *sendPacer) recordSend(now time.Duration) {
	p.refillTime = max(p.refillTime, now) + p.getInterval()
}

// deferUntil reports whether sendTime is in the future, and then asks the driver for a Flush at that time.
func (n *Node) deferUntil(sendTime time.Duration) bool {
	if sendTime <= n.now.Boot {
		return false
	}
	if n.flushTime <= n.now.Boot || sendTime < n.flushTime {
		n.flushTime = sendTime
	}
	return true
}

// GetFlushDelay returns the time after which the driver should take another step even without an input, or zero if no message may be waiting.
func (n *Node) GetFlushDelay() time.Duration { return max(n.flushTime-n.now.Boot, 0) }
