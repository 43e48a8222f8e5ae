package cli

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"strconv"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"quorate/client"
	"quorate/internal/platform/clock"
)

// signalExitCodeBase plus a signal's number is the exit code of a process that the signal ended, as in a shell.
const signalExitCodeBase = 128

// scheduleInterval is how often the guard learns of renewals. It is well below the shortest TTL.
const scheduleInterval = 100 * time.Millisecond

// killTimeout bounds the wait for killed processes after the lock is lost. One of another user never ends.
const killTimeout = 10 * time.Second

func newLockCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "lock NAME -- COMMAND [ARGUMENT...]",
		Short: "Run a command while holding a lock",
		Long: "Wait for the lock NAME, run COMMAND, release the lock and exit with COMMAND's exit code.\n\n" +
			"COMMAND gets QUORATE_FENCING_TOKEN, QUORATE_LOCK_KEY and QUORATE_LOCK_LEASE, so a `quorate put`\n" +
			"or `quorate del` inside it writes only while the lock is held. If the lease cannot be renewed,\n" +
			"COMMAND and its descendants get SIGTERM at 70% of the TTL and SIGKILL at 90%, and the exit code is 76.\n\n" +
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
		if _, err := exec.LookPath(arguments[1]); err != nil {
			return reportFailure(command, exitCommandNotFound, "%v", err)
		}
		return options.runAsHolder(command, arguments[0], (*client.Client).Lock, func(holder *client.Lock) error {
			environment, err := buildHolderEnvironment(command.Context(), holder)
			if err != nil {
				return reportStartFailure(command, holder, err)
			}
			return runUnderGuard(command, holder, environment, arguments[1:])
		})
	}
	return command
}

// reportStartFailure reports err, which has kept the command of holder from starting.
func reportStartFailure(command *cobra.Command, holder *client.Lock, err error) error {
	if holder.Context().Err() != nil {
		return reportFailure(command, exitLockLost, "lock lost, command not started: %v", context.Cause(holder.Context()))
	}
	return fmt.Errorf("command not started: %w", err)
}

// runUnderGuard runs commandLine as the child of a guard process. All its descendants end before the lock is released or can expire.
func runUnderGuard(command *cobra.Command, holder *client.Lock, environment, commandLine []string) error {
	ttl := holder.GetTTL()
	ctx, stopSignals := signal.NotifyContext(command.Context(), listTerminationSignals()...)
	defer stopSignals()
	// A second signal ends this process, and the guard then kills the command.
	context.AfterFunc(ctx, stopSignals)
	// A background process group cannot read the terminal.
	group, err := unix.IoctlGetInt(syscall.Stdin, unix.TIOCGPGRP)
	schedule := guardSchedule{GracePeriod: ttl / 5, IsForeground: err == nil && group == syscall.Getpgrp()}
	if schedule.IsForeground {
		defer restoreForegroundGroup()
	}
	guardID, pipe, err := startGuard(environment, commandLine)
	if err != nil {
		return fmt.Errorf("start the command's guard: %w", err)
	}
	defer pipe.Close()

	exitCodes, lossTime := reapChildren(guardID), time.Duration(0)
	for interrupted, lost := ctx.Done(), holder.Context().Done(); ; {
		// The last tenth of the TTL covers NTP's largest slew, 1/12.
		if lost != nil {
			schedule.KillTime = clock.ReadBootTime() + holder.GetRemainingTTL() - ttl/10
		}
		if schedule.TerminateTime = schedule.KillTime - schedule.GracePeriod; interrupted == nil {
			schedule.TerminateTime = 0
		}
		// The write fails only if the guard has ended.
		_ = binary.Write(pipe, binary.NativeEndian, schedule)
		select {
		case <-time.After(scheduleInterval):
			if lost == nil && clock.ReadBootTime() > lossTime+schedule.GracePeriod+killTimeout {
				return reportFailure(command, exitLockLost, "lock lost, but a process of the command cannot be killed: %v", context.Cause(holder.Context()))
			}
		case <-interrupted:
			interrupted = nil
		case <-lost:
			lost, lossTime = nil, clock.ReadBootTime()
			schedule.KillTime = min(schedule.KillTime, lossTime+schedule.GracePeriod)
		case exitCode := <-exitCodes:
			killOrphans(exitCodes)
			// Err checks the deadline again, because this process may have been paused while the command ran.
			if holder.Context().Err() != nil {
				return reportFailure(command, exitLockLost, "lock lost, command stopped: %v", context.Cause(holder.Context()))
			}
			return exitCode
		}
	}
}

// startGuard returns the guard's process ID and the pipe for its schedules.
func startGuard(environment, commandLine []string) (guardID int, pipe *os.File, err error) {
	guardEnd, pipe, err := os.Pipe()
	if err != nil {
		return 0, nil, err
	}
	defer guardEnd.Close()
	// The copy is inherited. ExtraFiles would replace descriptor 3, which the caller may have opened for the command.
	descriptor, err := syscall.Dup(int(guardEnd.Fd()))
	if err != nil {
		return 0, nil, errors.Join(err, pipe.Close())
	}
	defer syscall.Close(descriptor)
	guard := &exec.Cmd{
		// An upgrade may have replaced the file of os.Executable.
		Path: "/proc/self/exe", Args: append([]string{os.Args[0], guardCommandName, strconv.Itoa(descriptor)}, commandLine...),
		Stdin: os.Stdin, Stdout: os.Stdout, Stderr: os.Stderr,
		Env: environment,
		// A shell stops or kills the whole group of a job.
		SysProcAttr: &syscall.SysProcAttr{Setpgid: true},
	}
	if err = adoptOrphans(); err == nil {
		err = guard.Start()
	}
	if err != nil {
		return 0, nil, errors.Join(err, pipe.Close())
	}
	return guard.Process.Pid, pipe, nil
}

// killOrphans ends the processes that a killed guard has left. exitCodes is the result of reapChildren.
func killOrphans(exitCodes <-chan exitCodeError) {
	for {
		select {
		case <-exitCodes: //nolint:errcheck // The only value was received, so this is the close.
			return
		case <-time.After(guardPollInterval):
			if signalDescendants(syscall.SIGKILL) == 0 {
				return
			}
		}
	}
}

func restoreForegroundGroup() {
	signal.Ignore(syscall.SIGTTOU)
	// The call fails only if the terminal is gone.
	_ = unix.IoctlSetPointerInt(syscall.Stdin, unix.TIOCSPGRP, syscall.Getpgrp())
}
