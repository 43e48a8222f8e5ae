package supervisor

import (
	"os"
	"os/signal"
	"syscall"

	"golang.org/x/sys/unix"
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
}

// openJobControl lends the terminal from the start only if it is the command's input. Otherwise
// this may be a background command of a script, and the command gets the terminal when it needs it.
func openJobControl(input *os.File) *jobControl {
	terminal, _ := unix.Open("/dev/tty", unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	j := &jobControl{terminal: terminal, isLent: input == os.Stdin && isInForeground(syscall.Stdin)}
	j.terminalRequests = make(chan os.Signal, 1)
	if output, err := os.Stdout.Stat(); j.isLent && err == nil && output.Mode()&(os.ModeNamedPipe|os.ModeSocket) != 0 {
		signal.Notify(j.terminalRequests, syscall.SIGTTIN, syscall.SIGTTOU)
	}
	return j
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
	if (stopSignal == syscall.SIGTTIN || stopSignal == syscall.SIGTTOU) && isInForeground(j.terminal) {
		j.resumeCommand()
		return
	}
	j.reclaimTerminal()
	// The kernel discards the signal if no shell could continue the job.
	_ = syscall.Kill(0, syscall.SIGTSTP)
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
	if j.isLent {
		signal.Ignore(syscall.SIGTTOU)
		_ = unix.IoctlSetPointerInt(j.terminal, unix.TIOCSPGRP, syscall.Getpgrp())
		j.isLent = false
	}
}

func (j *jobControl) closeTerminal() {
	if j.isLent && len(j.terminalRequests) > 0 {
		j.handleTerminalRequest()
	}
	j.reclaimTerminal()
	signal.Stop(j.terminalRequests)
	_ = unix.Close(j.terminal)
}
