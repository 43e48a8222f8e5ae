package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/client"
	"quorate/internal/wire"
)

type putOptions struct {
	*writeOptions
	ttl   time.Duration
	lease string
}

type putResultJSON struct {
	Revision int64  `json:"revision"`
	Lease    string `json:"lease,omitempty"`
}

func newPutCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "put KEY VALUE",
		Short: "Write a key and print the new revision",
		Long: "Write a key and print the new revision. The VALUE - reads the standard input.\n" +
			"The exit code is 2 if a condition is false, and 76 if the lock is no longer held.",
		Example: "  quorate put config/mode fast\n  quorate put config/mode safe --if-value fast\n  quorate put workers/w1 idle --ttl 30s",
		Args:    requireArguments(2, 2),
	}
	options := &putOptions{writeOptions: addWriteFlags(command)}
	command.Flags().BoolVar(&options.isAbsentExpected, "if-absent", false, "write only if the key does not exist")
	command.Flags().DurationVar(&options.ttl, "ttl", 0, "delete the key after this time, rounded up to seconds")
	command.Flags().StringVar(&options.lease, "lease", "", "attach the key to this existing lease (hexadecimal `ID`)")
	command.MarkFlagsMutuallyExclusive("ttl", "lease")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		key, value := arguments[0], arguments[1]
		if value == "-" {
			var err error
			if value, err = readStandardValue(command); err != nil {
				return err
			}
		}
		return options.runWithLibraryClient(command, func(store *client.Client) error { return options.runPut(command, store, key, value) })
	}
	return command
}

// readStandardValue returns the standard input, for the argument -.
func readStandardValue(command *cobra.Command) (string, error) {
	input, err := io.ReadAll(io.LimitReader(command.InOrStdin(), wire.MaxRaisedRequestBytes+1))
	if err != nil {
		return "", fmt.Errorf("read the value from the standard input: %w", err)
	}
	if len(input) > wire.MaxRaisedRequestBytes {
		return "", fmt.Errorf("the value on the standard input exceeds the highest request limit of %s",
			formatBytes(wire.MaxRaisedRequestBytes))
	}
	return string(input), nil
}

func (o *putOptions) runPut(command *cobra.Command, store *client.Client, key, value string) error {
	var leaseID int64
	var err error
	switch {
	case command.Flags().Changed("lease"):
		if leaseID, err = parseLease("--lease", o.lease); err != nil {
			return err
		}
	case command.Flags().Changed("ttl"):
		// If the write fails, the empty lease expires by itself.
		if leaseID, err = o.grantLease(command.Context(), store, o.ttl); err != nil {
			return err
		}
	}
	response, err := o.executeWrite(command, store, key, clientv3.OpPut(key, value, clientv3.WithLease(clientv3.LeaseID(leaseID))))
	if err != nil {
		return err
	}
	return o.printWriteResult(command, putResultJSON{Revision: response.Header.Revision, Lease: formatLease(leaseID)}, response.Header.Revision)
}

// grantLease grants a lease of at least ttl.
func (o *connectionOptions) grantLease(ctx context.Context, store *client.Client, ttl time.Duration) (leaseID int64, err error) {
	if err := checkTTL(ttl); err != nil {
		return 0, err
	}
	ctx, cancel := o.newRequestContext(ctx)
	defer cancel()
	response, err := etcdserverpb.NewLeaseClient(store.GetConnection()).LeaseGrant(ctx, &etcdserverpb.LeaseGrantRequest{TTL: int64((ttl-1)/time.Second) + 1})
	return response.GetID(), err
}
