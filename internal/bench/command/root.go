// Package command is the command line of quorate-bench.
package command

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/signal"
	"runtime"
	"syscall"

	"github.com/spf13/cobra"

	"quorate/internal/bench/echo"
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
	root.AddCommand(newFleetCommand(), newBroadcastCommand())
	for _, operation := range single.Operations {
		root.AddCommand(newSingleCommand(operation))
	}
	root.AddCommand(
		newCompareCommand("compare", "Run workloads against local clusters of Quorate and etcd in turn", "quorate=bin/quorate", "etcd=bin/etcd"),
		newCompareCommand("run-local", "Run workloads against a local cluster of Quorate", "quorate=bin/quorate"),
		newMergeCommand(), newEchoServerCommand(),
	)
	return root
}

// printResult prints the summary and, if jsonPath is set, stores the result there.
func printResult(output io.Writer, result *report.Result, jsonPath string) error {
	fmt.Fprint(output, result.FormatSummary())
	if jsonPath != "" {
		if err := result.WriteFile(jsonPath); err != nil {
			return err
		}
	}
	if result.GetViolationCount() > 0 {
		return errViolation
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

func newEchoServerCommand() *cobra.Command {
	var address string
	var useGoroutines bool
	command := &cobra.Command{
		Use: "echo-server", Short: "Serve the echo workload", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			listener, err := net.Listen("tcp", address)
			if err != nil {
				return err
			}
			context.AfterFunc(command.Context(), func() { _ = listener.Close() })
			if useGoroutines {
				err = echo.ServeGoroutines(listener)
			} else {
				loopCount := runtime.GOMAXPROCS(0)
				runtime.GOMAXPROCS(loopCount + spareProcessorCount)
				err = echo.ServeEpoll(listener.(*net.TCPListener), loopCount)
			}
			if errors.Is(err, net.ErrClosed) {
				return nil
			}
			return err
		},
	}
	command.Flags().StringVar(&address, "listen", "127.0.0.1:2379", "address to listen on")
	command.Flags().BoolVar(&useGoroutines, "goroutines", false, "use a goroutine per connection instead of an epoll loop per core")
	return command
}
