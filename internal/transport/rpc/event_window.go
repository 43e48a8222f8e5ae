package rpc

import (
	"time"

	"quorate/internal/platform/clock"
)

// Nothing overtakes the bytes in a socket. So while the link holds them up, watch events wait in their streams, where responses pass them.
// The socket keeps enough bytes to fill the link (journal/watch-events-delay-responses.md).
const (
	// The socket is sampled after unsampledEventBytes, at most once per sampleInterval.
	unsampledEventBytes = 8 << 10
	// It may hold the unsent bytes of maxUnsentDuration, at least as many as are in flight, and at least minUnsentBytes.
	maxUnsentDuration = 4 * sampleInterval
	minUnsentBytes    = 2 << 10
	// Beside a backlog of responses, events get the acknowledged bytes divided by eventShareDivisor.
	eventShareDivisor = 4
	// A link can be down for minutes, so the interval grows to the time without an acknowledgment divided by stallIntervalDivisor.
	stallIntervalDivisor = 8
)

// eventWindow bounds the output of a connection's Watch streams. The connection's mutex guards it.
type eventWindow struct {
	// dueTime is that of the next sample, or 0 without a limit.
	dueTime time.Duration
	// endTime is minLimitDuration after the credit was last used up, because a busy server can miss an interval.
	endTime time.Duration
	// sentBytes counts from sampleTime. With a limit, it stays within creditBytes.
	sentBytes, creditBytes   int
	sampleTime, progressTime time.Duration
	acknowledgedBytes        uint64
}

func (s *stream) getStreamWindowLocked() int {
	if s.carriesEvents && s.connection.eventHold.isActive() {
		return 0
	}
	if w := &s.connection.eventWindow; s.carriesEvents && w.dueTime != 0 {
		return min(s.sendWindowBytes, w.creditBytes-w.sentBytes)
	}
	return s.sendWindowBytes
}

func (c *connection) countEventBytesLocked(byteCount int) {
	w := &c.eventWindow
	if w.sentBytes += byteCount; w.dueTime != 0 || w.sentBytes < unsampledEventBytes || c.isClosed {
		return
	}
	w.sentBytes, w.creditBytes = 0, 0
	if now := clock.ReadMonotonic(); now-w.sampleTime >= sampleInterval {
		if _, isExceeded := c.renewEventCreditLocked(now); isExceeded {
			w.dueTime, w.endTime = now+sampleInterval, now+minLimitDuration
			c.notifyPollerLocked()
		}
	}
}

// renewEventCreditLocked reports whether the client has stopped reading, and otherwise whether the socket holds too many unsent bytes.
func (c *connection) renewEventCreditLocked(now time.Duration) (isClientBusy, isExceeded bool) {
	w, output := &c.eventWindow, c.socket.ReadOutputState()
	deliveredBytes := int(output.AcknowledgedBytes - w.acknowledgedBytes)
	if deliveredBytes > 0 {
		w.progressTime = now
	}
	bytesPerSecond := float64(deliveredBytes) / max(now-w.sampleTime, sampleInterval).Seconds()
	unsentBytes := output.UnsentBytes + c.unsentBytes + c.output.GetLength()
	freeBytes := max(int(bytesPerSecond*maxUnsentDuration.Seconds()), output.QueuedBytes-output.UnsentBytes, minUnsentBytes) - unsentBytes
	// An unused share accumulates, because a stream is not writable in every interval.
	shareBytes := min(max(w.creditBytes-w.sentBytes, 0), maxPartBytes) + deliveredBytes/eventShareDivisor
	w.sentBytes, w.creditBytes = 0, max(freeBytes, shareBytes)
	w.sampleTime, w.acknowledgedBytes = now, output.AcknowledgedBytes
	return output.IsReceiverFull, freeBytes < 0 && output.UnsentBytes > 0 && !output.IsReceiverFull
}

// handleEventWindowTimerLocked ends the limit once the events no longer use their credit. The caller flushes the output.
func (c *connection) handleEventWindowTimerLocked(now time.Duration) {
	w := &c.eventWindow
	if w.dueTime == 0 || now < w.dueTime {
		return
	}
	if w.sentBytes >= w.creditBytes {
		w.endTime = now + minLimitDuration
	}
	if isClientBusy, _ := c.renewEventCreditLocked(now); now >= w.endTime || isClientBusy {
		w.dueTime = 0
	} else {
		w.dueTime = now + min(max((now-w.progressTime)/stallIntervalDivisor, sampleInterval), maxPauseDuration)
	}
	for s := range c.streams.IterateStreams() {
		c.enqueueBlockedStreamLocked(s)
	}
}
