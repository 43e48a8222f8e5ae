package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"strconv"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"
)

// signalExitCodeBase plus a signal's number is the exit code of a process that the signal ended, as in a shell.
const signalExitCodeBase = 128

func newLockCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "lock NAME -- COMMAND [ARGUMENT...]",
		Short: "Run a command while holding a lock",
		Long: "Wait for the lock NAME, run COMMAND, release the lock and exit with COMMAND's exit code.\n\n" +
			"COMMAND gets QUORATE_FENCING_TOKEN, QUORATE_LOCK_KEY and QUORATE_LOCK_LEASE, so a `quorate put`\n" +
			"or `quorate del` inside it writes only while the lock is held. If the lease cannot be renewed,\n" +
			"COMMAND's process group gets SIGTERM at 70% of the TTL and SIGKILL at 90%, and the exit code is 76.",
		Example: "  quorate lock jobs/nightly -- ./backup.sh",
		Args: func(command *cobra.Command, arguments []string) error {
			if command.ArgsLenAtDash() != 1 || len(arguments) < 2 {
				return errors.New("expected `quorate lock NAME -- COMMAND [ARGUMENT...]`")
			}
			return nil
		},
	}
	options := addHolderFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		child := exec.Command(arguments[1], arguments[2:]...)
		if _, err := exec.LookPath(arguments[1]); err != nil {
			return reportFailure(command, exitCommandNotFound, "%v", err)
		}
		// The value only identifies the holder in `quorate locks`, so it may lack the host name.
		hostName, _ := os.Hostname()
		return options.runAsHolder(command, arguments[0], fmt.Sprintf("%s pid %d", hostName, os.Getpid()), func(holder *lockHolder) error {
			return superviseChild(command, holder, child)
		})
	}
	return command
}

// superviseChild runs child in a process group of its own, and ends that group before the lease can expire.
func superviseChild(command *cobra.Command, holder *lockHolder, child *exec.Cmd) error {
	child.Stdin, child.Stdout, child.Stderr = command.InOrStdin(), command.OutOrStdout(), command.ErrOrStderr()
	child.Env = append(os.Environ(),
		environmentPrefix+"FENCING_TOKEN="+strconv.FormatInt(holder.fencingToken, 10),
		environmentPrefix+"LOCK_KEY="+holder.key,
		environmentPrefix+"LOCK_LEASE="+formatLease(int64(holder.leaseID)))
	child.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if group, err := unix.IoctlGetInt(syscall.Stdin, unix.TIOCGPGRP); err == nil && group == syscall.Getpgrp() {
		// A background process group cannot read the terminal.
		child.SysProcAttr.Foreground, child.SysProcAttr.Ctty = true, syscall.Stdin
		defer restoreForegroundGroup()
	}
	// The kernel sends Pdeathsig when the thread that started the child exits.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := child.Start(); err != nil {
		return reportFailure(command, exitCommandNotFound, "%v", err)
	}
	exited := make(chan error, 1)
	go func() { exited <- child.Wait() }()

	for interrupted := command.Context().Done(); ; {
		select {
		case err := <-exited:
			// The deadline is checked again, because this process may have been paused while child ran.
			if holder.hasElapsed(1) {
				holder.markLost(errLeaseUnconfirmed)
			}
			if holder.ctx.Err() == nil {
				return convertExitError(err)
			}
		case <-interrupted:
			interrupted = nil
			signalGroup(child, syscall.SIGTERM)
			continue
		case <-holder.ctx.Done():
		}
		stopGroup(holder, child)
		return reportFailure(command, exitLockLost, "lock lost, command stopped: %v", context.Cause(holder.ctx))
	}
}

// stopGroup sends SIGTERM to child's process group, and SIGKILL if a member outlives the grace period.
func stopGroup(holder *lockHolder, child *exec.Cmd) {
	graceDeadline := readBootTime() + time.Duration((killFraction-stopFraction)*float64(holder.ttl))
	isRunning := signalGroup(child, syscall.SIGTERM)
	for isRunning && !holder.hasElapsed(killFraction) && readBootTime() < graceDeadline {
		time.Sleep(leasePollInterval)
		isRunning = signalGroup(child, 0)
	}
	if isRunning {
		signalGroup(child, syscall.SIGKILL)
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

func convertExitError(err error) error {
	exitErr, ok := errors.AsType[*exec.ExitError](err)
	if !ok {
		return err
	}
	if waitStatus := exitErr.Sys().(syscall.WaitStatus); waitStatus.Signaled() {
		return exitCodeError(signalExitCodeBase + waitStatus.Signal())
	}
	return exitCodeError(exitErr.ExitCode())
}
