package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/client"
)

type watchOptions struct {
	*connectionOptions
	isPrefix      bool
	afterRevision int64
	maxEventCount uint64
}

type eventJSON struct {
	Type string `json:"type"`
	keyValueJSON
}

func newWatchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "watch KEY",
		Short: "Print each change to a key or a prefix",
		Long: "Print each change to a key or a prefix, once and in revision order, also across a failover.\n" +
			"The exit code is 3 if changes have left the history, or if another cluster has replaced this one.",
		Example: "  quorate watch --prefix config/ --after-revision 42",
		Args:    requireArguments(1, 1),
	}
	options := &watchOptions{connectionOptions: addConnectionFlags(command)}
	command.Flags().BoolVar(&options.isPrefix, "prefix", false, "watch every key that starts with KEY")
	command.Flags().Int64Var(&options.afterRevision, "after-revision", 0, "print the changes later than this revision (default: the current one)")
	command.Flags().Uint64Var(&options.maxEventCount, "count", 0, "exit after this many changes, and the rest of their last revision")
	options.setKeyCompletion(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if options.afterRevision < 0 {
			return fmt.Errorf("--after-revision is %d, expected 0 or more", options.afterRevision)
		}
		return options.runWithLibraryClient(command, func(store *client.Client) error { return options.runWatch(command, store, arguments[0]) })
	}
	return command
}

var errEventCountReached = errors.New("--count changes were printed")

func (o *watchOptions) runWatch(command *cobra.Command, store *client.Client, key string) error {
	// A watch retries for ever, so a read reports a wrong endpoint or a missing permission first.
	query := rangeQuery{key: key, isPrefix: o.isPrefix, limit: 1}
	currentRevision, err := o.scanRange(command.Context(), store, query, func(*mvccpb.KeyValue) {})
	if err != nil {
		return err
	}
	if query.revision = currentRevision; command.Flags().Changed("after-revision") {
		query.revision = o.afterRevision
	}
	var eventCount uint64
	return followRange(command, store, query, func(events []*mvccpb.Event) error {
		for index, event := range events {
			if err := o.printEvent(command.OutOrStdout(), event); err != nil {
				return err
			}
			// The next command continues with --after-revision, which would skip the rest of a transaction.
			isRevisionComplete := index+1 == len(events) || events[index+1].Kv.ModRevision != event.Kv.ModRevision
			if eventCount++; o.maxEventCount > 0 && eventCount >= o.maxEventCount && isRevisionComplete {
				return errEventCountReached
			}
		}
		return nil
	})
}

// followRange passes the changes after query.revision to handleEvents until the command is interrupted, and reports a cut-off.
func followRange(command *cobra.Command, store *client.Client, query rangeQuery, handleEvents func([]*mvccpb.Event) error) error {
	startKey, endKey := query.getBounds()
	err := store.Watch(command.Context(), startKey, endKey, query.revision, func(events []*mvccpb.Event, reachedRevision int64) error {
		query.revision = reachedRevision
		return handleEvents(events)
	})
	switch {
	case command.Context().Err() != nil || errors.Is(err, errEventCountReached):
		return nil
	case errors.Is(err, rpctypes.ErrCompacted):
		err = errors.New("later changes were compacted or were read too slowly")
	case !errors.Is(err, client.ErrClusterChanged) && !errors.Is(err, client.ErrHistoryRolledBack):
		return err
	}
	return reportFailure(command, exitWatchCutOff, "watch cut off after revision %d: %v\n"+
		"  read the keys again with `quorate get --json`, and pass its revision to `quorate watch --after-revision`", query.revision, err)
}

func (o *watchOptions) printEvent(output io.Writer, event *mvccpb.Event) (err error) {
	isPut := event.Type == mvccpb.Event_PUT
	switch {
	case o.isJSON:
		err = printJSON(output, eventJSON{Type: event.Type.String(), keyValueJSON: convertKeyValue(event.Kv, isPut)})
	case isPut:
		_, err = fmt.Fprintf(output, "%d\tPUT\t%s\t%s\n", event.Kv.ModRevision, quoteUnprintable(event.Kv.Key), quoteUnprintable(event.Kv.Value))
	default:
		_, err = fmt.Fprintf(output, "%d\tDELETE\t%s\n", event.Kv.ModRevision, quoteUnprintable(event.Kv.Key))
	}
	return err
}
