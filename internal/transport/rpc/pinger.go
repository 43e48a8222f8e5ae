package rpc

import "time"

// Pinger is the TCP connection of an HTTP/2 call. It stays valid after the call has ended.
type Pinger connection

// PingState is the result of a connection's PINGs so far.
type PingState struct {
	// ConfirmedTime is 0 before the first two ACKs. The connection has delivered all that its client had queued by then.
	ConfirmedTime time.Duration
	// RoundTrip is the lesser latency of the last two PINGs.
	RoundTrip time.Duration
	// IsSlow means that ConfirmClient waits for no PING.
	IsSlow bool
}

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

// GetState returns the state at now.
func (p *Pinger) GetState(now time.Duration) PingState {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return PingState{ConfirmedTime: p.confirmations.confirmedTime, RoundTrip: p.confirmations.latency.roundTrip, IsSlow: p.confirmations.latency.isSlow(now)}
}

// AwaitPings returns false if all calls have ended. Otherwise it defers task once
// ConfirmedTime has reached the current time, even on a slow connection, or once the connection has ended.
func (p *Pinger) AwaitPings(flushQueue *FlushQueue, task Flusher) (isStarted bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isStarted = p.streams.Count > 0; isStarted {
		(*connection)(p).addConfirmationLocked(flushQueue, confirmation{task: task})
	}
	return isStarted
}
