package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sys/unix"

	"quorate/client"
	"quorate/internal/supervisor"
)

// maxOutputBytes limits the output that a completion stores.
const maxOutputBytes = 1 << 20

// jobOutput keeps the start of a command's output, with one byte more than maxOutputBytes.
type jobOutput []byte

func (o *jobOutput) Write(data []byte) (int, error) {
	*o = append(*o, data[:min(len(data), maxOutputBytes+1-len(*o))]...)
	return len(data), nil
}

// workOptions holds the flags of `queue work`.
type workOptions struct {
	*holderOptions
	program      *supervisor.Command
	jobCount     int
	outputPrefix string
}

func newQueueWorkCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "work NAME -- COMMAND [ARGUMENT...]",
		Short: "Run a command for one job after another",
		Long: "Claim an item of the queue NAME, and run COMMAND with the item's value as its standard input, as `lock` does.\n" +
			"It also gets QUORATE_JOB_ID and QUORATE_JOB_ATTEMPT. The exit code 0 completes the item, and any other returns it\n" +
			"to the queue. Then claim the next one. With --jobs, exit with the code of the last job.\n" +
			"After a signal to the worker, a failed job uses no attempt. With --output-prefix, any job then counts as failed.",
		Example: "  quorate queue work renders --output-prefix images/ -- ./render.sh",
		Args: func(command *cobra.Command, arguments []string) error {
			if command.ArgsLenAtDash() != 1 || len(arguments) < 2 {
				return errors.New("expected `quorate queue work NAME -- COMMAND [ARGUMENT...]`")
			}
			return nil
		},
	}
	options := &workOptions{holderOptions: addHolderFlags(command)}
	options.program = options.addGuardFlags(command)
	command.Flags().IntVar(&options.jobCount, "jobs", 0, "exit after this many jobs (default: no limit)")
	command.Flags().StringVar(&options.outputPrefix, "output-prefix", "",
		"store the standard output of COMMAND at this prefix and the item's ID, exactly once, with the completion")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if options.jobCount < 0 {
			return fmt.Errorf("--jobs is %d, expected a positive number", options.jobCount)
		}
		if command.Flags().Changed("output-prefix") && options.outputPrefix == "" {
			return errors.New("--output-prefix is empty, expected a prefix such as results/")
		}
		if err := options.prepareProgram(command, options.program, arguments[1:]); err != nil {
			return err
		}
		store, err := options.openHolderClient()
		if err != nil {
			return err
		}
		defer store.Close()
		ctx, stopSignals := notifyOfTermination(command.Context())
		defer stopSignals()
		command.SetContext(ctx)
		return options.runJobs(command, store, arguments[0])
	}
	return command
}

// runJobs continues after a job that has failed or was lost, which the cluster returns to the queue.
func (o *workOptions) runJobs(command *cobra.Command, store *client.Client, name string) error {
	for finishedCount := 1; ; finishedCount++ {
		var job *client.Job
		err := o.waitForName(command, store, name, "had no item", func(ctx context.Context) (err error) {
			job, err = store.Queue(name).Claim(ctx)
			return err
		})
		if err != nil && command.Context().Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		err = o.runJob(command, job)
		exitCode, hasExitCode := errors.AsType[exitCodeError](err)
		// A failure of the worker is not the item's, and would use up the attempts of every item.
		// After an error of either release, the claim ends with its lease.
		if !hasExitCode || errors.Is(err, supervisor.ErrNotStarted) || errors.Is(err, errOutputInDoubt) {
			_ = job.ReleaseUnused()
			return err
		}
		// As in both packages, a job that the worker's shutdown interrupts uses no attempt.
		isStopping := o.wasInterruptedByKeyboard || command.Context().Err() != nil
		if isStopping && job.Context().Err() == nil {
			_ = job.ReleaseUnused()
		} else {
			_ = job.Release()
		}
		if finishedCount == o.jobCount || isStopping {
			return err
		}
		if exitCode != 0 {
			fmt.Fprintf(command.ErrOrStderr(), "quorate: attempt %d of item %q ended with the exit code %d\n",
				job.Attempt, job.ID, exitCode)
		}
	}
}

// runJob returns an exitCodeError, which is 0 after a completion, or an error that the next job would get too.
func (o *workOptions) runJob(command *cobra.Command, job *client.Job) (err error) {
	if strings.ContainsRune(job.ID, 0) {
		return reportFailure(command, 1, "the ID %q has a zero byte, which no environment variable can hold", job.ID)
	}
	program := *o.program
	program.Environment = []string{
		environmentPrefix + "JOB_ID=" + job.ID, environmentPrefix + "JOB_ATTEMPT=" + strconv.Itoa(int(job.Attempt)),
	}
	if program.Input, err = createMemoryFile(job.Value); err != nil {
		return err
	}
	defer program.Input.Close()
	var output jobOutput
	if o.outputPrefix != "" {
		program.Output = &output
	}
	if err := o.runUnderGuard(command, job.Lock, program); !errors.Is(err, exitCodeError(0)) {
		return err
	}
	var operations []clientv3.Op
	if o.outputPrefix != "" {
		if len(output) > maxOutputBytes {
			return reportFailure(command, 1, "the output of item %q exceeds %s", job.ID, formatBytes(maxOutputBytes))
		}
		operations = append(operations, clientv3.OpPut(o.outputPrefix+job.ID, string(output)))
	}
	return o.completeJob(command, job, operations)
}

// completeJob tries until the claim ends, also after a signal, because the work is done.
func (o *workOptions) completeJob(command *cobra.Command, job *client.Job, operations []clientv3.Op) error {
	isCompleted := false
	err := o.runWhileHeld(context.Background(), job.Lock, func(context.Context) error {
		err := job.Complete(job.Context(), operations...)
		isCompleted = err == nil
		return err
	})
	switch {
	case isCompleted:
		return exitCodeError(0)
	case job.Context().Err() != nil || errors.Is(err, client.ErrOutcomeUnknown):
		return reportFailure(command, exitLockLost, "the completion of item %q was not confirmed: %v", job.ID, err)
	case !client.IsWorkerRejection(err):
		return reportFailure(command, 1, "the completion of item %q was rejected: %v", job.ID, err)
	default:
		return fmt.Errorf("complete item %q: %w", job.ID, o.explainError(err))
	}
}

// createMemoryFile returns an unnamed file at its start. Unlike a pipe, it never blocks a command or its supervisor.
func createMemoryFile(content string) (*os.File, error) {
	descriptor, err := unix.MemfdCreate("job", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create a file for a job: %w", err)
	}
	file := os.NewFile(uintptr(descriptor), "job")
	if _, err := file.WriteAt([]byte(content), 0); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
