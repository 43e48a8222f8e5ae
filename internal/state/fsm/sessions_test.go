package fsm

import (
	"bytes"
	"encoding/binary"
	"testing"

	"quorate/internal/testutil"
	"quorate/internal/wire"
)

func TestNoSecretInTheLogIsValidAfterFinalization(t *testing.T) {
	t.Parallel()
	m := newTestMachine(t)
	m.RaiseVersion(VersionContenders)
	prepareRegistration := func(secret uint64) Write {
		registration := wire.Registration{Secret: secret, HasRun: true, AddressName: [16]byte{1}}
		return testutil.RequireResult(m.PrepareRegistration(registration.Encode()))(t)
	}
	applyRegistration := func(write Write) (sessionID uint64) {
		sessionID, _ = binary.Uvarint(applyInNextEntry(m.Machine, nil, write.Kind, write.Request).Response)
		return sessionID
	}
	requireValidity := func(sessionID, secret uint64, expected bool) (storedSecret uint64) {
		t.Helper()
		storedSecret, isValid := m.VerifySessionSecret(wire.WriteNumber{SessionID: sessionID, Secret: secret})
		if isValid != expected {
			t.Errorf("the validity of secret %x for session %d is %t, expected %t", secret, sessionID, isValid, expected)
		}
		return storedSecret
	}
	const earlierSecret, delayedSecret, laterSecret = 0x1111111111111111, 0x2222222222222222, 0x3333333333333333
	earlierID := applyRegistration(prepareRegistration(earlierSecret))
	if storedSecret := requireValidity(earlierID, earlierSecret, true); storedSecret != earlierSecret {
		t.Errorf("cluster version 4 stores %x, expected the secret, which a replica of release 0.4 logs", storedSecret)
	}
	delayed := prepareRegistration(delayedSecret)

	m.Apply(BuildVersionCommand(VersionCoordination), nil)
	if m.sessions.HasSession(wire.WriteNumber{SessionID: earlierID, Secret: earlierSecret}) {
		t.Error("a session of cluster version 4 has survived, so a lagging replica could propose its writes")
	}
	requireValidity(applyRegistration(delayed), delayedSecret, false)
	later := prepareRegistration(laterSecret)
	laterID := applyRegistration(later)
	requireValidity(laterID, requireValidity(laterID, laterSecret, true), false)
	if bytes.Contains(append(m.sessions.Encode(), later.Request...), binary.LittleEndian.AppendUint64(nil, laterSecret)) {
		t.Error("the registration or the table holds the secret")
	}
}
