package supervisor

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"quorate/internal/platform/processtree"
)

// signalExitCodeBase plus a signal's number is the exit code of a process that the signal ended, as in a shell.
const signalExitCodeBase = 128

// adoptOrphans keeps every descendant of this process a descendant when its parent exits.
func adoptOrphans() error { return unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) }

// reapChildren returns a channel that receives each stop and the end of childID, and is closed when this process has no descendant.
// Unless continuesAfterChild, it is closed at the end of childID, and no other child is reaped: childID can outlast its
// Supervisor, and the next one needs the status of its own guard.
func (d *descendantSet) reapChildren(childID int, continuesAfterChild bool) <-chan syscall.WaitStatus {
	statuses := make(chan syscall.WaitStatus, 1)
	idType, awaitedID := unix.P_PID, childID
	if continuesAfterChild {
		idType, awaitedID = unix.P_ALL, -1
	}
	go func() {
		defer close(statuses)
		for childID != 0 || continuesAfterChild {
			// Wait4 reports the same error.
			_ = unix.Waitid(idType, awaitedID, new(unix.Siginfo), unix.WEXITED|unix.WSTOPPED|unix.WNOWAIT, nil)
			var waitStatus syscall.WaitStatus
			d.reapMutex.Lock()
			processID, err := syscall.Wait4(awaitedID, &waitStatus, syscall.WUNTRACED|syscall.WNOHANG, nil)
			d.reapMutex.Unlock()
			switch {
			case errors.Is(err, syscall.ECHILD):
				if childID != 0 {
					// The zero value of a closed channel would mean success.
					statuses <- syscall.WaitStatus(syscall.SIGKILL)
				}
				return
			case processID > 0 && processID == childID:
				statuses <- waitStatus
				if !waitStatus.Stopped() {
					// A later process can have the same ID.
					childID = 0
				}
			}
		}
	}()
	return statuses
}

// hasChildren neither blocks nor reaps. A subreaper without children has no descendant.
func hasChildren() bool {
	return !errors.Is(unix.Waitid(unix.P_ALL, 0, new(unix.Siginfo), unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil), unix.ECHILD)
}

// reapOrphansOfNamespace is the duty of process 1, as which `lock` adopts every orphan of a container.
func reapOrphansOfNamespace(guardID int) {
	if os.Getpid() != 1 {
		return
	}
	for _, childID := range processtree.ListChildren(1) {
		if childID != guardID {
			_, _ = syscall.Wait4(childID, nil, syscall.WNOHANG, nil)
		}
	}
}

// reapExitedChildren does not block.
func reapExitedChildren() {
	for processID := 1; processID > 0; {
		processID, _ = syscall.Wait4(-1, nil, syscall.WNOHANG, nil)
	}
}

// getExitCode returns what a shell reports for a process that has ended with waitStatus.
func getExitCode(waitStatus syscall.WaitStatus) int {
	if waitStatus.Signaled() {
		return signalExitCodeBase + int(waitStatus.Signal())
	}
	return waitStatus.ExitStatus()
}
