package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"quorate/client"
	"quorate/internal/service/lock/layout"
)

type leaderJSON struct {
	FencingToken int64   `json:"fencing_token"`
	Key          *string `json:"key,omitempty"`
	KeyBase64    []byte  `json:"key_base64,omitempty"`
	Value        *string `json:"value,omitempty"`
	ValueBase64  []byte  `json:"value_base64,omitempty"`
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
	options.hasExternalWork = true
	isObserver := command.Flags().Bool("observe", false, "print each leader and proclaimed value until interrupted")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if len(arguments) == 2 {
			if *isObserver {
				return errors.New("--observe takes no VALUE")
			}
			return options.runCampaign(command, arguments[0], arguments[1])
		}
		return options.runWithLibraryClient(command, func(store *client.Client) error {
			ctx, cancel := options.newRequestContext(command.Context())
			defer cancel()
			switch leader, err := store.GetLeader(ctx, arguments[0]); {
			case err != nil && !errors.Is(err, client.ErrNoLeader):
				return err
			case *isObserver:
				return options.observeLeaders(command, store, layout.Name(arguments[0]))
			case err != nil:
				return reportFailure(command, exitConditionFailed, "election %q has no leader", arguments[0])
			default:
				return options.printLeader(command.OutOrStdout(), &mvccpb.KeyValue{Key: []byte(leader.Key), Value: []byte(leader.Value), CreateRevision: leader.Token})
			}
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
			if err := o.confirmTenure(command.Context(), holder); err != nil {
				return reportFailure(command, exitLockLost, "leadership lost or not confirmed: %v", err)
			}
			return nil
		case <-holder.Context().Done():
			return reportFailure(command, exitLockLost, "leadership lost: %v", context.Cause(holder.Context()))
		}
	})
}

func (o *holderOptions) printLeader(output io.Writer, leader *mvccpb.KeyValue) error {
	if o.isJSON {
		document := leaderJSON{FencingToken: leader.CreateRevision}
		document.Key, document.KeyBase64 = selectEncoding(leader.Key)
		document.Value, document.ValueBase64 = selectEncoding(leader.Value)
		return printJSON(output, document)
	}
	_, err := fmt.Fprintf(output, "%d\t%s\n", leader.CreateRevision, quoteUnprintable(leader.Value))
	return err
}
