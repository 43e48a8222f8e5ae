package archive

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"quorate/internal/service/archive"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// damageFile changes one byte. With keepsTime, neither that nor the repair changes the size or the modification time.
func damageFile(t *testing.T, path string, keepsTime bool) (repairFile func()) {
	content, info := testutil.RequireResult(os.ReadFile(path))(t), testutil.RequireResult(os.Stat(path))(t)
	invertByte := func() {
		content[len(content)/2] ^= 0xff
		partPath := filepath.Join(filepath.Dir(path), "..", "copy")
		testutil.RequireNoError(t, os.WriteFile(partPath, content, 0o600))
		if keepsTime {
			testutil.RequireNoError(t, os.Chtimes(partPath, info.ModTime(), info.ModTime()))
		}
		testutil.RequireNoError(t, os.Rename(partPath, path))
	}
	invertByte()
	return invertByte
}

func TestStandbyLoadsItsOnlyBaseAfterRepair(t *testing.T) {
	t.Parallel()
	c, location := cluster.Start(t, cluster.Options{ReplicaCount: 1}), t.TempDir()
	archiver := startArchiver(t, c, location)
	revision := putAndArchive(t, c, location, "key")
	archiver.Stop()
	for _, keepsTime := range []bool{false, true} {
		repairFile := damageFile(t, slices.Max(listObjects(t, location, "base")), keepsTime)
		standby := startStandby(t, location, 1).Replicas[0]
		waitForStandbyStatus(t, standby, func(status archive.StandbyStatus) bool { return strings.Contains(status.Problem, "is damaged") })
		repairFile()
		if keepsTime {
			_, err := runStandbyCommand(standby, "promote")
			requireErrorText(t, err, "no state yet")
		}
		waitForStandby(t, standby, revision)
		standby.Stop()
	}
}

func TestBlockedStandbyKeepsItsStateUntilNewerBaseIsRepaired(t *testing.T) {
	t.Parallel()
	c, location := cluster.Start(t, cluster.Options{ReplicaCount: 1}), t.TempDir()
	archiver := startArchiver(t, c, location)
	waitUntilArchived(t, c, location)
	formerRevision := putAndArchive(t, c, location, "before")
	archiver.Stop()
	standby := archive.NewStandby(openFaultStore(t, location), slog.New(slog.DiscardHandler))
	followUntilRevision(t, standby, formerRevision)()

	lastReadPath := slices.Max(listObjects(t, location, "log"))
	archiver = startArchiver(t, c, location, "--base-interval", "1s")
	putAndArchive(t, c, location, "in the damaged segment")
	revision := putAndArchive(t, c, location, "after")
	source := testutil.RequireResult(openArchive(t.Context(), location))(t)
	cluster.WaitUntil(t, "a base has the later write", func() error {
		if bases := testutil.RequireResult(source.ListBases(t.Context()))(t); bases[len(bases)-1].Revision < revision {
			return errors.New("none has")
		}
		return nil
	})
	waitUntilArchived(t, c, location)
	archiver.Stop()
	segmentPaths := listObjects(t, location, "log")
	testutil.RequireNoError(t, os.Truncate(segmentPaths[slices.IndexFunc(segmentPaths, func(path string) bool { return path > lastReadPath })], 0))
	var repairNewestBase func()
	for _, path := range listObjects(t, location, "base") {
		repairNewestBase = damageFile(t, path, true)
	}

	options := archive.PromotionOptions{IsForced: true}
	_, err := standby.PreparePromotion(t.Context(), options, nil)
	requireErrorText(t, err, filepath.Base(slices.Max(listObjects(t, location, "base")))+" is damaged", "--accept-data-loss")
	if status := standby.GetStatus(); status.Revision != formerRevision {
		t.Fatalf("the status is %+v, expected the former revision %d", status, formerRevision)
	}
	repairNewestBase()
	if machine := testutil.RequireResult(standby.PreparePromotion(t.Context(), options, nil))(t); machine.GetStore().GetRevision() != revision {
		t.Errorf("the promoted state has revision %d, expected %d", machine.GetStore().GetRevision(), revision)
	}
}
