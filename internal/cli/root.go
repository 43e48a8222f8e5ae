// Package cli implements the quorate command line, one file per command.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

const environmentPrefix = "QUORATE_"

// exitCodeError ends the process with its value as the exit code, and prints nothing.
type exitCodeError int

func (e exitCodeError) Error() string { return fmt.Sprintf("exit code %d", int(e)) }

// Execute runs the command named by os.Args and returns the process's exit code.
// The first SIGINT or SIGTERM cancels the command's context; a second one ends the process.
func Execute() int {
	ctx, stopSignals := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stopSignals()
	context.AfterFunc(ctx, stopSignals)

	err := newRootCommand().ExecuteContext(ctx)
	if err == nil {
		return 0
	}
	if exitCode, ok := errors.AsType[exitCodeError](err); ok {
		return int(exitCode)
	}
	fmt.Fprintln(os.Stderr, "quorate:", err)
	return 1
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "quorate",
		Short: "A replicated store for leases, locks and watches that speaks etcd's v3 API",
		Long: "A replicated store for leases, locks and watches that speaks etcd's v3 API.\n\n" +
			"An environment variable sets any flag that is not given: QUORATE_DATA_DIR sets --data-dir.",
		SilenceUsage:  true,
		SilenceErrors: true,
		PersistentPreRunE: func(command *cobra.Command, _ []string) error {
			return applyEnvironment(command.Flags())
		},
	}
	addCommandGroup(root, "Run replicas:",
		newDevCommand(), newServeCommand(), newProxyCommand(),
		newVersionCommand(),
	)
	addCommandGroup(root, "Read and write data:",
		newGetCommand(), newPutCommand(), newDeleteCommand(), newWatchCommand(),
		newLockCommand(), newLocksCommand(), newElectCommand(),
	)
	addCommandGroup(root, "Operate a cluster:",
		newStatusCommand(), newMemberCommand(), newSnapshotCommand(), newImportCommand(),
		newRecoverCommand(), newTLSCommand(),
	)
	return root
}

func addCommandGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}

// applyEnvironment sets each flag that the command line omits from its QUORATE_* variable.
func applyEnvironment(flags *pflag.FlagSet) error {
	var errs []error
	flags.VisitAll(func(flag *pflag.Flag) {
		variable := environmentPrefix + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		value, isSet := os.LookupEnv(variable)
		if !isSet || flag.Changed {
			return
		}
		if err := flags.Set(flag.Name, value); err != nil {
			errs = append(errs, fmt.Errorf("environment variable %s: %w", variable, err))
		}
	})
	return errors.Join(errs...)
}
