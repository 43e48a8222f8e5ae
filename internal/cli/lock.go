package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"quorate/client"
	"quorate/internal/supervisor"
)

// exitTerminated is what a shell reports after SIGTERM.
const exitTerminated exitCodeError = 143

var errOutputInDoubt = errors.New("a signal may have truncated the output, so the job returns to its queue")

func newLockCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "lock NAME... -- COMMAND [ARGUMENT...]",
		Short: "Run a command while holding a lock",
		Long: "Wait for the lock NAME, run COMMAND, release the lock and exit with COMMAND's exit code.\n" +
			"Several names are taken at once, or one of them with --any.\n\n" +
			"COMMAND gets QUORATE_FENCING_TOKEN, QUORATE_LOCK_KEY and QUORATE_LOCK_LEASE, so a `quorate put`\n" +
			"or `quorate del` inside it writes only while the lock is held. If the lease cannot be renewed,\n" +
			"COMMAND and its descendants get SIGTERM at 70% of the TTL and SIGKILL at 90%, and the exit code is 76.\n" +
			"With --suspend they get SIGSTOP at 70% instead, and SIGCONT if the lock is confirmed, else SIGKILL.\n\n" +
			"With --break and no COMMAND, tell the holder with that fencing token to stop. The next holder starts\n" +
			"when it has released the lock, or one TTL later (up to three after an overload). The replica logs it.",
		Example: "  quorate lock jobs/nightly -- ./backup.sh\n  quorate lock licences --capacity 50 --weight 2 -- ./render.sh\n" +
			"  quorate lock jobs/nightly --break 412",
		Args: func(command *cobra.Command, arguments []string) error {
			if command.Flags().Changed("break") {
				return cobra.ExactArgs(1)(command, arguments)
			}
			if nameCount := command.ArgsLenAtDash(); nameCount < 1 || nameCount == len(arguments) {
				return errors.New("expected `quorate lock NAME -- COMMAND [ARGUMENT...]`")
			}
			return nil
		},
	}
	options := addHolderFlags(command)
	program := options.addGuardFlags(command)
	resources := addResourceFlags(command)
	breakRequest := addBreakFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if len(arguments) == 1 {
			return options.breakLock(command, arguments[0], breakRequest)
		}
		if breakRequest.Immediately || breakRequest.Force {
			return errors.New("--now and --force need --break")
		}
		if err := resources.checkFlags(command); err != nil {
			return err
		}
		names := arguments[:command.ArgsLenAtDash()]
		if err := options.prepareProgram(command, program, arguments[len(names):]); err != nil {
			return err
		}
		resources.bindsSuccessor = program.ReleasesAtExit
		acquire := func(store *client.Client, ctx context.Context, _ string) (*client.Lock, error) {
			return resources.acquireNames(ctx, store, names)
		}
		interrupts := make(chan os.Signal, 1)
		if !signal.Ignored(syscall.SIGINT) {
			signal.Notify(interrupts, syscall.SIGINT)
			defer options.passOnKeyboardInterrupt(interrupts)
		}
		return options.runAsHolder(command, names[0], acquire, func(holder *client.Lock) error {
			err := options.runUnderGuard(command, holder, *program)
			if resources.transfers && holder.Context().Err() == nil {
				// A signal is the usual reason for a transfer.
				ctx, cancel := options.newRequestContext(context.WithoutCancel(command.Context()))
				defer cancel()
				if err := resources.transferLock(ctx, holder, names); err != nil {
					fmt.Fprintln(command.ErrOrStderr(), "quorate: the lock was not transferred:", options.explainError(err))
				}
			}
			return err
		})
	}
	return command
}

// notifyOfTermination returns a context that the first termination signal ends. Another one ends this process, whose
// guard then kills the command, unless it follows at once: `timeout` signals both its child and its process group.
func notifyOfTermination(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, stopSignals := signal.NotifyContext(ctx, supervisor.ListTerminationSignals()...)
	context.AfterFunc(ctx, func() { time.AfterFunc(supervisor.SignalRepetitionInterval, stopSignals) })
	return ctx, stopSignals
}

// passOnKeyboardInterrupt follows the release. After Ctrl-C, a script stops only if it has received SIGINT, and its
// child has died of that. interrupts has the signal if it went to this process's group instead of the command's.
func (o *holderOptions) passOnKeyboardInterrupt(interrupts chan os.Signal) {
	const ownGroupID = 0
	targetID := os.Getpid()
	if o.wasInterruptedByKeyboard && o.hasDiedOfInterrupt {
		targetID = ownGroupID
	} else if len(interrupts) == 0 || !supervisor.HasTerminal() {
		return
	}
	signal.Reset(syscall.SIGINT)
	_ = syscall.Kill(targetID, syscall.SIGINT)
	// Another thread may handle the signal.
	time.Sleep(time.Second)
}

// runUnderGuard runs program as the child of a guard process. All its descendants end before the lock is released or can expire.
func (o *holderOptions) runUnderGuard(command *cobra.Command, holder *client.Lock, program supervisor.Command) error {
	ctx, stopSignals := notifyOfTermination(command.Context())
	defer stopSignals()
	var environment []string
	err := o.runWhileHeld(ctx, holder, func(ctx context.Context) (err error) {
		environment, err = buildHolderEnvironment(ctx, holder)
		return err
	})
	if err != nil && holder.Context().Err() != nil {
		return reportFailure(command, exitLockLost, "lock lost, command not started: %v", err)
	} else if err != nil {
		return fmt.Errorf("command not started: %w", err)
	}
	program.Environment = append(environment, program.Environment...)
	program.IsSuspendable = o.isSuspendable
	job, err := supervisor.Start(holder, o.buildLibraryConfig(o.ttl), program)
	if err != nil && holder.Context().Err() != nil {
		return reportFailure(command, exitLockLost, "lock lost, command not started: %v", err)
	} else if err != nil {
		return fmt.Errorf("start the command's guard: %w", err)
	}
	exitCode, err := job.WaitForCommand(ctx)
	o.wasInterruptedByKeyboard = job.WasInterruptedByKeyboard()
	o.hasDiedOfInterrupt = job.HasDiedOfInterrupt()
	if errors.Is(err, supervisor.ErrNotStarted) {
		// The guard has printed the cause.
		return fmt.Errorf("%w: %w", err, exitCommandNotFound)
	} else if err != nil {
		return reportFailure(command, exitLockLost, "lock lost, but %v", err)
	}
	if cause := job.GetLossCause(); cause != nil {
		return reportFailure(command, exitLockLost, "lock lost, command stopped: %v", cause)
	}
	if err := o.confirmTenure(ctx, holder); err != nil {
		return reportFailure(command, exitLockLost, "lock lost or not confirmed after the command exited with %d: %v", exitCode, err)
	}
	// A service manager signals all processes at once, so this check must be the last.
	if exitCode == 0 && program.Output != nil && ctx.Err() != nil {
		return fmt.Errorf("%w: %w", errOutputInDoubt, reportFailure(command, exitTerminated, "%v", errOutputInDoubt))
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
