package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/term"
	"golang.org/x/time/rate"

	"quorate/internal/platform/memory"
	"quorate/internal/service/backup"
	"quorate/internal/state/fsm"
	"quorate/internal/storage/snapshot"
	"quorate/internal/transport/peer"
)

func newSnapshotCommand() *cobra.Command {
	command := &cobra.Command{Use: "snapshot", Short: "Save, inspect, restore and export backups"}
	command.AddCommand(newSnapshotSaveCommand(), newSnapshotInspectCommand(), newSnapshotRestoreCommand(), newSnapshotExportCommand())
	return command
}

// newProgressPrinter prints a line to the standard error every second, after the first.
func newProgressPrinter(command *cobra.Command, label string, format func(int64) string) backup.ProgressFunc {
	limiter := &rate.Sometimes{Interval: time.Second}
	limiter.Do(func() {})
	return func(done, total int64) {
		limiter.Do(func() {
			fmt.Fprintf(command.ErrOrStderr(), "%s: %s of %s (%d%%)\n", label, format(done), format(total), 100*done/max(total, 1))
		})
	}
}

func newSnapshotSaveCommand() *cobra.Command {
	command := &cobra.Command{Use: "save FILE|-", Short: "Save a backup of a running cluster; - is the standard output", Args: requireArguments(1, 1)}
	options := addConnectionFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return options.runWithClient(command.Context(), func(client *clientv3.Client) error {
			// The default pacing would collect after every few messages.
			go memory.TuneCollector(command.Context())
			maintenance := failoverMaintenance{pb.NewMaintenanceClient(client.ActiveConnection()), options.timeout, len(client.Endpoints())}
			reportProgress := newProgressPrinter(command, "saving", formatBytes)
			if arguments[0] == "-" {
				if options.isJSON || term.IsTerminal(int(os.Stdout.Fd())) {
					return errors.New("FILE is -, so the standard output receives the binary backup: redirect it, and omit --json")
				}
				_, err := backup.DownloadBackup(command.Context(), maintenance, command.OutOrStdout(), reportProgress)
				return err
			}
			size, err := maintenance.saveFile(command.Context(), arguments[0], command.ErrOrStderr(), reportProgress)
			if err != nil {
				return err
			}
			if options.isJSON {
				return printJSON(command.OutOrStdout(), struct {
					Path  string `json:"path"`
					Bytes int64  `json:"bytes"`
				}{arguments[0], size})
			}
			fmt.Fprintf(command.OutOrStdout(), "saved %s (%s)\n", arguments[0], formatBytes(size))
			return nil
		})
	}
	return command
}

// stateLoader reads a backup or a data directory.
type stateLoader func(path string) (*snapshot.Snapshot, *fsm.Machine, error)

func addSourceFlags(command *cobra.Command) stateLoader {
	acceptsDataLoss := command.Flags().Bool("accept-data-loss", false, "read what is left of a data directory that is damaged or known to be old")
	return func(path string) (*snapshot.Snapshot, *fsm.Machine, error) {
		if info, err := os.Stat(path); err == nil && info.IsDir() {
			return backup.LoadDataDirectory(path, *acceptsDataLoss)
		}
		return backup.LoadFile(path, newProgressPrinter(command, "reading", formatBytes))
	}
}

type backupSummary struct {
	Revision        int64  `json:"revision"`
	CompactRevision int64  `json:"compact_revision"`
	KeyCount        int64  `json:"key_count"`
	DataBytes       int64  `json:"data_bytes"`
	LeaseCount      int    `json:"lease_count"`
	IsAuthEnabled   bool   `json:"auth_enabled"`
	Members         string `json:"members"`
	LogTerm         uint64 `json:"log_term"`
	LogIndex        uint64 `json:"log_index"`
	// ClusterIDs ends with the source's own cluster, if the source names it.
	ClusterIDs []string `json:"cluster_ids"`
}

func newSnapshotInspectCommand() *cobra.Command {
	var isJSON bool
	var loadState stateLoader
	command := &cobra.Command{
		Use:   "inspect FILE|DATA_DIRECTORY",
		Short: "Verify a backup or a stopped member's data directory, and describe its content",
		Args:  requireArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			saved, machine, err := loadState(arguments[0])
			if err != nil {
				return err
			}
			store := machine.GetStore()
			summary := backupSummary{
				Revision: store.GetRevision(), CompactRevision: store.GetCompactRevision(),
				KeyCount: store.GetSizes().KeyCount, DataBytes: store.GetSizes().LiveBytes,
				IsAuthEnabled: machine.GetAuthState().IsEnabled, Members: peer.FormatSeeds(saved.Membership),
				LogTerm: saved.Position.Term, LogIndex: saved.Position.Index,
				ClusterIDs: formatIDs(machine.GetOrigin().AncestorIDs),
			}
			summary.LeaseCount, _ = machine.GetLeaseCounts()
			if isJSON {
				return printJSON(command.OutOrStdout(), summary)
			}
			fmt.Fprintf(command.OutOrStdout(),
				"checksum  ok\nrevision  %d (compacted at %d)\nkeys      %d (%s)\nleases    %d\nauth      %v\nmembers   %s\nlog       term %d, index %d\n",
				summary.Revision, summary.CompactRevision, summary.KeyCount, formatBytes(summary.DataBytes),
				summary.LeaseCount, summary.IsAuthEnabled, quoteUnprintable([]byte(summary.Members)), summary.LogTerm, summary.LogIndex)
			fmt.Fprintf(command.OutOrStdout(), "clusters  %s\n",
				cmp.Or(strings.Join(summary.ClusterIDs, ", "), "unknown"))
			return nil
		},
	}
	loadState = addSourceFlags(command)
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	return command
}

const restoreHelp = "Run this on ONE member, with every replica of the old cluster stopped. Then start all members with\n" +
	"`quorate serve`, the others with empty data directories. The new cluster has a new ID, and its\n" +
	"revisions start above all that were issued before, so no fencing token repeats. All locks end, and the\n" +
	"cluster refuses new locks and leased keys until the former holders must have stopped."

// restoreOptions holds the flags of the commands that start a new cluster from existing state.
type restoreOptions struct {
	// laterHolderTTL is the longest TTL of the lock holders that are known to follow the restored state.
	laterHolderTTL time.Duration
	// record is zero unless the source is in a file system.
	record backup.RestoreRecord

	target   backup.Target
	cluster  []string
	revision int64
	// keepsLocks is that of backup.LockPolicy.
	keepsLocks bool
	// restoreDelay is nil for the default.
	restoreDelay     *time.Duration
	formerClusterIDs []uint64
}

func addRestoreFlags(command *cobra.Command) *restoreOptions {
	options := &restoreOptions{}
	addMemberFlags(command.Flags(), &options.target.Name, &options.target.DataDirectory, &options.cluster)
	addRevisionFlag(command, &options.revision)
	options.addSuccessionFlags(command)
	return options
}

func addRevisionFlag(command *cobra.Command, revision *int64) {
	command.Flags().Int64Var(revision, "revision", 0, "continue above this revision, which must exceed every revision of the former cluster (default: derived from the clock)")
}

// restoreState checks the flags, calls loadState and writes its result.
func (o *restoreOptions) restoreState(command *cobra.Command, isJSON bool, loadState func() (*fsm.Machine, error)) (err error) {
	if len(o.cluster) == 0 {
		o.cluster = []string{o.target.Name + "=" + defaultPeerAddress}
	}
	if o.target.Seeds, err = peer.ParseSeeds(o.cluster); err != nil {
		return fmt.Errorf("--cluster: %w", err)
	}
	if err := o.target.Validate(); err != nil {
		return err
	}
	if err := o.checkRestoreDelay(); err != nil {
		return err
	}
	// The default pacing would let the heap reach twice the size of the state.
	go memory.TuneCollector(command.Context())
	machine, err := loadState()
	if err != nil {
		return err
	}
	result, err := o.writeState(command.Context(), machine, command.ErrOrStderr())
	if err != nil {
		return err
	}
	if isJSON {
		return printJSON(command.OutOrStdout(), result)
	}
	result.printText(command.OutOrStdout())
	return nil
}

// writeState makes machine the first state of a new cluster.
func (o *restoreOptions) writeState(ctx context.Context, machine *fsm.Machine, warnings io.Writer) (*restoreResult, error) {
	store := machine.GetStore()
	sourceRevision := store.GetRevision()
	revision, err := backup.ResolveRevision(sourceRevision, o.revision, time.Now(), o.record)
	if err != nil {
		return nil, err
	}
	machine.AddAncestors(o.formerClusterIDs...)
	locks, err := o.chooseLockPolicy(machine)
	if err != nil {
		return nil, err
	}
	if !locks.KeepsLocks {
		warnOfLongLeases(warnings, machine, o.laterHolderTTL, locks.RestoreDelay)
	}
	identity, err := backup.RestoreState(ctx, machine, revision, locks, o.target)
	if err != nil {
		return nil, err
	}
	o.record.SaveRevision(store.GetRevision())
	return &restoreResult{
		ClusterID:           formatID(identity.ClusterID),
		KeyCount:            store.GetSizes().KeyCount,
		SourceRevision:      sourceRevision,
		Revision:            store.GetRevision(),
		RestoreDelaySeconds: locks.RestoreDelay.Seconds(),
		AncestorIDs:         formatIDs(machine.GetOrigin().AncestorIDs),
		KeepsLocks:          locks.KeepsLocks,
		DataDirectory:       o.target.DataDirectory,
		Members:             peer.FormatSeeds(o.target.Seeds),
	}, nil
}

func (r *restoreResult) printText(output io.Writer) {
	fmt.Fprintf(output, "wrote %d keys of revision %d to %s; cluster %s continues at revision %d\n",
		r.KeyCount, r.SourceRevision, r.DataDirectory, r.ClusterID, r.Revision)
	if !r.KeepsLocks {
		fmt.Fprintf(output, "all locks have ended; new locks and leased keys are refused for the first %v\n",
			time.Duration(r.RestoreDelaySeconds*float64(time.Second)).Round(time.Millisecond))
	}
	if len(r.AncestorIDs) > 0 {
		fmt.Fprintf(output, "running proxies and packages follow from cluster %s\n", strings.Join(r.AncestorIDs, ", "))
	} else if !r.KeepsLocks {
		fmt.Fprintln(output, "the source names no cluster: "+
			"restart running proxies and packages, or restore with --former-cluster-id")
	}
	fmt.Fprintf(output, "start every member with --cluster %s, the others with empty data directories\n", r.Members)
}

func formatIDs(ids []uint64) (texts []string) {
	for _, id := range ids {
		texts = append(texts, formatID(id))
	}
	return texts
}

type restoreResult struct {
	ClusterID      string `json:"cluster_id"`
	KeyCount       int64  `json:"key_count"`
	SourceRevision int64  `json:"source_revision"`
	Revision       int64  `json:"revision"`

	RestoreDelaySeconds float64  `json:"restore_delay_seconds"`
	AncestorIDs         []string `json:"ancestor_cluster_ids"`
	KeepsLocks          bool     `json:"keeps_locks"`
	DataDirectory       string   `json:"data_directory"`
	Members             string   `json:"members"`
}

func newSnapshotRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore FILE|DATA_DIRECTORY",
		Short: "Start a new cluster from a backup, or from a surviving member's data directory",
		Long:  "Start a new cluster from a backup, or from a surviving member's data directory.\n\n" + restoreHelp,
		Args:  requireArguments(0, 1),
	}
	options, loadState := addRestoreFlags(command), addSourceFlags(command)
	isJSON := command.Flags().Bool("json", false, "print JSON")
	isEmpty := command.Flags().Bool("empty", false, "start without data, as the successor of --former-cluster-id; needs --restore-delay")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *isEmpty == (len(arguments) == 1) || (*isEmpty && len(options.formerClusterIDs) == 0) {
			return errors.New("expected either FILE|DATA_DIRECTORY, or --empty with --former-cluster-id")
		}
		if *isEmpty && options.restoreDelay == nil {
			return fmt.Errorf("--empty needs --%s, because no data tells the former lock holders' TTLs: pass the longest one", restoreDelayFlag)
		}
		if *isEmpty {
			options.coverExtension()
		}
		return options.restoreState(command, *isJSON, func() (*fsm.Machine, error) {
			if *isEmpty {
				options.record = backup.ReadRestoreRecord(options.target.DataDirectory)
				return fsm.New(), nil
			}
			_, machine, err := loadState(arguments[0])
			options.record = backup.ReadRestoreRecord(arguments[0], options.target.DataDirectory)
			return machine, err
		})
	}
	return command
}

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import",
		Short: "Start a new cluster from the keys, leases, users and roles of a running etcd",
		Long: "Start a new cluster from the keys, leases, users and roles of the etcd at --endpoints. With auth, it needs\n" +
			"the root role. Stop the writers first: the import fails if the source changes while it runs.\n\n" +
			"Run this on ONE member. Then start all members, the others with empty data directories.",
		Args: cobra.NoArgs,
	}
	options, connection := addRestoreFlags(command), addConnectionFlags(command)
	isPointInTime := command.Flags().Bool("point-in-time", false,
		"accept a copy that lacks the changes that the source makes during the import; locks then end, as in a restore")
	var ambiguousChoice fsm.AmbiguousChoice
	addAmbiguousFlag(command, &ambiguousChoice)
	command.RunE = func(command *cobra.Command, _ []string) error {
		options.keepsLocks = !*isPointInTime
		if options.keepsLocks && command.Flags().Changed(restoreDelayFlag) {
			return fmt.Errorf("--%s needs --point-in-time: a complete import keeps all locks", restoreDelayFlag)
		}
		return connection.runWithClient(command.Context(), func(client *clientv3.Client) error {
			importer := &backup.Importer{
				Client: client, RequestTimeout: connection.timeout, ScratchDirectory: options.target.DataDirectory,
				IsPointInTime: *isPointInTime, ReportProgress: newProgressPrinter(command, "copying", formatBytes),
				AmbiguousContenders: ambiguousChoice,
			}
			options.target.VerifySource = func() error { return importer.VerifySource(command.Context()) }
			return options.restoreState(command, connection.isJSON, func() (*fsm.Machine, error) {
				return importer.ImportState(command.Context())
			})
		})
	}
	return command
}
