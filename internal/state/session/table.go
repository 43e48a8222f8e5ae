package session

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"quorate/internal/platform/cacheline"
	"quorate/internal/state/slotindex"
	"quorate/internal/wire"
)

// These constants are part of the log format.
const (
	// IdleTimeout of log time without a write ends a session, at the next multiple of expiryInterval.
	IdleTimeout    = 10 * time.Minute
	expiryInterval = time.Minute
)

// Name identifies a proxy across its restarts.
type Name [16]byte

// Session is the state of one proxy's writes, or of one writer of a client.
type Session struct {
	id, secret uint64
	// nextSequence is atomic for HasApplied.
	nextSequence atomic.Uint64
	lastUseTime  time.Duration
	account      *account
	// hasFences is set if the group of name has any.
	hasFences bool
	outcomes  outcomeLog
	name      Name
	// firstID is that of the session's Run, or 0 before cluster version 3.
	firstID uint64
	// formerName is the Run.FormerName of a run that KeepsFormerName, if it had sessions at the registration.
	formerName *Name
}

// Table holds all sessions. Its methods run on the apply goroutine, unless they say otherwise.
type Table struct {
	// ShouldPreserve may be nil. It selects the outcomes that a full buffer keeps longer than later ones.
	ShouldPreserve func(outcome []byte) bool

	// mutex guards the changes of sessions and indexesByID against HasSession and HasApplied.
	mutex       sync.RWMutex
	sessions    []*Session
	indexesByID *slotindex.Index
	groups      map[Name]*group
	lastID      uint64
	// The sessions of clients belong to no group.
	proxies, clients *pool
	outcomeBytes     int
	// fencedSessions has the latest sessions that AdmitWriter or an eviction has ended. mutex guards it.
	fencedSessions []fencedSession
	// hash is the sum of secret × (nextSequence + 1) + id over the sessions, and of all fences.
	hash uint64
}

// NewTable returns a Table without sessions.
func NewTable() *Table {
	return &Table{indexesByID: slotindex.New(), groups: map[Name]*group{}, proxies: newPool(), clients: newPool()}
}

func (t *Table) createSession(name Name, secret uint64, userName string, logTime time.Duration) (id uint64) {
	if !t.proxies.hasRoom(userName) {
		return 0
	}
	t.lastID++
	t.addSession(&Session{id: t.lastID, secret: secret, name: name, lastUseTime: logTime}, userName)
	return t.lastID
}

func (t *Table) addSession(s *Session, userName string) {
	t.getPool(s.id).addSession(s, userName)
	if !IsClientID(s.id) {
		t.addToGroup(s)
	}
	t.chargeOutcomes(s, 0, cap(s.outcomes.data))
	t.hash += s.secret*(s.nextSequence.Load()+1) + s.id
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.indexesByID.Insert(s.id, uint32(len(t.sessions)))
	t.sessions = append(t.sessions, s)
}

func (t *Table) addToGroup(s *Session) {
	g := t.groups[s.name]
	if g == nil {
		g = &group{sessions: map[registration]*Session{}}
		t.groups[s.name] = g
	}
	g.sessions[s.getRegistration()], s.hasFences = s, g.fences != nil
}

func (t *Table) removeFromGroup(s *Session) {
	siblings := t.groups[s.name].sessions
	if delete(siblings, s.getRegistration()); len(siblings) == 0 {
		for _, fence := range t.groups[s.name].fences {
			t.hash -= fence
		}
		delete(t.groups, s.name)
	}
}

func (t *Table) removeSession(s *Session) {
	t.getPool(s.id).removeSession(s)
	if !IsClientID(s.id) {
		t.removeFromGroup(s)
	}
	t.chargeOutcomes(s, cap(s.outcomes.data), 0)
	t.hash -= s.secret*(s.nextSequence.Load()+1) + s.id
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index, _ := t.indexesByID.Find(s.id)
	t.indexesByID.Remove(s.id)
	lastIndex := len(t.sessions) - 1
	if last := t.sessions[lastIndex]; last != s {
		t.indexesByID.Remove(last.id)
		t.indexesByID.Insert(last.id, index)
		t.sessions[index] = last
	}
	t.sessions = slices.Delete(t.sessions, lastIndex, lastIndex+1)
}

func (t *Table) findByID(id uint64) *Session {
	if index, isFound := t.indexesByID.Find(id); isFound {
		return t.sessions[index]
	}
	return nil
}

// PrefetchSessions starts to load what the next write of each session accesses.
func (t *Table) PrefetchSessions(burst *cacheline.Burst, ids []uint64) {
	for _, id := range ids {
		t.indexesByID.Prefetch(burst, id)
	}
	burst.Prefetch()
	sessions := make([]*Session, 0, 4*cacheline.GroupLength)
	for _, id := range ids {
		if s := t.findByID(id); s != nil {
			cacheline.PrefetchValue(s)
			sessions = append(sessions, s)
		}
	}
	for _, s := range sessions {
		s.outcomes.prefetchEnd(burst)
	}
}

// FindSession returns the session that number names with the right secret, or nil.
func (t *Table) FindSession(number wire.WriteNumber) *Session {
	if s := t.findByID(number.SessionID); s != nil && s.secret == number.Secret {
		return s
	}
	return nil
}

// HasSession reports whether FindSession succeeds. Any goroutine may call it.
func (t *Table) HasSession(number wire.WriteNumber) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.FindSession(number) != nil
}

// HasApplied reports whether the effects of number are in the store. It is false once the session has ended.
// Any goroutine may call it.
func (t *Table) HasApplied(number wire.WriteNumber) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	s := t.FindSession(number)
	return s != nil && number.Sequence < s.GetNextSequence()
}

// GetNextSequence returns the only sequence that apply may execute.
func (s *Session) GetNextSequence() uint64 { return s.nextSequence.Load() }

// ExpireSessions must be called whenever log time advances.
func (t *Table) ExpireSessions(previousTime, logTime time.Duration) {
	if logTime/expiryInterval == previousTime/expiryInterval {
		return
	}
	for _, s := range slices.Clone(t.sessions) {
		if logTime-s.lastUseTime >= IdleTimeout {
			t.removeSession(s)
		}
	}
}

// RemoveAll ends every session.
func (t *Table) RemoveAll() {
	for _, s := range slices.Clone(t.sessions) {
		t.removeSession(s)
	}
}

// GetHash returns a hash of the replicated state. It is 0 without sessions.
func (t *Table) GetHash() uint64 { return t.hash }

func (t *Table) sortSessions() []*Session {
	return slices.SortedFunc(slices.Values(t.sessions), func(left, right *Session) int { return cmp.Compare(left.id, right.id) })
}

// Encode returns lastID, followed for each session in the order of IDs by
//
//	ID | secret (8 bytes) | next sequence | time of last use | length, name | length, user name | length, outcomes
//
// Numbers are varints.
func (t *Table) Encode() []byte {
	data := binary.AppendUvarint(nil, t.lastID)
	for _, s := range t.sortSessions() {
		data = binary.LittleEndian.AppendUint64(binary.AppendUvarint(data, s.id), s.secret)
		data = binary.AppendUvarint(binary.AppendUvarint(data, s.nextSequence.Load()), uint64(s.lastUseTime))
		data = protowire.AppendString(protowire.AppendBytes(data, s.name[:]), s.account.userName)
		data = protowire.AppendBytes(data, s.outcomes.getRetainedData())
	}
	return data
}

// Restore replaces the content by that of Encode. Empty data is a new table. After an error the table must not be used.
func (t *Table) Restore(data []byte) error {
	t.RemoveAll()
	scanner := wire.Scanner{Remaining: data}
	for t.lastID = scanner.ReadVarint(); len(scanner.Remaining) > 0; {
		s := &Session{id: scanner.ReadVarint(), secret: scanner.ReadFixed64()}
		s.nextSequence.Store(scanner.ReadVarint())
		s.lastUseTime = time.Duration(scanner.ReadVarint())
		copy(s.name[:], scanner.ReadBytes())
		userName := string(scanner.ReadBytes())
		var isValid bool
		s.outcomes, isValid = decodeOutcomeLog(scanner.ReadBytes())
		isDuplicate := t.findByID(s.id) != nil ||
			!IsClientID(s.id) && t.findRegistration(s.name, registration{s.secret, userName}) != nil
		if scanner.IsMalformed || !isValid || s.id == 0 || isDuplicate {
			return errors.New("session table is malformed")
		}
		t.addSession(s, userName)
	}
	return nil
}

// GetBytes estimates the memory of the table. It counts the outcomes twice, because an image holds a copy.
func (t *Table) GetBytes() int64 {
	const clientSessionBytes, proxySessionBytes, accountBytes = 256, 768, 256
	return int64(clientSessionBytes*t.clients.sessionCount + proxySessionBytes*t.proxies.sessionCount +
		accountBytes*(len(t.clients.accounts)+len(t.proxies.accounts)) + 2*t.outcomeBytes)
}
