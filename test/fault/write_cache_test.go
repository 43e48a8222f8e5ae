package fault

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"quorate/internal/testutil"
)

// The shutdown of a file system keeps the unsynced O_DIRECT writes of the WAL, which a disk's volatile cache would lose.
// So a child process serves the disk's image through FUSE. The loop device turns each cache flush into an fsync of that file.

// powerCommand is a byte on the child's standard input, which it echoes when the command has taken effect.
type powerCommand byte

const (
	powerOff powerCommand = iota
	powerOn
)

// undoRecord is the content that an unflushed write has replaced.
type undoRecord struct {
	offset  int64
	content []byte
}

// cachedImage is the only file of the child's file system.
type cachedImage struct {
	fs.Inode
	file *os.File

	mutex        sync.Mutex
	undoLog      []undoRecord
	isPoweredOff bool
}

func (c *cachedImage) Getattr(_ context.Context, _ fs.FileHandle, attributes *fuse.AttrOut) syscall.Errno {
	var status syscall.Stat_t
	err := syscall.Fstat(int(c.file.Fd()), &status)
	attributes.FromStat(&status)
	return fs.ToErrno(err)
}

func (*cachedImage) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO, 0
}

func (c *cachedImage) Read(_ context.Context, _ fs.FileHandle, buffer []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	byteCount, err := c.file.ReadAt(buffer, offset)
	return fuse.ReadResultData(buffer[:byteCount]), fs.ToErrno(err)
}

func (c *cachedImage) Write(_ context.Context, _ fs.FileHandle, data []byte, offset int64) (uint32, syscall.Errno) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	record := undoRecord{offset, make([]byte, len(data))}
	if _, err := c.file.ReadAt(record.content, offset); err != nil || c.isPoweredOff {
		return 0, syscall.EIO
	}
	c.undoLog = append(c.undoLog, record)
	byteCount, err := c.file.WriteAt(data, offset)
	return uint32(byteCount), fs.ToErrno(err)
}

func (c *cachedImage) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isPoweredOff {
		return syscall.EIO
	}
	c.undoLog = nil
	return 0
}

func (c *cachedImage) executeCommand(command powerCommand) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isPoweredOff && command == powerOn {
		for _, record := range slices.Backward(c.undoLog) {
			if _, err := c.file.WriteAt(record.content, record.offset); err != nil {
				return err
			}
		}
		c.undoLog = nil
	}
	c.isPoweredOff = command == powerOff
	return nil
}

// serveWriteCache mounts a cachedImage in the place of imagePath, and executes commands until the standard input ends.
func serveWriteCache(imagePath string) error {
	file, err := os.OpenFile(imagePath, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	image := &cachedImage{file: file}
	options := &fs.Options{MountOptions: fuse.MountOptions{DirectMountStrict: true, MaxWrite: 1 << 20}}
	root := &fs.Inode{}
	options.OnAdd = func(ctx context.Context) {
		root.AddChild(imageName, root.NewPersistentInode(ctx, image, fs.StableAttr{}), false)
	}
	if _, err := fs.Mount(filepath.Dir(imagePath), root, options); err != nil {
		return err
	}
	for command := make([]byte, 1); ; {
		if _, err := os.Stdin.Read(command); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := image.executeCommand(powerCommand(command[0])); err != nil {
			return err
		}
		if _, err := os.Stdout.Write(command); err != nil {
			return err
		}
	}
}

// startWriteCache gives the image a volatile cache until the test ends.
func startWriteCache(t testing.TB, imagePath string) (sendCommand func(powerCommand)) {
	server := buildChildCommand(runWriteCacheVariable, imagePath)
	server.Stderr = os.Stderr
	input, inputErr := server.StdinPipe()
	output, outputErr := server.StdoutPipe()
	testutil.RequireNoError(t, errors.Join(inputErr, outputErr, server.Start()))
	t.Cleanup(func() {
		testutil.RequireNoError(t, errors.Join(syscall.Unmount(filepath.Dir(imagePath), syscall.MNT_DETACH), input.Close(), server.Wait()))
	})
	sendCommand = func(command powerCommand) {
		testutil.RequireResult(input.Write([]byte{byte(command)}))(t)
		testutil.RequireResult(output.Read(make([]byte, 1)))(t)
	}
	sendCommand(powerOn)
	return sendCommand
}

func TestPowerLossDropsUnflushedWrites(t *testing.T) {
	if _, err := os.Stat("/dev/fuse"); err != nil {
		t.Skipf("this system has no FUSE: %v", err)
	}
	runScenarioWithOptions(t, scenarioOptions{useWriteCache: true}, func(h *harness) {
		h.rebootHosts(0, h.shuffleReplicas(0)[:2]...)
		for range 2 {
			h.rebootMajority(electionTimeout, h.Replicas...)
		}
	})
}
