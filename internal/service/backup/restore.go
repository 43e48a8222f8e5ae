package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"quorate/internal/raft"
	"quorate/internal/replica"
	"quorate/internal/state/fsm"
	"quorate/internal/state/mvcc"
	"quorate/internal/storage/datadir"
	"quorate/internal/storage/snapshot"
	"quorate/internal/storage/vfs"
	"quorate/internal/storage/wal"
	"quorate/internal/transport/peer"
)

// maxRevision leaves room for more changes than any cluster makes.
const maxRevision = 1 << 62

// minRestoreTime precedes every restore, so it tells an unset clock from a working one.
var minRestoreTime = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// Target is the one member of a new cluster that receives the state. The
// other members start with empty data directories and copy it from this one.
type Target struct {
	Name          string
	DataDirectory string
	// Seeds is the result of peer.ParseSeeds.
	Seeds raft.Membership
	// VerifySource, unless it is nil, is called once the state is written. Its error leaves DataDirectory empty.
	VerifySource func() error
}

// Validate reports the errors that need no access to the state, which may take long to load.
func (t Target) Validate() error {
	if !slices.ContainsFunc(t.Seeds, func(seed raft.Member) bool { return seed.Name == t.Name }) {
		return fmt.Errorf("--cluster has no entry for --name %q", t.Name)
	}
	return datadir.CheckEmpty(t.DataDirectory)
}

// ChooseRevision returns the first revision of a cluster that is restored at now: the Unix time in microseconds.
//
// A fixed increment would repeat fencing tokens when one backup is restored twice, and nothing but the
// clock orders two such restores. A cluster that averages under a million changes a second stays below
// the clock, so each restore starts above everything that any earlier cluster issued.
// The rule must not depend on the state: another backup of the same cluster may have been restored before.
func ChooseRevision(savedRevision int64, now time.Time) (int64, error) {
	revision := now.UnixMicro()
	if now.Before(minRestoreTime) || revision <= savedRevision {
		return 0, fmt.Errorf("the clock (%s) gives no revision safely above %d: correct it, or pass --revision", now.Format(time.RFC3339), savedRevision)
	}
	return revision, nil
}

// ResolveRevision returns the first revision for the value of --revision, which is 0 if it is not given.
// A watcher of the former cluster may resume at requestedRevision, and is told of a compaction only if the first revision is higher.
func ResolveRevision(savedRevision, requestedRevision int64, now time.Time, record RestoreRecord) (int64, error) {
	switch {
	case requestedRevision == 0:
		revision, err := ChooseRevision(savedRevision, now)
		return revision, cmp.Or(err, record.checkRevision(revision))
	case requestedRevision > savedRevision && requestedRevision < maxRevision:
		return requestedRevision + 1, nil
	}
	return requestedRevision, nil
}

// checkRevision allows store's own revision only if hasHistory. Watches and compares would otherwise miss the changes of that revision.
func checkRevision(store *mvcc.Store, revision int64, hasHistory bool) error {
	minRevision := store.GetRevision()
	if !hasHistory {
		minRevision++
	}
	if revision < minRevision || revision > maxRevision {
		return fmt.Errorf("--revision is %d, expected %d to %d", revision, minRevision, maxRevision)
	}
	return nil
}

// CheckRevision returns the error that RestoreState would give for revision.
func CheckRevision(machine *fsm.Machine, revision int64) error {
	store := machine.GetStore()
	return checkRevision(store, revision, store.GetCompactRevision() < store.GetRevision())
}

// RestoreState writes machine's state into the target's empty data directory, under a new cluster ID.
// A revision above the machine's also compacts the history, so that watchers get an explicit error.
func RestoreState(
	ctx context.Context, machine *fsm.Machine, revision int64, locks LockPolicy, target Target,
) (raft.Identity, error) {
	identity := peer.NewIdentity(target.Seeds, target.Name, uint32(fsm.NewestVersion))
	if err := target.Validate(); err != nil {
		return identity, err
	}
	if err := CheckRevision(machine, revision); err != nil {
		return identity, err
	}
	machine.PrepareNewCluster(revision, []byte(rand.Text()))
	if !locks.KeepsLocks {
		machine.EndFormerLocks(locks.RestoreDelay)
	}
	restored := &snapshot.Snapshot{
		Position:   raft.Position{Index: 1, Term: 1, LogTime: machine.GetLogTime()},
		Membership: identity.Membership,
		Image:      machine.Capture().BuildImage(),
	}
	directory, err := datadir.Create(target.DataDirectory)
	if err != nil {
		return identity, err
	}
	defer directory.Close()
	var sourceErr error
	err = directory.Populate(func() error {
		snapshots, err := snapshot.Open(vfs.OS, filepath.Join(directory.Path, replica.SnapshotDirectoryName), snapshot.Options{ClusterID: identity.ClusterID})
		if err != nil {
			return err
		}
		if err := snapshots.Save(ctx, restored); err != nil {
			return err
		}
		if target.VerifySource != nil {
			sourceErr = target.VerifySource()
		}
		if sourceErr != nil {
			return os.RemoveAll(filepath.Join(directory.Path, replica.SnapshotDirectoryName))
		}
		if err := createLog(directory.Path, identity.ClusterID, restored.Position); err != nil {
			return err
		}
		return directory.SaveIdentity(identity)
	})
	return identity, errors.Join(sourceErr, err)
}

// createLog starts an empty WAL at position, because a snapshot without a log is evidence of data loss.
func createLog(dataDirectory string, clusterID uint64, position raft.Position) error {
	log, _, err := wal.Open(vfs.OS, filepath.Join(dataDirectory, replica.WALDirectoryName), wal.Options{ClusterID: clusterID}, position)
	if err != nil {
		return err
	}
	if err = log.Prepare(); err == nil {
		err = log.Append(raft.HardState{Term: position.Term, Commit: position.Index}, nil)
	}
	return errors.Join(err, log.Close())
}
