package fault

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"quorate/internal/bench/local"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

const (
	// From ext4's user API: the shutdown ioctl, and its flag that discards the unwritten journal.
	ext4ShutdownRequest = 0x8004587d
	ext4NoLogFlush      = 2
	fillerName          = "filler"
	imageName           = "image"
)

// disk is an ext4 file system in a sparse file, used by one replica only.
type disk struct {
	t                    testing.TB
	imagePath, mountPath string
	// sendPowerCommand does nothing without a write cache.
	sendPowerCommand func(powerCommand)
}

func createDisk(t testing.TB, replica *cluster.Replica, useWriteCache bool) *disk {
	d := &disk{t: t, imagePath: filepath.Join(t.TempDir(), imageName), mountPath: filepath.Join(filepath.Dir(replica.DataDirectory), "disk")}
	runCommand(t, "", "mkfs.ext4", "-q", "-m", "0", "-E", "lazy_itable_init,lazy_journal_init", "-T", "largefile", d.imagePath, "16G")
	testutil.RequireNoError(t, os.Mkdir(d.mountPath, 0o700))
	if d.sendPowerCommand = func(powerCommand) {}; useWriteCache {
		d.sendPowerCommand = startWriteCache(t, d.imagePath)
	}
	d.mountImage()
	t.Cleanup(func() {
		replica.Kill()
		d.unmountImage()
	})
	dataDirectory := filepath.Join(d.mountPath, "data")
	replica.Arguments[slices.Index(replica.Arguments, replica.DataDirectory)] = dataDirectory
	replica.DataDirectory = dataDirectory
	return d
}

func (d *disk) mountImage() {
	runCommand(d.t, "", "mount", "-o", "loop,noinit_itable,discard", d.imagePath, d.mountPath)
}

// unmountImage retries, because a child process that is starting briefly shares the test's open files.
func (d *disk) unmountImage() {
	cluster.WaitUntil(d.t, d.mountPath+" is unmounted", func() error { return unix.Unmount(d.mountPath, 0) })
}

// stallWrites blocks every write until resumeWrites is called.
func (d *disk) stallWrites() (resumeWrites func()) {
	thaw, err := local.FreezeFileSystem(d.mountPath)
	testutil.RequireNoError(d.t, err)
	resumeWrites = sync.OnceFunc(func() { testutil.RequireNoError(d.t, thaw()) })
	d.t.Cleanup(resumeWrites)
	return resumeWrites
}

// failIO discards all unsynced data, and makes every access fail with EIO until remountImage.
func (d *disk) failIO() {
	d.sendPowerCommand(powerOff)
	root, err := os.Open(d.mountPath)
	testutil.RequireNoError(d.t, err)
	defer root.Close()
	testutil.RequireNoError(d.t, unix.IoctlSetPointerInt(int(root.Fd()), ext4ShutdownRequest, ext4NoLogFlush))
}

func (d *disk) remountImage() {
	d.unmountImage()
	d.sendPowerCommand(powerOn)
	d.mountImage()
}

// fillSpace allocates all free blocks, without writing to them.
func (d *disk) fillSpace() {
	filler, err := os.OpenFile(filepath.Join(d.mountPath, fillerName), os.O_CREATE|os.O_WRONLY, 0o600)
	testutil.RequireNoError(d.t, err)
	defer filler.Close()
	if err := unix.Fallocate(int(filler.Fd()), 0, 0, 1<<40); !errors.Is(err, unix.ENOSPC) {
		d.t.Fatalf("fallocate on %s returned %v, expected ENOSPC", d.mountPath, err)
	}
}

func (d *disk) freeSpace() {
	testutil.RequireNoError(d.t, os.Remove(filepath.Join(d.mountPath, fillerName)))
	// ext4 reuses the blocks only after a journal commit.
	runCommand(d.t, "", "sync", "--file-system", d.mountPath)
}

// damageFiles inverts one byte near the start of each file in a subdirectory of a stopped replica's data directory.
func damageFiles(t testing.TB, replica *cluster.Replica, subdirectory string) {
	paths, err := filepath.Glob(filepath.Join(replica.DataDirectory, subdirectory, "*"))
	testutil.RequireNoError(t, err)
	for _, path := range paths {
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		testutil.RequireNoError(t, err)
		content := make([]byte, 1)
		if _, err = file.ReadAt(content, 40); !errors.Is(err, io.EOF) {
			_, err = file.WriteAt([]byte{^content[0]}, 40)
			testutil.RequireNoError(t, err)
		}
		testutil.RequireNoError(t, file.Close())
	}
}
