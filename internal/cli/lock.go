package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"os/signal"
	"strings"

	"github.com/spf13/cobra"

	"quorate/client"
	"quorate/internal/supervisor"
)

func newLockCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "lock NAME -- COMMAND [ARGUMENT...]",
		Short: "Run a command while holding a lock",
		Long: "Wait for the lock NAME, run COMMAND, release the lock and exit with COMMAND's exit code.\n\n" +
			"COMMAND gets QUORATE_FENCING_TOKEN, QUORATE_LOCK_KEY and QUORATE_LOCK_LEASE, so a `quorate put`\n" +
			"or `quorate del` inside it writes only while the lock is held. If the lease cannot be renewed,\n" +
			"COMMAND and its descendants get SIGTERM at 70% of the TTL and SIGKILL at 90%, and the exit code is 76.\n" +
			"With --suspend they get SIGSTOP at 70% instead, and SIGCONT if the lock is confirmed, else SIGKILL.\n\n" +
			"With --break and no COMMAND, tell the holder with that fencing token to stop. The next holder starts\n" +
			"when it has released the lock, or one TTL later. The replica logs it.",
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
	options.addSuspensionFlags(command)
	breakRequest := addBreakFlags(command)
	var program supervisor.Command
	command.Flags().BoolVar(&program.ReleasesAtExit, "release-at-exit", false,
		"if this command is killed, let the host proxy release the lock as soon as its guard has exited, instead of after the TTL")
	command.Flags().BoolVar(&program.HasPIDNamespace, "pid-namespace", false,
		"run COMMAND in a PID namespace, so that the kernel ends all its processes even if this command and its guard are killed")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if len(arguments) == 1 {
			return options.breakLock(command, arguments[0], breakRequest)
		}
		if breakRequest.Immediately || breakRequest.Force {
			return errors.New("--now and --force need --break")
		}
		if program.ReleasesAtExit && !strings.Contains(options.endpoints, "unix:") {
			return fmt.Errorf("--release-at-exit needs the Unix socket of a host proxy, but --endpoints is %q", options.endpoints)
		}
		if _, err := exec.LookPath(arguments[1]); err != nil {
			return reportFailure(command, exitCommandNotFound, "%v", err)
		}
		program.Arguments = arguments[1:]
		return options.runAsHolder(command, arguments[0], (*client.Client).Lock, func(holder *client.Lock) error {
			return options.runUnderGuard(command, holder, program)
		})
	}
	return command
}

// runUnderGuard runs program as the child of a guard process. All its descendants end before the lock is released or can expire.
func (o *holderOptions) runUnderGuard(command *cobra.Command, holder *client.Lock, program supervisor.Command) error {
	ctx, stopSignals := signal.NotifyContext(command.Context(), supervisor.ListTerminationSignals()...)
	defer stopSignals()
	// A second signal ends this process, and the guard then kills the command.
	context.AfterFunc(ctx, stopSignals)
	err := o.runWhileHeld(ctx, holder, func(ctx context.Context) (err error) {
		program.Environment, err = buildHolderEnvironment(ctx, holder)
		return err
	})
	if err != nil && holder.Context().Err() != nil {
		return reportFailure(command, exitLockLost, "lock lost, command not started: %v", err)
	} else if err != nil {
		return fmt.Errorf("command not started: %w", err)
	}
	program.IsSuspendable = o.isSuspendable
	job, err := supervisor.Start(holder, o.buildLibraryConfig(o.ttl), program)
	if err != nil {
		return fmt.Errorf("start the command's guard: %w", err)
	}
	exitCode, err := job.WaitForCommand(ctx)
	if err != nil {
		return reportFailure(command, exitLockLost, "lock lost, but %v", err)
	}
	if cause := job.GetLossCause(); cause != nil {
		return reportFailure(command, exitLockLost, "lock lost, command stopped: %v", cause)
	}
	if err := o.confirmTenure(ctx, holder); err != nil {
		return reportFailure(command, exitLockLost, "lock lost or not confirmed after the command exited with %d: %v", exitCode, err)
	}
	return exitCodeError(exitCode)
}

func newLockGuardCommand() *cobra.Command {
	return &cobra.Command{
		Use:                supervisor.GuardCommandName + " SCHEDULE_DESCRIPTOR REPORT_DESCRIPTOR COMMAND...",
		Hidden:             true,
		DisableFlagParsing: true,
		Args:               cobra.MinimumNArgs(3),
		RunE: func(command *cobra.Command, arguments []string) error {
			exitCode, err := supervisor.RunGuard(arguments)
			if errors.Is(err, supervisor.ErrNotStarted) {
				return reportFailure(command, exitCommandNotFound, "%v", err)
			}
			return cmp.Or[error](err, exitCodeError(exitCode))
		},
	}
}
