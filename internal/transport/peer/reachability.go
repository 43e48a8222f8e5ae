package peer

import (
	"time"

	"quorate/internal/platform/clock"
	"quorate/internal/raft"
)

// minUnreachableDuration exceeds the 40 ms for which Linux delays an acknowledgement on a short path.
const minUnreachableDuration = 100 * time.Millisecond

// silenceSample starts a period in which a link has had unacknowledged data and has received no TCP segment.
type silenceSample struct {
	active               *connection
	receivedSegmentCount uint32
	startTime            time.Duration
}

// IsUnreachable reports whether the member has no connection, or its kernel does not respond. That of a paused or overloaded process does.
// The silence counts from the first call that observes it.
func (t *Transport) IsUnreachable(id raft.MemberID) bool {
	l := (*t.links.Load())[id]
	return l == nil || l.active.Load() == nil || l.isSilent()
}

func (l *link) isSilent() bool {
	sample, timeout := silenceSample{startTime: clock.ReadMonotonic()}, minUnreachableDuration
	for _, c := range l.listAllConnections() {
		info, err := c.readTCPInfo()
		if err != nil {
			continue
		}
		sample.receivedSegmentCount += info.Segs_in
		// Without a route, or behind a local firewall, data stays unsent although the peer's window is open.
		isOutputFailing := info.Notsent_bytes > 0 && info.Snd_wnd >= info.Snd_mss
		if c == l.active.Load() && (info.Unacked > 0 || isOutputFailing) {
			sample.active = c
			timeout += time.Duration(2*info.Rtt+4*info.Rttvar) * time.Microsecond
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if sample.active == nil || sample.active != l.silence.active || sample.receivedSegmentCount != l.silence.receivedSegmentCount {
		// A pause of this process during the sample must not count as silence.
		sample.startTime = clock.ReadMonotonic()
		l.silence = sample
	}
	return sample.startTime-l.silence.startTime > timeout
}
