package cli

import (
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"quorate/internal/server"
)

func newRecoverCommand() *cobra.Command {
	var dataDirectory string
	trustDisk := &cobra.Command{
		Use:   "trust-disk",
		Short: "Declare that a waiting or stopped replica's disk is current",
		Long: "Declare that a waiting or stopped replica's disk is current.\n\n" +
			"After a reboot, a replica cannot tell whether its disk was rolled back. While a voter is down, and the\n" +
			"running voters that have not rebooted are no majority, the cluster waits. Run this on enough replicas\n" +
			"to complete a majority, as the user that runs them.\n" +
			"Trusting a disk that came from a backup or a VM snapshot can lose acknowledged writes.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := server.TrustDisk(dataDirectory, slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "%s is trusted until the next reboot\n"+
				"If this member has moved here from another machine, erase its data directory there, or reboot that machine, before it starts again\n", dataDirectory)
			return nil
		},
	}
	trustDisk.Flags().StringVar(&dataDirectory, "data-dir", defaultDataDirectory, "data directory of the replica")
	trustDisk.Flags().String("witness-dir", "", "ignored")
	_ = trustDisk.Flags().MarkDeprecated("witness-dir", "the data directory records its witness") // The flag exists.
	command := &cobra.Command{Use: "recover", Short: "Recover a cluster that is waiting for a lost member"}
	command.AddCommand(trustDisk)
	return command
}
