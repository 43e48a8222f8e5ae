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
	return p.confirmations.ackCount >= ackVerdictCount
}

// AwaitPings returns false if all calls have ended. Otherwise it defers task once
// the client has answered two further PINGs, or once the connection has ended.
func (p *Pinger) AwaitPings(flushQueue *FlushQueue, task Flusher) (isStarted bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isStarted = p.streams.Count > 0; isStarted {
		(*connection)(p).addConfirmationLocked(flushQueue, confirmation{task: task})
	}
	return isStarted
}
