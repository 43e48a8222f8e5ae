package cli

import (
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"quorate/internal/service/backup"
)

func newSnapshotExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export FILE ETCD_SNAPSHOT",
		Short: "Convert a backup to a snapshot that etcd restores",
		Long: "Convert a backup to a snapshot for `etcdutl snapshot restore`, with its keys, leases, users and roles.\n" +
			"Keys keep their revisions, and new ones start above all that were issued before, so no fencing token repeats.",
		Example: "  quorate snapshot export backup.quorate etcd.db",
		Args:    requireArguments(2, 2),
	}
	var revision int64
	addRevisionFlag(command, &revision)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if _, err := os.Lstat(arguments[1]); err == nil {
			return fmt.Errorf("ETCD_SNAPSHOT %s exists, expected the path of a new file", arguments[1])
		}
		_, machine, err := backup.LoadFile(arguments[0], newProgressPrinter(command, "reading", formatBytes))
		if err == nil {
			revision, err = backup.ResolveRevision(machine.GetStore().GetRevision(), revision, time.Now())
		}
		if err == nil {
			err = backup.ExportState(command.Context(), machine, revision, arguments[1])
		}
		if err == nil {
			_, err = fmt.Fprintf(command.OutOrStdout(), "wrote %d keys to %s; etcd continues at revision %d\n", machine.GetStore().GetSizes().KeyCount, arguments[1], revision)
		}
		return err
	}
	return command
}
