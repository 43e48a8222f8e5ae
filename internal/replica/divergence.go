package replica

import (
	"encoding/binary"
	"fmt"
	"time"

	"quorate/internal/raft"
)

const (
	// A checkpoint is the first entry of each interval of log time, so all replicas choose the same ones.
	checkpointInterval = 5 * time.Second
	maxCheckpoints     = 4
)

// checkpoint is this replica's state hash at one index, and what the others reported for it.
type checkpoint struct {
	index, hash     uint64
	differentHashes map[raft.MemberID]uint64
}

// recordCheckpoint proposes a hash report: member ID (8) | index (8) | hash (8).
func (a *applyStage) recordCheckpoint() {
	// The hash would have to wait for the rest of a large range delete. The next checkpoint covers it.
	if a.machine.GetStore().HasPendingDeletion() {
		return
	}
	own := checkpoint{index: a.position.Index, hash: a.machine.GetHash()}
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
	reporter := raft.MemberID(binary.LittleEndian.Uint64(report))
	index, hash := binary.LittleEndian.Uint64(report[8:]), binary.LittleEndian.Uint64(report[16:])
	for position := range a.checkpoints {
		own := &a.checkpoints[position]
		if own.index != index || own.hash == hash {
			continue
		}
		a.config.Logger.Error("state hashes differ", "index", index, "ownHash", own.hash, "member", formatID(reporter), "memberHash", hash)
		if own.differentHashes == nil {
			own.differentHashes = map[raft.MemberID]uint64{}
		}
		own.differentHashes[reporter] = hash
		membership, agreementCount := *a.appliedMembership.Load(), 0
		for id, otherHash := range own.differentHashes {
			if otherHash == hash && membership.IsVoter(id) {
				agreementCount++
			}
		}
		if agreementCount >= membership.GetQuorumSize() {
			return fmt.Errorf("hash at index %d is %x, expected %x: %w", index, own.hash, hash, ErrDiverged)
		}
	}
	return nil
}
