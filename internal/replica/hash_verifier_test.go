package replica

import (
	"encoding/binary"
	"testing"

	"quorate/internal/raft"
)

func TestHashVerifierFailsOnlyForOtherHashOfMajority(t *testing.T) {
	const ownHash, revision, mask = 1000, 7, 0xf0f0
	membership := raft.Membership{{ID: 1}, {ID: 2}, {ID: 3}}
	var verifier hashVerifier
	var index uint64
	// reportHashes adds a checkpoint, for which member 1 reports the first hash. Auth is off at authVersion 0.
	reportHashes := func(authVersion uint64, hashes ...uint64) (err error) {
		index++
		verifier.checkpoints = append(verifier.checkpoints, &replayCheckpoint{
			index: index, partialHash: ownHash, revision: revision, authVersion: authVersion,
			isAuthEnabled: authVersion != 0, reportedHashes: map[raft.MemberID]uint64{},
		})
		for offset := 0; offset < len(hashes) && err == nil; offset++ {
			report, _ := binary.Append(nil, binary.LittleEndian, []uint64{uint64(offset + 1), index, hashes[offset] + revision})
			err = verifier.checkReport(report, membership)
		}
		return err
	}
	for _, test := range []struct {
		description   string
		authVersion   uint64
		hashes        []uint64
		isFailure     bool
		verifiedCount int
	}{
		{"one replica has diverged", 0, []uint64{1, ownHash, ownHash}, false, 1},
		{"the replay has diverged", 0, []uint64{1, ownHash, 1}, true, 1},
		{"the signing key differs", 5, []uint64{ownHash ^ mask, ownHash ^ mask}, false, 1},
		{"the difference stays", 5, []uint64{ownHash ^ mask, ownHash ^ mask}, false, 2},
		{"the replay has diverged with auth", 5, []uint64{ownHash, ownHash}, true, 2},
		{"the auth state has changed", 6, []uint64{1, 1}, false, 2},
	} {
		err := reportHashes(test.authVersion, test.hashes...)
		if (err != nil) != test.isFailure || verifier.verifiedCount != test.verifiedCount {
			t.Errorf("%s: error is %v with %d verified hashes, expected failure %v with %d",
				test.description, err, verifier.verifiedCount, test.isFailure, test.verifiedCount)
		}
	}
}
