package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"quorate/client"
)

// signalExitCodeBase plus a signal's number is the exit code of a process that the signal ended, as in a shell.
const signalExitCodeBase = 128

const groupPollInterval = 20 * time.Millisecond

func newLockCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "lock NAME -- COMMAND [ARGUMENT...]",
		Short: "Run a command while holding a lock",
		Long: "Wait for the lock NAME, run COMMAND, release the lock and exit with COMMAND's exit code.\n\n" +
			"COMMAND gets QUORATE_FENCING_TOKEN, QUORATE_LOCK_KEY and QUORATE_LOCK_LEASE, so a `quorate put`\n" +
			"or `quorate del` inside it writes only while the lock is held. If the lease cannot be renewed,\n" +
			"COMMAND's process group gets SIGTERM at 70% of the TTL and SIGKILL at 90%, and the exit code is 76.\n\n" +
			"With --break and no COMMAND, take the lock away from the holder with that fencing token. The replica logs it.",
		Example: "  quorate lock jobs/nightly -- ./backup.sh\n  quorate lock jobs/nightly --break 412",
		Args: func(command *cobra.Command, arguments []string) error {
			if command.Flags().Changed("break") {
				return cobra.ExactArgs(1)(command, arguments)
			}
			if command.ArgsLenAtDash() != 1 || len(arguments) < 2 {
				return errors.New("expected `quorate lock NAME -- COMMAND [ARGUMENT...]`")
			}
			return nil
		},
	}
	options := addHolderFlags(command)
	brokenToken := command.Flags().Int64("break", 0, "break the lock if it is held with this fencing `token`")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if len(arguments) == 1 {
			return options.breakLock(command, arguments[0], *brokenToken)
		}
		child := exec.Command(arguments[1], arguments[2:]...)
		if _, err := exec.LookPath(arguments[1]); err != nil {
			return reportFailure(command, exitCommandNotFound, "%v", err)
		}
		return options.runAsHolder(command, arguments[0], (*client.Client).Lock, func(holder *client.Lock) error {
			return superviseChild(command, holder, options.ttl, child)
		})
	}
	return command
}

// superviseChild runs child in a process group of its own. That group ends before the lock is released or can expire.
func superviseChild(command *cobra.Command, holder *client.Lock, ttl time.Duration, child *exec.Cmd) error {
	child.Stdin, child.Stdout, child.Stderr = command.InOrStdin(), command.OutOrStdout(), command.ErrOrStderr()
	child.Env = append(os.Environ(),
		environmentPrefix+"FENCING_TOKEN="+strconv.FormatInt(holder.Token, 10),
		environmentPrefix+"LOCK_KEY="+holder.Key,
		environmentPrefix+"LOCK_LEASE="+formatLease(int64(holder.GetLease())))
	child.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if group, err := unix.IoctlGetInt(syscall.Stdin, unix.TIOCGPGRP); err == nil && group == syscall.Getpgrp() {
		// A background process group cannot read the terminal.
		child.SysProcAttr.Foreground, child.SysProcAttr.Ctty = true, syscall.Stdin
		defer restoreForegroundGroup()
	}
	// The kernel sends Pdeathsig when the thread that started the child exits.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	// Under nohup, SIGHUP stays ignored.
	ctx, stopSignals := signal.NotifyContext(command.Context(), slices.DeleteFunc([]os.Signal{syscall.SIGHUP, syscall.SIGQUIT}, signal.Ignored)...)
	defer stopSignals()
	// A zombie is still a member of its group, and the init process of a container may never reap it.
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return fmt.Errorf("become a subreaper: %w", err)
	}
	if err := child.Start(); err != nil {
		return reportFailure(command, exitCommandNotFound, "%v", err)
	}
	if err := killGroupAtExit(child.Process.Pid); err != nil {
		signalGroup(child, syscall.SIGKILL)
		return fmt.Errorf("bind the command's process group to this process: %w", err)
	}
	exited := make(chan exitCodeError, 1)
	go reapChildren(child.Process.Pid, exited)

	for interrupted := ctx.Done(); ; {
		select {
		case exitCode := <-exited:
			// Err checks the deadline again, because this process may have been paused while child ran.
			if holder.Context().Err() == nil {
				stopGroup(holder, ttl, child)
				return exitCode
			}
		case <-interrupted:
			interrupted = nil
			signalGroup(child, syscall.SIGTERM)
			continue
		case <-holder.Context().Done():
		}
		stopGroup(holder, ttl, child)
		return reportFailure(command, exitLockLost, "lock lost, command stopped: %v", context.Cause(holder.Context()))
	}
}

// stopGroup sends SIGTERM to child's process group, and SIGKILL if a member outlives the grace period.
func stopGroup(holder *client.Lock, ttl time.Duration, child *exec.Cmd) {
	// The last tenth of the TTL covers NTP's largest slew, 1/12.
	graceDeadline, minRemainingTTL := time.Now().Add(ttl/5), ttl/10
	isRunning := signalGroup(child, syscall.SIGTERM)
	for isRunning && holder.GetRemainingTTL() > minRemainingTTL && time.Now().Before(graceDeadline) {
		time.Sleep(groupPollInterval)
		isRunning = signalGroup(child, 0)
	}
	// A member that is in a system call completes it first.
	for signalGroup(child, syscall.SIGKILL) && time.Now().Before(graceDeadline.Add(minRemainingTTL)) {
		time.Sleep(groupPollInterval)
	}
}

// signalGroup reports whether child's process group has a member.
func signalGroup(child *exec.Cmd, signalNumber syscall.Signal) bool {
	return syscall.Kill(-child.Process.Pid, signalNumber) == nil
}

func restoreForegroundGroup() {
	signal.Ignore(syscall.SIGTTOU)
	// The call fails only if the terminal is gone.
	_ = unix.IoctlSetPointerInt(syscall.Stdin, unix.TIOCSPGRP, syscall.Getpgrp())
}

// reapChildren reaps this process's children, including adopted ones, and sends the exit code of childID to exited.
func reapChildren(childID int, exited chan<- exitCodeError) {
	for {
		var waitStatus syscall.WaitStatus
		switch processID, err := syscall.Wait4(-1, &waitStatus, 0, nil); {
		case errors.Is(err, syscall.ECHILD):
			return
		case processID == childID && waitStatus.Signaled():
			exited <- exitCodeError(signalExitCodeBase + waitStatus.Signal())
		case processID == childID:
			exited <- exitCodeError(waitStatus.ExitStatus())
		}
	}
}

// killGroupAtExit makes the kernel send SIGKILL to a process group when this process ends, even by SIGKILL. Pdeathsig
// reaches only the direct child. The exit closes both ends of a pipe, and closing one signals the owner of the other.
func killGroupAtExit(groupID int) error {
	var pipeEnds [2]int
	if err := unix.Pipe2(pipeEnds[:], unix.O_CLOEXEC); err != nil {
		return err
	}
	for _, pipeEnd := range pipeEnds {
		for _, call := range [][2]int{{unix.F_SETOWN, -groupID}, {unix.F_SETSIG, int(unix.SIGKILL)}, {unix.F_SETFL, unix.O_ASYNC}} {
			if _, err := unix.FcntlInt(uintptr(pipeEnd), call[0], call[1]); err != nil {
				return err
			}
		}
	}
	return nil
}
