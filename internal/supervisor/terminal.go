package supervisor

import (
	"os"
	"os/signal"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"quorate/internal/platform/processtree"
)

// jobControl makes `lock` and its command, which have separate process groups, one job for the shell.
// Its methods ignore errors, which mean that the terminal or the command is gone.
type jobControl struct {
	// terminal is the descriptor of the controlling terminal, or -1.
	terminal int
	// isLent is true while the command has the terminal instead of this process's group.
	isLent bool
	// stoppedGroupID is the group of a command that resumeCommand must continue, or 0.
	stoppedGroupID int
	// terminalRequests receives SIGTTIN and SIGTTOU if the output is a pipe, whose reader may need the terminal.
	terminalRequests chan os.Signal
	// isInput is true if the terminal is the command's input. terminationSignals then receives those signals.
	isInput            bool
	terminationSignals chan os.Signal
	// catchesRequests is true if SIGTTIN cannot stop this process.
	catchesRequests bool
}

// openJobControl lends the terminal from the start only if it is the command's input. Otherwise
// this may be a background command of a script, and the command gets the terminal when it needs it.
// Nor does it before a pipe in a script: a pager's SIGTTIN would stop the script's shell, which shares its group.
func openJobControl(input *os.File) *jobControl {
	terminal, _ := unix.Open("/dev/tty", unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	j := &jobControl{terminal: terminal, terminalRequests: make(chan os.Signal, 1)}
	j.terminationSignals = make(chan os.Signal, len(ListTerminationSignals()))
	_, err := unix.IoctlGetInt(syscall.Stdin, unix.TIOCGPGRP)
	j.isInput = input == os.Stdin && err == nil
	hasPipe := isPipe(os.Stdout) || isPipe(os.Stderr)
	j.isLent = j.isInput && isInForeground(syscall.Stdin) && (!hasPipe || syscall.Getpgrp() == os.Getpid())
	j.catchesRequests = j.isLent && hasPipe
	if j.catchesRequests {
		signal.Notify(j.terminalRequests, syscall.SIGTTIN, syscall.SIGTTOU)
	}
	j.catchTerminationSignals()
	return j
}

func isPipe(file *os.File) bool {
	info, err := file.Stat()
	return err == nil && info.Mode()&(os.ModeNamedPipe|os.ModeSocket) != 0
}

// isWithheld reports whether the terminal is the input of a running command that does not get the keyboard's signals.
func (j *jobControl) isWithheld() bool { return j.isInput && !j.isLent && j.stoppedGroupID == 0 }

// catchTerminationSignals can be repeated. It returns after the end of any delivery of a signal that is in progress.
func (j *jobControl) catchTerminationSignals() {
	if j.isInput {
		signal.Notify(j.terminationSignals, ListTerminationSignals()...)
	}
}

// handleTerminalRequest returns the terminal to this process's group, in which a pager has been stopped for using it.
func (j *jobControl) handleTerminalRequest() {
	if j.isLent || isInForeground(j.terminal) {
		j.reclaimTerminal()
		_ = syscall.Kill(0, syscall.SIGCONT)
	} else {
		// The job is in the background.
		_ = syscall.Kill(0, syscall.SIGTSTP)
	}
}

// HasTerminal reports whether the keyboard's signals reach this process.
func HasTerminal() bool {
	terminal, err := os.OpenFile("/dev/tty", os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return false
	}
	defer terminal.Close()
	return isInForeground(int(terminal.Fd()))
}

func isInForeground(terminal int) bool {
	groupID, err := unix.IoctlGetInt(terminal, unix.TIOCGPGRP)
	return err == nil && groupID == syscall.Getpgrp()
}

// handleStop stops this process's job after its command was stopped from or by the terminal. The lease is then not renewed.
func (j *jobControl) handleStop(commandID int, stopSignal syscall.Signal) {
	if j.terminal < 0 || stopSignal == syscall.SIGSTOP && !j.isLent {
		return
	}
	j.stoppedGroupID = commandID
	needsTerminal := stopSignal == syscall.SIGTTIN || stopSignal == syscall.SIGTTOU
	if needsTerminal && isInForeground(j.terminal) {
		j.resumeCommand()
		return
	}
	j.reclaimTerminal()
	ownSignal := syscall.SIGTSTP
	if needsTerminal && !j.catchesRequests {
		// An enclosing `lock` then lends the terminal.
		ownSignal = syscall.SIGTTIN
	}
	// The kernel discards the signal if no shell could continue the job.
	_ = syscall.Kill(0, ownSignal)
}

// resumeCommand continues a command that handleStop has seen stopped. The signal of handleStop must have had time to take effect.
func (j *jobControl) resumeCommand() {
	if j.stoppedGroupID == 0 {
		return
	}
	if isInForeground(j.terminal) {
		j.isLent = unix.IoctlSetPointerInt(j.terminal, unix.TIOCSPGRP, j.stoppedGroupID) == nil
	}
	_ = syscall.Kill(-j.stoppedGroupID, syscall.SIGCONT)
	j.stoppedGroupID = 0
}

func (j *jobControl) reclaimTerminal() {
	if j.isLent && !j.hasAncestorTakenTerminal() {
		signal.Ignore(syscall.SIGTTOU)
		_ = unix.IoctlSetPointerInt(j.terminal, unix.TIOCSPGRP, syscall.Getpgrp())
	}
	j.isLent = false
}

// hasAncestorTakenTerminal is true after an interactive shell has seen the script around this process stopped.
func (j *jobControl) hasAncestorTakenTerminal() bool {
	groupID, err := unix.IoctlGetInt(j.terminal, unix.TIOCGPGRP)
	return err == nil && groupID != 0 && slices.Contains(processtree.ListAncestors(os.Getppid()), groupID)
}

func (j *jobControl) closeTerminal() {
	if j.isLent && len(j.terminalRequests) > 0 {
		j.handleTerminalRequest()
	}
	j.reclaimTerminal()
	signal.Stop(j.terminalRequests)
	_ = unix.Close(j.terminal)
}
