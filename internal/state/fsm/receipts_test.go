package fsm

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/kv"
	"quorate/internal/state/auth"
	"quorate/internal/testutil"
	"quorate/internal/wire"
)

var authEnablingChanges = []auth.Change{
	{Operation: auth.AddUser, User: auth.RootName}, {Operation: auth.GrantRole, User: auth.RootName, Role: auth.RootName},
	{Operation: auth.Enable, SigningKey: []byte("first key")},
}

func TestFormerSigningKeyDeletesNoKey(t *testing.T) {
	m := newTestMachine(t)
	m.caller = auth.Identity{Name: auth.RootName}
	m.changeAuth(authEnablingChanges...)
	leaked := m.GetAuthState()
	m.applyRequest(&pb.LeaseGrantRequest{ID: 0x1a, TTL: 60})
	revisions := map[string]int64{}
	putKey := func(key string, leaseID int64) {
		m.applyRequest(buildPut(key, leaseID))
		revisions[key] = m.store.GetRevision()
	}
	putKey("waiter/1a", 0x1a)
	putKey("unleased/1a", 0)
	putKey("leased/data", 0x1a)
	m.changeAuth(auth.Change{Operation: auth.RotateSigningKey, SigningKey: []byte("second key")})
	putKey("later/1a", 0x1a)
	for key, revision := range revisions {
		if m.VerifyReceipt(leaked.SignReceipt([]byte(key), revision), []byte(key), revision) {
			t.Errorf("the former signing key authorizes the deletion of %q", key)
		}
	}
}

func TestCreatorSecretAuthorizesOnlyItsOwnContenderVersion(t *testing.T) {
	m, secret := newNewestMachine(t), []byte("secret")
	m.applyRequest(&pb.LeaseGrantRequest{ID: 0x1a, TTL: 60})
	putKey := func(key string, creatorID kv.CreatorID) int64 {
		put := buildPut(key, 0x1a)
		put.ProtoReflect().SetUnknown(wire.AppendExtension(nil, wire.CreatorIDField, uint64(creatorID)))
		m.applyRequest(put)
		return m.store.GetRevision()
	}
	createKey := func(key string) int64 { return putKey(key, kv.DeriveCreatorID([]byte(key), secret)) }
	waiterRevision, formerRevision := createKey("waiter/1a"), createKey("rewritten/1a")
	for _, test := range []struct {
		key      string
		revision int64
		secret   []byte
		isValid  bool
	}{
		{"waiter/1a", waiterRevision, secret, true},
		{"waiter/1a", waiterRevision, []byte("other"), false},
		{"waiter/1a", waiterRevision + 1, secret, false},
		{"rewritten/1a", formerRevision, secret, false},
		{"rewritten/1a", putKey("rewritten/1a", 0), secret, false},
		{"adopted/1a", createKey("adopted/1a"), secret, false},
		{"adopted/1a", createKey("adopted/1a"), secret, true},
		{"waiter/data", createKey("waiter/data"), secret, false},
		{"plain/1a", putKey("plain/1a", 0), nil, false},
		{"absent/1a", 0, nil, false},
	} {
		if m.VerifyReceipt(test.secret, []byte(test.key), test.revision) != test.isValid {
			t.Errorf("%+v: VerifyReceipt returned the opposite", test)
		}
	}
}

func TestRangeReturnsCreatorIDOnlyIfRequestHasIt(t *testing.T) {
	m, creatorID := newNewestMachine(t), kv.NewCreatorID(0xa1, 1)
	m.applyRequest(&pb.LeaseGrantRequest{ID: 1, TTL: 60})
	m.createContender(1, 0xa1)
	for requestedID, expectedID := range map[kv.CreatorID]kv.CreatorID{0: 0, creatorID + 1: 0, creatorID: creatorID} {
		request := &pb.RangeRequest{Key: []byte("n/"), RangeEnd: []byte("n0")}
		request.ProtoReflect().SetUnknown((&wire.RangeRequest{Selection: wire.SelectContenderKeys, CreatorID: requestedID}).Append(nil))
		contender := testutil.RequireResult(m.readRange(request, inlineWriteBudget))(t).Kvs[0]
		if actualID := wire.DecodeCreatorID(contender.ProtoReflect().GetUnknown()); actualID != expectedID {
			t.Errorf("a request with the creator ID %x returned %x, expected %x", requestedID, actualID, expectedID)
		}
	}
}

func TestFormerSigningKeyCannotDeleteLockHolder(t *testing.T) {
	requireFormerReceiptIsRefused(t, newNewestMachine(t), nil)
}

func TestFormerSigningKeyCannotDeleteHolderFromBeforeFinalize(t *testing.T) {
	requireFormerReceiptIsRefused(t, newVersion3Machine(t), nil)
}

func TestFormerSigningKeyCannotDeleteHolderOfEarlierProxy(t *testing.T) {
	requireFormerReceiptIsRefused(t, newNewestMachine(t), wire.AppendExtension(nil, wire.ReceiptField, 1))
}

// requireFormerReceiptIsRefused writes a holder's key with putExtensions,
// and then replaces the signing key at VersionContenders.
func requireFormerReceiptIsRefused(t *testing.T, m *testMachine, putExtensions []byte) {
	key := []byte("holder/1a")
	m.caller = auth.Identity{Name: auth.RootName}
	m.changeAuth(authEnablingChanges...)
	leaked := m.GetAuthState()
	m.applyRequest(&pb.LeaseGrantRequest{ID: 0x1a, TTL: 60})
	put := buildPut(string(key), 0x1a)
	put.ProtoReflect().SetUnknown(putExtensions)
	m.applyRequest(put)
	revision := m.store.GetRevision()
	m.RaiseVersion(VersionContenders)
	m.changeAuth(auth.Change{Operation: auth.RotateSigningKey, SigningKey: []byte("second key")})
	if m.VerifyReceipt(leaked.SignReceipt(key, revision), key, revision) {
		t.Error("the former signing key authorizes the deletion of the holder's key")
	}
}

func TestRevocationEndsTokensFromBeforeUpgrade(t *testing.T) {
	revocation := auth.Change{Operation: auth.RevokeCertificate, Fingerprint: "host"}
	for _, revokesFirst := range []bool{false, true} {
		m := newTestMachine(t)
		m.version.Store(uint32(VersionQuotas))
		m.caller = auth.Identity{Name: auth.RootName}
		m.changeAuth(authEnablingChanges...)
		isValid := func(issuer *auth.State) bool {
			_, err := m.restoreCopy().GetAuthState().ResolveUser(auth.Identity{Name: auth.RootName, CredentialVersion: issuer.Version})
			return err == nil
		}
		beforeUpgrade := m.GetAuthState()
		if revokesFirst {
			m.changeAuth(revocation)
		}
		m.Apply(BuildVersionCommand(VersionContenders), nil)
		afterUpgrade := m.GetAuthState()
		if isValid(beforeUpgrade) == revokesFirst {
			t.Errorf("revokesFirst is %v, and so is the validity of an earlier token after the upgrade", revokesFirst)
		}
		if m.changeAuth(revocation); isValid(beforeUpgrade) || !isValid(afterUpgrade) {
			t.Errorf("after the revocation, validity of the earlier token is %v and of the later one %v", isValid(beforeUpgrade), isValid(afterUpgrade))
		}
	}
}
