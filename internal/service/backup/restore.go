package backup

import (
	"context"
	"crypto/rand"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"quorate/internal/raft"
	"quorate/internal/replica"
	"quorate/internal/state/fsm"
	"quorate/internal/storage/datadir"
	"quorate/internal/storage/snapshot"
	"quorate/internal/storage/vfs"
	"quorate/internal/transport/peer"
)

// maxRevision leaves room for more changes than any cluster makes.
const maxRevision = 1 << 62

// revisionEpoch precedes every restore, so it also tells an unset clock from a working one.
var revisionEpoch = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// Target is the one member of a new cluster that receives the state. The
// other members start with empty data directories and copy it from this one.
type Target struct {
	Name          string
	DataDirectory string
	// Seeds is the result of peer.ParseSeeds.
	Seeds raft.Membership
}

// Validate reports the errors that need no access to the state, which may take long to load.
func (t Target) Validate() error {
	if !slices.ContainsFunc(t.Seeds, func(seed raft.Member) bool { return seed.Name == t.Name }) {
		return fmt.Errorf("--cluster has no entry for --name %q", t.Name)
	}
	return datadir.CheckEmpty(t.DataDirectory)
}

// ChooseRevision returns the first revision of a cluster that is restored at now: the microseconds
// since revisionEpoch, which until March 2029 fit the 14 digits that Lua's cjson prints (journal/cluster-identity.md).
//
// A fixed increment would repeat fencing tokens when one backup is restored twice, and nothing but the
// clock orders two such restores. A cluster that averages under a million changes a second stays below
// the clock, so each restore starts above everything that any earlier cluster issued.
//
// Releases before cluster version 3 count from 1970. So does a restore of state that one of them
// can have restored already, or whose revision shows that it descends from such a restore.
func ChooseRevision(savedRevision int64, savedVersion fsm.Version, now time.Time) (int64, error) {
	revision := now.Sub(revisionEpoch).Microseconds()
	if savedVersion < fsm.Version3 || savedRevision >= max(revision, revisionEpoch.UnixMicro()) {
		revision = now.UnixMicro()
	}
	if now.Before(revisionEpoch) || revision <= savedRevision {
		return 0, fmt.Errorf("the clock (%s) gives no revision safely above %d: correct it, or pass --revision", now.Format(time.RFC3339), savedRevision)
	}
	return revision, nil
}

func checkRevision(machine *fsm.Machine, revision int64) error {
	if savedRevision := machine.GetStore().GetRevision(); revision < savedRevision || revision > maxRevision {
		return fmt.Errorf("--revision is %d, expected %d to %d", revision, savedRevision, maxRevision)
	}
	return nil
}

// RestoreState writes machine's state into the target's empty data directory, under a new cluster ID.
// A revision above the machine's also compacts the history, so that watchers get an explicit error.
func RestoreState(ctx context.Context, machine *fsm.Machine, revision int64, target Target) (raft.Identity, error) {
	identity := peer.NewIdentity(target.Seeds, target.Name, uint32(fsm.NewestVersion))
	if err := target.Validate(); err != nil {
		return identity, err
	}
	if err := checkRevision(machine, revision); err != nil {
		return identity, err
	}
	machine.PrepareNewCluster(revision, []byte(rand.Text()))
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
	return identity, directory.Populate(func() error {
		store, err := snapshot.Open(vfs.OS, filepath.Join(directory.Path, replica.SnapshotDirectoryName), snapshot.Options{})
		if err != nil {
			return err
		}
		if err := store.Save(ctx, restored); err != nil {
			return err
		}
		return directory.SaveIdentity(identity)
	})
}
