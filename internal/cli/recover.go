package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"quorate/internal/replica"
	"quorate/internal/storage/datadir"
	"quorate/internal/storage/vfs"
	"quorate/internal/storage/wal"
)

func newRecoverCommand() *cobra.Command {
	var dataDirectory, witnessDirectory string
	trustDisk := &cobra.Command{
		Use:   "trust-disk",
		Short: "Declare that a stopped replica's disk is current",
		Long: "Declare that a stopped replica's disk is current.\n\n" +
			"After a reboot, a replica cannot tell whether its disk was rolled back. If a majority rebooted\n" +
			"and a member stays down, the cluster waits. Run this on enough replicas to form a majority, as the\n" +
			"user that runs them. Trusting a disk that came from a backup or a VM snapshot can lose acknowledged writes.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			directory, err := datadir.Open(dataDirectory)
			if err != nil {
				return err
			}
			defer directory.Close()
			witness, err := wal.OpenWitness(witnessDirectory, dataDirectory)
			if err != nil {
				return err
			}
			if err := replica.TrustDisk(vfs.OS, dataDirectory, witness); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "%s is trusted until the next reboot; start the replica\n", dataDirectory)
			return nil
		},
	}
	trustDisk.Flags().StringVar(&dataDirectory, "data-dir", defaultDataDirectory, "data directory of the stopped replica")
	addWitnessFlag(trustDisk.Flags(), &witnessDirectory)
	command := &cobra.Command{Use: "recover", Short: "Recover a cluster that is waiting for a lost member"}
	command.AddCommand(trustDisk)
	return command
}
