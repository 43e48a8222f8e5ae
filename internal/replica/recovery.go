package replica

import (
	"errors"
	"fmt"
	"path/filepath"

	"quorate/internal/kv"
	"quorate/internal/raft"
	"quorate/internal/state/fsm"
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
}

func readDisk(config *Config) (*diskState, error) {
	var disk diskState
	var err error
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
	disk, err := readDisk(&config)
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
	record, err := loadCommitBound(config)
	if err != nil {
		return err
	}
	state.CommitBound, state.Verifications = record.CommitBound.MergeWith(config.InitialCommitBound), record.Verifications
	if disk.saved != nil {
		state.Base, state.Membership = disk.saved.Position, disk.saved.Membership
		if err := r.apply.restoreMachine(disk.saved); err != nil {
			return err
		}
	}
	r.apply.publishApplied()
	r.trustRefusal = disk.checkTrustable(config.DataDirectory)
	diskID, sequence, hasWitness := config.Witness.Load()
	state.IsVerified = hasWitness && disk.damage == nil && diskID == disk.log.GetDiskID() && sequence <= disk.log.GetSequence()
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
	if !state.IsVerified {
		config.Logger.Info("no witness matches the disk; this replica counts toward no majority until it is verified",
			"hasWitness", hasWitness, "witnessSequence", sequence, "walSequence", disk.log.GetSequence())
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
	if err := disk.log.Prepare(); err != nil {
		return fmt.Errorf("prepare WAL: %w", err)
	}
	// The WAL can be ahead of the witness, and recovered entries are acknowledged without another write.
	if state.IsVerified {
		if err := config.Witness.Store(disk.log.GetDiskID(), disk.log.GetSequence()); err != nil {
			return fmt.Errorf("update witness: %w", err)
		}
	}
	r.apply.minSnapshotIndex = max(state.HardState.Commit, 1)
	r.signalStage(StageConsensus)
	return nil
}

// checkTrustable returns an error if the disk has evidently lost data.
func (d *diskState) checkTrustable(dataDirectory string) error {
	if d.damage != nil {
		return fmt.Errorf("data directory %s cannot be current: %w", dataDirectory, d.damage)
	}
	if d.recovered.HardState.Term == 0 {
		return fmt.Errorf("data directory %s cannot be current: it holds no log", dataDirectory)
	}
	return nil
}

// TrustDisk verifies a waiting replica whose disk the operator knows to be current.
func (r *Replica) TrustDisk() error {
	if r.trustRefusal != nil && !r.IsVerified() {
		return r.trustRefusal
	}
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
	config := &Config{FS: fileSystem, DataDirectory: dataDirectory, ClusterID: identity.ClusterID}
	disk, err := readDisk(config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, disk.log.Close()) }()
	if err := disk.checkTrustable(dataDirectory); err != nil {
		return err
	}
	record, err := loadCommitBound(config)
	if err != nil {
		return err
	}
	if err := saveCommitBound(config, record.CommitBound, raft.CountVerification(record.Verifications, identity.MemberID)); err != nil {
		return fmt.Errorf("save commit bound: %w", err)
	}
	return witness.Store(disk.log.GetDiskID(), disk.log.GetSequence())
}

// ReadDataDirectory returns the state that a stopped replica would reach if its whole log were
// committed. It serves to restore a cluster that has lost a majority of its disks.
func ReadDataDirectory(fileSystem vfs.FS, dataDirectory string) (_ kv.Image, err error) {
	disk, err := readDisk(&Config{FS: fileSystem, DataDirectory: dataDirectory})
	if err != nil {
		return kv.Image{}, err
	}
	defer func() { err = errors.Join(err, disk.log.Close()) }()
	if disk.damage != nil {
		return kv.Image{}, fmt.Errorf("read data directory %s: %w", dataDirectory, disk.damage)
	}
	machine := fsm.New()
	if disk.saved != nil {
		if err := machine.Restore(disk.saved.Image); err != nil {
			return kv.Image{}, fmt.Errorf("restore snapshot: %w", err)
		}
	} else if len(disk.recovered.Entries) == 0 {
		return kv.Image{}, fmt.Errorf("data directory %s holds no data", dataDirectory)
	}
	reader := entryReader{unreadEntries: disk.recovered.Entries}
	for _, entry := range disk.recovered.Entries {
		machine.BeginEntry(entry.Index, entry.Term, entry.LogTime)
		if entry.Type != raft.EntryCommands {
			applyInitialVersion(machine, raft.DecodeChangeOutcome(&entry).Membership)
			continue
		}
		reader.applyCommands(machine, reader.takeContent().commandCount, nil)
	}
	return machine.Capture().BuildImage(), nil
}
