package fsm

import (
	"encoding/binary"
	"testing"
	"time"

	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/testutil"
	"quorate/internal/wire"
)

const testSessionSecret = 0x0123456789abcdef

// registerProxy applies the registration of a proxy with testSessionSecret. It returns the session's ID and the secret
// that the log entry holds.
func (m *testMachine) registerProxy() (sessionID, loggedSecret uint64) {
	write := testutil.RequireResult(m.PrepareRegistration((&wire.Registration{Secret: testSessionSecret}).Encode()))(m.t)
	var result Result
	m.Apply(command.Append(nil, write.Kind, m.caller, write.Request), &result)
	testutil.RequireNoError(m.t, result.Err)
	sessionID, _ = binary.Uvarint(result.Response)
	return sessionID, testutil.RequireResult(wire.DecodeRegistration(write.Request))(m.t).Secret
}

// Replicas of release 0.4 compare the secret of a write with that of the log.
func TestKnownIssueLogOfVersion4HoldsSecretOfProxy(t *testing.T) {
	testutil.ExpectFailure(t)
	m := newTestMachine(t)
	m.RaiseVersion(VersionContenders)
	sessionID, loggedSecret := m.registerProxy()
	if _, isValid := m.VerifySessionSecret(wire.WriteNumber{SessionID: sessionID, Secret: loggedSecret}); isValid {
		t.Error("the secret in the log is valid for the writes of the proxy's session")
	}
}

// A proxy repeats an unanswered registration with the same secret.
func TestKnownIssueRegistrationRepeatedAcrossFinalizationKeepsLoggedSecret(t *testing.T) {
	testutil.ExpectFailure(t)
	m := newTestMachine(t)
	m.RaiseVersion(VersionContenders)
	_, loggedSecret := m.registerProxy()
	m.Apply(BuildVersionCommand(VersionCoordination), nil)
	requireEqual(t, "the cluster version", m.GetVersion(), VersionCoordination)
	sessionID, _ := m.registerProxy()
	if _, isValid := m.VerifySessionSecret(wire.WriteNumber{SessionID: sessionID, Secret: loggedSecret}); isValid {
		t.Error("a secret that was logged before the finalization is valid for a session after it")
	}
}

// The user has no bcrypt hash, so a match cannot come from one.
func TestKnownIssueTokenAndSnapshotConfirmPasswordWithoutBcrypt(t *testing.T) {
	testutil.ExpectFailure(t)
	m := newNewestMachine(t)
	m.enableAuth()
	state := m.GetAuthState()
	token := state.SignPasswordToken(state.Users.Find(auth.RootName), "password", time.Hour)
	copied := m.restoreCopy().GetAuthState()
	if _, isMatch := copied.ComparePasswordProof(token, copied.Users.Find(auth.RootName), "password"); isMatch {
		t.Error("a token and a copy of the replica's state confirm the password without bcrypt")
	}
}
