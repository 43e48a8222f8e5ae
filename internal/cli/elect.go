package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"google.golang.org/grpc/status"

	"quorate/client"
	"quorate/internal/platform/clock"
)

type leaderJSON struct {
	FencingToken int64  `json:"fencing_token"`
	Key          string `json:"key"`
	Value        string `json:"value"`
}

func newElectCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "elect NAME [VALUE]",
		Short: "Campaign in an election, or print its leader",
		Long: "With VALUE, wait to become the leader of NAME, print the fencing token and VALUE, and lead until\n" +
			"SIGINT or SIGTERM. The exit code is 76 if the leadership is lost.\n" +
			"Without VALUE, print the current leader's token and value. The exit code is 2 if there is none.",
		Example: "  quorate elect scheduler host-1\n  quorate elect scheduler --observe",
		Args:    requireArguments(1, 2),
	}
	options := addHolderFlags(command)
	isObserver := command.Flags().Bool("observe", false, "print each leader and proclaimed value until interrupted")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if len(arguments) == 2 {
			if *isObserver {
				return errors.New("--observe takes no VALUE")
			}
			return options.runCampaign(command, arguments[0], arguments[1])
		}
		return options.runWithClient(command.Context(), func(client *clientv3.Client) error {
			election := v3electionpb.NewElectionClient(client.ActiveConnection())
			request := &v3electionpb.LeaderRequest{Name: []byte(arguments[0])}
			ctx, cancel := options.newRequestContext(command.Context())
			defer cancel()
			// An observer retries for ever, so this call also reports a wrong endpoint for it.
			response, err := election.Leader(ctx, request)
			isVacant := status.Convert(err).Message() == concurrency.ErrElectionNoLeader.Error()
			switch {
			case err != nil && !isVacant:
				return err
			case *isObserver:
				return options.observeLeaders(command, election, request)
			case isVacant:
				return reportFailure(command, exitConditionFailed, "election %q has no leader", arguments[0])
			}
			return options.printLeader(command.OutOrStdout(), response.Kv)
		})
	}
	return command
}

func (o *holderOptions) runCampaign(command *cobra.Command, name, value string) error {
	campaign := func(locks *client.Client, ctx context.Context, name string) (*client.Lock, error) {
		return locks.Campaign(ctx, name, value)
	}
	return o.runAsHolder(command, name, campaign, func(holder *client.Lock) error {
		leader := &mvccpb.KeyValue{Key: []byte(holder.Key), Value: []byte(value), CreateRevision: holder.Token}
		if err := o.printLeader(command.OutOrStdout(), leader); err != nil {
			return err
		}
		select {
		case <-command.Context().Done():
			return nil
		case <-holder.Context().Done():
			return reportFailure(command, exitLockLost, "leadership lost: %v", context.Cause(holder.Context()))
		}
	})
}

// observeLeaders reopens the stream when a replica fails, and does not repeat the last line then.
func (o *holderOptions) observeLeaders(command *cobra.Command, election v3electionpb.ElectionClient, request *v3electionpb.LeaderRequest) error {
	ctx := command.Context()
	var last *mvccpb.KeyValue
	for {
		stream, err := election.Observe(ctx, request)
		for err == nil {
			var response *v3electionpb.LeaderResponse
			if response, err = stream.Recv(); err != nil {
				break
			}
			if response.Kv.CreateRevision != last.GetCreateRevision() || response.Kv.ModRevision != last.GetModRevision() {
				last = response.Kv
				err = o.printLeader(command.OutOrStdout(), last)
			}
		}
		if ctx.Err() == nil && !isUnavailable(err) {
			return err
		}
		if !clock.SleepUnlessDone(ctx, retryInterval) {
			return nil
		}
	}
}

func (o *holderOptions) printLeader(output io.Writer, leader *mvccpb.KeyValue) error {
	if o.isJSON {
		return printJSON(output, leaderJSON{FencingToken: leader.CreateRevision, Key: string(leader.Key), Value: string(leader.Value)})
	}
	_, err := fmt.Fprintf(output, "%d\t%s\n", leader.CreateRevision, quoteUnprintable(leader.Value))
	return err
}
