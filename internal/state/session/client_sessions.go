package session

import "time"

// These constants are part of the log format.
const (
	// MaxClientSessions is separate from the limits of proxies, so that clients cannot take a proxy's session.
	MaxClientSessions = 1 << 15
	// A new session replaces one that has had no write for minEvictedIdleTime, among maxProbedIndexes candidates.
	// So short-lived clients do not fill the table, and too many busy ones do not keep replacing each other.
	minEvictedIdleTime = time.Minute
	maxProbedIndexes   = 8
	// clientIDFlag is set in the ID of a client's session.
	clientIDFlag = 1 << 41
)

// IsClientID reports whether id is a result of OpenClientSession. Such a session has one write at a time. Its sequences
// may have gaps, so a write that the client has given up needs no no-op, and the next write stops its late copies.
func IsClientID(id uint64) bool { return id&clientIDFlag != 0 }

// HashClientSecret is HashSecret for the session of a client.
func HashClientSecret(secret uint64) uint64 { return HashSecret(Name{}, secret) }

// OpenClientSession returns the ID of a new session, or 0 if it finds no index in Table.clientSessions.
func (t *Table) OpenClientSession(secret uint64, logTime time.Duration) (id uint64) {
	for range maxProbedIndexes {
		t.lastID++
		id = clientIDFlag | t.lastID
		if previous := t.clientSessions[getClientIndex(id)]; previous != nil {
			if logTime-previous.lastUseTime < minEvictedIdleTime {
				continue
			}
			t.removeSession(previous)
		}
		t.addSession(&Session{id: id, secret: secret, lastUseTime: logTime}, "")
		return id
	}
	return 0
}

// SkipToSequence makes sequence the next one of s, if s is a client's session and has not reached it.
func (t *Table) SkipToSequence(s *Session, sequence uint64) {
	if next := s.GetNextSequence(); IsClientID(s.id) && sequence > next {
		t.hash += s.secret * (sequence - next)
		s.nextSequence.Store(sequence)
		s.outcomes.firstIndex = len(s.outcomes.offsets)
	}
}

func getClientIndex(id uint64) uint64 { return id % MaxClientSessions }
