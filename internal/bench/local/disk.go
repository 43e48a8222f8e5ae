package local

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
)

// mountLoopDisk creates the directory mountPath, and mounts there a new ext4 file system in a sparse file beside it.
func mountLoopDisk(mountPath string) error {
	if err := os.Mkdir(mountPath, 0o700); err != nil {
		return err
	}
	imagePath := mountPath + ".image"
	for _, commandLine := range [][]string{
		{"mkfs.ext4", "-q", "-m", "0", "-E", "lazy_itable_init,lazy_journal_init", "-T", "largefile", imagePath, "64G"},
		{"mount", "-o", "loop,noinit_itable", imagePath, mountPath},
	} {
		if output, err := exec.Command(commandLine[0], commandLine[1:]...).CombinedOutput(); err != nil {
			return fmt.Errorf("%q: %w: %s", commandLine, err, output)
		}
	}
	return nil
}

// FreezeFileSystem blocks every write to the file system that the caller mounted at mountPath, until thaw is called.
// A shell that waits for a pipe does the thawing, so that it also happens if this process dies.
func FreezeFileSystem(mountPath string) (thaw func() error, err error) {
	// For any other directory, fsfreeze would freeze the file system that contains it.
	var mounted, parent syscall.Stat_t
	err = errors.Join(syscall.Lstat(mountPath, &mounted), syscall.Stat(filepath.Dir(mountPath), &parent))
	if err != nil {
		return nil, fmt.Errorf("freeze %s: %w", mountPath, err)
	}
	if mounted.Dev == parent.Dev {
		return nil, fmt.Errorf("freeze %s: it is not a mount point", mountPath)
	}
	const script = `fsfreeze --freeze "$0" && { trap '' PIPE; echo; read -r _; fsfreeze --unfreeze "$0"; }`
	command := exec.Command("sh", "-c", script, mountPath)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Stderr = os.Stderr
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	thaw = func() error { return errors.Join(input.Close(), command.Wait()) }
	if _, err := io.ReadFull(output, make([]byte, 1)); err != nil {
		return nil, fmt.Errorf("freeze %s: %w", mountPath, errors.Join(err, thaw()))
	}
	return thaw, nil
}
