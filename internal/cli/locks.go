package cli

import (
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/service/lock"
)

type lockJSON struct {
	Name         string         `json:"name"`
	IsQueued     bool           `json:"queued"`
	FencingToken int64          `json:"fencing_token"`
	Holder       keyValueJSON   `json:"holder"`
	Waiters      []keyValueJSON `json:"waiters"`
}

func newLocksCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "locks [PREFIX]",
		Short: "List held locks with their holders, fencing tokens and waiters",
		Long: "List held locks with their holders, fencing tokens and waiters.\n" +
			"A key with a lease that is not in a lock's queue is listed as kind \"key\", the form of a try-lock.\n" +
			"The command reads every key under PREFIX, so give one on a large store.",
		Args: requireArguments(0, 1),
	}
	options := addConnectionFlags(command)
	options.setKeyCompletion(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		query := rangeQuery{isPrefix: true}
		if len(arguments) > 0 {
			query.key = arguments[0]
		}
		return options.runWithClient(command.Context(), func(client *clientv3.Client) error {
			var leasedKeys []*mvccpb.KeyValue
			if _, err := options.scanRange(command.Context(), client, query, func(keyValue *mvccpb.KeyValue) {
				if keyValue.Lease != 0 {
					leasedKeys = append(leasedKeys, keyValue)
				}
			}); err != nil {
				return err
			}
			if options.isJSON {
				return printJSON(command.OutOrStdout(), convertLocks(lock.GroupKeys(leasedKeys)))
			}
			return printLockTable(command.OutOrStdout(), lock.GroupKeys(leasedKeys))
		})
	}
	return command
}

func convertLocks(states []lock.State) []lockJSON {
	converted := make([]lockJSON, len(states))
	for index, state := range states {
		converted[index] = lockJSON{
			Name:         quoteUnprintable(state.Name),
			IsQueued:     state.IsQueued,
			FencingToken: state.Holder.CreateRevision,
			Holder:       convertKeyValue(state.Holder, true),
			Waiters:      []keyValueJSON{},
		}
		for _, waiter := range state.Waiters {
			converted[index].Waiters = append(converted[index].Waiters, convertKeyValue(waiter, true))
		}
	}
	return converted
}

func printLockTable(output io.Writer, states []lock.State) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tKIND\tTOKEN\tLEASE\tWAITERS\tVALUE")
	for _, state := range states {
		kind := "key"
		if state.IsQueued {
			kind = "queue"
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%d\t%.60s\n", quoteUnprintable(state.Name), kind, state.Holder.CreateRevision,
			formatLease(state.Holder.Lease), len(state.Waiters), quoteUnprintable(state.Holder.Value))
	}
	return table.Flush()
}
