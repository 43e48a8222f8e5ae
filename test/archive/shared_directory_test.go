package archive

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestArchiverSharesExistingObjectsWithGroup(t *testing.T) {
	t.Parallel()
	c, location := cluster.Start(t, cluster.Options{ReplicaCount: 1}), t.TempDir()
	testutil.RequireNoError(t, os.Chmod(location, 0o700))
	archiver := startArchiver(t, c, location)
	putAndArchive(t, c, location, "key")
	archiver.Stop()
	otherPath := filepath.Join(location, "other")
	testutil.RequireNoError(t, os.WriteFile(otherPath, nil, 0o600))
	testutil.RequireNoError(t, os.Chmod(location, fs.ModeSetgid|0o750))
	archiver.Start()
	cluster.WaitUntil(t, "the group can read the archive", func() error {
		for _, path := range slices.Concat(listObjects(t, location, "log"), listObjects(t, location, "base"), []string{
			location + "/log", location + "/base", location + "/archive.json", location + "/head.json",
		}) {
			if mode := testutil.RequireResult(os.Stat(path))(t).Mode(); mode&0o040 == 0 {
				return fmt.Errorf("%s has the mode %v", path, mode)
			}
		}
		return nil
	})
	if mode := testutil.RequireResult(os.Stat(otherPath))(t).Mode(); mode != 0o600 {
		t.Errorf("a file that is no object has the mode %o, expected 600", mode)
	}
}
