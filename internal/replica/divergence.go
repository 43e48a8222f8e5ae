package replica

import (
	"encoding/binary"
	"fmt"
	"time"

	"quorate/internal/raft"
	"quorate/internal/state/fsm"
)

const (
	// A checkpoint is the first entry of each interval of log time, so all replicas choose the same ones.
	checkpointInterval = 5 * time.Second
	maxCheckpoints     = 8
	// partialHashFlag is set in the index of a checkpoint of fsm.Machine.GetPartialHash, which needs cluster version 4.
	partialHashFlag = 1 << 63
)

// checkpoint is this replica's state hash at one index, and what the others reported for it.
type checkpoint struct {
	index, hash     uint64
	differentHashes map[raft.MemberID]uint64
}

func (a *applyStage) recordCheckpoint() {
	// The full hash would have to wait for the rest of a large range delete, which each replica completes at its own time.
	if !a.machine.GetStore().HasPendingDeletion() {
		a.reportCheckpoint(checkpoint{index: a.position.Index, hash: a.machine.GetHash()})
	}
	// The logs of earlier versions hold no partial hashes.
	if a.machine.GetVersion() >= fsm.VersionContenders {
		hash := a.machine.GetPartialHash() + uint64(a.machine.GetStore().GetRevision())
		a.reportCheckpoint(checkpoint{index: a.position.Index | partialHashFlag, hash: hash})
	}
}

// reportCheckpoint proposes a hash report: member ID (8) | index (8) | hash (8).
func (a *applyStage) reportCheckpoint(own checkpoint) {
	if a.checkpoints = append(a.checkpoints, own); len(a.checkpoints) > maxCheckpoints {
		a.checkpoints = a.checkpoints[1:]
	}
	// While it replays old entries, a replica only compares.
	if !a.isAvailable.Load() {
		return
	}
	var report []byte
	for _, number := range []uint64{uint64(a.config.MemberID), own.index, own.hash} {
		report = binary.LittleEndian.AppendUint64(report, number)
	}
	// A refused report is followed by the next checkpoint's.
	_ = a.submitSingle(newSingleCommand(appendCommand(nil, true, report), PriorityHigh, nil))
}

// checkHashReport returns ErrDiverged once a majority of the voters agrees on another hash.
func (a *applyStage) checkHashReport(report []byte) error {
	reporter, index, hash := decodeHashReport(report)
	for position := range a.checkpoints {
		own := &a.checkpoints[position]
		if own.index != index || own.hash == hash {
			continue
		}
		a.config.Logger.Error("state hashes differ", "index", index&^partialHashFlag, "ownHash", own.hash, "member", formatID(reporter), "memberHash", hash)
		if own.differentHashes == nil {
			own.differentHashes = map[raft.MemberID]uint64{}
		}
		own.differentHashes[reporter] = hash
		if isMajorityHash(own.differentHashes, hash, *a.appliedMembership.Load()) {
			return fmt.Errorf("hash at index %d is %x, expected %x: %w", index&^partialHashFlag, own.hash, hash, ErrDiverged)
		}
	}
	return nil
}
