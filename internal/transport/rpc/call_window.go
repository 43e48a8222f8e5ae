package rpc

import (
	"cmp"
	"slices"
	"strings"
	"sync/atomic"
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
	// Many light connections can fill a link too, so a server probes one of them per sampleInterval.
	sampleInterval = 50 * time.Millisecond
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
	// isTentative means that the limit follows the probes of other connections, and ends unless this one meets a queue too.
	isTentative bool
	// unacknowledgedCount is the number of SETTINGS frames in flight, without the preface.
	unacknowledgedCount int
	// dueTime is when the probe is overdue, or when the next one is sent. It is 0 while the window is closed or nothing is due.
	dueTime time.Duration
	// isClosed means that the last announced limit is 0.
	isClosed bool
	// isProbeOnly means that the client is never told a lower limit.
	isProbeOnly bool
	// callRate is a moving average of the calls per second, at countTime.
	callRate float64
	pacer    callPacer
	// The connection's mutex guards renewalStreamCount, isPauseRequested, and the writes of pacer.
	renewalStreamCount int
	isPauseRequested   bool
}

// usesCCore recognizes the gRPC library of Python, Ruby, PHP and C++. At a stream limit it fails calls, hangs or spins (journal/stream-limit-breaks-grpcio.md).
func usesCCore(headers *http2.HeaderList) bool {
	return slices.ContainsFunc(headers.Entries, func(entry http2.HeaderEntry) bool {
		return entry.Field.Name == "user-agent" && strings.Contains(entry.Field.Value, "grpc-c/")
	})
}

// countCall follows the headers of each call.
func (c *connection) countCall(flushQueue *FlushQueue) {
	w := &c.callWindow
	if w.callCount++; !c.socket.CarriesRenewals {
		return
	}
	if c.paceCall(flushQueue); w.callCount%minBusyCallCount != 0 {
		return
	}
	now := c.socket.GetPollTime()
	// Connections usually share their bottleneck, so one slow round trip makes all of them probe.
	isBusy := now-w.countTime <= maxBusyDuration || w.callCount >= maxUnprobedCallCount || isRecent(&c.server.slowProbeTime, now, minLimitDuration)
	w.callRate = w.callRate/(1+(now-w.countTime).Seconds()) + minBusyCallCount
	w.countTime = now
	if w.size == 0 && w.unacknowledgedCount == 0 && (w.probeTime == 0 || now-w.probeTime >= probeInterval) && (isBusy || c.server.takeSample(now)) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.sendWindowProbeLocked(flushQueue)
	}
}

// takeSample reports whether a probe of a light connection is due.
func (server *Server) takeSample(now time.Duration) bool {
	previous := server.sampleTime.Load()
	return now-time.Duration(previous) >= sampleInterval && server.sampleTime.CompareAndSwap(previous, int64(now))
}

func (c *connection) sendStreamLimitLocked(flushQueue *FlushQueue, streamCount int) {
	if c.callWindow.isClosed = streamCount == 0; c.callWindow.isProbeOnly {
		streamCount = c.server.maxStreamCount
	}
	c.callWindow.unacknowledgedCount++
	c.output.AppendSettings(0, h2.Setting{ID: h2.SettingMaxConcurrentStreams, Val: uint32(streamCount)})
	c.scheduleFlushLocked(flushQueue)
}

// sendWindowProbeLocked announces the window. It ends the limit if the client no longer fills it, or no longer renews.
func (c *connection) sendWindowProbeLocked(flushQueue *FlushQueue) {
	w := &c.callWindow
	streamLimit, timeout := c.server.maxStreamCount, maxRoundTripTime
	if w.size != 0 {
		otherCount, carriesRenewals := c.countOtherStreamsLocked(), w.renewalStreamCount > 0
		w.isFilled = w.pacer.rate == 0 && 2*(w.callCount+c.streams.Count-otherCount) >= w.size
		if carriesRenewals && (w.isFilled || c.socket.GetPollTime()-w.slowTime < minLimitDuration) {
			streamLimit, timeout = min(w.size+otherCount, streamLimit), 3*maxRoundTripTime
			if c.byteWindow.size != 0 || w.pacer.rate != 0 {
				timeout = maxRoundTripTime
			}
			// grpc-go passes a free stream to its oldest waiting call, which is about to expire. An increase of the limit makes all of them compete.
			c.sendStreamLimitLocked(flushQueue, streamLimit-1)
		} else {
			w.size, w.pacer, c.socket.CarriesRenewals = 0, callPacer{}, carriesRenewals
		}
	}
	c.sendStreamLimitLocked(flushQueue, streamLimit)
	w.callCount, w.probeTime = 0, c.socket.GetPollTime()
	w.dueTime = w.probeTime + w.baseRoundTripTime + timeout
	c.socket.ScheduleTimer(w.dueTime)
}

// startTentativeCallLimitLocked closes the window at once, because a later frame may wait for a retransmission.
// A connection without recent calls is included, because its calls may be stuck in the link.
func (c *connection) startTentativeCallLimitLocked(flushQueue *FlushQueue) {
	w, now := &c.callWindow, c.socket.GetPollTime()
	if w.renewalStreamCount > 0 && w.pacer.rate == 0 && !w.isClosed {
		if w.size == 0 {
			w.size, w.isTentative = minCallWindow, true
		}
		w.reduceCallRate(now, now)
		c.pauseCallsLocked(flushQueue)
	}
}

// countOtherStreamsLocked counts the streams that are no KV calls.
func (c *connection) countOtherStreamsLocked() (streamCount int) {
	for s := range c.streams.IterateStreams() {
		if s.refusalObserver == nil {
			streamCount++
		}
	}
	return streamCount
}

// handleWindowTimerLocked sends the next probe, or closes the window until the backlog has drained.
func (c *connection) handleWindowTimerLocked(flushQueue *FlushQueue) {
	if w := &c.callWindow; w.unacknowledgedCount == 0 {
		if !c.extendPauseLocked() {
			c.sendWindowProbeLocked(flushQueue)
		}
	} else {
		w.dueTime = 0
		c.server.slowProbeTime.Store(int64(c.socket.GetPollTime()))
		c.sendStreamLimitLocked(flushQueue, 0)
		if c.socket.GetUnreadBytes() == 0 {
			c.handleOverdueProbeLocked(flushQueue)
		}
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
	now, wasClosed, wasLimited := c.socket.GetPollTime(), w.isClosed, w.size != 0
	roundTripTime := now - w.probeTime
	w.recordRoundTrip(now, roundTripTime, flushQueue.GetInputDelay())
	// The wait for a saturated poller depends on its number of sockets more than on their calls.
	target := w.baseRoundTripTime + targetRoundTripTime + min(flushQueue.GetInputDelay(), 2*targetRoundTripTime)
	linkDelay := roundTripTime - w.baseRoundTripTime - flushQueue.GetInputDelay()
	hasLinkQueue := c.byteWindow.size != 0 && linkDelay >= minQueueingDelay
	switch {
	case roundTripTime > target:
		usedSize := cmp.Or(min(w.size, max(w.callCount, w.size/2)), w.callCount)
		w.size, w.slowTime = max(int(time.Duration(usedSize)*target/roundTripTime), minCallWindow), now
	case w.isTentative && !hasLinkQueue:
		w.size = 0
	case hasLinkQueue && w.size != 0 && isRecent(&c.server.slowProbeTime, now, minLimitDuration):
		// A link with a short queue drops packets before its delay reaches the target.
		w.slowTime = now
	case !w.isFilled && w.pacer.rate == 0:
	case roundTripTime < targetRoundTripTime/4:
		w.size *= 2
	default:
		w.size += (w.size + 3) / 4
	}
	c.recordLinkDelayLocked(linkDelay)
	c.adjustCallRateLocked(linkDelay, flushQueue.GetInputDelay())
	switch w.isTentative = false; {
	case w.size == 0 && !wasClosed && !wasLimited:
		w.dueTime = 0
	case wasClosed && w.pacer.rate != 0:
		w.dueTime = max(w.pacer.refillTime, now)
		w.slowTime = w.dueTime
		c.socket.ScheduleTimer(w.dueTime)
	case wasClosed && hasLinkQueue && roundTripTime > target:
		// Many connections fill a link even at minCallWindow, so the window stays closed for a time.
		w.dueTime = now + 2*min(roundTripTime, maxPauseDuration)
		w.slowTime = w.dueTime
		c.socket.ScheduleTimer(w.dueTime)
	case wasClosed || !wasLimited || w.size == 0:
		c.sendWindowProbeLocked(flushQueue)
	case w.pacer.rate != 0:
		w.dueTime = now + minLimitDuration
		c.socket.ScheduleTimer(w.dueTime)
	default:
		w.dueTime = now + probeInterval*2/3
		c.socket.ScheduleTimer(w.dueTime)
	}
}

// isRecent reports whether eventTime is set, and less than duration before now.
func isRecent(eventTime *atomic.Int64, now, duration time.Duration) bool {
	value := time.Duration(eventTime.Load())
	return value != 0 && now-value < duration
}
