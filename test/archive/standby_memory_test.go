package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"weak"

	"quorate/internal/service/archive"
	"quorate/internal/storage/objectstore"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// gatedStore delays the opening of one object until openGate is closed. It closes reachedGate before it waits.
type gatedStore struct {
	objectstore.Store
	gatedName             string
	reachedGate, openGate chan struct{}
}

func (s *gatedStore) OpenObject(ctx context.Context, name string) (io.ReadCloser, error) {
	if name == s.gatedName {
		close(s.reachedGate)
		select {
		case <-s.openGate:
		case <-ctx.Done():
		}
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

func TestStandbyKeepsTwoStatesOnlyIfTheyFit(t *testing.T) {
	t.Parallel()
	for name, limitBytes := range map[string]int64{"both fit": math.MaxInt64, "one fits": 100, "one fits, damaged base": 100} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, location := cluster.Start(t, cluster.Options{ReplicaCount: 1}), t.TempDir()
			archiver := startArchiver(t, c, location)
			waitUntilArchived(t, c, location)
			formerRevision := putAndArchive(t, c, location, "before")
			archiver.Stop()
			store := &gatedStore{Store: openFaultStore(t, location), reachedGate: make(chan struct{}), openGate: make(chan struct{})}
			standby := archive.NewStandby(store, slog.New(slog.DiscardHandler))
			standby.MemoryLimitBytes = limitBytes
			followUntilRevision(t, standby, formerRevision)()
			formerState := weak.Make(testutil.RequireResult(standby.PreparePromotion(t.Context(), archive.PromotionOptions{IsForced: true}, nil))(t).GetStore())

			lastReadPath := slices.Max(listObjects(t, location, "log"))
			archiver = startArchiver(t, c, location, "--base-interval", "1s")
			revision := putAndArchive(t, c, location, "after")
			source := testutil.RequireResult(openArchive(t.Context(), location))(t)
			var newerBase archive.Base
			cluster.WaitUntil(t, "a base has the later write", func() error {
				bases := testutil.RequireResult(source.ListBases(t.Context()))(t)
				if newerBase = bases[len(bases)-1]; newerBase.Revision < revision {
					return errors.New("none has")
				}
				return nil
			})
			archiver.Stop()
			store.gatedName = newerBase.GetName()
			for _, base := range testutil.RequireResult(source.ListBases(t.Context()))(t)[1:] {
				if base != newerBase {
					testutil.RequireNoError(t, os.Remove(filepath.Join(location, base.GetName())))
				}
			}
			for _, path := range listObjects(t, location, "log") {
				if path > lastReadPath {
					testutil.RequireNoError(t, os.Truncate(path, 0))
				}
			}
			if strings.HasSuffix(name, "damaged base") {
				damageObject(t, store.Store, store.gatedName)
				revision = formerRevision
			}

			if limitBytes == math.MaxInt64 {
				followUntilRevision(t, standby, formerRevision)
				<-store.reachedGate
				waitForStandbyRevision(t, standby, formerRevision)
			} else {
				followUntilRevision(t, standby, 0)
				cluster.WaitUntil(t, "the former state is collected", func() error {
					if runtime.GC(); formerState.Value() != nil {
						return errors.New("it is reachable")
					}
					return nil
				})
			}
			close(store.openGate)
			waitForStandbyRevision(t, standby, revision)
		})
	}
}
