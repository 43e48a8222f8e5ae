package cli

import (
	"fmt"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"

	"quorate/client"
	"quorate/internal/wire"
)

// breakLock deletes the key of the holder with token, and prints that holder.
func (o *holderOptions) breakLock(command *cobra.Command, name string, token int64) error {
	if token <= 0 {
		return fmt.Errorf("--break is %d, expected the holder's token from `quorate locks`", token)
	}
	return o.runWithLibraryClient(command, func(store *client.Client) error {
		ctx, cancel := o.newRequestContext(command.Context())
		defer cancel()
		var response v3electionpb.LeaderResponse
		if err := store.GetConnection().Invoke(ctx, wire.BreakLockMethod, &v3electionpb.LeaderKey{Name: []byte(name), Rev: token}, &response); err != nil {
			return err
		}
		if response.Kv == nil {
			return reportFailure(command, exitConditionFailed, "nothing deleted: %q is not held with token %d: `quorate locks` shows its holder", name, token)
		}
		return explainOutputError(o.printLeader(command.OutOrStdout(), response.Kv))
	})
}
