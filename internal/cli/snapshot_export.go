package cli

import (
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"quorate/internal/platform/memory"
	"quorate/internal/service/backup"
)

func newSnapshotExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export FILE ETCD_SNAPSHOT",
		Short: "Convert a backup to a snapshot that etcd restores",
		Long: "Convert a backup to a snapshot for `etcdutl snapshot restore`, with its keys, leases, users and roles.\n" +
			"New revisions start above all that were issued before, so no fencing token repeats.\n" +
			"As in a restore, all locks end: contenders are deleted,\n" +
			"and leases and their keys get new IDs and revisions.",
		Example: "  quorate snapshot export backup.quorate etcd.db",
		Args:    requireArguments(2, 2),
	}
	var revision int64
	addRevisionFlag(command, &revision)
	keepsLocks := command.Flags().Bool("keep-locks", false,
		"keep locks and leases; only if all writers had stopped before the backup")
	dropsRevocations := command.Flags().Bool("drop-revocations", false,
		"export although etcd cannot bar revoked certificates; only if etcd refuses them by its CA or CRL")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if _, err := os.Lstat(arguments[1]); err == nil {
			return fmt.Errorf("ETCD_SNAPSHOT %s exists, expected the path of a new file", arguments[1])
		}
		go memory.TuneCollector(command.Context())
		_, machine, err := backup.LoadFile(arguments[0], newProgressPrinter(command, "reading", formatBytes))
		if err != nil {
			return err
		}
		if revokedCount := len(machine.GetAuthState().Revocations.ListNames()); revokedCount > 0 && !*dropsRevocations {
			return fmt.Errorf("the backup has %d revoked certificates, which etcd would accept again: give etcd "+
				"another client CA or a --client-crl-file with them, and pass --drop-revocations", revokedCount)
		}
		record := backup.ReadRestoreRecord(arguments[0])
		if revision, err = backup.ResolveRevision(machine.GetStore().GetRevision(), revision, time.Now(), record); err != nil {
			return err
		}
		delay := backup.GetSafeRestoreDelay(machine)
		if !*keepsLocks {
			warnOfLongLeases(command.ErrOrStderr(), machine, 0, delay)
		}
		revision, err = backup.ExportState(command.Context(), machine, revision, *keepsLocks, arguments[1])
		if err != nil {
			return err
		}
		record.SaveRevision(revision)
		fmt.Fprintf(command.OutOrStdout(), "wrote %d keys to %s; etcd continues at revision %d\n",
			machine.GetStore().GetSizes().KeyCount, arguments[1], revision)
		if !*keepsLocks {
			fmt.Fprintf(command.OutOrStdout(),
				"start etcd at least %v after Quorate has stopped: its lock holders may still run\n", delay)
		}
		return nil
	}
	return command
}
