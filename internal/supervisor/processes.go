package supervisor

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"quorate/internal/platform/processtree"
)

// processEntry is a directory of /proc. A later process with the same processID gets another inode.
type processEntry struct {
	processID int
	inode     uint64
}

// listProcesses reads /proc itself, because os.ReadDir discards the inodes.
func listProcesses() (entries []processEntry) {
	// The offsets in a linux_dirent64, which starts with the inode.
	const lengthOffset, nameOffset = 16, 19
	descriptor, err := unix.Open("/proc", unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	defer unix.Close(descriptor)
	for buffer := make([]byte, 32<<10); ; {
		byteCount, err := unix.Getdents(descriptor, buffer)
		if err != nil || byteCount == 0 {
			return entries
		}
		for unread := buffer[:byteCount]; len(unread) > 0; unread = unread[binary.NativeEndian.Uint16(unread[lengthOffset:]):] {
			if processID, err := strconv.Atoi(unix.ByteSliceToString(unread[nameOffset:])); err == nil {
				entries = append(entries, processEntry{processID: processID, inode: binary.NativeEndian.Uint64(unread)})
			}
		}
	}
}

// isGuard reports whether a process runs RunGuard, and catches SIGCONT in order to pass it on.
func isGuard(processID int) bool {
	commandLine, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", processID))
	_, arguments, _ := strings.Cut(string(commandLine), "\x00")
	if !strings.HasPrefix(arguments, GuardCommandName+"\x00") {
		return false
	}
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", processID))
	_, maskText, _ := strings.Cut(string(status), "\nSigCgt:")
	var caughtMask uint64
	_, err := fmt.Sscanf(maskText, "%x", &caughtMask)
	return err == nil && caughtMask&(1<<(unix.SIGCONT-1)) != 0
}

// CheckProcessFileSystem fails unless /proc lists processes by the IDs with which this one signals them.
func CheckProcessFileSystem() error {
	ownID, err := os.Readlink("/proc/self")
	// The IDs of two namespaces can be equal.
	namespaceIDs, _ := processtree.ReadNamespaceIDs(os.Getpid())
	if err != nil || ownID != strconv.Itoa(os.Getpid()) || len(namespaceIDs) > 1 {
		return errors.New("/proc does not belong to this PID namespace, so the command's processes could not be " +
			"stopped: mount this namespace's own, as `unshare --mount-proc` does")
	}
	return nil
}

// openParentStat opens /proc/PID/stat of the parent, which may be in an outer PID namespace. It returns nil after an error.
func openParentStat() *os.File {
	self, err := procfs.Self()
	if err != nil {
		return nil
	}
	stat, _ := self.Stat() // After an error, PPID is 0, which has no file.
	file, _ := os.Open(fmt.Sprintf("/proc/%d/stat", stat.PPID))
	return file
}

// isProcessStopped is false if statFile is nil, or its process has ended.
func isProcessStopped(statFile *os.File) bool {
	content := make([]byte, 128)
	byteCount, _ := statFile.ReadAt(content, 0)
	// The state follows the name, which is in parentheses and has at most 15 bytes.
	return bytes.HasPrefix(content[bytes.LastIndexByte(content[:byteCount], ')')+1:], []byte(" T"))
}
