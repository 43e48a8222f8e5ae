package replica

import (
	"encoding/binary"
	"fmt"
	"math/bits"

	"quorate/internal/raft"
	"quorate/internal/state/fsm"
)

// hashVerifier compares a Replayer's state with the partial hashes that the replicas have reported in the log.
//
// A follower lacks the signing key, so with auth its hash differs by a mask that changes only with the auth state.
// The replicas' hash of the auth settings gives that mask. Without it, the first checkpoint of an auth version does,
// and only the later ones are verified.
type hashVerifier struct {
	checkpoints   []*replayCheckpoint
	verifiedCount int
	// mask belongs to the auth version maskVersion.
	mask, maskVersion uint64
	// settingsHashes has the replicas' auth.State.GetSettingsHash for some auth versions.
	settingsHashes map[uint64]uint64
}

type replayCheckpoint struct {
	index, partialHash, revision, authVersion, settingsHash uint64
	isAuthEnabled                                           bool
	reportedHashes                                          map[raft.MemberID]uint64
}

func (v *hashVerifier) recordCheckpoint(index uint64, machine *fsm.Machine) {
	v.checkpoints = append(v.checkpoints, &replayCheckpoint{
		index:          index | partialHashFlag,
		partialHash:    machine.GetPartialHash(),
		revision:       uint64(machine.GetStore().GetRevision()),
		authVersion:    machine.GetAuthState().Version,
		settingsHash:   machine.GetAuthState().GetSettingsHash(),
		isAuthEnabled:  machine.GetAuthState().IsEnabled,
		reportedHashes: map[raft.MemberID]uint64{},
	})
	if len(v.checkpoints) > maxCheckpoints {
		v.checkpoints = v.checkpoints[1:]
	}
}

// checkReport fails once a majority of the voters agrees on another hash.
func (v *hashVerifier) checkReport(report []byte, membership raft.Membership) error {
	reporter, index, hash := decodeHashReport(report)
	for position, own := range v.checkpoints {
		if own.index != index {
			continue
		}
		own.reportedHashes[reporter] = hash
		if isMajorityHash(own.reportedHashes, hash, membership) {
			v.checkpoints = v.checkpoints[position+1:]
			return v.compareHash(own, hash)
		}
	}
	return nil
}

func (v *hashVerifier) compareHash(own *replayCheckpoint, agreedHash uint64) error {
	switch settingsHash, isKnown := v.settingsHashes[own.authVersion]; {
	case !own.isAuthEnabled:
		v.mask = 0
	case isKnown:
		// This is the position of the auth state in fsm.Machine.GetPartialHash.
		v.mask = bits.RotateLeft64(settingsHash^own.settingsHash, 42)
		v.maskVersion = own.authVersion
	case own.authVersion != v.maskVersion:
		v.mask = (agreedHash - own.revision) ^ own.partialHash
		v.maskVersion = own.authVersion
		return nil
	}
	if hash := (own.partialHash ^ v.mask) + own.revision; hash != agreedHash {
		return fmt.Errorf("the replayed state at index %d has the hash %x, but that of the replicas had %x",
			own.index&^partialHashFlag, hash, agreedHash)
	}
	v.verifiedCount++
	return nil
}

func decodeHashReport(report []byte) (reporter raft.MemberID, index, hash uint64) {
	reporter = raft.MemberID(binary.LittleEndian.Uint64(report))
	return reporter, binary.LittleEndian.Uint64(report[8:]), binary.LittleEndian.Uint64(report[16:])
}

func isMajorityHash(hashes map[raft.MemberID]uint64, hash uint64, membership raft.Membership) bool {
	agreementCount := 0
	for id, otherHash := range hashes {
		if otherHash == hash && membership.IsVoter(id) {
			agreementCount++
		}
	}
	return agreementCount >= membership.GetQuorumSize()
}
