package replica

import (
	"errors"
	"fmt"
	"path/filepath"

	"quorate/internal/raft"
	"quorate/internal/storage/snapshot"
	"quorate/internal/storage/vfs"
	"quorate/internal/storage/wal"
)

// The subdirectories of a data directory.
const (
	WALDirectoryName      = "wal"
	SnapshotDirectoryName = "snapshot"
)

// diskState is the content of a data directory, read without modifying it.
type diskState struct {
	snapshots *snapshot.Store
	log       *wal.Log
	// saved is nil if there is no intact snapshot.
	saved             *snapshot.Snapshot
	recovered         wal.Recovered
	isSnapshotDamaged bool
	damage            error
	// record may be that of another cluster.
	record commitBoundRecord
	// removalMarker is empty unless a member with this directory has learned of its removal.
	removalMarker string
}

func readDisk(config *Config) (*diskState, error) {
	var disk diskState
	var err error
	if disk.record, err = loadCommitBound(config); err != nil {
		return nil, err
	}
	if disk.removalMarker, err = loadRemovalMarker(config); err != nil {
		return nil, err
	}
	config.Snapshots.ClusterID = config.ClusterID
	config.WAL.ClusterID = config.ClusterID
	disk.snapshots, err = snapshot.Open(config.FS, filepath.Join(config.DataDirectory, SnapshotDirectoryName), config.Snapshots)
	if err != nil {
		return nil, fmt.Errorf("open snapshot store: %w", err)
	}
	var base raft.Position
	switch disk.saved, err = disk.snapshots.Load(); {
	case errors.Is(err, snapshot.ErrDamaged):
		disk.isSnapshotDamaged, disk.damage = true, err
	case err != nil:
		return nil, fmt.Errorf("load snapshot: %w", err)
	case disk.saved != nil:
		base = disk.saved.Position
	}
	config.WAL.TakeFreeFile = disk.snapshots.MoveUnusedSource
	disk.log, disk.recovered, err = wal.Open(config.FS, filepath.Join(config.DataDirectory, WALDirectoryName), config.WAL, base)
	if err != nil {
		return nil, fmt.Errorf("open WAL: %w", err)
	}
	if disk.recovered.IsDamaged {
		disk.damage = errors.Join(disk.damage, fmt.Errorf("WAL is damaged: %s", disk.recovered.Damage))
	}
	return &disk, nil
}

// Open recovers a replica from its data directory, which the caller must have locked.
func Open(config Config) (*Replica, error) {
	config.applyDefaults()
	disk, err := readOwnDisk(&config)
	if err != nil {
		return nil, err
	}
	r := newReplica(config, disk.log, disk.snapshots)
	if err := r.restoreFromDisk(disk); err != nil {
		return nil, errors.Join(err, disk.log.Close())
	}
	return r, nil
}

func (r *Replica) restoreFromDisk(disk *diskState) error {
	config := &r.config
	state := raft.RecoveredState{HardState: disk.recovered.HardState, Membership: config.InitialMembership, Entries: disk.recovered.Entries}
	record := disk.record.selectCluster(config.ClusterID)
	state.CommitBound, state.Verifications = record.CommitBound.MergeWith(config.InitialCommitBound), record.Verifications
	if disk.saved != nil {
		state.Base, state.Membership = disk.saved.Position, disk.saved.Membership
		if err := r.apply.restoreMachine(disk.saved); err != nil {
			return err
		}
	}
	r.recoveredCommitIndex = state.HardState.Commit
	r.apply.minSnapshotIndex = max(state.HardState.Commit, 1)
	if disk.recovered.OmitsCommands {
		if err := r.replayFromDisk(disk.log, &state); err != nil {
			return fmt.Errorf("replay WAL: %w", err)
		}
	}
	r.apply.publishApplied()
	diskID, sequence, hasWitness := config.Witness.Load()
	state.IsVerified = hasWitness && disk.damage == nil && diskID == disk.log.GetDiskID() && sequence <= disk.log.GetSequence()
	state.IsTrusted = state.IsVerified && record.IsTrusted
	// The witness overrides saved evidence, which release 0.1 does not clear.
	if !state.IsVerified {
		state.DataLoss = disk.findDataLoss(record.DataLoss, config.Witness)
	}
	r.consensus.getVersion = r.apply.machine.GetVersion
	r.consensus.node = raft.NewNode(raft.Config{
		ID: config.MemberID, Incarnation: r.incarnation, Random: config.Random,
		ElectionTimeout: config.ElectionTimeout, UseLeaderLease: config.UseLeaderLease,
		IsPreferredLeader: config.Zone != "" && config.Zone == config.LeaderZone,
		RetainedLogBytes:  config.RetainedLogBytes, MaxInflightBytes: config.MaxInflightBytes,
	}, state, raft.Time(config.Clock.ReadSample()))

	if disk.damage != nil {
		// Below the commit bound the membership may be obsolete, unless it has one member and so could not grow.
		_, membership := r.consensus.node.GetMemberships()
		if membership.CountVoters() == 1 && membership.IsVoter(config.MemberID) && (len(membership) == 1 || !r.consensus.node.IsBelowCommitBound()) {
			return fmt.Errorf("data directory %s has no peer to repair it from; restore a backup: %w", config.DataDirectory, disk.damage)
		}
		config.Logger.Warn("renaming damaged files to *.damaged; the other replicas will repair this one", "damage", disk.damage)
	}
	// The steps after this one erase the other evidence.
	if state.DataLoss != record.DataLoss {
		record.DataLoss = state.DataLoss
		if err := saveCommitBound(config, record); err != nil {
			return fmt.Errorf("save evidence of data loss: %w", err)
		}
	}
	if err := disk.dropFormerRemovalMarker(config); err != nil {
		return fmt.Errorf("delete removal marker: %w", err)
	}
	if !state.IsVerified {
		config.Logger.Info("no witness matches the disk; this replica counts toward no majority until it is verified",
			"hasWitness", hasWitness, "witnessSequence", sequence, "walSequence", disk.log.GetSequence(), "dataLoss", state.DataLoss.Reason)
		// A leftover witness would be overtaken during catch-up, and then verify an incomplete log.
		if err := config.Witness.Remove(); err != nil {
			return fmt.Errorf("remove witness: %w", err)
		}
		disk.log.RenewDiskID()
	}
	if disk.isSnapshotDamaged {
		if err := disk.snapshots.Discard(); err != nil {
			return fmt.Errorf("quarantine damaged snapshot: %w", err)
		}
	}
	disk.snapshots.RemoveUnusedFiles()
	if err := disk.log.Prepare(); err != nil {
		return fmt.Errorf("prepare WAL: %w", err)
	}
	// The WAL can be ahead of the witness, and recovered entries are acknowledged without another write.
	if state.IsVerified {
		if err := config.Witness.Store(disk.log.GetDiskID(), disk.log.GetSequence()); err != nil {
			return fmt.Errorf("update witness: %w", err)
		}
	}
	r.signalStage(StageConsensus)
	return nil
}

// TrustDisk verifies a waiting replica whose disk the operator knows to be current.
func (r *Replica) TrustDisk() error {
	result := make(chan error, 1)
	r.enqueueReport(func(node *raft.Node) { result <- node.TrustDisk() })
	select {
	case err := <-result:
		return err
	case <-r.lifetime.Done():
		return ErrStopped
	}
}

// TrustDisk writes the witness of a stopped replica whose disk the operator knows to be current.
func TrustDisk(fileSystem vfs.FS, dataDirectory string, identity raft.Identity, witness wal.Witness) (err error) {
	config := &Config{FS: fileSystem, DataDirectory: dataDirectory, ClusterID: identity.ClusterID, MemberID: identity.MemberID, InitialMembership: identity.Membership}
	disk, err := readDisk(config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, disk.log.Close()) }()
	record := disk.record.selectCluster(config.ClusterID)
	if err := disk.checkDataLoss(dataDirectory, record.DataLoss, witness); err != nil {
		return err
	}
	if disk.isOfOtherCluster(config) {
		return fmt.Errorf("data directory %s %w: its WAL and snapshot belong to another cluster", dataDirectory, ErrDataLoss)
	}
	record.Verifications, record.IsTrusted = raft.CountVerification(record.Verifications, identity.MemberID), true
	if err := saveCommitBound(config, record); err != nil {
		return fmt.Errorf("save commit bound: %w", err)
	}
	return witness.Store(disk.log.GetDiskID(), disk.log.GetSequence())
}

// ReadDataDirectory returns the state that a stopped replica would reach if its whole log were
// committed. It serves to restore a cluster that has lost a majority of its disks.
// With acceptsDataLoss it returns what is left of a directory that would otherwise give ErrDataLoss. witness may be nil.
func ReadDataDirectory(fileSystem vfs.FS, dataDirectory string, witness wal.Witness, acceptsDataLoss bool) (_ *snapshot.Snapshot, err error) {
	disk, err := readDisk(&Config{FS: fileSystem, DataDirectory: dataDirectory})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, disk.log.Close()) }()
	if !disk.hasData() {
		return nil, errors.Join(fmt.Errorf("data directory %s holds no data", dataDirectory), disk.damage)
	}
	if clusterIDs := disk.listClusterIDs(); len(clusterIDs) > 1 {
		return nil, fmt.Errorf("data directory %s has files of the clusters %x: keep only one cluster's %s, %s/ and %s/ in it",
			dataDirectory, clusterIDs, commitBoundFileName, WALDirectoryName, SnapshotDirectoryName)
	}
	if err := disk.checkDataLoss(dataDirectory, disk.record.DataLoss, witness); err != nil && !acceptsDataLoss {
		return nil, err
	}
	replayer, err := NewReplayer(disk.saved)
	if err != nil {
		return nil, fmt.Errorf("restore snapshot: %w", err)
	}
	if err := replayer.ApplyEntries(disk.recovered.Entries); err != nil {
		return nil, err
	}
	image := replayer.Machine.Capture().BuildImage()
	return &snapshot.Snapshot{Position: replayer.Position, Membership: disk.findMembership(), Image: image}, nil
}
