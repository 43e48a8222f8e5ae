package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/client"
)

// breakAdvice names the flag that overrides a refusal of Break.
var breakAdvice = map[coordinationpb.Failure_Reason]string{
	coordinationpb.Failure_REASON_LEASE_HAS_OTHER_KEYS: "add --force to end them too, or --now to delete the lock key",
	coordinationpb.Failure_REASON_HOLDER_HAS_NO_LEASE:  "stop the holder, and add --now to delete its key",
}

// addBreakFlags returns the request that the flags of `lock --break` fill in.
func addBreakFlags(command *cobra.Command) *coordinationpb.BreakRequest {
	request := &coordinationpb.BreakRequest{}
	flags := command.Flags()
	flags.Int64Var(&request.Token, "break", 0, "break the lock if it is held with this fencing `token`")
	flags.BoolVar(&request.Immediately, "now", false,
		"with --break: delete the holder's key at once, so that the next holder may overlap with it")
	flags.BoolVar(&request.Force, "force", false, "with --break: end the holder's lease even if it has other keys")
	return request
}

// breakLock tells the holder with request.Token to stop, and prints that holder.
func (o *holderOptions) breakLock(command *cobra.Command, name string, request *coordinationpb.BreakRequest) error {
	if request.Token <= 0 {
		return fmt.Errorf("--break is %d, expected the holder's token from `quorate locks`", request.Token)
	}
	request.Name = []byte(name)
	return o.runWithLibraryClient(command, func(store *client.Client) error {
		ctx, cancel := o.newRequestContext(command.Context())
		defer cancel()
		response, err := coordinationpb.NewCoordinationClient(store.GetConnection()).Break(ctx, request)
		if advice, isRefused := breakAdvice[coordinationpb.GetFailure(err).GetReason()]; isRefused {
			return fmt.Errorf("nothing broken: %s\n  %s", status.Convert(err).Message(), advice)
		}
		if err != nil {
			return err
		}
		holder := response.Holder
		if holder == nil {
			return reportFailure(command, exitConditionFailed,
				"nothing broken: %q is not held with token %d: `quorate locks` shows its holder", name, request.Token)
		}
		key := &mvccpb.KeyValue{Key: holder.Key, Value: holder.Value, CreateRevision: holder.Token}
		var job coordinationpb.Job
		if holder.Form == coordinationpb.ContenderForm_CONTENDER_FORM_WORKER && proto.Unmarshal(key.Value, &job) == nil {
			key.Value = job.Owner
		}
		if err := o.printLeader(command.OutOrStdout(), key); err != nil {
			return explainOutputError(err)
		}
		if !request.Immediately && !o.isJSON {
			notice := time.Duration(response.NoticeMilliseconds) * time.Millisecond
			fmt.Fprintf(command.ErrOrStderr(), "quorate: the lock is released when its holder has stopped, or in %v\n",
				notice.Round(100*time.Millisecond))
		}
		return nil
	})
}
