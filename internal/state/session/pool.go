package session

import (
	"cmp"
	"math/bits"
	"time"

	"github.com/google/btree"
)

// These constants are part of the log format.
const (
	// MaxSessions and MaxSessionsPerUser limit the sessions of proxies, and from cluster version 6 separately those of
	// clients.
	MaxSessions        = 1 << 16
	MaxSessionsPerUser = MaxSessions / 2
	// maxProbedIndexes is the number of sessions among which one is chosen for eviction.
	maxProbedIndexes = 8
	// An account orders its sessions by the lowest indexBits of their IDs, so that Table.lastID cycles through them.
	indexBits = 15
)

const treeDegree = 16

// account is the usage of one user's sessions in one pool.
type account struct {
	userName string
	// sessionKeys holds the result of getSessionKey for each session.
	sessionKeys *btree.BTreeG[uint64]
	// sharedBytes is the part of the outcome buffers that exceeds guaranteedSessionBytes per session.
	sharedBytes int
}

func getSessionKey(id uint64) uint64 { return bits.RotateLeft64(id, -indexBits) }

func (a *account) getSessionCount() int {
	if a == nil {
		return 0
	}
	return a.sessionKeys.Len()
}

// listIDs returns up to count session IDs, from the index of cursor on and in cyclic order.
func (a *account) listIDs(cursor uint64, count int) (ids []uint64) {
	appendID := func(key uint64) bool {
		ids = append(ids, bits.RotateLeft64(key, indexBits))
		return len(ids) < count
	}
	firstKey := cursor << (64 - indexBits)
	a.sessionKeys.AscendGreaterOrEqual(firstKey, appendID)
	if len(ids) < count {
		a.sessionKeys.AscendLessThan(firstKey, appendID)
	}
	return ids
}

// pool divides the sessions of proxies, or those of clients, among users.
type pool struct {
	// accounts and accountsBySize hold the accounts that have a session.
	accounts       map[string]*account
	accountsBySize *btree.BTreeG[*account]
	freeNodes      *btree.FreeListG[uint64]
	sessionCount   int
	// sharedBytes is the sum over the accounts.
	sharedBytes int
}

func newPool() *pool {
	isSmaller := func(left, right *account) bool {
		order := cmp.Compare(left.getSessionCount(), right.getSessionCount())
		return cmp.Or(order, cmp.Compare(left.userName, right.userName)) < 0
	}
	return &pool{
		accounts:       map[string]*account{},
		accountsBySize: btree.NewG(treeDegree, isSmaller),
		freeNodes:      btree.NewFreeListG[uint64](btree.DefaultFreeListSize),
	}
}

func (p *pool) addSession(s *Session, userName string) {
	s.account = p.accounts[userName]
	if s.account == nil {
		sessionKeys := btree.NewWithFreeListG(treeDegree, cmp.Less[uint64], p.freeNodes)
		s.account = &account{userName: userName, sessionKeys: sessionKeys}
		p.accounts[userName] = s.account
	}
	p.accountsBySize.Delete(s.account)
	s.account.sessionKeys.ReplaceOrInsert(getSessionKey(s.id))
	p.accountsBySize.ReplaceOrInsert(s.account)
	p.sessionCount++
}

func (p *pool) removeSession(s *Session) {
	p.accountsBySize.Delete(s.account)
	s.account.sessionKeys.Delete(getSessionKey(s.id))
	p.sessionCount--
	if s.account.getSessionCount() == 0 {
		delete(p.accounts, s.account.userName)
	} else {
		p.accountsBySize.ReplaceOrInsert(s.account)
	}
}

func (p *pool) hasRoom(userName string) bool {
	return p.sessionCount < MaxSessions && p.accounts[userName].getSessionCount() < MaxSessionsPerUser
}

func (t *Table) getPool(id uint64) *pool {
	if IsClientID(id) {
		return t.clients
	}
	return t.proxies
}

// makeRoom reports whether p has room for a session of userName, after at most one eviction. It needs cluster version 6.
//
// A user at MaxSessionsPerUser can only replace its own session. In a full pool, the user with the most sessions loses
// one if it then still has as many as userName, so that two users never keep evicting each other. Otherwise the session
// must have been idle for minIdleTime.
//
// Apply refuses every further copy of an evicted session's writes, and never assigns its ID again.
func (t *Table) makeRoom(p *pool, userName string, minIdleTime, logTime time.Duration) bool {
	if p.hasRoom(userName) {
		return true
	}
	own := p.accounts[userName]
	donor := own
	if own.getSessionCount() < MaxSessionsPerUser {
		donor, _ = p.accountsBySize.Max()
	}
	var victim *Session
	for _, id := range donor.listIDs(t.lastID, maxProbedIndexes) {
		if candidate := t.findByID(id); victim == nil || candidate.lastUseTime < victim.lastUseTime {
			victim = candidate
		}
	}
	t.lastID += maxProbedIndexes
	if donor.getSessionCount() <= own.getSessionCount()+1 && logTime-victim.lastUseTime < minIdleTime {
		return false
	}
	if !IsClientID(victim.id) {
		t.recordFencedSession(victim)
	}
	t.removeSession(victim)
	return true
}
