package replica

import (
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/state/fsm"
	"quorate/internal/testutil"
	"quorate/internal/wire"
)

func TestProposalsAreCompressed(t *testing.T) {
	const leaseID, groupCount = 7, 8
	for _, version := range []fsm.Version{fsm.VersionContenders, fsm.NewestVersion} {
		var commandBytes int64
		config := newTestConfig()
		config.InitialMembership[0].InitialVersion = uint32(version)
		r := startReplica(t, config)
		proposeRequest := func(kind command.Kind, request []byte) {
			testutil.RequireNoError(t, r.Propose(command.Append(nil, kind, auth.Identity{}, request), PriorityNormal,
				nil))
		}
		proposeRequest(command.KindLeaseGrant, wire.AppendInt(wire.AppendInt(nil, wire.GrantTTLField, 1000), wire.GrantIDField, leaseID))
		for groupIndex := range groupCount {
			g := newTestGroup()
			for index := range maxGroupCommands {
				key := fmt.Appendf(nil, "a/prefix/that/all/keys/share/%d/%d", groupIndex, index)
				encodedCommand := encodePut(t, &pb.PutRequest{Key: key, Value: key, Lease: leaseID * int64(index%2)})
				commandBytes += int64(len(encodedCommand))
				g.AddCommand(1, PriorityNormal, encodedCommand)
			}
			r.proposeGroup(g)
			r.stepUntilIdle()
		}
		// The lease must not refer to the buffer into which later entries were decompressed.
		proposeRequest(command.KindLeaseRevoke, wire.AppendInt(nil, wire.LeaseIDField, leaseID))
		r.stepUntilIdle()
		expectedHash := r.GetMachine().GetHash()
		if walBytes := r.storage.log.GetAppendedBytes(); walBytes > commandBytes/2 {
			t.Fatalf("WAL has %d bytes at version %d, expected at most half of the commands' %d", walBytes, version, commandBytes)
		}
		testutil.RequireNoError(t, r.Close())

		offline := fsm.New()
		testutil.RequireNoError(t, offline.Restore(testutil.RequireResult(ReadDataDirectory(config.FS, config.DataDirectory, nil, false))(t).Image))
		for _, machine := range []*fsm.Machine{offline, startReplica(t, config).GetMachine()} {
			if hash, keyCount := machine.GetHash(), machine.GetStore().GetSizes().KeyCount; hash != expectedHash || keyCount != groupCount*maxGroupCommands/2 {
				t.Fatalf("replay at version %d gives hash %x and %d keys, expected %x and the keys without a lease", version, hash, keyCount, expectedHash)
			}
		}
	}
}
