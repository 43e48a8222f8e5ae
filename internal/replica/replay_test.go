package replica

import (
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/kv"
	"quorate/internal/raft"
	"quorate/internal/state/auth"
	"quorate/internal/state/fsm"
	"quorate/internal/testutil"
	"quorate/internal/wire"
)

// silentPeers also drops the control messages of cluster version 3.
type silentPeers struct{ noPeers }

func (silentPeers) SendControl(raft.MemberID, []byte) {}

func TestOfflineReplayAppliesMemberRemoval(t *testing.T) {
	const removedID = 2
	config := newTestConfig()
	config.InitialMembership = raft.Membership{{ID: 1, Name: "n1", InitialVersion: uint32(fsm.Version4)}, {ID: removedID, Name: "n2", IsLearner: true}}
	config.Transport = silentPeers{}
	r := startReplica(t, config)
	for leaseID := int64(1); leaseID <= 2; leaseID++ {
		grant := wire.AppendInt(wire.AppendInt(nil, wire.GrantTTLField, 1000), wire.GrantIDField, leaseID)
		put := &pb.PutRequest{Key: fmt.Append(nil, "job/", leaseID), Lease: leaseID}
		put.ProtoReflect().SetUnknown(wire.AppendExtension(nil, wire.CreatorIDField, uint64(kv.NewCreatorID(removedID, 1))))
		testutil.RequireNoError(t, r.Propose(fsm.AppendCommand(nil, fsm.KindLeaseGrant, auth.Identity{}, grant), PriorityNormal, nil))
		testutil.RequireNoError(t, r.Propose(encodePut(t, put), PriorityNormal, nil))
		r.stepUntilIdle()
	}
	testutil.RequireNoError(t, r.ProposeChange(raft.MembershipChange{Kind: raft.ChangeRemove, Member: raft.Member{ID: removedID}}, nil))
	r.stepUntilIdle()
	expectedHash := r.GetMachine().GetHash()
	testutil.RequireNoError(t, r.Close())

	offline := fsm.New()
	testutil.RequireNoError(t, offline.Restore(testutil.RequireResult(ReadDataDirectory(config.FS, config.DataDirectory, nil, false))(t).Image))
	if hash, keyCount := offline.GetHash(), offline.GetStore().GetSizes().KeyCount; hash != expectedHash || keyCount != 1 {
		t.Errorf("replay gives hash %x and %d keys, expected %x and only the holder's key", hash, keyCount, expectedHash)
	}
}
