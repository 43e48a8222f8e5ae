package cli

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"quorate/client"
	"quorate/internal/service/lock"
)

type lockJSON struct {
	Name                string         `json:"name"`
	IsQueued            bool           `json:"queued"`
	FencingToken        int64          `json:"fencing_token"`
	RemainingTTLSeconds int64          `json:"remaining_ttl_seconds"`
	Holder              *keyValueJSON  `json:"holder"`
	Waiters             []keyValueJSON `json:"waiters"`
	IsBroken            bool           `json:"broken"`
	HasTwoHolders       bool           `json:"held_in_both_forms"`
}

// lockListing is the locks under a prefix at one revision.
type lockListing lock.Listing

func newLocksCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "locks [PREFIX]",
		Short: "List held locks with their owners, fencing tokens, remaining TTLs and waiters",
		Long: "List held locks with their owners, fencing tokens, remaining TTLs and waiters.\n" +
			"A key with a lease that is not in a lock's queue is listed as kind \"key\", the form of a try-lock.",
		Args: requireArguments(0, 1),
	}
	options := addConnectionFlags(command)
	options.setKeyCompletion(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		var prefix string
		if len(arguments) > 0 {
			prefix = arguments[0]
		}
		return options.runWithLibraryClient(command, func(store *client.Client) error {
			ctx, cancel := options.newRequestContext(command.Context())
			defer cancel()
			listing, err := lock.ListLocks(ctx, store.GetConnection(), prefix)
			if err != nil {
				return err
			}
			if options.isJSON {
				return printJSON(command.OutOrStdout(), lockListing(listing).convertToJSON())
			}
			return lockListing(listing).printTable(command.OutOrStdout())
		})
	}
	return command
}

func (l lockListing) convertToJSON() []lockJSON {
	converted := make([]lockJSON, len(l.States))
	for index, state := range l.States {
		converted[index] = lockJSON{
			Name:                quoteUnprintable(state.Name),
			IsQueued:            state.IsQueued,
			FencingToken:        state.Holder.GetCreateRevision(),
			RemainingTTLSeconds: l.RemainingSeconds[state.Holder.GetLease()],
			Waiters:             []keyValueJSON{},
			IsBroken:            state.IsBroken(),
			HasTwoHolders:       state.HasTwoHolders,
		}
		if state.Holder != nil {
			converted[index].Holder = new(convertKeyValue(state.Holder, true))
		}
		for _, waiter := range state.Waiters {
			converted[index].Waiters = append(converted[index].Waiters, convertKeyValue(waiter, true))
		}
	}
	return converted
}

func (l lockListing) printTable(output io.Writer) error {
	buffered := bufio.NewWriter(output)
	table := newTableWriter(buffered)
	fmt.Fprintln(table, "NAME\tKIND\tTOKEN\tLEASE\tWAITERS\tTTL\tOWNER")
	printRow := func(name []byte, kind, waiterCount string, key *mvccpb.KeyValue, notes []string) {
		lease, ttl := "-", "-"
		if key.Lease != 0 {
			lease = formatLease(key.Lease)
			ttl = fmt.Sprintf("%ds", l.RemainingSeconds[key.Lease])
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%s\t%s\t%.60s",
			quoteUnprintable(name), kind, key.CreateRevision, lease, waiterCount, ttl, quoteUnprintable(key.Value))
		for _, note := range notes {
			fmt.Fprintf(table, " [%s]", note)
		}
		fmt.Fprintln(table)
	}
	for _, state := range l.States {
		kind := "key"
		if state.IsQueued {
			kind = "queue"
		}
		if state.Holder != nil {
			printRow(state.Name, kind, strconv.Itoa(len(state.Waiters)), state.Holder, state.ListNotes())
		}
		for _, waiter := range state.Waiters {
			var notes []string
			if waiter.Lease == 0 {
				notes = []string{lock.NoLeaseNote}
			}
			printRow(state.Name, "waiter", "-", waiter, notes)
		}
	}
	return cmp.Or(table.Flush(), buffered.Flush())
}
