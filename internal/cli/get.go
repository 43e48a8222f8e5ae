package cli

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/client"
)

// getResultJSON is the output of get --json.
type getResultJSON struct {
	// Revision is that of the whole result; watch --after-revision continues from it.
	Revision int64          `json:"revision"`
	Keys     []keyValueJSON `json:"keys"`
}

type getOptions struct {
	*connectionOptions
	query      rangeQuery
	isKeysOnly bool
	isRaw      bool
}

func newGetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "get KEY",
		Short: "Print a key's value, or the keys under a prefix",
		Long: "Print a key's value, or with --prefix one line for each key. The read is linearizable.\n" +
			"The exit code is 2 if KEY does not exist.",
		Example: "  quorate get config/mode\n  quorate get --prefix config/ --json",
		Args:    requireArguments(1, 1),
	}
	options := &getOptions{connectionOptions: addConnectionFlags(command)}
	command.Flags().BoolVar(&options.query.isPrefix, "prefix", false, "read every key that starts with KEY")
	command.Flags().Int64Var(&options.query.revision, "revision", 0, "read at this past revision")
	command.Flags().Uint32Var(&options.query.limit, "limit", 0, "print at most this many keys")
	command.Flags().BoolVar(&options.isKeysOnly, "keys-only", false, "omit the values")
	command.Flags().BoolVar(&options.isRaw, "raw", false, "print exactly the value's bytes, without a newline")
	for _, name := range []string{"prefix", "keys-only", "json"} {
		command.MarkFlagsMutuallyExclusive("raw", name)
	}
	options.setKeyCompletion(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if options.query.revision < 0 {
			return fmt.Errorf("--revision is %d, expected 0 or more", options.query.revision)
		}
		options.query.key = arguments[0]
		return options.runWithLibraryClient(command, func(store *client.Client) error { return options.runGet(command, store) })
	}
	return command
}

func (o *getOptions) runGet(command *cobra.Command, store *client.Client) (err error) {
	// Flush returns the error of any earlier write.
	output := bufio.NewWriter(command.OutOrStdout())
	result, keyCount := getResultJSON{Keys: []keyValueJSON{}}, 0
	result.Revision, err = o.scanRange(command.Context(), store, o.query, func(keyValue *mvccpb.KeyValue) {
		keyCount++
		switch {
		case o.isJSON:
			result.Keys = append(result.Keys, convertKeyValue(keyValue, !o.isKeysOnly))
		case o.isKeysOnly:
			fmt.Fprintln(output, quoteUnprintable(keyValue.Key))
		case o.query.isPrefix:
			fmt.Fprintf(output, "%s\t%s\n", quoteUnprintable(keyValue.Key), quoteUnprintable(keyValue.Value))
		case o.isRaw:
			fmt.Fprintf(output, "%s", keyValue.Value)
		default:
			fmt.Fprintf(output, "%s\n", keyValue.Value)
		}
	})
	if err != nil && keyCount > 0 {
		err = o.explainIncompleteList(err, keyCount)
	}
	if err == nil && o.isJSON {
		err = printJSON(output, result)
	}
	if err = cmp.Or(err, output.Flush()); err == nil && keyCount == 0 && !o.query.isPrefix {
		return reportFailure(command, exitConditionFailed, "key %q does not exist", o.query.key)
	}
	return err
}

// explainIncompleteList describes err, the failure of a page that follows keyCount keys.
func (o *getOptions) explainIncompleteList(err error, keyCount int) error {
	if o.query.revision == 0 && errors.Is(err, rpctypes.ErrCompacted) {
		err = errors.New("its revision has left the history\n" +
			"  read the output faster, list a narrower prefix, or raise the replicas' --history-size")
	}
	return fmt.Errorf("the list is incomplete: it ended after %d keys: %w", keyCount, err)
}

// setKeyCompletion makes the shell complete command's first argument with stored keys.
func (o *connectionOptions) setKeyCompletion(command *cobra.Command) {
	const maxCompletionCount = 200
	command.ValidArgsFunction = func(command *cobra.Command, arguments []string, partialKey string) ([]cobra.Completion, cobra.ShellCompDirective) {
		var keys []cobra.Completion
		// A completion has no means to report an error or to prompt for a password.
		if len(arguments) == 0 && applyEnvironment(command) == nil && (o.user == "" || o.password != "") {
			_ = o.runWithClient(command.Context(), func(client *clientv3.Client) error {
				_, err := o.scanRange(command.Context(), client, rangeQuery{key: partialKey, isPrefix: true, limit: maxCompletionCount},
					func(keyValue *mvccpb.KeyValue) { keys = append(keys, quoteUnprintable(keyValue.Key)) })
				return err
			})
		}
		return keys, cobra.ShellCompDirectiveNoFileComp
	}
}
