package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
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
			"The exit code is 3 if changes have left the history and can no longer be delivered.",
		Example: "  quorate watch --prefix config/ --after-revision 42",
		Args:    requireArguments(1, 1),
	}
	options := &watchOptions{connectionOptions: addConnectionFlags(command)}
	command.Flags().BoolVar(&options.isPrefix, "prefix", false, "watch every key that starts with KEY")
	command.Flags().Int64Var(&options.afterRevision, "after-revision", 0, "print the changes later than this revision (default: the current one)")
	command.Flags().Uint64Var(&options.maxEventCount, "count", 0, "exit after this many changes")
	options.setKeyCompletion(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if options.afterRevision < 0 {
			return fmt.Errorf("--after-revision is %d, expected 0 or more", options.afterRevision)
		}
		return options.runWithClient(command.Context(), func(client *clientv3.Client) error { return options.runWatch(command, client, arguments[0]) })
	}
	return command
}

func (o *watchOptions) runWatch(command *cobra.Command, client *clientv3.Client, key string) error {
	ctx := command.Context()
	// A watch retries for ever, so a read reports a wrong endpoint or a missing permission first.
	currentRevision, err := o.scanRange(ctx, client, rangeQuery{key: key, isPrefix: o.isPrefix, limit: 1}, func(*mvccpb.KeyValue) {})
	if err != nil {
		return err
	}
	lastRevision := currentRevision
	if command.Flags().Changed("after-revision") {
		lastRevision = o.afterRevision
	}
	watchOptions := []clientv3.OpOption{clientv3.WithRev(lastRevision + 1), clientv3.WithProgressNotify()}
	if o.isPrefix {
		watchOptions = append(watchOptions, clientv3.WithPrefix())
	}
	var eventCount uint64
	for response := range client.Watch(ctx, key, watchOptions...) {
		for _, event := range response.Events {
			if err := o.printEvent(command.OutOrStdout(), event); err != nil {
				return err
			}
			lastRevision = event.Kv.ModRevision
			if eventCount++; eventCount == o.maxEventCount {
				return nil
			}
		}
		if response.CompactRevision > 0 {
			return reportFailure(command, exitWatchCutOff, "watch cut off after revision %d: later changes were compacted or were read too slowly\n"+
				"  read the keys again with `quorate get --json`, and pass its revision to --after-revision", lastRevision)
		}
		if err := response.Err(); err != nil && ctx.Err() == nil {
			return err
		}
	}
	if ctx.Err() != nil {
		return nil
	}
	return errors.New("the server canceled the watch: check that the user may still read the keys")
}

func (o *watchOptions) printEvent(output io.Writer, event *clientv3.Event) (err error) {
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
