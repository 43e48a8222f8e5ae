package cli

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"quorate/client"
	"quorate/internal/service/lock"
)

type lockJSON struct {
	Name                string          `json:"name"`
	Kind                lock.Kind       `json:"kind"`
	IsQueued            bool            `json:"queued"`
	FencingToken        int64           `json:"fencing_token"`
	RemainingTTLSeconds int64           `json:"remaining_ttl_seconds"`
	Holder              *contenderJSON  `json:"holder"`
	Holders             []contenderJSON `json:"holders"`
	Waiters             []contenderJSON `json:"waiters"`
	IsBroken            bool            `json:"broken"`
	HasTwoHolders       bool            `json:"held_in_both_forms"`
	Capacity            int64           `json:"capacity,omitempty"`
	WaitingItemCount    int64           `json:"waiting_items,omitempty"`
}

// contenderJSON has the contender's owner as its value.
type contenderJSON struct {
	keyValueJSON
	Weight int64    `json:"weight,omitempty"`
	Notes  []string `json:"notes,omitempty"`
}

func newLocksCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "locks [PREFIX | --history NAME]",
		Short: "List locks, semaphores and work queues with their holders and waiters",
		Long: "List held locks with their owners, fencing tokens, remaining TTLs and waiters.\n" +
			"A key with a lease that is not in a lock's queue is listed as kind \"key\", the form of a try-lock.",
		Args: requireArguments(0, 1),
	}
	options := addConnectionFlags(command)
	options.setKeyCompletion(command)
	history := addLockHistoryFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		var prefix string
		if len(arguments) > 0 {
			prefix = arguments[0]
		}
		if history.isSelected {
			return history.printHistory(command, prefix, options.isJSON)
		}
		if command.Flags().Changed("since") && !isFromEnvironment(command.Flags().Lookup("since")) {
			return errors.New("--since needs --history")
		}
		return options.runWithLibraryClient(command, func(store *client.Client) error {
			ctx, cancel := options.newRequestContext(command.Context())
			defer cancel()
			listing, err := lock.ListLocks(ctx, store.GetConnection(), prefix)
			if err == nil {
				err = listing.AddQueueDepths(ctx, store.GetConnection(), prefix)
			}
			if err != nil {
				return err
			}
			if options.isJSON {
				return printJSON(command.OutOrStdout(), convertListing(&listing))
			}
			return printListing(command.OutOrStdout(), &listing)
		})
	}
	return command
}

func convertListing(listing *lock.Listing) []lockJSON {
	converted := make([]lockJSON, len(listing.States))
	for index, state := range listing.States {
		converted[index] = lockJSON{
			Name:                quoteUnprintable(state.Name),
			Kind:                state.Kind,
			IsQueued:            state.IsQueued,
			FencingToken:        state.Holder.GetCreateRevision(),
			RemainingTTLSeconds: listing.RemainingSeconds[state.Holder.GetLease()],
			Holders:             convertContenders(listing, &state, state.Holders),
			Waiters:             convertContenders(listing, &state, state.Waiters),
			IsBroken:            state.IsBroken(),
			HasTwoHolders:       state.HasTwoHolders,
			Capacity:            state.Capacity,
			WaitingItemCount:    state.WaitingItemCount,
		}
		if state.Holder != nil {
			converted[index].Holder = &converted[index].Holders[0]
		}
	}
	return converted
}

func convertContenders(listing *lock.Listing, state *lock.State, keys []*mvccpb.KeyValue) []contenderJSON {
	converted := make([]contenderJSON, len(keys))
	for index, key := range keys {
		owner, notes := listing.DescribeContender(state, key)
		converted[index] = contenderJSON{convertKeyValue(key, false), listing.GetWeight(key), notes}
		converted[index].Value, converted[index].ValueBase64 = selectEncoding(owner)
	}
	return converted
}

func printListing(output io.Writer, listing *lock.Listing) error {
	buffered := bufio.NewWriter(output)
	table := newTableWriter(buffered)
	fmt.Fprintln(table, "NAME\tKIND\tTOKEN\tLEASE\tWAITERS\tTTL\tOWNER")
	printRow := func(state *lock.State, kind lock.Kind, waiterCount string, key *mvccpb.KeyValue) {
		lease, ttl := "-", "-"
		if key.Lease != 0 {
			lease = formatLease(key.Lease)
			ttl = fmt.Sprintf("%ds", listing.RemainingSeconds[key.Lease])
		}
		owner, notes := listing.DescribeContender(state, key)
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%s\t%s\t%.60s",
			quoteUnprintable(state.Name), kind, key.CreateRevision, lease, waiterCount, ttl, quoteUnprintable(owner))
		for _, note := range notes {
			fmt.Fprintf(table, " [%s]", note)
		}
		fmt.Fprintln(table)
	}
	for _, state := range listing.States {
		if state.Kind == lock.KindJobs {
			fmt.Fprintf(table, "%s\titems\t-\t-\t-\t-\t[%d waiting]\n", quoteUnprintable(state.Name), state.WaitingItemCount)
		}
		for _, holder := range state.Holders {
			printRow(&state, state.Kind, strconv.Itoa(len(state.Waiters)), holder)
		}
		for _, waiter := range state.Waiters {
			printRow(&state, "waiter", "-", waiter)
		}
	}
	return cmp.Or(table.Flush(), buffered.Flush())
}
