package session

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"quorate/internal/testutil"
	"quorate/internal/wire"
)

// sessionOpener returns the ID of a session with the secret 1, or 0. Each call has another index.
type sessionOpener func(table *Table, userName string, index int, logTime time.Duration) uint64

func openClient(table *Table, userName string, index int, logTime time.Duration) uint64 {
	return table.OpenUserSession(uint32(index), 1, userName, logTime)
}

func registerProxy(table *Table, userName string, index int, logTime time.Duration) uint64 {
	name := Name{1, byte(index), byte(index >> 8), byte(index >> 16)}
	return table.RegisterRun(Run{Name: name, MayEvict: true}, 1, userName, logTime)
}

func TestFullPoolIsDividedEvenlyAmongUsers(t *testing.T) {
	t.Parallel()
	for kind, openSession := range map[string]sessionOpener{"clients": openClient, "proxies": registerProxy} {
		table, assignedIDs, index := NewTable(), map[uint64]bool{}, 0
		openUntilRefused := func(userName string) (count int) {
			for ; ; count++ {
				index++
				id := openSession(table, userName, index, 0)
				if id == 0 {
					return count
				}
				if assignedIDs[id] || count == MaxSessionsPerUser {
					t.Fatalf("%s: ID %d is repeated, or exceeds the limit of %s", kind, id, userName)
				}
				assignedIDs[id] = true
			}
		}
		for _, step := range []struct {
			userName      string
			expectedCount int
		}{{"a", MaxSessionsPerUser}, {"b", MaxSessionsPerUser}, {"c", MaxSessions / 3}, {"a", 0}, {"b", 0}, {"c", 0}} {
			if count := openUntilRefused(step.userName); count != step.expectedCount {
				t.Fatalf("%s: %s got %d sessions, expected %d", kind, step.userName, count, step.expectedCount)
			}
		}
		restored := copyTable(t, table)
		for range 100 {
			index++
			if id := openSession(table, "d", index, 0); id == 0 || id != openSession(restored, "d", index, 0) {
				t.Fatalf("%s: session %d is refused, or has another ID after a snapshot", kind, id)
			}
		}
		if len(table.sessions) != MaxSessions || !bytes.Equal(table.Encode(), restored.Encode()) {
			t.Errorf("%s: the table has %d sessions, or evicts others after a snapshot", kind, len(table.sessions))
		}
	}
}

func TestUserAtLimitReplacesOnlyOwnIdleClientSessions(t *testing.T) {
	t.Parallel()
	table := NewTable()
	other := wire.WriteNumber{SessionID: openClient(table, "other", 0, 0), Secret: 1}
	var busyNumbers []wire.WriteNumber
	for index := range MaxClientSessions {
		number := wire.WriteNumber{SessionID: openClient(table, "fleet", index, 0), Secret: 1}
		if index%2 == 0 {
			table.RecordOutcome(table.FindSession(number), number, []byte{0}, time.Second)
			busyNumbers = append(busyNumbers, number)
		}
	}
	if id := openClient(table, "fleet", 0, minEvictedIdleTime-time.Second); id != 0 {
		t.Fatalf("session %d replaced one that is in use", id)
	}
	for index := range 1000 {
		if openClient(table, "fleet", index, minEvictedIdleTime) == 0 {
			t.Fatalf("session %d was refused, although half of the user's are idle", index)
		}
	}
	for _, number := range append(busyNumbers, other) {
		if !table.HasSession(number) {
			t.Fatalf("session %d has ended, expected only idle ones of the same user to end", number.SessionID)
		}
	}
}

// The new run has the name of the session that it evicts, whose group therefore ends during the registration.
func TestEvictedProxySessionRefusesAllCopiesOfItsWrites(t *testing.T) {
	t.Parallel()
	table := NewTable()
	for index := range MaxSessions {
		registerProxy(table, string(rune('a'+index%2)), index, 0)
	}
	for _, s := range table.sessions {
		table.RecordOutcome(s, wire.WriteNumber{}, []byte{0}, time.Second)
	}
	victim := table.findByID(table.proxies.accounts["b"].listIDs(table.lastID, 2)[1])
	victim.lastUseTime = 0
	if table.RegisterRun(Run{Name: victim.name, MayEvict: true}, 2, "c", time.Second) == 0 {
		t.Fatal("the first session of a third user was refused")
	}
	executed := wire.WriteNumber{SessionID: victim.id, Secret: 1}
	next := wire.WriteNumber{SessionID: victim.id, Secret: 1, Sequence: 1}
	if table.HasSession(executed) || table.HasEndedBefore(executed) || !table.HasEndedBefore(next) {
		t.Error("the evicted session exists, or does not tell its executed write from the next one")
	}
	if restored := copyTable(t, table); restored.GetHash() != table.GetHash() {
		t.Errorf("the hash is %x after a snapshot, expected %x", restored.GetHash(), table.GetHash())
	}
}

func TestGreedyUsersLeaveRoomForOutcomesOfOthers(t *testing.T) {
	t.Parallel()
	fillOutcomeShares(t, 6)
}

// Each user who fills its share halves what is left.
func TestKnownIssueManyUsersTakeAllStoredOutcomes(t *testing.T) {
	testutil.ExpectFailure(t)
	fillOutcomeShares(t, 32)
}

// fillOutcomeShares requires that each user can store an outcome after the earlier ones have stored all that they can.
func fillOutcomeShares(t *testing.T, userCount int) {
	outcome := make([]byte, MaxOutcomeBytes)
	for kind, openSession := range map[string]sessionOpener{"clients": openClient, "proxies": registerProxy} {
		table, index := NewTable(), 0
		recordOutcome := func(userName string) (isStored bool) {
			index++
			number := wire.WriteNumber{SessionID: openSession(table, userName, index, 0), Secret: 1}
			table.RecordOutcome(table.FindSession(number), number, outcome, 0)
			return table.FindSession(number).FindOutcome(0) != nil
		}
		for userIndex := range userCount {
			userName := fmt.Sprint("user", userIndex)
			if !recordOutcome(userName) {
				t.Fatalf("%s: the first outcome of %s was dropped", kind, userName)
			}
			for recordOutcome(userName) {
			}
		}
		if table.outcomeBytes > maxPoolBytes+index*guaranteedSessionBytes {
			t.Errorf("%s: the outcomes of %d sessions take %d bytes", kind, index, table.outcomeBytes)
		}
	}
}
