package session

import (
	"slices"

	"quorate/internal/wire"
)

// maxFencedSessions bounds Table.fencedSessions. A living proxy needs its element only until it has sent its writes again.
const maxFencedSessions = 1024

// fencedSession is where AdmitWriter or an eviction ended a session. Its proxy may still run: two proxies of one machine
// can share a name. Like the outcomes, this is a cache that influences no command, and a snapshot omits it.
type fencedSession struct {
	id, storedSecret, nextSequence uint64
	name                           Name
}

func (t *Table) recordFencedSession(s *Session) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.fencedSessions) == maxFencedSessions {
		t.fencedSessions = slices.Delete(t.fencedSessions, 0, 1)
	}
	t.fencedSessions = append(t.fencedSessions,
		fencedSession{id: s.id, storedSecret: s.secret, nextSequence: s.GetNextSequence(), name: s.name})
}

// HasEndedBefore reports whether the session of number is known to have ended before apply reached number, so that no
// copy of that write is ever executed. number has the proxy's own secret. Any goroutine may call it.
func (t *Table) HasEndedBefore(number wire.WriteNumber) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.ContainsFunc(t.fencedSessions, func(s fencedSession) bool {
		// The secret is not hashed before cluster version 5.
		return s.id == number.SessionID && number.Sequence >= s.nextSequence &&
			(s.storedSecret == number.Secret || s.storedSecret == HashSecret(s.name, number.Secret))
	})
}
