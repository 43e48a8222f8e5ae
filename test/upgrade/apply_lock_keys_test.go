package upgrade

import (
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"quorate/internal/state/command"
	"quorate/internal/state/fsm"
	"quorate/internal/wire"
)

func (l *logRecorder) drawLockName() []byte { return []byte{'a' + byte(l.random.IntN(4))} }

func formatContenderKey(name []byte, leaseID int64) []byte {
	return fmt.Appendf(nil, "%s/%x", name, leaseID)
}

// applyAndDigestResponse is applyRequest that also digests the response, and returns it.
func (l *logRecorder) applyAndDigestResponse(kind command.Kind, request proto.Message) []byte {
	response := l.applyCommand(command.Append(nil, kind, l.caller, l.encodeRequest(request)))
	fmt.Fprintf(l.digest, "%x\n", response)
	return response
}

// buildCreation returns the transaction that creates the key of put, or else reads it.
func buildCreation(put *pb.PutRequest) *pb.TxnRequest {
	return &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: put.Key, Target: pb.Compare_CREATE, TargetUnion: &pb.Compare_CreateRevision{}}},
		Success: []*pb.RequestOp{wrapPut(put)},
		Failure: []*pb.RequestOp{buildRangeOperation(&pb.RangeRequest{Key: put.Key})},
	}
}

func buildRangeOperation(request *pb.RangeRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: request}}
}

// applyLockKeyWrite applies one write of a lock's keys, as the clients and replicas of release 0.4 make them.
func (l *logRecorder) applyLockKeyWrite() {
	const memberCount = 3
	name, leaseID := l.drawLockName(), 1+l.random.Int64N(6)
	contender := &pb.PutRequest{Key: formatContenderKey(name, leaseID), Lease: leaseID}
	switch l.random.IntN(14) {
	case 0, 1:
		l.applyAndDigestResponse(command.KindLeaseGrant, &pb.LeaseGrantRequest{ID: leaseID, TTL: 3})
	case 2:
		l.applyAndDigestResponse(command.KindLeaseRenew, &pb.LeaseKeepAliveRequest{ID: leaseID})
	case 3, 4: // A call of the Lock service on a member, which may have been removed.
		creatorID := (1+l.random.Uint64N(memberCount+1))<<32 | uint64(4+l.random.IntN(100))
		contender.ProtoReflect().SetUnknown(wire.AppendExtension(nil, wire.CreatorIDField, creatorID))
		l.machine.MemberIDs = []uint64{1, 2, memberCount}
		l.applyAndDigestResponse(command.KindPut, contender)
	case 5: // etcd's concurrency.Mutex.
		txn := buildCreation(contender)
		owner := buildRangeOperation(&pb.RangeRequest{
			Key: fmt.Appendf(nil, "%s/", name), RangeEnd: fmt.Appendf(nil, "%s0", name),
			Limit: 1, SortOrder: pb.RangeRequest_ASCEND, SortTarget: pb.RangeRequest_CREATE,
		})
		txn.Success = append(txn.Success, owner)
		txn.Failure = append(txn.Failure, owner)
		l.applyAndDigestResponse(command.KindTxn, txn)
	case 6: // A package's contender with its wait marker.
		txn := buildCreation(contender)
		markerKey := fmt.Appendf(nil, "%s/waiting", contender.Key)
		marker := &pb.PutRequest{Key: markerKey, Value: contender.Key, Lease: leaseID}
		txn.Success = append(txn.Success, wrapPut(marker))
		l.applyAndDigestResponse(command.KindTxn, txn)
	case 7: // A package's guard, or a try-lock.
		value := [][]byte{contender.Key, []byte("owner")}[l.random.IntN(2)]
		l.applyAndDigestResponse(command.KindTxn, buildCreation(&pb.PutRequest{Key: name, Value: value,
			Lease: leaseID}))
	case 8:
		contender.Lease = l.drawLeaseID()
		l.applyAndDigestResponse(command.KindPut, contender)
	case 9:
		l.applyAndDigestResponse(command.KindDelete, &pb.DeleteRangeRequest{Key: name})
	case 10:
		if l.drawChance(4) {
			l.machine.WithdrawWaiters(1 + l.random.Uint64N(memberCount))
		}
	case 11:
		if l.drawChance(4) {
			l.applyAndDigestResponse(command.KindLeaseRevoke, &pb.LeaseRevokeRequest{ID: leaseID})
		}
	default:
		l.applyAndDigestResponse(command.KindDelete, &pb.DeleteRangeRequest{Key: contender.Key, PrevKv: true})
	}
}

func (l *logRecorder) applyLockKeyScenario() { l.applyRandomEntries(l.applyLockKeyWrite) }

// applyRaiseScenario continues the locks of the recorder's version at cluster version 4.
func (l *logRecorder) applyRaiseScenario() {
	l.applyLockKeyScenario()
	l.applyCommand(fsm.BuildVersionCommand(fsm.VersionContenders))
	l.applyLockKeyScenario()
}
