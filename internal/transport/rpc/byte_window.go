package rpc

import (
	"slices"
	"time"

	h2 "golang.org/x/net/http2"

	"quorate/internal/platform/clock"
)

// On a full link, a renewal or its response waits behind the messages in its sender's socket buffer, where nothing can overtake them.
// So a slow connection transfers them in rounds, each of which ends with the ACK of a PING (journal/direct-clients-on-full-link.md).
const (
	byteWindowPayload = "quorate\x02"
	// A connection without a limit is probed after unprobedBytes, at most once per probeInterval.
	unprobedBytes = 16 << 10
	// A request of up to smallMessageBytes needs no credit. The callWindow bounds their number.
	smallMessageBytes = 1 << 10
	// A limit starts at initialByteWindow. It ends above maxByteWindow, or byteLimitDuration after the last round that met a queue.
	minByteWindow, initialByteWindow, maxByteWindow = 1 << 10, 2 << 10, 1 << 20
	byteLimitDuration                               = 10 * time.Second
	// A slow round is followed by a pause of its delay, up to maxPauseDuration, because many connections fill a link even at minByteWindow.
	maxPauseDuration = time.Second
	// Without a congestion a delay may belong to the path, so a round may exceed the base by maxRoundDelay.
	maxRoundDelay = time.Second
	// A round trip that exceeds the base by less than minQueueingDelay has met no queue.
	minQueueingDelay = 40 * time.Millisecond
)

// byteWindow bounds the message bytes in flight on a connection that has had a LeaseKeepAlive stream. The connection's mutex guards it.
type byteWindow struct {
	isEnabled bool
	// size is the credit of a round in each direction, or 0 without a limit. Only the poller writes it and isEnabled.
	size int
	// sentBytes and grantedBytes are the used credit. Without a limit, sentBytes counts both directions toward unprobedBytes.
	sentBytes, grantedBytes int
	probeTime               time.Duration
	isProbing               bool
	probe                   probeState
	// minDelay is the least since a congestion was reported. The limits have not reduced it, so it belongs to the path.
	minDelay time.Duration
	// unreportedCallCount and unreportedBytes are not yet part of an offeredLoad.
	unreportedCallCount, unreportedBytes int
	// isClientBusy means that the probe is overdue although the link is not slow.
	isClientBusy bool
	// The probe is overdue at overdueTime, the next round starts at resumeTime, and the limit ends at endTime. Each may be 0 for never.
	overdueTime, resumeTime, endTime time.Duration
	// waitingStreamIDs lists the unary calls whose request may need credit. It may name ended streams. Only the poller uses it.
	waitingStreamIDs []uint32
	// unacknowledgedCount is the number of its SETTINGS frames in flight.
	unacknowledgedCount int
}

func (w *byteWindow) getWakeTime(latestTime time.Duration) time.Duration {
	for _, dueTime := range [...]time.Duration{w.overdueTime, w.resumeTime, w.endTime} {
		if dueTime != 0 {
			latestTime = min(latestTime, dueTime)
		}
	}
	return latestTime
}

func (c *connection) enableByteWindowLocked() {
	if !c.byteWindow.isEnabled {
		c.byteWindow.isEnabled, c.linkState.hostLink = true, c.server.joinLinks(c.remoteAddress)
	}
}

// getSendableBytesLocked returns how many bytes of s flow control and the two windows allow. It may be negative.
func (s *stream) getSendableBytesLocked() int {
	c := s.connection
	byteCount := min(s.getStreamWindowLocked(), c.sendWindowBytes)
	if c.callWindow.holdsResponses && s.refusalObserver != nil {
		return 0
	}
	if w := &c.byteWindow; w.size != 0 && !s.carriesRenewals {
		return min(byteCount, w.size-w.sentBytes)
	}
	return byteCount
}

// countBytesLocked follows the DATA frames of byteCount bytes. The caller flushes the output.
func (s *stream) countBytesLocked(byteCount int) {
	c, w := s.connection, &s.connection.byteWindow
	if s.carriesEvents {
		c.countEventBytesLocked(byteCount)
	}
	if !w.isEnabled || s.carriesRenewals {
		return
	}
	if w.unreportedBytes += byteCount; w.unreportedBytes >= unprobedBytes {
		c.reportLoadLocked(clock.ReadMonotonic())
	}
	if w.sentBytes += byteCount; w.size != 0 && w.sentBytes >= w.size {
		c.sendByteProbeLocked()
	} else if w.size == 0 && w.sentBytes >= unprobedBytes {
		if w.sentBytes = 0; w.probeTime == 0 || clock.ReadMonotonic()-w.probeTime >= probeInterval {
			c.sendByteProbeLocked()
		}
	}
}

// countRequestBytes follows the prefix of a message of totalBytes.
func (s *stream) countRequestBytes(flushQueue *FlushQueue, totalBytes int) {
	if c := s.connection; c.byteWindow.isEnabled && c.byteWindow.size == 0 && totalBytes > smallMessageBytes {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		s.countBytesLocked(totalBytes)
		c.scheduleFlushLocked(flushQueue)
	}
}

func (c *connection) sendByteProbeLocked() {
	w := &c.byteWindow
	if w.isProbing || w.resumeTime != 0 {
		return
	}
	c.output.AppendPing(0, byteWindowPayload)
	w.isProbing, w.probeTime = true, clock.ReadMonotonic()
	w.overdueTime = w.probeTime + c.callWindow.baseRoundTripTime + targetRoundTripTime
	if w.probe = (probeState{}); w.size == 0 {
		w.probe = probeState{followsBacklog: true, startBytes: c.readTransferredBytesLocked(), outOfOrderCount: c.linkState.counts.OutOfOrderCount}
	}
	c.notifyPollerLocked()
}

// getWindowReduction returns by how much the receive window that the client knows is below each stream's receiveWindowBytes.
// The server does not enforce the reduction, because the client may have sent more before it learned of it.
func (c *connection) getWindowReduction() int {
	if c.byteWindow.size == 0 {
		return 0
	}
	return c.limits.streamWindowBytes - smallMessageBytes
}

func (c *connection) startByteLimitLocked(flushQueue *FlushQueue, size int) {
	if c.byteWindow.size == 0 {
		c.setByteLimitLocked(flushQueue, size)
	}
}

// setByteLimitLocked starts a limit, or ends it if size is 0.
func (c *connection) setByteLimitLocked(flushQueue *FlushQueue, size int) {
	w := &c.byteWindow
	if w.size, w.overdueTime, w.endTime = size, 0, 0; size != 0 {
		w.endTime = c.socket.GetPollTime() + byteLimitDuration
	}
	w.unacknowledgedCount++
	c.output.AppendSettings(0, h2.Setting{ID: h2.SettingInitialWindowSize, Val: uint32(c.limits.streamWindowBytes - c.getWindowReduction())})
	for s := range c.streams.IterateStreams() {
		s.replenishWindowLocked(flushQueue, 0)
	}
	c.startRoundLocked(flushQueue)
}

// startRoundLocked renews the credit, unless the previous round is still in flight.
func (c *connection) startRoundLocked(flushQueue *FlushQueue) {
	w := &c.byteWindow
	if w.sentBytes, w.grantedBytes, w.resumeTime = 0, 0, 0; w.isProbing {
		w.sentBytes, w.grantedBytes = w.size, w.size
	}
	c.grantInputCreditLocked(flushQueue)
	c.scheduleFlushLocked(flushQueue)
}

// requestInputCreditLocked must be followed by grantInputCreditLocked.
func (s *stream) requestInputCreditLocked() {
	c, w := s.connection, &s.connection.byteWindow
	if s.awaitsInputCredit {
		return
	}
	if len(w.waitingStreamIDs) > 2*c.streams.Count {
		w.waitingStreamIDs = slices.DeleteFunc(w.waitingStreamIDs, func(id uint32) bool { return c.streams.GetStream(id) == nil })
	}
	s.awaitsInputCredit, w.waitingStreamIDs = true, append(w.waitingStreamIDs, s.id)
}

// grantInputCreditLocked opens the windows of incomplete requests, the oldest first.
func (c *connection) grantInputCreditLocked(flushQueue *FlushQueue) {
	w := &c.byteWindow
	for ; len(w.waitingStreamIDs) > 0; w.waitingStreamIDs = w.waitingStreamIDs[1:] {
		s := c.streams.GetStream(w.waitingStreamIDs[0])
		if s == nil {
			continue
		}
		// Some clients send even an empty last frame only with a positive window.
		requiredBytes, windowBytes := max(s.inputBytes-s.input.GetLength(), 0)+1, s.receiveWindowBytes-c.getWindowReduction()
		if w.size != 0 && !s.isReceiveClosed && windowBytes < requiredBytes {
			usableBytes := max(windowBytes, 0)
			creditBytes := min(requiredBytes-usableBytes, w.size-w.grantedBytes)
			if creditBytes > 0 {
				increment := usableBytes + creditBytes - windowBytes
				c.sendWindowUpdateLocked(flushQueue, s.id, increment)
				s.receiveWindowBytes, w.grantedBytes = s.receiveWindowBytes+increment, w.grantedBytes+creditBytes
			}
			if usableBytes+creditBytes < requiredBytes {
				c.sendByteProbeLocked()
				c.scheduleFlushLocked(flushQueue)
				return
			}
		}
		s.awaitsInputCredit = false
	}
}

func (c *connection) handleByteProbeAckLocked(flushQueue *FlushQueue) {
	w, now := &c.byteWindow, c.socket.GetPollTime()
	wasProbing, wasClientBusy := w.isProbing, w.isClientBusy
	if w.isProbing, w.isClientBusy, w.overdueTime = false, false, 0; !wasProbing {
		return
	}
	c.callWindow.recordRoundTrip(now, now-w.probeTime, flushQueue.GetInputDelay())
	l, delay := c.getLink(), now-w.probeTime-c.callWindow.baseRoundTripTime-flushQueue.GetInputDelay()
	if w.probe.onsetLink != nil {
		c.server.reportOnsetProbe(w.probe.onsetLink, delay)
	}
	if w.minDelay = min(w.minDelay, max(delay, 0)); delay >= minQueueingDelay && !w.probe.isLate {
		// A probe counts by its duration, because short rounds are many.
		weight := min(delay.Seconds()/maxRoundDelay.Seconds(), 1)
		for l, linkWeight := range c.iterateLinks(now) {
			l.addSample(&l.lateByteProbes, lateByteThreshold, now, 0, weight*linkWeight)
			l.addSample(&l.stalledByteProbes, stalledByteThreshold, now, 0, weight*linkWeight)
		}
	}
	isCongested := c.isCongestedSince(now-congestionMemory) || l.backlogTime.isAfter(now-2*minLimitDuration) || l.recurrenceTime.isAfter(now-byteLimitDuration)
	isDraining := c.isCongestedSince(w.probeTime) || (delay >= minQueueingDelay && l.backlogTime.isAfter(now-drainDuration))
	switch {
	case w.size == 0:
		return
	case wasClientBusy || (delay < max(w.minDelay*5/4, minQueueingDelay) && !isDraining):
		w.size *= 2
	case !isCongested:
		// The rounds approach 1.5 times maxRoundDelay.
		if w.size = max(min(int(time.Duration(w.size)*maxRoundDelay*3/2/delay), 2*w.size), minByteWindow); delay > maxRoundDelay || l.backlogTime.isAfter(now-congestionMemory) {
			w.endTime = now + byteLimitDuration
		}
	case isDraining || delay > w.minDelay+targetRoundTripTime:
		w.size = max(w.size/2, minByteWindow)
		w.sentBytes, w.grantedBytes, w.resumeTime, w.endTime = w.size, w.size, now+min(delay, maxPauseDuration), now+byteLimitDuration
		c.socket.ScheduleTimer(w.resumeTime)
		return
	default:
		w.size, w.endTime = w.size+w.size/8, now+byteLimitDuration
	}
	if w.size > maxByteWindow {
		c.setByteLimitLocked(flushQueue, 0)
	} else {
		c.startRoundLocked(flushQueue)
	}
}

func (c *connection) handleByteWindowTimerLocked(flushQueue *FlushQueue, now time.Duration) {
	switch w := &c.byteWindow; {
	case w.getWakeTime(now+1) > now:
	case w.overdueTime != 0 && w.overdueTime <= now && c.socket.HasUnreadInput():
		// The ACK may be waiting for this process, and not for the link.
		w.overdueTime = now + targetRoundTripTime/4
	case w.overdueTime != 0 && w.overdueTime <= now:
		c.handleOverdueProbeLocked(flushQueue, now)
	case w.resumeTime != 0:
		c.startRoundLocked(flushQueue)
	case w.isProbing:
		w.endTime = now + maxPauseDuration
	default:
		c.setByteLimitLocked(flushQueue, 0)
	}
}
