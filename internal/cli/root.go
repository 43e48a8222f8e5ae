// Package cli implements the quorate command line, one file per command.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os/signal"
	"regexp"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"quorate/internal/platform/logqueue"
)

// logDrainTimeout bounds the time for which a stalled reader of the log delays the exit of a server.
const logDrainTimeout = 2 * time.Second

// statusPrefix matches what grpc-go puts before the message of a status.
var statusPrefix = regexp.MustCompile(`rpc error: code = \w+ desc = `)

// exitCodeError ends the process with its value as the exit code, and prints nothing.
type exitCodeError int

func (e exitCodeError) Error() string { return fmt.Sprintf("exit code %d", int(e)) }

// Execute runs the command named by os.Args and returns the process's exit code.
// The first SIGINT or SIGTERM cancels the command's context; a second one ends the process.
func Execute() int {
	ctx, stopSignals := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stopSignals()
	context.AfterFunc(ctx, stopSignals)

	root := newRootCommand()
	defer func() {
		if queue, isQueued := root.ErrOrStderr().(*logqueue.Queue); isQueued {
			queue.WaitUntilDrained(logDrainTimeout)
		}
	}()
	err := root.ExecuteContext(ctx)
	if err == nil {
		return 0
	}
	if exitCode, ok := errors.AsType[exitCodeError](err); ok {
		return int(exitCode)
	}
	fmt.Fprintln(root.ErrOrStderr(), "quorate:", statusPrefix.ReplaceAllString(err.Error(), ""))
	return 1
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "quorate",
		Short: "A replicated store for leases, locks and watches that speaks etcd's v3 API",
		Long: "A replicated store for leases, locks and watches that speaks etcd's v3 API.\n\n" +
			"An environment variable sets any flag that is not given: QUORATE_DATA_DIR sets --data-dir.",
		Version:       describeVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
		PersistentPreRunE: func(command *cobra.Command, _ []string) error {
			return applyEnvironment(command)
		},
	}
	root.SetVersionTemplate("{{.Version}}\n")
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w (`%s --help` lists the flags; put -- before an argument that starts with -)", err, command.CommandPath())
	})
	addCommandGroup(root, "Run replicas:",
		newDevCommand(), newServeCommand(), newProxyCommand(),
		newVersionCommand(),
	)
	addCommandGroup(root, "Read and write data:",
		newGetCommand(), newPutCommand(), newDeleteCommand(), newUndoCommand(), newWatchCommand(),
		newLockCommand(), newLocksCommand(), newElectCommand(), newQueueCommand(), newBarrierCommand(), newAddCommand(),
	)
	addCommandGroup(root, "Operate a cluster:",
		newStatusCommand(), newTopCommand(), newDiskUsageCommand(), newQuotaCommand(), newMemberCommand(), newSnapshotCommand(), newImportCommand(),
		newArchiveCommand(), newStandbyCommand(),
		newUpgradeCommand(), newRecoverCommand(), newTLSCommand(), newRevokeCommand(),
		newUserCommand(), newRoleCommand(), newAuthCommand(),
	)
	root.AddCommand(newLockGuardCommand())
	addHelpDetails(root)
	useDecimalIntegers(root)
	return root
}

func addCommandGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		if command.HasSubCommands() {
			// Cobra would print the help and succeed, so that a script would not notice a misspelled subcommand.
			command.Args, command.RunE = cobra.NoArgs, func(command *cobra.Command, _ []string) error { return command.Help() }
		}
		root.AddCommand(command)
	}
}
