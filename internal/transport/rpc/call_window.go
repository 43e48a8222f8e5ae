package rpc

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"quorate/internal/platform/clock"
	"quorate/internal/transport/http2"

	h2 "golang.org/x/net/http2"
)

// A renewal waits behind its connection's other calls: in the client, in the network and in this process. Refusals shorten only the last of these queues.
// So a server times the acknowledgment of SETTINGS, which passes all of them, and bounds the calls of a slow connection with the stream limit (journal/direct-clients.md).
const (
	// A connection without a limit is probed once per probeInterval, while it makes minBusyCallCount calls within maxBusyDuration, and otherwise after maxUnprobedCallCount.
	minBusyCallCount, maxUnprobedCallCount = 4, 64
	maxBusyDuration                        = 200 * time.Millisecond
	probeInterval                          = 300 * time.Millisecond
	// Above targetRoundTripTime the window shrinks to the calls that arrive in that time.
	targetRoundTripTime = 300 * time.Millisecond
	// The window is closed while a probe is overdue. Calls that expire just after they are sent would pass any other.
	maxRoundTripTime = 400 * time.Millisecond
	// maxBaseRoundTripTime covers a satellite link. A connection that opens during an overload measures a queue instead.
	maxBaseRoundTripTime = 600 * time.Millisecond
	// minCallWindow keeps one slow call from blocking a connection.
	minCallWindow = 2
	// A limit outlasts the last slow round trip by minLimitDuration.
	minLimitDuration = 2 * time.Second
)

// callWindow bounds the KV calls of a connection that has a LeaseKeepAlive stream. The server does not enforce it. Only the poller uses it.
type callWindow struct {
	// size is 0 without a limit.
	size int
	// callCount is the number of calls since probeTime. It was last a multiple of minBusyCallCount at countTime.
	callCount            int
	probeTime, countTime time.Duration
	// baseRoundTripTime is the least since the preface, or since the path became slower. All limits count from it.
	prefaceTime, baseRoundTripTime time.Duration
	raisedDelay                    raisedDelay
	// slowTime is the end of the last slow round trip.
	slowTime time.Duration
	isFilled bool
	// unacknowledgedCount is the number of SETTINGS frames in flight, without the preface.
	unacknowledgedCount int
	// dueTime is when the probe is overdue, or when the next one is sent. It is 0 while the window is closed or nothing is due.
	dueTime time.Duration
	// isProbeOnly means that the client is never told a lower limit.
	isProbeOnly bool
	isClosed    bool
	// holdsResponses keeps the responses of KV calls until the client has acknowledged the first closure. It sends
	// calls without a limit until then, and their responses would lengthen the queue in which renewals wait.
	// Unlike the other fields, the writers read it, under the connection's mutex.
	holdsResponses bool
	pacer          callPacer
	meanRate       meanRate
}

// usesCCore recognizes the gRPC library of Python, Ruby, PHP and C++. At a stream limit it fails calls, hangs or spins (journal/stream-limit-breaks-grpcio.md).
func usesCCore(headers *http2.HeaderList) bool {
	return slices.ContainsFunc(headers.Entries, func(entry http2.HeaderEntry) bool {
		return entry.Field.Kind == http2.HeaderUserAgent && strings.Contains(entry.Field.Value, "grpc-c/")
	})
}

// countCall follows the headers of each call.
func (c *connection) countCall(flushQueue *FlushQueue) {
	w := &c.callWindow
	w.meanRate.countCall(c.socket.GetPollTime())
	if w.callCount++; w.pacer.rate != 0 && w.callCount >= w.size {
		c.mutex.Lock()
		c.endPacedRoundLocked(flushQueue)
		c.mutex.Unlock()
	}
	if w.callCount%minBusyCallCount != 0 || !c.socket.CarriesRenewals {
		return
	}
	now := c.socket.GetPollTime()
	// Connections usually share their bottleneck, so one slow round trip makes all of them probe.
	isBusy := now-w.countTime <= maxBusyDuration || w.callCount >= maxUnprobedCallCount || c.server.slowProbeTime.isAfter(now-minLimitDuration)
	w.countTime = now
	if isBusy && c.isWindowProbeDue() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.sendWindowProbeLocked(flushQueue)
	}
}

func (c *connection) isWindowProbeDue() bool {
	w := &c.callWindow
	return c.socket.CarriesRenewals && w.size == 0 && w.unacknowledgedCount == 0 && (w.probeTime == 0 || c.socket.GetPollTime()-w.probeTime >= probeInterval)
}

func (c *connection) sendStreamLimitLocked(flushQueue *FlushQueue, streamCount int) {
	if c.callWindow.unacknowledgedCount++; c.callWindow.isProbeOnly {
		streamCount = c.server.maxStreamCount
	}
	c.output.AppendSettings(0, h2.Setting{ID: h2.SettingMaxConcurrentStreams, Val: uint32(streamCount)})
	c.scheduleFlushLocked(flushQueue)
}

// sendWindowProbeLocked announces the window. It ends the limit if the client no longer fills it, or no longer renews.
func (c *connection) sendWindowProbeLocked(flushQueue *FlushQueue) {
	w := &c.callWindow
	streamLimit, timeout := c.server.maxStreamCount, maxRoundTripTime
	if w.size != 0 {
		otherCount, carriesRenewals := c.countOtherStreamsLocked()
		w.isFilled = w.pacer.rate == 0 && 2*(w.callCount+c.streams.Count-otherCount) >= w.size
		if carriesRenewals && (w.isFilled || c.socket.GetPollTime()-w.slowTime < minLimitDuration) {
			streamLimit, timeout = min(w.size+otherCount, streamLimit), 3*maxRoundTripTime
			// grpc-go passes a free stream to its oldest waiting call, which is about to expire. An increase of the limit makes all of them compete.
			c.sendStreamLimitLocked(flushQueue, streamLimit-1)
		} else {
			w.size, w.pacer.rate, c.socket.CarriesRenewals = 0, 0, carriesRenewals
		}
	}
	c.sendStreamLimitLocked(flushQueue, streamLimit)
	w.callCount, w.probeTime = 0, c.socket.GetPollTime()
	w.isClosed, w.pacer.openTime = false, w.probeTime
	w.dueTime = w.probeTime + w.baseRoundTripTime + timeout
	c.socket.ScheduleTimer(w.dueTime)
}

// countOtherStreamsLocked counts the streams that are no KV calls.
func (c *connection) countOtherStreamsLocked() (streamCount int, carriesRenewals bool) {
	for s := range c.streams.IterateStreams() {
		if s.refusalObserver == nil {
			streamCount, carriesRenewals = streamCount+1, carriesRenewals || s.carriesRenewals
		}
	}
	return streamCount, carriesRenewals
}

// handleWindowTimerLocked sends the next probe, or closes the window until the backlog has drained.
func (c *connection) handleWindowTimerLocked(flushQueue *FlushQueue) {
	if w := &c.callWindow; w.unacknowledgedCount == 0 {
		if !c.extendPause() {
			c.sendWindowProbeLocked(flushQueue)
		}
	} else {
		c.server.slowProbeTime.recordEvent(c.socket.GetPollTime())
		// With unread input, the ACK may be waiting for this process, and not for the link.
		if w.size == 0 && !w.isProbeOnly && !c.socket.HasUnreadInput() {
			w.holdsResponses = true
		}
		c.closeCallWindowLocked(flushQueue)
		c.sampleLinkLocked(flushQueue)
		c.reportCallProbeLocked(1)
		if now := c.socket.GetPollTime(); w.pacer.rate != 0 && w.pacer.openTime == 0 && now-w.probeTime < maxPacingPause {
			// The backlog that precedes the pacing counts for as long as it drains.
			w.dueTime = now + maxRoundTripTime
		}
	}
}

func (c *connection) closeCallWindowLocked(flushQueue *FlushQueue) {
	w := &c.callWindow
	if w.dueTime = 0; !w.isClosed {
		w.isClosed = true
		c.sendStreamLimitLocked(flushQueue, 0)
	}
}

func (c *connection) handleSettingsAckLocked(flushQueue *FlushQueue) {
	w := &c.callWindow
	if w.prefaceTime != 0 {
		w.prefaceTime, w.baseRoundTripTime = 0, min(clock.ReadMonotonic()-w.prefaceTime, maxBaseRoundTripTime)
		return
	}
	if c.byteWindow.unacknowledgedCount > 0 {
		c.byteWindow.unacknowledgedCount--
		return
	}
	if w.unacknowledgedCount == 0 {
		return
	}
	if w.unacknowledgedCount--; w.unacknowledgedCount > 0 {
		return
	}
	if w.holdsResponses {
		w.holdsResponses = false
		c.scheduleFlushLocked(flushQueue)
	}
	now, wasClosed, wasLimited := c.socket.GetPollTime(), w.isClosed, w.size != 0
	// The wait for a saturated poller depends on its number of sockets more than on their calls.
	target := w.baseRoundTripTime + targetRoundTripTime + min(flushQueue.GetInputDelay(), 2*targetRoundTripTime)
	roundTripTime := now - w.probeTime
	w.recordRoundTrip(now, roundTripTime, flushQueue.GetInputDelay())
	if roundTripTime <= target {
		c.reportCallProbeLocked(0)
	}
	if w.pacer.rate != 0 {
		c.handlePacedAckLocked(flushQueue, roundTripTime-flushQueue.GetInputDelay())
		return
	}
	switch {
	case roundTripTime > target:
		usedSize := cmp.Or(min(w.size, max(w.callCount, w.size/2)), w.callCount)
		w.size, w.slowTime = max(int(time.Duration(usedSize)*target/roundTripTime), minCallWindow), now
	case !w.isFilled:
	case roundTripTime < targetRoundTripTime/4:
		w.size *= 2
	default:
		w.size += (w.size + 3) / 4
	}
	switch {
	case w.size == 0 && !wasClosed:
		w.dueTime = 0
	case wasClosed || !wasLimited:
		c.sendWindowProbeLocked(flushQueue)
	default:
		w.dueTime = now + probeInterval*2/3
		c.socket.ScheduleTimer(w.dueTime)
	}
}
