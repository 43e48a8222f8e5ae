package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"runtime"
	"slices"
	"sync"
	"testing"
	"weak"

	"quorate/internal/service/archive"
	"quorate/internal/state/mvcc"
	"quorate/internal/storage/objectstore"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// gatedStore blocks the opening of one object until its context ends. It closes reachedGate before it waits.
type gatedStore struct {
	objectstore.Store
	gatedName   string
	reachedGate chan struct{}
}

func (s *gatedStore) OpenObject(ctx context.Context, name string) (io.ReadCloser, error) {
	if name == s.gatedName {
		close(s.reachedGate)
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return s.Store.OpenObject(ctx, name)
}

// followUntilRevision runs standby until it has revision, and then until the returned function is called.
func followUntilRevision(t *testing.T, standby *archive.Standby, revision int64) (stopFollowing func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var following sync.WaitGroup
	following.Go(func() { standby.FollowArchive(ctx) })
	t.Cleanup(following.Wait)
	waitForStandbyRevision(t, standby, revision)
	return func() {
		cancel()
		following.Wait()
	}
}

func waitForStandbyRevision(t *testing.T, standby *archive.Standby, revision int64) {
	cluster.WaitUntil(t, fmt.Sprint("the standby has revision ", revision), func() error {
		if status := standby.GetStatus(); status.Revision != revision {
			return fmt.Errorf("its status is %+v", status)
		}
		return nil
	})
}

// startLoadingStandby returns a standby that has formerState, and waits for the store to open a newer base.
func startLoadingStandby(t *testing.T) (_ *archive.Standby, formerState weak.Pointer[mvcc.Store], stopFollowing func()) {
	c, location := cluster.Start(t, cluster.Options{ReplicaCount: 1}), t.TempDir()
	archiver := startArchiver(t, c, location)
	waitUntilArchived(t, c, location)
	formerRevision := putAndArchive(t, c, location, "before")
	archiver.Stop()
	store := &gatedStore{Store: openFaultStore(t, location), reachedGate: make(chan struct{})}
	standby := archive.NewStandby(store, slog.New(slog.DiscardHandler))
	followUntilRevision(t, standby, formerRevision)()
	formerState = weak.Make(testutil.RequireResult(standby.PreparePromotion(t.Context(), archive.PromotionOptions{IsForced: true}, nil))(t).GetStore())

	lastReadPath := slices.Max(listObjects(t, location, "log"))
	archiver = startArchiver(t, c, location, "--base-interval", "1s")
	revision := putAndArchive(t, c, location, "after")
	source := testutil.RequireResult(openArchive(t.Context(), location))(t)
	cluster.WaitUntil(t, "a base has the later write", func() error {
		if bases := testutil.RequireResult(source.ListBases(t.Context()))(t); bases[len(bases)-1].Revision < revision {
			return errors.New("none has")
		}
		return nil
	})
	archiver.Stop()
	bases := testutil.RequireResult(source.ListBases(t.Context()))(t)
	store.gatedName = bases[len(bases)-1].GetName()
	for _, path := range listObjects(t, location, "log") {
		if path > lastReadPath {
			testutil.RequireNoError(t, os.Truncate(path, 0))
		}
	}
	stopFollowing = followUntilRevision(t, standby, formerRevision)
	<-store.reachedGate
	return standby, formerState, stopFollowing
}

func TestStandbyIsPromotedAfterStoreFailsDuringLoading(t *testing.T) {
	t.Parallel()
	standby, formerState, stopFollowing := startLoadingStandby(t)
	stopFollowing()
	options := archive.PromotionOptions{IsForced: true, AcceptsDataLoss: true}
	if machine := testutil.RequireResult(standby.PreparePromotion(t.Context(), options, nil))(t); machine.GetStore() != formerState.Value() {
		t.Errorf("the promoted state has revision %d, expected the former state", machine.GetStore().GetRevision())
	}
}

// The former state would have to be on the standby's disk.
func TestKnownIssueStandbyHoldsTwoStatesWhileLoading(t *testing.T) {
	testutil.ExpectFailure(t)
	t.Parallel()
	_, formerState, _ := startLoadingStandby(t)
	if runtime.GC(); formerState.Value() != nil {
		t.Error("the former state is in memory during the loading of a newer base")
	}
}
