package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"
	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/client"
)

// writeOptions holds the flags that make put and del conditional.
type writeOptions struct {
	*connectionOptions
	expectedRevision int64
	expectedValue    string
	isAbsentExpected bool
	fenceOptions
}

func addWriteFlags(command *cobra.Command) *writeOptions {
	options := &writeOptions{connectionOptions: addConnectionFlags(command)}
	flags := command.Flags()
	flags.Int64Var(&options.expectedRevision, "if-revision", 0, "write only if the key was last modified at this revision")
	flags.StringVar(&options.expectedValue, "if-value", "", "write only if the key has this value")
	options.addFenceFlags(command)
	options.setKeyCompletion(command)
	return options
}

// executeWrite applies operation to key if every condition holds, and otherwise reports which one failed.
func (o *writeOptions) executeWrite(command *cobra.Command, store *client.Client, key string, operation clientv3.Op) (*clientv3.TxnResponse, error) {
	fences, err := o.listFences()
	if err != nil {
		return nil, err
	}
	var comparisons []clientv3.Cmp
	if command.Flags().Changed("if-revision") {
		comparisons = append(comparisons, clientv3.Compare(clientv3.ModRevision(key), "=", o.expectedRevision))
	}
	if command.Flags().Changed("if-value") {
		comparisons = append(comparisons, clientv3.Compare(clientv3.Value(key), "=", o.expectedValue))
	}
	if o.isAbsentExpected {
		comparisons = append(comparisons, clientv3.Compare(clientv3.CreateRevision(key), "=", 0))
	}
	// The reads explain a failure. An unconditional write has none, so it needs no read permission.
	var reads []clientv3.Op
	if len(comparisons) > 0 {
		reads = append(reads, clientv3.OpGet(key))
	}
	ctx, cancel := o.newRequestContext(command.Context())
	defer cancel()
	response, err := commitFenced(ctx, store, fences, comparisons, operation, reads)
	switch {
	case errors.Is(err, errFenceLost):
		return nil, reportFailure(command, exitLockLost, "nothing written: %v", err)
	case err != nil:
		return nil, err
	case response.Succeeded:
		return response, nil
	}
	current := response.Responses[0].GetResponseRange().Kvs
	if len(current) == 0 {
		return nil, reportFailure(command, exitConditionFailed, "nothing written: key %q does not exist", key)
	}
	return nil, reportFailure(command, exitConditionFailed, "nothing written: the condition is false for key %q, last modified at revision %d", key, current[0].ModRevision)
}

// printWriteResult prints document, or line without --json. Its error says that the write was applied.
func (o *connectionOptions) printWriteResult(command *cobra.Command, document, line any) (err error) {
	if o.isJSON {
		err = printJSON(command.OutOrStdout(), document)
	} else {
		_, err = fmt.Fprintln(command.OutOrStdout(), line)
	}
	return explainOutputError(err)
}

// explainOutputError takes the error of printing the result of an applied write, or nil.
func explainOutputError(err error) error {
	if err != nil {
		return fmt.Errorf("the write was applied, but its result cannot be printed: %w", err)
	}
	return nil
}
