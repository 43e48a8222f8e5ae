package fsm

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"quorate/internal/kv"
	"quorate/internal/state/auth"
	"quorate/internal/state/command"
)

func TestRefusedTxnChangesNothing(t *testing.T) {
	m := newTestMachine(t)
	m.applyRequest(buildPut("a", 0))
	m.applyRequest(buildPut("a", 0))
	m.applyRequest(&pb.CompactionRequest{Revision: 3})
	for request, expected := range map[proto.Message]error{
		buildPut("c", 7): rpctypes.ErrGRPCLeaseNotFound,
		buildPut("", 0):  rpctypes.ErrGRPCEmptyKey,
		&pb.PutRequest{Key: []byte("c"), IgnoreValue: true}: rpctypes.ErrGRPCKeyNotFound,
		&pb.RangeRequest{Key: []byte("a"), Revision: 4}:     rpctypes.ErrGRPCFutureRev,
		&pb.RangeRequest{Key: []byte("a"), Revision: 2}:     rpctypes.ErrGRPCCompacted,
		&pb.RangeRequest{Key: []byte("a"), SortTarget: 9}:   rpctypes.ErrGRPCInvalidSortOption,
	} {
		m.requireRefusal(buildTxn(buildPut("b", 0), &pb.DeleteRangeRequest{Key: []byte("a")}, buildTxn(request)), expected)
	}
}

// The duplicate check lets this request through, as etcd's does.
func TestPutKeepsValueOfKeyDeletedInSameTxn(t *testing.T) {
	m := newTestMachine(t)
	m.applyRequest(&pb.LeaseGrantRequest{ID: 1, TTL: 5})
	m.applyRequest(buildPut("b", 1))
	m.applyRequest(buildTxn(&pb.DeleteRangeRequest{Key: []byte("a"), RangeEnd: []byte{0}}, &pb.PutRequest{Key: []byte("b"), IgnoreValue: true, IgnoreLease: true}))
	if actual, _, _ := m.GetStore().GetLatest([]byte("b")); string(actual.Value) != "value of b" || actual.Version != 1 || actual.Lease != 1 {
		t.Fatalf("key is %+v, expected version 1 with the previous value and lease", actual)
	}
	m.applyRequest(&pb.LeaseRevokeRequest{ID: 1})
	m.requireKeyCount(0)
}

func TestLeaseExpiresAtDeadlineOfLastRenewal(t *testing.T) {
	m := newTestMachine(t)
	m.applyRequest(&pb.LeaseGrantRequest{ID: 1, TTL: 10})
	m.applyRequest(buildTxn(buildPut("a", 1), buildPut("b", 1), buildPut("detached", 1)))
	m.applyRequest(buildPut("detached", 0))
	m.setLogTime(9 * time.Second)
	m.applyRequest(&pb.LeaseKeepAliveRequest{ID: 1})
	m = m.restoreCopy()
	m.setLogTime(19*time.Second - 1)
	if info, err := m.readTimeToLive(m.caller, 1); err != nil || info.TTL != 0 || fmt.Sprintf("%s", info.Keys) != "[a b]" {
		t.Fatalf("lease before its deadline is %+v, error %v", info, err)
	}
	m.setLogTime(19 * time.Second)
	m.requireKeyCount(1)
	response := decodeResponse[pb.LeaseKeepAliveResponse](t, m.applyRequest(&pb.LeaseKeepAliveRequest{ID: 1}))
	if response.TTL != 0 || response.Header.Revision != 4 {
		t.Fatalf("renewal after expiry is %v, expected TTL 0 at revision 4", response)
	}
}

func TestMassExpiryIsBoundedPerEntry(t *testing.T) {
	m := newTestMachine(t)
	const leaseCount = MaxExpiriesPerEntry + 10
	for id := int64(1); id <= leaseCount; id++ {
		m.applyRequest(&pb.LeaseGrantRequest{ID: id, TTL: 1})
		m.applyRequest(buildPut(fmt.Sprint(id), id))
	}
	m.setLogTime(time.Second)
	m.requireKeyCount(10)
	if deadline, hasLeases := m.GetExpiryDeadline(); !hasLeases || deadline > time.Second {
		t.Fatalf("expiry deadline is %v, %v, expected one that has passed", deadline, hasLeases)
	}
	m.setLogTime(time.Second)
	m.requireKeyCount(9)
	m.setLogTime(time.Second + 4*timePerExpiry)
	m.requireKeyCount(5)
	m.setLogTime(time.Second + time.Millisecond)
	m.requireKeyCount(0)
	if actual := m.GetStore().GetRevision(); actual != 1+2*leaseCount {
		t.Fatalf("revision is %d, expected %d: one per put and one per expiry", actual, 1+2*leaseCount)
	}
}

func TestAutomaticCompactionMeetsBudget(t *testing.T) {
	m := newTestMachine(t)
	m.enableAuth()
	m.caller = auth.Identity{Name: auth.RootName}
	for range 1000 {
		m.applyRequest(&pb.PutRequest{Key: []byte("a"), Value: make([]byte, 1000)})
	}
	const budgetBytes = 200 << 10
	m.Apply(m.BuildCompactionCommand(budgetBytes), nil)
	if revision := m.GetStore().GetCompactRevision(); revision < 700 || revision > 950 || m.BuildCompactionCommand(budgetBytes) != nil {
		t.Fatalf("compaction revision is %d, expected about 820 and no further compaction", revision)
	}
}

// enableAuth creates root, and alice with read-write access to the prefix "a" and write access to "w".
func (m *testMachine) enableAuth() {
	m.changeAuth(
		auth.Change{Operation: auth.AddUser, User: auth.RootName}, auth.Change{Operation: auth.GrantRole, User: auth.RootName, Role: auth.RootName},
		auth.Change{Operation: auth.AddUser, User: "alice"}, auth.Change{Operation: auth.AddRole, Role: "jobs"},
		auth.Change{Operation: auth.GrantRole, User: "alice", Role: "jobs"},
		auth.Change{Operation: auth.GrantPermission, Role: "jobs", Permission: auth.Permission{Type: authpb.Permission_READWRITE, Key: []byte("a"), End: []byte("b")}},
		auth.Change{Operation: auth.GrantPermission, Role: "jobs", Permission: auth.Permission{Type: authpb.Permission_WRITE, Key: []byte("w")}},
		auth.Change{Operation: auth.Enable, SigningKey: []byte("key")})
}

func TestApplyEnforcesPermissions(t *testing.T) {
	m := newTestMachine(t)
	m.enableAuth()
	m.requireRefusal(buildPut("a", 0), rpctypes.ErrGRPCUserEmpty)
	m.caller = auth.Identity{Name: "alice"}
	m.applyRequest(buildPut("w", 0))
	for _, request := range []proto.Message{
		buildPut("b", 0),
		&pb.PutRequest{Key: []byte("w"), PrevKv: true},
		&pb.DeleteRangeRequest{Key: []byte("w"), PrevKv: true},
		&pb.DeleteRangeRequest{Key: []byte("a"), RangeEnd: []byte{0}},
		buildTxn(&pb.RangeRequest{Key: []byte("w")}),
		&pb.TxnRequest{Compare: []*pb.Compare{{Key: []byte("w")}}},
	} {
		m.requireRefusal(request, rpctypes.ErrGRPCPermissionDenied)
		m.requireRefusal(buildTxn(buildPut("a", 0), &pb.TxnRequest{Failure: buildTxn(request).Success}), rpctypes.ErrGRPCPermissionDenied)
	}
	m.requireRefusal(&pb.CompactionRequest{Revision: 1}, rpctypes.ErrGRPCPermissionDenied)
}

func TestLeasePermissionCacheIsInvalidated(t *testing.T) {
	alice, root := auth.Identity{Name: "alice"}, auth.Identity{Name: auth.RootName}
	for name, revokeAccess := range map[string]func(*testMachine){
		"foreign key attached": func(m *testMachine) { m.applyRequest(buildPut("b", 1)) },
		"role revoked": func(m *testMachine) {
			m.changeAuth(auth.Change{Operation: auth.RevokeRole, User: "alice", Role: "jobs"})
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newTestMachine(t)
			m.enableAuth()
			m.caller = alice
			m.applyRequest(&pb.LeaseGrantRequest{ID: 1, TTL: 10})
			m.applyRequest(buildPut("a", 1))
			m.applyRequest(&pb.LeaseKeepAliveRequest{ID: 1})
			m.caller = root
			revokeAccess(m)
			m.caller = alice
			for _, request := range []proto.Message{&pb.LeaseKeepAliveRequest{ID: 1}, &pb.LeaseRevokeRequest{ID: 1}, buildPut("a2", 1)} {
				m.requireRefusal(request, rpctypes.ErrGRPCPermissionDenied)
			}
			if _, err := m.readTimeToLive(alice, 1); !errors.Is(err, rpctypes.ErrGRPCPermissionDenied) {
				t.Errorf("error of DescribeLease is %v, expected permission denied", err)
			}
		})
	}
}

func generateWrite(random *rand.Rand) proto.Message {
	generateKey := func() []byte { return fmt.Append(nil, random.IntN(40)) }
	switch id := random.Int64N(8); random.IntN(12) {
	case 0:
		return &pb.LeaseGrantRequest{ID: id, TTL: 1 + random.Int64N(3)}
	case 1:
		return &pb.LeaseKeepAliveRequest{ID: id}
	case 2:
		return &pb.LeaseRevokeRequest{ID: id * random.Int64N(4)}
	case 3:
		return &pb.DeleteRangeRequest{Key: generateKey(), RangeEnd: generateKey()[:random.IntN(2)], PrevKv: true}
	case 4:
		txn := buildTxn(&pb.RangeRequest{Key: generateKey(), RangeEnd: []byte{0}, SortTarget: 2, Limit: id}, generateWrite(random), generateWrite(random))
		txn.Compare = []*pb.Compare{{Key: generateKey(), RangeEnd: generateKey(), Result: pb.Compare_GREATER}}
		return txn
	default:
		return &pb.PutRequest{Key: generateKey(), Value: generateKey(), Lease: id, PrevKv: true}
	}
}

// One replica builds responses. The other builds none and is often restored from its own snapshot.
// A tenth of the commands have a corrupted byte.
func TestReplicasAgree(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	first, second := newTestMachine(t), newTestMachine(t)
	for step := range 30000 {
		if step == 15000 {
			first.RaiseVersion(VersionSessions)
			second.RaiseVersion(VersionSessions)
		}
		command := first.buildCommand(generateWrite(random))
		if random.IntN(10) == 0 {
			command[1+random.IntN(len(command)-1)] = byte(random.Uint32())
		}
		first.setLogTime(time.Duration(step/10) * 100 * time.Millisecond)
		first.Apply(command, new(Result))
		second.setLogTime(first.GetLogTime())
		second.Apply(command, nil)
		if step%500 == 0 {
			second = second.restoreCopy()
		}
		if first.GetHash() != second.GetHash() {
			t.Fatalf("step %d: hashes differ after command %x", step, command)
		}
	}
	if _, expiredCount := first.GetLeaseCounts(); expiredCount < 100 {
		t.Fatalf("only %d leases expired", expiredCount)
	}
}

// FuzzApply checks that no request panics, and that a refused one changes nothing.
func FuzzApply(f *testing.F) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 40 {
		encodedCommand := newTestMachine(f).buildCommand(generateWrite(random))
		f.Add(encodedCommand[0]-1, encodedCommand[2:])
	}
	f.Add(byte(command.KindAuthChange-1), auth.Change{Operation: auth.AddUser, User: "alice"}.Encode())
	f.Fuzz(func(t *testing.T, kindIndex byte, request []byte) {
		m := newTestMachine(t)
		for id := int64(1); id < 4; id++ {
			m.applyRequest(&pb.LeaseGrantRequest{ID: id, TTL: id})
			m.applyRequest(buildPut(fmt.Sprint(id), id))
		}
		var result Result
		kind, hash := 1+command.Kind(kindIndex)%command.KindAuthChange, m.GetHash()
		if m.Apply(command.Append(nil, kind, m.caller, request), &result); result.Err != nil && m.GetHash() != hash {
			t.Fatalf("the state changed although the command failed with %v", result.Err)
		}
		if kind == command.KindTxn {
			decodeResponse[pb.TxnResponse](t, result.Response)
		}
		m.setLogTime(time.Hour)
	})
}

func TestRestoreRejectsTruncatedMetadata(t *testing.T) {
	m := newTestMachine(t)
	m.applyRequest(&pb.LeaseGrantRequest{ID: 1, TTL: 5})
	m.applyRequest(buildPut("a", 1))
	image := m.Capture().BuildImage()
	metadata := image.JoinMetadata()
	for length := range len(metadata) - len(m.GetStore().Capture().BuildImage().Metadata) + 1 {
		if New().Restore(kv.Image{Metadata: metadata[:length], Chunks: image.Chunks}) == nil {
			t.Fatalf("Restore accepted %d of %d metadata bytes", length, len(metadata))
		}
	}
}
