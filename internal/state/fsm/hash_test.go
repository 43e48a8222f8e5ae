package fsm

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/state/session"
	"quorate/internal/wire"
)

func TestStateHashCoversHistoryExtensionsAndOutcomes(t *testing.T) {
	t.Parallel()
	for part, writeVariant := range map[string]func(m *testMachine, variant byte){
		"a replaced value in the history": func(m *testMachine, variant byte) {
			m.applyRequest(&pb.PutRequest{Key: []byte("key"), Value: []byte{variant}})
			m.applyRequest(buildPut("key", 0))
		},
		"a token extension": func(m *testMachine, variant byte) {
			claims := auth.Claims{Identity: auth.Identity{Name: "alice", CredentialVersion: 1}, Expiry: time.Minute}
			m.Apply(BuildTokenExtensionCommand(claims, time.Duration(variant)*time.Hour), nil)
		},
		"the outcome of a numbered write": func(m *testMachine, variant byte) {
			number := wire.WriteNumber{SessionID: m.sessions.Register(session.Name{}, 1, "", 0), Secret: 1}
			number.Sequence = m.sessions.FindSession(number).GetNextSequence()
			m.Apply(command.Append(command.AppendWriteNumber(nil, number), command.KindRefusal, auth.Identity{}, wire.AppendStatus(nil, status.Error(codes.Code(variant), "refused"))), nil)
		},
	} {
		computeHash := func(variant byte) uint64 {
			m := newTestMachine(t)
			m.RaiseVersion(NewestVersion)
			m.setLogTime(time.Second)
			writeVariant(m, variant)
			if restoredHash := m.restoreCopy().GetHash(); restoredHash != m.GetHash() {
				t.Errorf("after %s the restored hash is %x, expected %x", part, restoredHash, m.GetHash())
			}
			return m.GetHash()
		}
		if hash := computeHash(1); hash == computeHash(2) {
			t.Errorf("two states that differ in %s have the same hash %x", part, hash)
		}
	}
}
