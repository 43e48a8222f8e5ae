package upgrade

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/state/fsm"
	"quorate/internal/state/quota"
)

type applyScenario struct {
	name string
	run  func(*logRecorder)
}

// applyScenarios are the input of the recorded digests, so an existing scenario must not change.
var applyScenarios = []applyScenario{
	{"random requests", (*logRecorder).applyRandomRequests},
	{"unusual encodings", func(l *logRecorder) { l.applyRandomEntries(l.applyUnusualEncoding) }},
	{"auth", (*logRecorder).applyAuthScenario},
	{"mass expiry", (*logRecorder).applyMassExpiry},
	{"large ranges", (*logRecorder).applyLargeRanges},
	{"large values", (*logRecorder).applyLargeValues},
	{"sessions and estimates", (*logRecorder).applySessionScenario},
	{"quotas", (*logRecorder).applyQuotaScenario},
	{"full leases", (*logRecorder).applyFullLeases},
	{"contenders", (*logRecorder).applyContenderScenario},
	{"lock keys", (*logRecorder).applyLockKeyScenario},
	{"raise to version 4", (*logRecorder).applyRaiseScenario},
}

func (l *logRecorder) applyRandomRequests() {
	l.applyRandomEntries(func() { l.applyRequest(l.drawRequest()) })
	if l.machine.GetVersion() >= fsm.VersionSessions {
		l.applyRandomEntries(func() {
			l.applyRequest(l.drawRequest())
			l.applyConditionalWrite()
		})
	}
}

// applySessionScenario registers, replaces and expires sessions, whose numbered writes repeat, skip numbers and exceed their estimates.
func (l *logRecorder) applySessionScenario() {
	if l.machine.GetVersion() < fsm.VersionSessions {
		return
	}
	const nameBytes = 16
	var sessions [4]struct{ id, secret, sequence uint64 }
	l.applyRandomEntries(func() {
		index := l.random.IntN(len(sessions))
		session := &sessions[index]
		if l.drawChance(1000) {
			l.beginEntry(time.Hour)
		}
		if session.id == 0 || l.drawChance(100) {
			session.secret, session.sequence = l.random.Uint64(), 0
			request := protowire.AppendFixed64(slices.Repeat([]byte{byte(index)}, nameBytes), session.secret)
			session.id, _ = protowire.ConsumeVarint(l.applyCommand(command.Append(nil, command.KindRegisterSession, l.caller, request)))
		}
		sequence := session.sequence
		if l.drawChance(4) {
			sequence = max(sequence+l.random.Uint64N(2)*3, 2) - 2
		}
		if sequence == session.sequence {
			session.sequence++
		}
		encodedCommand := protowire.AppendFixed64(protowire.AppendVarint([]byte{byte(command.KindNumberedWrite)}, session.id), session.secret)
		encodedCommand = protowire.AppendVarint(protowire.AppendVarint(encodedCommand, sequence),
			min(sequence, l.random.Uint64N(4)))
		estimate := []byte{byte(command.KindTxn), byte(l.random.IntN(100))}
		l.applyCommand(command.Append(encodedCommand, command.KindEstimatedWrite, l.caller, append(estimate, l.encodeRequest(l.drawTxn())...)))
	})
}

// applyConditionalWrite encodes the condition itself, so that a change of its layout changes the digest.
func (l *logRecorder) applyConditionalWrite() {
	kind, operation := command.KindPut, l.encodeRequest(l.drawPut())
	if l.drawChance(3) {
		kind, operation = command.KindDelete, l.encodeRequest(&pb.DeleteRangeRequest{Key: l.drawKey()})
	}
	targets := []pb.Compare_CompareTarget{pb.Compare_VERSION, pb.Compare_CREATE, pb.Compare_MOD, pb.Compare_LEASE}
	condition := []byte{byte(kind), byte(targets[l.random.IntN(len(targets))]), byte(l.random.IntN(4)), byte(l.random.IntN(2)), byte(l.random.IntN(3))}
	l.applyEncoded(command.KindConditionalWrite, append(condition, operation...))
}

func (l *logRecorder) applyRandomEntries(applyCommand func()) {
	for range 10_000 {
		l.beginEntry(time.Duration(l.random.IntN(40)) * time.Millisecond)
		l.recordState()
		applyCommand()
		l.recordState()
	}
}

func (l *logRecorder) drawChance(denominator int) bool { return l.random.IntN(denominator) == 0 }

func (l *logRecorder) drawKey() []byte { return []byte{'a' + byte(l.random.IntN(16))} }

func (l *logRecorder) drawRangeEnd() []byte {
	return [][]byte{nil, nil, nil, l.drawKey(), {0}}[l.random.IntN(5)]
}

func (l *logRecorder) drawLeaseID() int64 { return max(l.random.Int64N(12)-5, 0) }

func (l *logRecorder) drawRevision() int64 {
	return l.machine.GetStore().GetRevision() + 2 - l.random.Int64N(30)
}

func (l *logRecorder) drawPut() *pb.PutRequest {
	return &pb.PutRequest{
		Key: l.drawKey(), Value: l.drawKey(), Lease: l.drawLeaseID(),
		PrevKv: l.drawChance(4), IgnoreValue: l.drawChance(10), IgnoreLease: l.drawChance(10),
	}
}

func (l *logRecorder) drawDelete() *pb.DeleteRangeRequest {
	return &pb.DeleteRangeRequest{Key: l.drawKey(), RangeEnd: l.drawRangeEnd(), PrevKv: l.drawChance(4)}
}

func (l *logRecorder) drawCompare() *pb.Compare {
	compare := []*pb.Compare{
		{Target: pb.Compare_VERSION, TargetUnion: &pb.Compare_Version{Version: l.random.Int64N(3)}},
		{Target: pb.Compare_CREATE, TargetUnion: &pb.Compare_CreateRevision{CreateRevision: l.drawRevision()}},
		{Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: l.drawRevision()}},
		{Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: l.drawKey()}},
		{Target: pb.Compare_LEASE, TargetUnion: &pb.Compare_Lease{Lease: l.drawLeaseID()}},
	}[l.random.IntN(5)]
	compare.Key, compare.RangeEnd, compare.Result = l.drawKey(), l.drawRangeEnd(), pb.Compare_CompareResult(l.random.IntN(5))
	return compare
}

func wrapPut(put *pb.PutRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}}
}

func wrapTxn(txn *pb.TxnRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: txn}}
}

func (l *logRecorder) drawOperation() *pb.RequestOp {
	switch l.random.IntN(6) {
	case 0:
		return wrapTxn(l.drawTxn())
	case 1:
		return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: l.drawDelete()}}
	case 2:
		request := &pb.RangeRequest{Key: l.drawKey(), RangeEnd: l.drawRangeEnd(), Revision: l.drawRevision() * l.random.Int64N(2)}
		return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: request}}
	}
	return wrapPut(l.drawPut())
}

func (l *logRecorder) drawTxn() *pb.TxnRequest {
	txn := &pb.TxnRequest{}
	for range l.random.IntN(3) {
		txn.Compare = append(txn.Compare, l.drawCompare())
	}
	for range l.random.IntN(3) {
		txn.Success, txn.Failure = append(txn.Success, l.drawOperation()), append(txn.Failure, l.drawOperation())
	}
	return txn
}

func (l *logRecorder) drawRequest() (command.Kind, proto.Message) {
	switch l.random.IntN(16) {
	case 0:
		return command.KindDelete, l.drawDelete()
	case 1:
		return []command.Kind{command.KindCompact, command.KindAutoCompact}[l.random.IntN(2)], &pb.CompactionRequest{Revision: l.drawRevision()}
	case 2, 3:
		return command.KindLeaseGrant, &pb.LeaseGrantRequest{ID: l.drawLeaseID(), TTL: []int64{-1, 0, 1, 2, 5, 9e9, 9e9 + 1}[l.random.IntN(7)]}
	case 4:
		return command.KindLeaseRevoke, &pb.LeaseRevokeRequest{ID: l.drawLeaseID()}
	case 5:
		return command.KindLeaseRenew, &pb.LeaseKeepAliveRequest{ID: l.drawLeaseID()}
	case 6, 7, 8, 9:
		return command.KindPut, l.drawPut()
	}
	return command.KindTxn, l.drawTxn()
}

// applyUnusualEncoding applies a request with an altered byte, with repeated fields, or with two operations in one RequestOp.
func (l *logRecorder) applyUnusualEncoding() {
	const txnSuccessField = 2
	kind, request := l.drawRequest()
	encoded := l.encodeRequest(request)
	switch variant := l.random.IntN(4); {
	case variant == 0 && len(encoded) > 0:
		encoded[l.random.IntN(len(encoded))] ^= 1 << l.random.IntN(8)
	case variant == 1:
		_, second := l.drawRequest()
		encoded = append(encoded, l.encodeRequest(second)...)
	case variant == 2:
		operations := slices.Concat(l.encodeRequest(l.drawOperation()), l.encodeRequest(l.drawOperation()))
		kind, encoded = command.KindTxn, protowire.AppendBytes(protowire.AppendTag(nil, txnSuccessField, protowire.BytesType), operations)
	}
	l.applyEncoded(kind, encoded)
}

func (l *logRecorder) applyAuthScenario() {
	operations := []auth.Operation{
		auth.Enable, auth.Enable, auth.Enable, auth.Disable, auth.AddUser, auth.AddUser, auth.DeleteUser, auth.ChangePassword,
		auth.GrantRole, auth.GrantRole, auth.GrantRole, auth.RevokeRole, auth.AddRole, auth.AddRole, auth.DeleteRole,
		auth.GrantPermission, auth.GrantPermission, auth.GrantPermission, auth.RevokePermission,
	}
	drawName := func() string { return []string{auth.RootName, "alice", "bob"}[l.random.IntN(3)] }
	l.applyRandomEntries(func() {
		version := l.machine.GetAuthState().Version
		l.caller = auth.Identity{Name: drawName(), CredentialVersion: version - min(version, l.random.Uint64N(4))}
		if !l.drawChance(4) {
			l.applyRequest(l.drawRequest())
			return
		}
		l.applyEncoded(command.KindAuthChange, auth.Change{
			Operation: operations[l.random.IntN(len(operations))], User: drawName(), Role: drawName(),
			PasswordHash: l.drawKey(), HasNoPassword: l.drawChance(4), SigningKey: l.drawKey(),
			Permission: auth.Permission{Type: authpb.Permission_Type(l.random.IntN(3)), Key: l.drawKey(), End: l.drawRangeEnd()},
		}.Encode())
	})
}

func (l *logRecorder) applyMassExpiry() {
	const leaseCount = 20_000
	l.beginEntry(0)
	for _, id := range l.random.Perm(leaseCount) {
		l.applyRequest(command.KindLeaseGrant, &pb.LeaseGrantRequest{ID: int64(id + 1), TTL: int64(1 + id%2)})
		for range id % 3 {
			l.applyRequest(command.KindPut, &pb.PutRequest{Key: fmt.Append(nil, l.random.Uint32()),
				Lease: int64(id + 1)})
		}
	}
	for range 300 {
		l.beginEntry([]time.Duration{0, 10 * time.Microsecond, time.Millisecond, 40 * time.Millisecond}[l.random.IntN(4)])
		l.applyRequest(command.KindLeaseRenew, &pb.LeaseKeepAliveRequest{ID: l.random.Int64N(leaseCount)})
		l.applyRequest(command.KindPut, &pb.PutRequest{Key: l.drawKey(), Lease: l.random.Int64N(leaseCount)})
		l.recordState()
	}
}

func (l *logRecorder) applyLargeRanges() {
	const keyCount = 150_000
	l.beginEntry(0)
	l.applyRequest(command.KindLeaseGrant, &pb.LeaseGrantRequest{ID: 1, TTL: 1})
	for index := range keyCount {
		l.applyRequest(command.KindPut, &pb.PutRequest{Key: fmt.Appendf(nil, "k%06d", index), Lease: 1})
	}
	compare := &pb.Compare{Key: []byte("k"), RangeEnd: []byte("l"), Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{}}
	l.applyRequest(command.KindTxn, &pb.TxnRequest{
		Compare: slices.Repeat([]*pb.Compare{compare}, 64), Success: []*pb.RequestOp{wrapPut(&pb.PutRequest{Key: []byte("compared")})},
	})
	// The rest applies while this delete is pending.
	l.applyRequest(command.KindDelete, &pb.DeleteRangeRequest{Key: []byte("k01"), RangeEnd: []byte("k05")})
	l.applyRequest(command.KindPut, &pb.PutRequest{Key: []byte("k020000")})
	for range 3 {
		l.beginEntry(time.Second)
		l.recordState()
	}
}

func (l *logRecorder) applyLargeValues() {
	l.beginEntry(0)
	txn := &pb.TxnRequest{}
	for index := range 72 {
		key := fmt.Append(nil, index)
		l.applyRequest(command.KindPut, &pb.PutRequest{Key: key, Value: make([]byte, 1<<20)})
		txn.Success = append(txn.Success, wrapPut(&pb.PutRequest{Key: key, IgnoreValue: true}))
	}
	l.applyRequest(command.KindTxn, txn)
	l.recordState()
}

// applyQuotaScenario grows and shrinks the keys of nested prefixes near their limits, and then recounts one after a large delete.
func (l *logRecorder) applyQuotaScenario() {
	setQuota := func(prefix string, limitBytes int64) {
		l.applyCommand(fsm.BuildQuotaCommand(l.caller, quota.Limit{Prefix: []byte(prefix), LimitBytes: limitBytes}))
	}
	drawKey := func() []byte { return slices.Concat([]byte("q"), l.drawKey(), l.drawKey()) }
	l.applyRandomEntries(func() {
		if l.drawChance(100) {
			setQuota(string(drawKey()[:1+l.random.IntN(2)]), l.random.Int64N(8)<<11)
		}
		txn := &pb.TxnRequest{}
		for range 1 + l.random.IntN(3) {
			operation := wrapPut(&pb.PutRequest{Key: drawKey(), Value: make([]byte, l.random.IntN(200))})
			if l.drawChance(4) {
				operation.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: drawKey()}}
			}
			txn.Success = append(txn.Success, operation)
		}
		l.applyRequest(command.KindTxn, txn)
	})
	setQuota("r", 1<<20)
	for index := range 30_000 {
		l.applyRequest(command.KindPut, &pb.PutRequest{Key: fmt.Appendf(nil, "r%05d", index)})
	}
	l.applyRequest(command.KindDelete, &pb.DeleteRangeRequest{Key: []byte("r01"), RangeEnd: []byte("r04")})
	for index := range 40 {
		l.beginEntry(time.Millisecond)
		l.applyRequest(command.KindPut, &pb.PutRequest{Key: fmt.Appendf(nil, "r9%04d", index)})
		l.recordState()
	}
}

// applyFullLeases takes leases to their key limit with transactions, and lets them expire before leases with one key.
func (l *logRecorder) applyFullLeases() {
	const fullLeaseCount, putsPerTxn = 3, 128
	l.beginEntry(0)
	for id := int64(1); id <= 3*fullLeaseCount; id++ {
		l.beginEntry(time.Millisecond)
		l.applyRequest(command.KindLeaseGrant, &pb.LeaseGrantRequest{ID: id, TTL: 2})
		l.applyRequest(command.KindPut, &pb.PutRequest{Key: fmt.Append(nil, id), Lease: id})
		for first := 0; id <= fullLeaseCount && first < fsm.MaxLeaseKeyCount+putsPerTxn; first += putsPerTxn {
			txn := &pb.TxnRequest{}
			for index := range putsPerTxn {
				txn.Success = append(txn.Success, wrapPut(&pb.PutRequest{Key: fmt.Appendf(nil, "%d/k%d", id, first+index), Lease: id}))
			}
			l.applyEncoded(command.KindEstimatedWrite, slices.Concat(protowire.AppendVarint([]byte{byte(command.KindTxn)}, uint64(fsm.MaxWriteCost)), l.encodeRequest(txn)))
		}
	}
	l.beginEntry(3 * time.Second)
	for range 30 {
		l.recordState()
		l.beginEntry(20 * time.Millisecond)
	}
}

// applyContenderScenario moves keys that are named after leases between those leases.
func (l *logRecorder) applyContenderScenario() {
	l.applyRandomEntries(func() {
		key := fmt.Appendf(nil, "%s/%x", l.drawKey(), l.drawLeaseID())
		switch l.random.IntN(10) {
		case 0, 1:
			l.applyRequest(command.KindLeaseGrant, &pb.LeaseGrantRequest{ID: l.drawLeaseID(), TTL: 5})
		case 2:
			l.applyRequest(command.KindDelete, &pb.DeleteRangeRequest{Key: key, RangeEnd: l.drawRangeEnd()})
		default:
			l.applyRequest(command.KindPut, &pb.PutRequest{Key: key, Lease: l.drawLeaseID()})
		}
	})
}
