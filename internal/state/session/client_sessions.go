package session

import (
	"encoding/binary"
	"time"
)

// These constants are part of the log format.
const (
	// MaxClientSessions is the limit of one user, and before cluster version 6 that of all users together.
	// It is separate from the limits of proxies, so that clients cannot take a proxy's session.
	MaxClientSessions = MaxSessionsPerUser
	// At a limit, a new session replaces one that has had no write for minEvictedIdleTime.
	// So short-lived clients do not fill the table, and too many busy ones do not keep replacing each other.
	minEvictedIdleTime = time.Minute
	// clientIDFlag is set in the ID of a client's session. The bits from saltShift on are the salt of its secret, so a
	// replica hashes a write's secret without the table. They are 0 before cluster version 6.
	clientIDFlag = 1 << 41
	saltShift    = 42
	// SaltCount is the number of salts. It keeps an ID within an int64.
	SaltCount = 1 << 21
)

// IsClientID reports whether id is that of a client's session. Such a session has one write at a time. Its sequences
// may have gaps, so a write that the client has given up needs no no-op, and the next write stops its late copies.
func IsClientID(id uint64) bool { return id&clientIDFlag != 0 }

// GetSalt returns the salt in the ID of a client's session.
func GetSalt(id uint64) uint32 { return uint32(id >> saltShift) }

// HashClientSecret is HashSecret for the session of a client.
func HashClientSecret(salt uint32, secret uint64) uint64 {
	var name Name
	binary.LittleEndian.PutUint32(name[:], salt)
	return HashSecret(name, secret)
}

// OpenUserSession returns the ID of a new session for a client of userName, or 0 at a limit. It needs cluster version 6.
// salt is below SaltCount.
func (t *Table) OpenUserSession(salt uint32, secret uint64, userName string, logTime time.Duration) (id uint64) {
	if !t.makeRoom(t.clients, userName, minEvictedIdleTime, logTime) {
		return 0
	}
	t.lastID++
	id = uint64(salt)<<saltShift | clientIDFlag | t.lastID
	t.addSession(&Session{id: id, secret: secret, lastUseTime: logTime}, userName)
	return id
}

// OpenClientSession is OpenUserSession for cluster version 5, where all sessions belong to the anonymous user, and no
// two have the same index.
func (t *Table) OpenClientSession(secret uint64, logTime time.Duration) (id uint64) {
	for range maxProbedIndexes {
		t.lastID++
		id = clientIDFlag | t.lastID
		if previous := t.findByClientIndex(id); previous != nil {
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

// findByClientIndex returns the anonymous user's session that has the index of id, or nil.
func (t *Table) findByClientIndex(id uint64) *Session {
	anonymous := t.clients.accounts[""]
	if anonymous == nil {
		return nil
	}
	if nextID := anonymous.listIDs(id, 1)[0]; getClientIndex(nextID) == getClientIndex(id) {
		return t.findByID(nextID)
	}
	return nil
}

// SkipToSequence makes sequence the next one of s, if s is a client's session and has not reached it.
func (t *Table) SkipToSequence(s *Session, sequence uint64) {
	if next := s.GetNextSequence(); IsClientID(s.id) && sequence > next {
		t.hash += s.secret * (sequence - next)
		s.nextSequence.Store(sequence)
		s.outcomes.firstIndex = len(s.outcomes.offsets)
	}
}

func getClientIndex(id uint64) uint64 { return id % (1 << indexBits) }
