package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"quorate/internal/platform/memory"
	"quorate/internal/service/archive"
	"quorate/internal/service/backup"
	"quorate/internal/state/fsm"
	"quorate/internal/storage/objectstore"
)

const archiveLocationHelp = "a directory, or s3://BUCKET/PREFIX?endpoint=URL&region=NAME"

func newArchiveCommand() *cobra.Command {
	command := &cobra.Command{Use: "archive", Short: "Back up continuously, and restore to a revision or a time"}
	command.AddCommand(newArchiveRunCommand(), newArchiveVerifyCommand(), newArchiveRestoreCommand())
	return command
}

// archiveFlag is the value of --archive.
type archiveFlag struct {
	location string
}

func addArchiveFlag(command *cobra.Command) *archiveFlag {
	flag := &archiveFlag{}
	command.Flags().StringVar(&flag.location, "archive", "", "`location` of the archive: "+archiveLocationHelp)
	return flag
}

func (f *archiveFlag) openStore() (objectstore.Store, error) {
	store, err := objectstore.Open(f.location)
	if err != nil {
		return nil, fmt.Errorf("--archive: %w", err)
	}
	return store, nil
}

// openArchive also tunes the collector for a process that holds the cluster's state.
func (f *archiveFlag) openArchive(ctx context.Context) (*archive.Archive, error) {
	store, err := f.openStore()
	if err != nil {
		return nil, err
	}
	opened, err := archive.Open(ctx, store)
	if err != nil {
		return nil, fmt.Errorf("--archive %s: %w", f.location, err)
	}
	go memory.TuneCollector(ctx)
	return opened, nil
}

// instantFlag is a time in RFC 3339, or a duration before the present.
type instantFlag struct {
	instant *time.Time
}

func (f instantFlag) Type() string { return "time" }

func (f instantFlag) String() string {
	if f.instant == nil || f.instant.IsZero() {
		return ""
	}
	return archive.FormatTime(*f.instant)
}

func (f instantFlag) Set(text string) (err error) {
	if age, err := time.ParseDuration(text); err == nil && age >= 0 {
		*f.instant = time.Now().Add(-age)
		return nil
	}
	if *f.instant, err = time.Parse(time.RFC3339, text); err != nil || f.instant.IsZero() {
		return errors.New("expected a time with a zone, such as 2027-01-31T14:05:00Z, or an age, such as 10m")
	}
	return nil
}

func newArchiveVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify",
		Short: "Check every object of an archive, replay it, and show what it can restore",
		Args:  cobra.NoArgs,
	}
	location := addArchiveFlag(command)
	isJSON := command.Flags().Bool("json", false, "print JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		source, err := location.openArchive(command.Context())
		if err != nil {
			return err
		}
		report, err := source.Verify(command.Context())
		if err != nil {
			return err
		}
		if *isJSON {
			err = printJSON(command.OutOrStdout(), struct {
				ClusterID string `json:"cluster_id"`
				archive.Report
			}{formatID(source.ClusterID), report})
		} else {
			printArchiveReport(command.OutOrStdout(), source.ClusterID, &report)
		}
		if len(report.Problems) > 0 {
			return fmt.Errorf("the archive has %d problems; the first: %s", len(report.Problems), report.Problems[0])
		}
		return err
	}
	return command
}

func printArchiveReport(output io.Writer, clusterID uint64, report *archive.Report) {
	fmt.Fprintf(output, "cluster     %s\nobjects     %d bases, %d segments\n",
		formatID(clusterID), report.BaseCount, report.SegmentCount)
	for _, interval := range report.Intervals {
		fmt.Fprintf(output, "restorable  revisions %d to %d, %s to %s\n", interval.FirstRevision, interval.LastRevision,
			archive.FormatTime(interval.FirstTime), archive.FormatTime(interval.LastTime))
		if gap := interval.Gap; gap != nil {
			fmt.Fprintf(output, "gap         the archiver missed the entries %d to %d\n", gap.FirstIndex, gap.LastIndex)
		}
	}
	for _, problem := range report.Problems {
		fmt.Fprintf(output, "problem     %s\n", problem)
	}
	if len(report.Problems) == 0 {
		fmt.Fprintf(output, "replay      ok, with %d state hashes equal to the replicas'\n", report.VerifiedHashCount)
	}
}

func newArchiveRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore",
		Short: "Start a new cluster from an archive, at its end, a revision or a time",
		Long:  "Start a new cluster from an archive, at its end, a revision or a time.\n\n" + restoreHelp,
		Args:  cobra.NoArgs,
	}
	location := addArchiveFlag(command)
	var point archive.RestorePoint
	command.Flags().Int64Var(&point.Revision, "to-revision", 0, "restore the state of this revision (default: the end)")
	command.Flags().Var(instantFlag{&point.Time}, "to-time", "restore the state of this time (RFC 3339) or age (10m)")
	skipsEnd := command.Flags().Bool("skip-end", false, "do not load the archive's last state for its revocations and lock holders; needs --restore-delay")
	options := addRestoreFlags(command)
	isJSON := command.Flags().Bool("json", false, "print JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if command.Flags().Changed("to-revision") && (point.Revision <= 0 || !point.Time.IsZero()) {
			return fmt.Errorf("--to-revision is %d, expected a positive revision without --to-time", point.Revision)
		}
		if *skipsEnd && (point == archive.RestorePoint{} || options.restoreDelay == nil) {
			return fmt.Errorf("--skip-end needs --to-time or --to-revision, and the lock holders' longest TTL as --%s", restoreDelayFlag)
		}
		if *skipsEnd {
			options.coverExtension()
		}
		return options.restoreState(command, *isJSON, func() (*fsm.Machine, error) {
			source, err := location.openArchive(command.Context())
			if err != nil {
				return nil, err
			}
			var final archive.FinalState
			if point != (archive.RestorePoint{}) && !*skipsEnd {
				fmt.Fprintln(command.ErrOrStderr(), "loading the archive's last state for its revocations and lock holders; --skip-end omits that")
				if final, err = source.ReadFinalState(command.Context()); err != nil {
					return nil, fmt.Errorf("find the lock holders' TTLs and the revocations at the archive's end: %w", err)
				}
				if final.Problem != nil {
					fmt.Fprintf(command.ErrOrStderr(), "warning: the restore delay may not cover the last lock holders, "+
						"so stop them first, and repeat the last revocations: %v\n", final.Problem)
				}
				options.laterHolderTTL = final.MaxHolderTTL
			}
			follower, err := source.LoadState(command.Context(), point)
			if err != nil {
				return nil, err
			}
			authState, err := follower.Machine.GetAuthState().AddRevocations(final.Auth)
			if err != nil {
				return nil, err
			}
			follower.Machine.ReplaceAuthState(authState)
			options.record = backup.ReadRestoreRecord(location.location, options.target.DataDirectory)
			printRestorePoint(command.ErrOrStderr(), point, follower)
			return follower.Machine, nil
		})
	}
	return command
}

const estimatedTimeWarning = "warning: the archive has only estimated times here, as at a base or in a log of release 0.5; " +
	"if its archiver was behind, earlier writes are missing too"

func printRestorePoint(output io.Writer, point archive.RestorePoint, follower *archive.Follower) {
	switch {
	case point == archive.RestorePoint{}:
		fmt.Fprintf(output, "the archive is complete up to %s; later writes may be lost\n",
			archive.FormatTime(follower.GetCompleteTime()))
	case !point.Time.IsZero() && follower.GetCompleteTime().Before(point.Time):
		fmt.Fprintf(output, "the state is complete up to %s; it may lack the writes of the %v until --to-time\n",
			archive.FormatTime(follower.GetCompleteTime()), point.Time.Sub(follower.GetCompleteTime()).Round(time.Millisecond))
	case point.Revision != 0 && follower.GetRevision() > point.Revision:
		fmt.Fprintf(output, "the change of revision %d also caused the grants and claims up to revision %d, which end\n",
			point.Revision, follower.GetRevision())
	case follower.GetRevision() < point.Revision:
		fmt.Fprintf(output, "revision %d has the data of revision %d: only locks, which end, have changed between them\n",
			point.Revision, follower.GetRevision())
	}
	if point.Revision == 0 && follower.HasEstimatedTime() {
		fmt.Fprintln(output, estimatedTimeWarning)
	}
}
