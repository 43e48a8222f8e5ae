package replica

import (
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"quorate/internal/kv"
	"quorate/internal/raft"
	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/state/fsm"
	"quorate/internal/testutil"
	"quorate/internal/wire"
)

// silentPeers also drops the control messages.
type silentPeers struct{ noPeers }

func (silentPeers) SendControl(raft.MemberID, []byte) {}

func TestOfflineReplayAppliesMemberRemoval(t *testing.T) {
	const removedID = 2
	config := newTestConfig()
	config.InitialMembership = raft.Membership{{ID: 1, Name: "n1", InitialVersion: uint32(fsm.VersionContenders)}, {ID: removedID, Name: "n2", IsLearner: true}}
	config.Transport = silentPeers{}
	r := startReplica(t, config)
	createContender := func(leaseID int64) {
		grant := wire.AppendInt(wire.AppendInt(nil, wire.GrantTTLField, 1000), wire.GrantIDField, leaseID)
		put := &pb.PutRequest{Key: fmt.Append(nil, "job/", leaseID), Lease: leaseID}
		put.ProtoReflect().SetUnknown(wire.AppendExtension(nil, wire.CreatorIDField, uint64(kv.NewCreatorID(removedID, 1))))
		testutil.RequireNoError(t, r.Propose(command.Append(nil, command.KindLeaseGrant, auth.Identity{}, grant), PriorityNormal, nil))
		txn := testutil.RequireResult(proto.Marshal(&pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}}}))(t)
		testutil.RequireNoError(t, r.Propose(command.Append(nil, command.KindTxn, auth.Identity{}, txn),
			PriorityNormal, nil))
		r.stepUntilIdle()
	}
	createContender(1)
	createContender(2)
	testutil.RequireNoError(t, r.ProposeChange(raft.MembershipChange{Kind: raft.ChangeRemove, Member: raft.Member{ID: removedID}}, nil))
	r.stepUntilIdle()
	// A write that the member had already forwarded follows its removal.
	createContender(3)
	expectedHash := r.GetMachine().GetHash()
	testutil.RequireNoError(t, r.Close())

	offline := fsm.New()
	testutil.RequireNoError(t, offline.Restore(testutil.RequireResult(ReadDataDirectory(config.FS, config.DataDirectory, nil, false))(t).Image))
	if hash, keyCount := offline.GetHash(), offline.GetStore().GetSizes().KeyCount; hash != expectedHash || keyCount != 1 {
		t.Errorf("replay gives hash %x and %d keys, expected %x and only the holder's key", hash, keyCount, expectedHash)
	}
}
