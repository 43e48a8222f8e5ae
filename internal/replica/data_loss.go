package replica

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"quorate/internal/raft"
	"quorate/internal/storage/wal"
)

// ErrDataLoss means that a data directory lacks data that its member may have acknowledged.
var ErrDataLoss = errors.New("cannot be current")

func (d *diskState) hasData() bool { return d.saved != nil || len(d.recovered.Entries) > 0 }

// findDataLoss merges the present evidence into earlier, which a previous start has saved. witness may be nil.
func (d *diskState) findDataLoss(earlier raft.DataLoss, witness wal.Witness) raft.DataLoss {
	loss := raft.DataLoss{Reason: earlier.Reason, IsEmpty: earlier.IsEmpty || !d.hasData() || d.recovered.HardState.Term == 0}
	switch {
	case d.damage != nil:
		loss.Reason = d.damage.Error()
	case d.removalMarker != "":
		loss.Reason = ErrRemoved.Error()
	case earlier.Reason != "":
	case !d.hasData():
		loss.Reason = "it holds no log, or has not caught up since it held none"
	case d.recovered.HardState.Term == 0:
		loss.Reason = "it holds a snapshot but no log, or has not caught up since it did"
	case witness != nil:
		if sequence, hasOtherLog := witness.FindHighestSequence(d.log.GetDiskID()); hasOtherLog {
			loss.Reason = "this machine had synced another log of this member"
		} else if sequence > d.log.GetSequence() {
			loss.Reason = fmt.Sprintf("its WAL ended at batch %d, but this machine had synced batch %d", d.log.GetSequence(), sequence)
		}
	}
	return loss
}

// checkDataLoss returns ErrDataLoss if the disk has evidently lost data. witness may be nil.
func (d *diskState) checkDataLoss(dataDirectory string, earlier raft.DataLoss, witness wal.Witness) error {
	loss := d.findDataLoss(earlier, witness)
	if loss.Reason == "" {
		return nil
	}
	cause := d.damage
	if cause == nil {
		cause = errors.New(loss.Reason)
	}
	return fmt.Errorf("data directory %s %w: %w", dataDirectory, ErrDataLoss, cause)
}

// findMembership returns the latest membership of the snapshot and the log, or nil.
func (d *diskState) findMembership() raft.Membership {
	for index := range slices.Backward(d.recovered.Entries) {
		if membership := raft.DecodeChangeOutcome(&d.recovered.Entries[index]).Membership; len(membership) > 0 {
			return membership
		}
	}
	if d.saved == nil {
		return nil
	}
	return d.saved.Membership
}

// listClusterIDs returns the distinct clusters that the WAL, the snapshot and the commit bound name.
func (d *diskState) listClusterIDs() []uint64 {
	clusterIDs := append([]uint64{d.record.ClusterID, d.snapshots.GetLoadedClusterID()}, d.recovered.ClusterIDs...)
	slices.Sort(clusterIDs)
	return slices.DeleteFunc(slices.Compact(clusterIDs), func(id uint64) bool { return id == 0 })
}

// isOfOtherCluster detects the files that a replica had in a former cluster, whether or not the others are current.
// Raft would accept that log wherever its terms and indexes match. Cluster and member IDs are random.
func (d *diskState) isOfOtherCluster(config *Config) bool {
	if !d.hasData() && d.recovered.HardState.Term == 0 && len(d.recovered.ClusterIDs) == 0 {
		return false
	}
	if slices.ContainsFunc(d.listClusterIDs(), func(id uint64) bool { return id != config.ClusterID }) {
		return true
	}
	if len(d.recovered.ClusterIDs) > 0 && (d.saved == nil || d.snapshots.GetLoadedClusterID() != 0) {
		return false
	}
	// Releases up to 0.5 name no cluster. An own log without a shared member ends before this member's addition,
	// so all its entries were committed without this member.
	membership := d.findMembership()
	return len(membership) > 0 && len(config.InitialMembership) > 0 && !slices.ContainsFunc(membership, func(member raft.Member) bool {
		_, isShared := config.InitialMembership.FindMember(member.ID)
		return isShared || member.ID == config.MemberID
	})
}

// readOwnDisk quarantines the data of another cluster. That precedes every other write, which would replace the evidence.
func readOwnDisk(config *Config) (*diskState, error) {
	disk, err := readDisk(config)
	if err != nil || !disk.isOfOtherCluster(config) {
		return disk, err
	}
	config.Logger.Warn("the WAL and snapshot belong to another cluster; renaming them to *.damaged", "dataDirectory", config.DataDirectory)
	err = errors.Join(disk.log.Close(), disk.snapshots.Discard(), wal.Discard(config.FS, filepath.Join(config.DataDirectory, WALDirectoryName)))
	if err != nil {
		return nil, fmt.Errorf("quarantine the data of another cluster: %w", err)
	}
	return readDisk(config)
}
