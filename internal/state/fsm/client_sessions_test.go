package fsm

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"quorate/internal/state/command"
	"quorate/internal/state/session"
	"quorate/internal/testutil"
	"quorate/internal/wire"
	"quorate/internal/wire/writesessionpb"
)

func (m *testMachine) prepareClientSession(randomBits uint32) Write {
	request := &writesessionpb.OpenWriteSessionRequest{Secret: testSessionSecret}
	message := testutil.RequireResult(proto.Marshal(request))(m.t)
	return testutil.RequireResult(m.PrepareClientSession(message, randomBits))(m.t)
}

// openClientSession returns the number that a replica would log for a write with testSessionSecret.
func (m *testMachine) openClientSession(write Write) wire.WriteNumber {
	var result Result
	m.Apply(command.Append(nil, write.Kind, m.caller, write.Request), &result)
	testutil.RequireNoError(m.t, result.Err)
	id := uint64(testutil.RequireResult(wire.DecodeInt(result.Response, writesessionpb.SessionIDField))(m.t))
	return wire.WriteNumber{SessionID: id, Secret: session.HashClientSecret(session.GetSalt(id), testSessionSecret)}
}

// Without a salt, one search for a secret of 64 bits covers all sessions.
func TestLogHoldsSaltedHashOfClientSecret(t *testing.T) {
	const sessionCount = 16
	m := newNewestMachine(t)
	loggedHashes := map[string]bool{}
	for index := range uint32(sessionCount) {
		write := m.prepareClientSession(^index)
		loggedHashes[string(write.Request[:secretBytes])] = true
		requireEqual(t, "the validity of the secret", m.sessions.HasSession(m.openClientSession(write)), true)
	}
	if len(loggedHashes) < sessionCount {
		t.Errorf("%d sessions with one secret have only %d hashes in the log", sessionCount, len(loggedHashes))
	}
}

func TestClientSessionsOfVersion5OutlastFinalization(t *testing.T) {
	m := newTestMachine(t)
	m.RaiseVersion(VersionCoordination)
	earlier := m.openClientSession(m.prepareClientSession(1))
	delayedWrite := m.prepareClientSession(2)
	m.Apply(BuildVersionCommand(VersionTenures), nil)
	delayed := m.openClientSession(delayedWrite)
	restored := m.restoreCopy()
	for _, number := range []wire.WriteNumber{earlier, delayed} {
		requireEqual(t, "the salt", session.GetSalt(number.SessionID), 0)
		requireEqual(t, "the validity of the secret", restored.sessions.HasSession(number), true)
	}
}
