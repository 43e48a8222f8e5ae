package session

import (
	"bytes"
	"testing"

	"quorate/internal/testutil"
	"quorate/internal/wire"
)

func copyTable(t *testing.T, table *Table) *Table {
	restored := NewTable()
	testutil.RequireNoError(t, restored.Restore(table.Encode()))
	testutil.RequireNoError(t, restored.RestoreRuns(table.EncodeRuns()))
	return restored
}

// requireAdmission also checks a copy of table that has passed through a snapshot.
func requireAdmission(t *testing.T, table *Table, id uint64, userName string, expected bool) {
	t.Helper()
	for _, checked := range []*Table{copyTable(t, table), table} {
		s := checked.findByID(id)
		if actual := s != nil && checked.AdmitWriter(s, []byte(userName)); actual != expected {
			t.Fatalf("admission of %s to session %d is %t, expected %t", userName, id, actual, expected)
		}
	}
}

func TestLaterRunStopsOnlyWritesOfItsOwnUsers(t *testing.T) {
	table := NewTable()
	earlier, later := table.RegisterRun(Run{}, 1, "first", 0), table.RegisterRun(Run{}, 1, "second", 0)
	requireAdmission(t, table, later, "second", true)
	requireAdmission(t, table, earlier, "first", true)
	requireAdmission(t, table, later, "first", true)
	requireAdmission(t, table, earlier, "first", false)
}

func TestLivingProxiesWithOneNameBothKeepSessions(t *testing.T) {
	table := NewTable()
	first, other := table.RegisterRun(Run{}, 1, "user", 0), table.RegisterRun(Run{}, 2, "user", 0)
	requireAdmission(t, table, first, "user", false)
	renewed := table.RegisterRun(Run{FirstID: first}, 3, "user", 0)
	if repeated := table.RegisterRun(Run{}, 2, "user", 0); repeated != other {
		t.Fatalf("a repeated registration returned %d, expected %d", repeated, other)
	}
	requireAdmission(t, table, renewed, "user", true)
	requireAdmission(t, table, other, "user", true)
}

func TestRunStopsSessionOfClusterVersion2(t *testing.T) {
	table := NewTable()
	former := table.Register(Name{1}, 1, "user", 0)
	table.RegisterRun(Run{Name: Name{2}, FormerName: Name{1}}, 2, "user", 0)
	requireAdmission(t, table, former, "user", false)
}

func TestEveryWriterOfRunStopsSessionOfFormerName(t *testing.T) {
	table := NewTable()
	former := table.Register(Name{1}, 1, "first", 0)
	later := table.RegisterRun(Run{Name: Name{2}, FormerName: Name{1}, KeepsFormerName: true}, 2, "second", 0)
	table = copyTable(t, table)
	requireAdmission(t, table, former, "first", true)
	requireAdmission(t, table, later, "first", true)
	requireAdmission(t, table, former, "first", false)
}

func FuzzRestoreRuns(f *testing.F) {
	table := NewTable()
	table.RegisterRun(Run{}, 1, "first", 0)
	table.RegisterRun(Run{}, 2, "second", 0)
	f.Add(table.EncodeRuns())
	f.Fuzz(func(t *testing.T, data []byte) {
		restored := NewTable()
		testutil.RequireNoError(t, restored.Restore(table.Encode()))
		if restored.RestoreRuns(data) == nil && !bytes.Equal(copyTable(t, restored).EncodeRuns(), restored.EncodeRuns()) {
			t.Fatal("the encoding changes in a second snapshot")
		}
	})
}

func TestFencedSessionTellsWhichWritesWereNeverExecuted(t *testing.T) {
	const secret = 7
	table := NewTable()
	id := table.RegisterRun(Run{}, HashSecret(Name{}, secret), "user", 0)
	table.RecordOutcome(table.findByID(id), wire.WriteNumber{SessionID: id}, []byte{0}, 0)
	table.RegisterRun(Run{}, 2, "user", 0)
	next := wire.WriteNumber{SessionID: id, Secret: secret, Sequence: 1}
	if table.HasEndedBefore(next) {
		t.Error("HasEndedBefore is true while the session exists")
	}
	requireAdmission(t, table, id, "user", false)
	for number, expected := range map[wire.WriteNumber]bool{
		next: true,
		{SessionID: id, Secret: secret, Sequence: 2}:     true,
		{SessionID: id, Secret: secret, Sequence: 0}:     false,
		{SessionID: id, Secret: secret + 1, Sequence: 1}: false,
		{SessionID: id + 1, Secret: secret, Sequence: 1}: false,
	} {
		if table.HasEndedBefore(number) != expected {
			t.Errorf("HasEndedBefore(%+v) is %t, expected %t", number, !expected, expected)
		}
	}
}
