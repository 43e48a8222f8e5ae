package rpc

// Pinger is the TCP connection of an HTTP/2 call. It stays valid after the call has ended.
type Pinger connection

// GetPinger returns nil unless call came over HTTP/2 and TCP.
func GetPinger(call any) *Pinger {
	if source, hasPinger := call.(interface{ GetPinger() *Pinger }); hasPinger {
		return source.GetPinger()
	}
	return nil
}

// GetPinger implements the function of that name.
func (s *stream) GetPinger() *Pinger {
	if s.connection.remoteHost == "" {
		return nil
	}
	return (*Pinger)(s.connection)
}

// IsMeasured reports whether the connection has answered enough PINGs to count as slow or not.
func (p *Pinger) IsMeasured() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.confirmations.isMeasured
}

// AwaitMeasurement returns false if IsMeasured, or if all calls have ended. Otherwise it defers task once IsMeasured, or once the connection has ended.
func (p *Pinger) AwaitMeasurement(flushQueue *FlushQueue, task Flusher) (isStarted bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isStarted = p.streams.Count > 0 && !p.confirmations.isMeasured; isStarted {
		p.confirmations.unmeasured = append(p.confirmations.unmeasured, task)
		(*connection)(p).measureLatencyLocked(flushQueue)
	}
	return isStarted
}

// measureLatencyLocked ensures that a PING is outstanding.
func (c *connection) measureLatencyLocked(flushQueue *FlushQueue) {
	if len(c.confirmations.pending) == 0 {
		c.addConfirmationLocked(flushQueue, confirmation{task: FlusherFunc(func(*FlushQueue) {})})
	}
}

// handleSecondAckTimeout runs maxMeasurementDuration after a first ACK that took longer than that. If the second
// ACK is still missing, it can only confirm that the connection is slow, so the first writes need not wait for it.
func (c *connection) handleSecondAckTimeout(flushQueue *FlushQueue) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.confirmations.isMeasured && c.streams.Count > 0 {
		c.confirmations.latency.markSlow(flushQueue.GetPollTime())
		c.skipPendingPingsLocked()
		c.confirmations.finishMeasurement(flushQueue)
	}
}

func (c *confirmations) finishMeasurement(flushQueue *FlushQueue) {
	for _, task := range c.unmeasured {
		flushQueue.Defer(task)
	}
	c.isMeasured, c.unmeasured = true, nil
}
