package cli

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"
	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/client"
	"quorate/internal/service/lock"
)

// A call of Submit has at most maxBatchItemCount items, and takes no further one that would exceed maxBatchBytes.
const (
	maxBatchItemCount = 128
	maxBatchBytes     = 1 << 20
)

type submissionJSON struct {
	ID          string `json:"id"`
	IsDuplicate bool   `json:"duplicate"`
}

type queueJSON struct {
	Name               string `json:"name"`
	WaitingItemCount   int64  `json:"waiting_items"`
	ClaimedItemCount   int64  `json:"claimed_items"`
	WaitingWorkerCount int64  `json:"waiting_workers"`
}

func newQueueCommand() *cobra.Command {
	command := &cobra.Command{Use: "queue", Short: "Submit items to work queues, and run their jobs"}
	command.AddCommand(newQueueSubmitCommand(), newQueueWorkCommand(), newQueueListCommand())
	return command
}

// submitOptions holds the flags of `queue submit`.
type submitOptions struct {
	*connectionOptions
	fenceOptions
	// item lacks its value.
	item             client.Item
	readsLines       bool
	maxAttempts      int32
	deadLetterPrefix string
}

func newQueueSubmitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "submit NAME [VALUE...]",
		Short: "Add an item for each value, and print its ID",
		Long:  "Add an item for each value, and print its ID. The VALUE - reads the standard input.",
		Example: "  quorate queue submit renders scene-1 scene-2\n  ls scenes | quorate queue submit renders --lines\n" +
			"  quorate queue submit reports --id 2027-01 - < request.json",
		Args: cobra.MinimumNArgs(1),
	}
	options := &submitOptions{connectionOptions: addConnectionFlags(command)}
	flags := command.Flags()
	flags.StringVar(&options.item.ID, "id", "", "add nothing if the queue has an item with this ID (default: a random one)")
	flags.Int32Var(&options.item.Priority, "priority", 0, "items with a higher priority are claimed first")
	flags.BoolVar(&options.readsLines, "lines", false, "take each line of the standard input that is not empty as a value")
	flags.Int32Var(&options.maxAttempts, "max-attempts", 0, "move an item to the dead letters after this many claims (default 10)")
	flags.StringVar(&options.deadLetterPrefix, "dead-letter-prefix", "", "the prefix of the dead letters (default NAME/dead/)")
	options.addFenceFlags(command)
	command.MarkFlagsMutuallyExclusive("id", "lines")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		values, err := options.readValues(command, arguments[1:])
		if err != nil {
			return err
		}
		return options.runWithLibraryClient(command, func(store *client.Client) error {
			queue := store.Queue(arguments[0])
			queue.MaxAttempts = options.maxAttempts
			queue.DeadLetterPrefix = options.deadLetterPrefix
			if queue.Fences, err = options.listQueueFences(command, store); err != nil {
				return err
			}
			err := options.submitValues(command, queue, values)
			if errors.Is(err, client.ErrFenceFailed) {
				return reportFailure(command, exitLockLost, "%v", err)
			}
			return err
		})
	}
	return command
}

func (o *submitOptions) listQueueFences(command *cobra.Command, store *client.Client) ([]client.Fence, error) {
	fences, err := o.listFences()
	if err != nil {
		return nil, err
	}
	ctx, cancel := o.newRequestContext(command.Context())
	defer cancel()
	fences, err = selectFences(ctx, store, fences)
	converted := make([]client.Fence, len(fences))
	for index, held := range fences {
		converted[index] = client.Fence{Key: string(held.Key), Token: held.Token, Lease: clientv3.LeaseID(held.Lease)}
	}
	return converted, err
}

// readValues reads all input first, so that an invalid one submits nothing.
func (o *submitOptions) readValues(command *cobra.Command, arguments []string) (values []string, err error) {
	switch {
	case o.item.ID == "" && command.Flags().Changed("id"):
		return nil, errors.New("--id is empty: omit it for a random ID")
	case o.readsLines != (len(arguments) == 0):
		return nil, errors.New("expected either a VALUE or --lines")
	case o.item.ID != "" && len(arguments) > 1:
		return nil, fmt.Errorf("--id names one item, but there are %d values", len(arguments))
	case len(arguments) == 1 && arguments[0] == "-":
		value, err := readStandardValue(command)
		return []string{value}, err
	case !o.readsLines:
		return arguments, nil
	}
	scanner := bufio.NewScanner(command.InOrStdin())
	scanner.Buffer(nil, maxBatchBytes)
	lineNumber := 1
	for ; scanner.Scan(); lineNumber++ {
		line := scanner.Text()
		if lineNumber == 1 {
			line = strings.TrimPrefix(line, "\uFEFF")
		}
		if line != "" {
			values = append(values, line)
		}
	}
	if err := scanner.Err(); err != nil {
		return nil, fmt.Errorf("read line %d of the standard input, whose limit is %s: %w",
			lineNumber, formatBytes(maxBatchBytes), err)
	}
	return values, nil
}

func (o *submitOptions) submitValues(command *cobra.Command, queue *client.Queue, values []string) error {
	for submittedCount := 0; submittedCount < len(values); {
		batch := o.buildBatch(values[submittedCount:])
		ctx, cancel := o.newRequestContext(command.Context())
		submissions, err := queue.Submit(ctx, batch...)
		cancel()
		if err != nil && submittedCount > 0 {
			return fmt.Errorf("%w (the first %d values were submitted)", err, submittedCount)
		} else if err != nil {
			return err
		}
		for _, submission := range submissions {
			line := quoteUnprintable([]byte(submission.ID))
			if submission.IsDuplicate && !o.isJSON {
				fmt.Fprintf(command.ErrOrStderr(), "quorate: the queue already has the item %s, which is unchanged\n", line)
			}
			if err := o.printWriteResult(command, submissionJSON(submission), line); err != nil {
				return err
			}
		}
		submittedCount += len(batch)
	}
	return nil
}

// buildBatch returns the items of the first values, at least one.
func (o *submitOptions) buildBatch(values []string) (batch []client.Item) {
	batchBytes := 0
	for _, value := range values[:min(len(values), maxBatchItemCount)] {
		batchBytes += len(value)
		if len(batch) > 0 && batchBytes > maxBatchBytes {
			break
		}
		item := o.item
		item.Value = value
		batch = append(batch, item)
	}
	return batch
}

func newQueueListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list [PREFIX]",
		Short: "Count the items and workers of each work queue",
		Args:  requireArguments(0, 1),
	}
	options := addConnectionFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return options.runWithLibraryClient(command, func(store *client.Client) error {
			ctx, cancel := options.newRequestContext(command.Context())
			defer cancel()
			statuses, err := lock.ListQueues(ctx, store.GetConnection(), cmp.Or(arguments...))
			if err != nil {
				return err
			}
			queues := []queueJSON{}
			for _, status := range statuses {
				queues = append(queues,
					queueJSON{quoteUnprintable(status.Name), status.WaitingItems, status.ClaimedItems, status.WaitingWorkers})
			}
			if options.isJSON {
				return printJSON(command.OutOrStdout(), queues)
			}
			return printQueues(command.OutOrStdout(), queues)
		})
	}
	return command
}

func printQueues(output io.Writer, queues []queueJSON) error {
	table := newTableWriter(output)
	fmt.Fprintln(table, "NAME\tWAITING ITEMS\tCLAIMED ITEMS\tWAITING WORKERS")
	for _, queue := range queues {
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\n",
			queue.Name, queue.WaitingItemCount, queue.ClaimedItemCount, queue.WaitingWorkerCount)
	}
	return table.Flush()
}
