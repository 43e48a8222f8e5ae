// Package command is the command line of quorate-bench.
package command

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"quorate/internal/bench/report"
	"quorate/internal/bench/single"
)

// The exit codes besides 0. A missed latency objective is a result, not a failure.
const (
	exitFailure   = 1
	exitViolation = 2
)

var errViolation = errors.New("an answer failed a check")

// Execute runs the command line arguments and returns the exit code.
func Execute(arguments []string) int {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	// The first signal ends the measurement and still prints its result. The second kills the process.
	context.AfterFunc(ctx, stop)
	defer stop()
	root := newRootCommand()
	root.SetArgs(arguments)
	err := root.ExecuteContext(ctx)
	if err == nil {
		return 0
	}
	fmt.Fprintln(os.Stderr, "quorate-bench:", err)
	if errors.Is(err, errViolation) {
		return exitViolation
	}
	return exitFailure
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use: "quorate-bench", Short: "Run checked workloads against any etcd v3 endpoint",
		SilenceUsage: true, SilenceErrors: true, CompletionOptions: cobra.CompletionOptions{DisableDefaultCmd: true},
	}
	root.AddGroup(&cobra.Group{ID: workloadGroup, Title: "Workloads:"})
	root.AddCommand(newFleetCommand(), newQueuedLocksCommand(), newWorkQueueCommand(), newBarrierCommand())
	root.AddCommand(newBroadcastCommand(), newBurstCommand(), newBulkCommand(), newHerdCommand(), newEnduranceCommand())
	for _, operation := range single.Operations {
		root.AddCommand(newSingleCommand(operation))
	}
	root.AddCommand(
		newCompareCommand("compare", "Run workloads against local clusters of Quorate and etcd in turn", "quorate=bin/quorate", "etcd=bin/etcd"),
		newCompareCommand("run-local", "Run workloads against a local cluster of Quorate", "quorate=bin/quorate"),
		newMergeCommand(), newReplicaCommand(), newEchoServerCommand(), newRelayCommand(),
	)
	return root
}

// printResult prints the summary and, if jsonPath is set, stores the result there and any plot beside it.
func printResult(output io.Writer, result *report.Result, jsonPath string) error {
	fmt.Fprint(output, result.FormatSummary())
	if jsonPath != "" {
		if err := result.WriteFile(jsonPath); err != nil {
			return err
		}
	}
	if jsonPath != "" && result.Endurance != nil {
		if err := os.WriteFile(getPlotPath(jsonPath), []byte(result.FormatPlot()), 0o644); err != nil {
			return err
		}
		fmt.Fprintf(output, "  plot: %s\n", getPlotPath(jsonPath))
	}
	if result.GetViolationCount() > 0 {
		return errViolation
	}
	if result.Endurance != nil {
		return result.Endurance.CheckFaults()
	}
	return nil
}

func newMergeCommand() *cobra.Command {
	var jsonPath string
	command := &cobra.Command{
		Use: "merge FILE...", Short: "Merge the JSON results of the processes of one run", Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			merged, err := report.MergeFiles(paths)
			if err != nil {
				return err
			}
			return printResult(command.OutOrStdout(), merged, jsonPath)
		},
	}
	command.Flags().StringVar(&jsonPath, "json", "", "store the merged result in this `file`")
	return command
}
