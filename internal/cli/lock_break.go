package cli

import (
	"fmt"

	"github.com/spf13/cobra"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"

	"quorate/internal/wire"
)

// breakLock deletes the key of the holder with token, and prints that holder.
func (o *holderOptions) breakLock(command *cobra.Command, name string, token int64) error {
	if token <= 0 {
		return fmt.Errorf("--break is %d, expected the holder's token from `quorate locks`", token)
	}
	return o.runWithClient(command.Context(), func(client *clientv3.Client) error {
		ctx, cancel := o.newRequestContext(command.Context())
		defer cancel()
		var response v3electionpb.LeaderResponse
		if err := client.ActiveConnection().Invoke(ctx, wire.BreakLockMethod, &v3electionpb.LeaderKey{Name: []byte(name), Rev: token}, &response); err != nil {
			return err
		}
		if response.Kv == nil {
			return reportFailure(command, exitConditionFailed, "nothing deleted: %q is not held with token %d: `quorate locks` shows its holder", name, token)
		}
		return o.printLeader(command.OutOrStdout(), response.Kv)
	})
}
