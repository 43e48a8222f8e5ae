package session

import (
	"bytes"
	"encoding/binary"
	"testing"

	"pgregory.net/rapid"

	"quorate/internal/wire"
)

func buildName(index int) (name Name) {
	binary.PutUvarint(name[:], uint64(index))
	return name
}

// An outcome that is found must be the recorded one, also after a snapshot, and unanswered ones within the limit must be found.
func TestOutcomesMatchModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table := NewTable()
		number := wire.WriteNumber{SessionID: table.Register(Name{}, 1, "", 0), Secret: 1}
		var expected [][]byte
		for number.Sequence = range uint64(100) {
			if rapid.IntRange(0, 9).Draw(t, "acknowledges") == 0 {
				number.FirstUnanswered = rapid.Uint64Range(number.FirstUnanswered, number.Sequence).Draw(t, "firstUnanswered")
			}
			expected = append(expected, bytes.Repeat([]byte{byte(number.Sequence)}, rapid.IntRange(1, MaxOutcomeBytes).Draw(t, "size")))
			table.RecordOutcome(table.FindSession(number), number, expected[number.Sequence], 0)
			if hash := table.GetHash(); number.Sequence%37 == 0 && (table.Restore(table.Encode()) != nil || table.GetHash() != hash) {
				t.Fatal("the restored table differs")
			}
			for sequence, outcome := range expected {
				if uint64(sequence) < number.FirstUnanswered {
					outcome = nil
				}
				if !bytes.Equal(table.FindSession(number).FindOutcome(uint64(sequence)), outcome) {
					t.Fatalf("sequence %d has the wrong outcome at %+v", sequence, number)
				}
			}
		}
	})
}

func TestGreedyUserLeavesRoomForOthers(t *testing.T) {
	table, outcome := NewTable(), make([]byte, MaxOutcomeBytes)
	recordOutcomes := func(index int, userName string, count uint64) *Session {
		number := wire.WriteNumber{SessionID: table.Register(buildName(index), 0, userName, 0)}
		for number.Sequence = range count {
			table.RecordOutcome(table.FindSession(number), number, outcome, 0)
		}
		return table.FindSession(number)
	}
	for index := range 100 {
		recordOutcomes(index, "greedy", 300)
	}
	if table.outcomeBytes > maxUserBytes+2*maxSessionBytes {
		t.Errorf("outcomes take %d bytes, expected about %d", table.outcomeBytes, maxUserBytes)
	}
	if recordOutcomes(100, "other", 10).FindOutcome(0) == nil {
		t.Error("another user's outcome was dropped")
	}
	for index := 101; table.Register(buildName(index), 0, "greedy", 0) != 0; index++ {
		if index > MaxSessionsPerUser {
			t.Fatalf("one user has %d sessions", index)
		}
	}
	if table.Register(buildName(MaxSessions), 0, "other", 0) == 0 {
		t.Error("another user got no session")
	}
}

func TestSessionNeedsItsSecretAndExpiresWhenIdle(t *testing.T) {
	table := NewTable()
	number := wire.WriteNumber{SessionID: table.Register(Name{}, 5, "", 0), Secret: 5}
	if table.HasSession(wire.WriteNumber{SessionID: number.SessionID, Secret: 6}) {
		t.Error("a wrong secret was accepted")
	}
	table.RecordOutcome(table.FindSession(number), number, []byte{1}, expiryInterval)
	if table.ExpireSessions(0, IdleTimeout); !table.HasSession(number) {
		t.Error("the session expired before it was idle for IdleTimeout")
	}
	if table.ExpireSessions(IdleTimeout, IdleTimeout+expiryInterval); table.HasSession(number) || table.GetHash() != 0 || table.outcomeBytes != 0 {
		t.Error("the idle session was not removed")
	}
}

func TestReplacedSessionsLeaveOthersFindable(t *testing.T) {
	table := NewTable()
	var numbers [7]wire.WriteNumber
	for step := range uint64(100) {
		index := int(step * step / 3 % uint64(len(numbers)))
		previous := numbers[index]
		numbers[index] = wire.WriteNumber{SessionID: table.Register(buildName(index), step, "", 0), Secret: step}
		for _, number := range append(numbers[:], previous) {
			if expected := number != previous && number.SessionID != 0; table.HasSession(number) != expected {
				t.Fatalf("step %d: HasSession(%+v) is not %v", step, number, expected)
			}
		}
	}
}
