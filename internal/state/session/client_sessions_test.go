package session

import (
	"bytes"
	"testing"
	"time"

	"quorate/internal/wire"
)

func TestClientSessionSkipsSequencesAndSurvivesRestore(t *testing.T) {
	table := NewTable()
	number := wire.WriteNumber{SessionID: table.OpenClientSession(7, 0), Secret: 7}
	s := table.FindSession(number)
	for _, sequence := range []uint64{1, 5} {
		number.Sequence = sequence
		number.FirstUnanswered = sequence
		table.SkipToSequence(s, sequence)
		table.RecordOutcome(s, number, []byte{byte(sequence)}, 0)
	}
	restored := NewTable()
	if err := restored.Restore(table.Encode()); err != nil || restored.GetHash() != table.GetHash() {
		t.Fatalf("restore returned %v and the hash %x, expected %x", err, restored.GetHash(), table.GetHash())
	}
	s = restored.FindSession(number)
	restored.SkipToSequence(s, 3)
	if s.GetNextSequence() != 6 || !bytes.Equal(s.FindOutcome(5), []byte{5}) || s.FindOutcome(4) != nil || s.FindOutcome(1) != nil {
		t.Errorf("the next sequence is %d, expected 6 and only the outcome of 5", s.GetNextSequence())
	}
	restored.ExpireSessions(0, IdleTimeout)
	if restored.GetHash() != 0 || restored.GetBytes() != 0 {
		t.Errorf("the expired session left the hash %x and %d bytes", restored.GetHash(), restored.GetBytes())
	}
}

func TestFullClientTableReplacesOnlyIdleSessionsAndAdmitsProxies(t *testing.T) {
	table := NewTable()
	for index := range MaxClientSessions {
		if table.OpenClientSession(1, 0) == 0 {
			t.Fatalf("session %d was refused", index)
		}
	}
	if id := table.OpenClientSession(1, minEvictedIdleTime-time.Second); id != 0 {
		t.Fatalf("session %d replaced one that is in use", id)
	}
	if table.OpenClientSession(1, minEvictedIdleTime) == 0 || len(table.sessions) != MaxClientSessions {
		t.Fatalf("the table has %d sessions, expected a new one among %d", len(table.sessions), MaxClientSessions)
	}
	for index := range MaxSessions {
		userName := string(rune('a' + index/MaxSessionsPerUser))
		if id := table.RegisterRun(Run{Name: Name{1, byte(index), byte(index >> 8)}}, 1, userName, 0); id == 0 || IsClientID(id) {
			t.Fatalf("proxy %d got the session %d", index, id)
		}
	}
}
