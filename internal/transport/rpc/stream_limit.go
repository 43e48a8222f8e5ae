package rpc

import (
	"time"

	h2 "golang.org/x/net/http2"
)

// Receiving and decrypting a call costs a sixth of answering it, so refusals cannot keep up with every overload. A connection whose delay
// still grows is told a lower stream limit. Its excess calls then wait or fail in the client, and not ahead of its open streams' messages.
const (
	minThrottlingDelay = 1500 * time.Millisecond
	// The limit is the number of open calls that cannot be refused, plus an allowance.
	initialCallAllowance, minCallAllowance = 128, 8
	// The allowance doubles after each allowanceInterval without a refusal.
	allowanceInterval = time.Second
)

// throttlingState belongs to a server's poller.
type throttlingState struct {
	// callAllowance is 0 while the server's own limit applies.
	callAllowance int
	// reductionTime is when callAllowance was last lowered. increaseTime is when it is next raised.
	reductionTime, increaseTime time.Duration
}

// throttleCallsLocked follows refusals. It lowers the limit at most once for the calls that were sent before that.
func (c *connection) throttleCallsLocked(batch *Batch) {
	now, delay := c.socket.GetPollTime(), c.socket.GetInputDelay()
	if c.increaseTime = now + allowanceInterval; delay < minThrottlingDelay || now-delay < c.reductionTime {
		return
	}
	allowance := initialCallAllowance
	if c.callAllowance != 0 {
		allowance = min(max(c.callAllowance/2, minCallAllowance), allowance)
	}
	c.reductionTime = now
	c.setCallAllowanceLocked(batch, allowance)
	c.socket.ScheduleTimer(c.increaseTime)
}

func (c *connection) relaxThrottlingLocked(batch *Batch, now time.Duration) {
	if c.callAllowance != 0 && now >= c.increaseTime {
		c.increaseTime = now + allowanceInterval
		c.setCallAllowanceLocked(batch, 2*c.callAllowance)
	}
}

func (c *connection) setCallAllowanceLocked(batch *Batch, allowance int) {
	limit := allowance
	for s := range c.streams.IterateStreams() {
		if s.refusalObserver == nil {
			limit++
		}
	}
	if c.callAllowance = allowance; limit >= c.server.maxStreamCount {
		c.callAllowance, limit = 0, c.server.maxStreamCount
	}
	c.output.AppendSettings(0, h2.Setting{ID: h2.SettingMaxConcurrentStreams, Val: uint32(limit)})
	c.scheduleFlushLocked(batch)
}
