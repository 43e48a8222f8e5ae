package supervisor

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"quorate/internal/platform/processtree"
)

// requestNamespace makes the guard process 1 of a new PID namespace. However it ends, the kernel then kills
// all processes in the namespace, of every user. Only root can create one without a user namespace.
func requestNamespace(attributes *syscall.SysProcAttr) {
	attributes.Cloneflags = syscall.CLONE_NEWPID | syscall.CLONE_NEWNS
	if os.Geteuid() == 0 {
		return
	}
	attributes.Cloneflags |= syscall.CLONE_NEWUSER
	attributes.UidMappings = []syscall.SysProcIDMap{{ContainerID: os.Geteuid(), HostID: os.Geteuid(), Size: 1}}
	attributes.GidMappings = []syscall.SysProcIDMap{{ContainerID: os.Getegid(), HostID: os.Getegid(), Size: 1}}
	attributes.AmbientCaps = []uintptr{unix.CAP_SYS_ADMIN}
}

// isNamespaceInit reports whether this guard was started with requestNamespace.
func isNamespaceInit() bool { return os.Getpid() == 1 }

// prepareNamespace mounts the namespace's own /proc. The calling goroutine must then start the command, which inherits no capability.
func prepareNamespace() error {
	// Capabilities belong to a thread.
	runtime.LockOSThread()
	// The machine's later mounts still appear here, but the new /proc must not appear there.
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, ""); err != nil {
		return fmt.Errorf("separate the mounts of the PID namespace: %w", err)
	}
	if err := unix.Mount("proc", "/proc", "proc", unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOEXEC, ""); err != nil {
		return fmt.Errorf("mount /proc in the PID namespace: %w", err)
	}
	return unix.Prctl(unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_CLEAR_ALL, 0, 0, 0)
}

// findChildByInnerID returns the ID, in this namespace, of the child of guardID that has innerID in the guard's.
func findChildByInnerID(guardID, innerID int) (int, error) {
	for _, childID := range processtree.ListChildren(guardID) {
		ids, err := processtree.ReadNamespaceIDs(childID)
		if err == nil && slices.Equal(ids, []uint64{uint64(childID), uint64(innerID)}) {
			return childID, nil
		}
	}
	return 0, errors.New("the command has ended")
}
