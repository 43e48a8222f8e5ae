package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/state/fsm"
	"quorate/internal/storage/vfs"
)

// Importer copies the state of a running etcd.
type Importer struct {
	Client         *clientv3.Client
	RequestTimeout time.Duration
	// ScratchDirectory holds etcd's snapshot during the import, in a file without a name.
	ScratchDirectory string
	// IsPointInTime accepts a copy that lacks the changes that the source made during the import.
	IsPointInTime bool
	// AmbiguousContenders has no effect with IsPointInTime, which ends all locks.
	AmbiguousContenders fsm.AmbiguousChoice
	// ReportProgress receives byte counts.
	ReportProgress ProgressFunc

	// initialRevisions are those of the source before ImportState.
	initialRevisions sourceRevisions
}

// sourceRevisions identifies the keys, users and roles of the source at one time.
type sourceRevisions struct {
	keyRevision   int64
	authRevision  uint64
	isAuthEnabled bool
}

// ImportState returns the source's keys with their own revisions and versions, its leases,
// and its users, roles, password hashes and auth switch. It copies no history.
func (i *Importer) ImportState(ctx context.Context) (*fsm.Machine, error) {
	before, err := i.selectMember(ctx)
	if err != nil {
		return nil, err
	}
	machine, err := i.loadSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	machine.RaiseVersion(fsm.NewestVersion)
	authState := machine.GetAuthState()
	copied := sourceRevisions{machine.GetStore().GetRevision(), authState.Revision, authState.IsEnabled}
	// etcd takes a snapshot without a read barrier.
	if copied.keyRevision < before.keyRevision || copied.authRevision < before.authRevision || (before.isAuthEnabled && !copied.isAuthEnabled) {
		return nil, fmt.Errorf("the etcd member's snapshot has revision %d and auth revision %d, expected at least %d and %d: "+
			"import from the leader", copied.keyRevision, copied.authRevision, before.keyRevision, before.authRevision)
	}
	i.initialRevisions = before
	if err := i.VerifySource(ctx); err != nil {
		return nil, err
	}
	return machine, nil
}

// VerifySource follows ImportState, and fails if the source has changed since its start, unless IsPointInTime is set.
func (i *Importer) VerifySource(ctx context.Context) error {
	if i.IsPointInTime {
		return nil
	}
	const remedy = "stop its writers and import again, or pass --point-in-time to omit the later changes"
	before := i.initialRevisions
	switch after, err := i.fetchRevisions(ctx); {
	case err != nil:
		return err
	case after.keyRevision != before.keyRevision:
		return fmt.Errorf("the source's keys changed during the import, from revision %d to %d: %s", before.keyRevision, after.keyRevision, remedy)
	case after != before:
		return fmt.Errorf("the source's users, roles or auth switch changed during the import: %s", remedy)
	}
	return nil
}

// selectMember restricts Client to the first endpoint that answers a linearizable read, so that the snapshot comes from a member that
// has applied all earlier changes. No revision would show that another member lacks a lease without keys.
func (i *Importer) selectMember(ctx context.Context) (sourceRevisions, error) {
	var errs []error
	for _, endpoint := range i.Client.Endpoints() {
		i.Client.SetEndpoints(endpoint)
		revisions, err := i.fetchRevisions(ctx)
		if err == nil {
			return revisions, nil
		}
		errs = append(errs, fmt.Errorf("%s: %w", endpoint, err))
	}
	return sourceRevisions{}, errors.Join(errs...)
}

func (i *Importer) fetchRevisions(ctx context.Context) (sourceRevisions, error) {
	ctx, cancel := context.WithTimeout(ctx, i.RequestTimeout)
	defer cancel()
	keys, err := i.Client.Get(ctx, "\x00", clientv3.WithCountOnly())
	if err != nil {
		return sourceRevisions{}, fmt.Errorf("read the source's revision: %w", err)
	}
	authStatus, err := i.Client.AuthStatus(ctx)
	if err != nil {
		return sourceRevisions{}, fmt.Errorf("read the source's auth status, which needs etcd 3.5 or later: %w", err)
	}
	return sourceRevisions{keys.Header.Revision, authStatus.AuthRevision, authStatus.Enabled}, nil
}

func (i *Importer) loadSnapshot(ctx context.Context) (*fsm.Machine, error) {
	if err := vfs.OS.MakeDirectory(i.ScratchDirectory); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(i.ScratchDirectory, "etcd-snapshot-")
	if err != nil {
		return nil, err
	}
	defer file.Close()
	removeErr := os.Remove(file.Name())
	_, err = DownloadBackup(ctx, pb.NewMaintenanceClient(i.Client.ActiveConnection()), file, i.ReportProgress)
	if err := errors.Join(removeErr, err); err != nil {
		return nil, fmt.Errorf("copy etcd's snapshot, which needs the root role: %w", err)
	}
	if i.IsPointInTime {
		return readEtcdSnapshot(file, fsm.AmbiguousAsData)
	}
	return readEtcdSnapshot(file, i.AmbiguousContenders)
}
