package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"
	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/service/api"
)

// writeOptions holds the flags that make put and del conditional.
type writeOptions struct {
	*connectionOptions
	expectedRevision int64
	expectedValue    string
	isAbsentExpected bool
	lockKey          string
	fencingToken     int64
}

func addWriteFlags(command *cobra.Command) *writeOptions {
	options := &writeOptions{connectionOptions: addConnectionFlags(command)}
	flags := command.Flags()
	flags.Int64Var(&options.expectedRevision, "if-revision", 0, "write only if the key was last modified at this revision")
	flags.StringVar(&options.expectedValue, "if-value", "", "write only if the key has this value")
	flags.StringVar(&options.lockKey, "lock-key", "", "write only while this lock key is held with --fencing-token")
	flags.Int64Var(&options.fencingToken, "fencing-token", 0, "create revision of --lock-key")
	options.setKeyCompletion(command)
	return options
}

// executeWrite applies operation to key if every condition holds, and otherwise reports which one failed.
func (o *writeOptions) executeWrite(command *cobra.Command, client *clientv3.Client, key string, operation clientv3.Op) (*clientv3.TxnResponse, error) {
	if (o.lockKey != "") != (o.fencingToken > 0) {
		return nil, errors.New("--lock-key and a positive --fencing-token must be given together")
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
	if o.lockKey != "" {
		reads = append(reads, clientv3.OpGet(o.lockKey))
	}
	if len(comparisons) > 0 {
		reads = append(reads, clientv3.OpGet(key))
	}
	if o.lockKey != "" {
		comparisons = append(comparisons, clientv3.Compare(clientv3.CreateRevision(o.lockKey), "=", o.fencingToken))
	}
	ctx, cancel := o.newRequestContext(command.Context())
	defer cancel()
	response, err := client.Txn(ctx).If(comparisons...).Then(operation).Else(reads...).Commit()
	switch {
	case err != nil && !errors.Is(err, api.ErrUnverified) && (ctx.Err() != nil || isUnavailable(err)):
		return nil, fmt.Errorf("the write may or may not have been applied: %w", err)
	case err != nil:
		return nil, err
	case !response.Succeeded:
		return nil, o.reportFailedCondition(command, key, response)
	}
	return response, nil
}

func (o *writeOptions) reportFailedCondition(command *cobra.Command, key string, response *clientv3.TxnResponse) error {
	if o.lockKey != "" {
		if locks := response.Responses[0].GetResponseRange().Kvs; len(locks) == 0 || locks[0].CreateRevision != o.fencingToken {
			return reportFailure(command, exitLockLost, "nothing written: lock key %q is not held with fencing token %d", o.lockKey, o.fencingToken)
		}
	}
	current := response.Responses[len(response.Responses)-1].GetResponseRange().Kvs
	if len(current) == 0 {
		return reportFailure(command, exitConditionFailed, "nothing written: key %q does not exist", key)
	}
	return reportFailure(command, exitConditionFailed, "nothing written: the condition is false for key %q, last modified at revision %d", key, current[0].ModRevision)
}
