package session

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"quorate/internal/wire"
)

// group holds the sessions of one Name. Before cluster version 3 it has one session and no fence.
//
// A proxy's name depends only on its machine and its listen address, so that it survives any kind of restart. Proxies
// in two containers can therefore share it, and so can a process that forges it. A new run must stop the delayed writes of the
// previous one, but no run may keep stopping a living one, and no user may stop the writes of another.
type group struct {
	sessions map[registration]*Session
	// fences holds the lowest session ID in which each user may still write.
	fences map[string]uint64
}

// registration identifies the copies of one request to register.
type registration struct {
	secret   uint64
	userName string
}

func (s *Session) getRegistration() registration { return registration{s.secret, s.account.userName} }

func (t *Table) findRegistration(name Name, key registration) *Session {
	if g := t.groups[name]; g != nil {
		return g.sessions[key]
	}
	return nil
}

func (t *Table) raiseFence(g *group, userName string, id uint64) {
	if g.fences == nil {
		g.fences = map[string]uint64{}
		for _, s := range g.sessions {
			s.hasFences = true
		}
	}
	previous := g.fences[userName]
	g.fences[userName] = max(previous, id)
	t.hash += g.fences[userName] - previous
}

// Run identifies one process of a proxy.
type Run struct {
	Name Name
	// FormerName is the one under which earlier releases and cluster versions registered the same proxy.
	FormerName Name
	// FirstID is the ID of the run's first session, or 0 if it has had none.
	FirstID uint64
	// KeepsFormerName makes every writer fence the sessions of FormerName, and not only the one who registers. It needs cluster version 4.
	KeepsFormerName bool
	// MayEvict lets the registration replace a session of another user in a full table. It needs cluster version 6.
	MayEvict bool
}

// RegisterRun is Register from cluster version 3. It ends no session of the same name, but fences those
// that precede run against the writes of userName.
func (t *Table) RegisterRun(run Run, secret uint64, userName string, logTime time.Duration) (id uint64) {
	if repeated := t.findRegistration(run.Name, registration{secret, userName}); repeated != nil {
		return repeated.id
	}
	if run.MayEvict && !t.makeRoom(t.proxies, userName, IdleTimeout, logTime) {
		return 0
	}
	// An eviction can delete one of these groups.
	earlierGroups := []*group{t.groups[run.Name], t.groups[run.FormerName]}
	if id = t.createSession(run.Name, secret, userName, logTime); id == 0 {
		return 0
	}
	// A higher FirstID is from a cluster that has been replaced.
	firstID := min(cmp.Or(run.FirstID, id), id)
	s := t.findByID(id)
	if s.firstID = firstID; run.KeepsFormerName && run.FormerName != run.Name && t.groups[run.FormerName] != nil {
		s.formerName = &run.FormerName
	}
	for _, g := range earlierGroups {
		if g != nil {
			t.raiseFence(g, userName, firstID)
		}
	}
	return id
}

// AdmitWriter precedes the execution of a write of userName in s. If that user has used
// a later run of the same proxy, it ends s and returns false. A living proxy then registers again.
func (t *Table) AdmitWriter(s *Session, userName []byte) bool {
	if s.formerName != nil && t.groups[*s.formerName] != nil {
		t.raiseFence(t.groups[*s.formerName], string(userName), s.firstID)
	}
	if !s.hasFences {
		return true
	}
	g := t.groups[s.name]
	fence := g.fences[string(userName)]
	if s.id < fence {
		t.recordFencedSession(s)
		t.removeSession(s)
	} else if s.firstID > fence {
		t.raiseFence(g, string(userName), s.firstID)
	}
	return s.id >= fence
}

// EncodeRuns returns the state that Encode omits, which is empty before cluster version 3. It is a sequence of
//
//	session ID | first ID of its run
//	0 | length, name | length, user name | fence
//	0 | 0 | session ID | length, former name (from cluster version 4)
//
// Numbers are varints.
func (t *Table) EncodeRuns() (data []byte) {
	for _, s := range t.sortSessions() {
		if s.firstID != 0 {
			data = binary.AppendUvarint(binary.AppendUvarint(data, s.id), s.firstID)
		}
		if s.formerName != nil {
			data = protowire.AppendBytes(binary.AppendUvarint(append(data, 0, 0), s.id), s.formerName[:])
		}
	}
	for _, name := range slices.SortedFunc(maps.Keys(t.groups), func(left, right Name) int { return bytes.Compare(left[:], right[:]) }) {
		fences := t.groups[name].fences
		for _, userName := range slices.Sorted(maps.Keys(fences)) {
			data = protowire.AppendString(protowire.AppendBytes(append(data, 0), name[:]), userName)
			data = binary.AppendUvarint(data, fences[userName])
		}
	}
	return data
}

// RestoreRuns follows Restore with the result of EncodeRuns.
func (t *Table) RestoreRuns(data []byte) error {
	for scanner := (wire.Scanner{Remaining: data}); len(scanner.Remaining) > 0; {
		if !t.restoreRecord(&scanner) || scanner.IsMalformed {
			return errors.New("session runs are malformed")
		}
	}
	return nil
}

func (t *Table) restoreRecord(scanner *wire.Scanner) (isKnown bool) {
	if id := scanner.ReadVarint(); id != 0 {
		s := t.findByID(id)
		if s != nil {
			s.firstID = scanner.ReadVarint()
		}
		return s != nil
	}
	var name Name
	if copy(name[:], scanner.ReadBytes()) == 0 {
		s := t.findByID(scanner.ReadVarint())
		if copy(name[:], scanner.ReadBytes()); s != nil {
			s.formerName = &name
		}
		return s != nil
	}
	g := t.groups[name]
	if g != nil {
		t.raiseFence(g, string(scanner.ReadBytes()), scanner.ReadVarint())
	}
	return g != nil
}
