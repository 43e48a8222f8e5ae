package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"quorate/internal/service/archive"
)

const defaultHistoryAge = time.Hour

// lockHistoryOptions holds the flags of `quorate locks --history`.
type lockHistoryOptions struct {
	isSelected bool
	location   *archiveFlag
	since      time.Time
}

func addLockHistoryFlags(command *cobra.Command) *lockHistoryOptions {
	options := &lockHistoryOptions{}
	command.Flags().BoolVar(&options.isSelected, "history", false, "list the past holders of the lock NAME, from --archive")
	options.location = addArchiveFlag(command)
	command.Flags().Var(instantFlag{&options.since}, "since", "start of --history: a time (RFC 3339) or an age (default 1h)")
	return options
}

type tenureJSON struct {
	Key             string            `json:"key"`
	FencingToken    int64             `json:"fencing_token"`
	Lease           string            `json:"lease"`
	Owner           *string           `json:"owner,omitempty"`
	OwnerBase64     []byte            `json:"owner_base64,omitempty"`
	FormerOwner     string            `json:"inherited_from,omitempty"`
	UserName        string            `json:"user,omitempty"`
	BeginTime       time.Time         `json:"begin"`
	HasEarlierBegin bool              `json:"began_earlier,omitempty"`
	EndTime         time.Time         `json:"end,omitzero"`
	HasLateTime     bool              `json:"times_may_be_late,omitempty"`
	Reason          archive.EndReason `json:"reason"`
	EndUserName     string            `json:"ended_by,omitempty"`
}

// printHistory also prints the holders before an object that it cannot read.
func (o *lockHistoryOptions) printHistory(command *cobra.Command, name string, isJSON bool) error {
	if name == "" {
		return errors.New("--history needs the NAME of one lock")
	}
	source, err := o.location.openArchive(command.Context())
	if err != nil {
		return err
	}
	if o.since.IsZero() {
		o.since = time.Now().Add(-defaultHistoryAge)
	}
	history, readErr := source.ReadLockHistory(command.Context(), []byte(name), o.since)
	if history.FirstTime.IsZero() {
		return readErr
	}
	if history.FirstTime.After(o.since) {
		o.since = history.FirstTime
	}
	fmt.Fprintf(command.ErrOrStderr(), "from %s to %s\n", archive.FormatTime(o.since), archive.FormatTime(history.LastTime))
	for _, gap := range history.Gaps {
		fmt.Fprintf(command.ErrOrStderr(), "warning: %v\n", gap)
	}
	if isJSON {
		return cmp.Or(readErr, printJSON(command.OutOrStdout(), convertTenures(history.Tenures)))
	}
	return cmp.Or(readErr, printTenures(command.OutOrStdout(), history.Tenures))
}

func convertTenures(tenures []*archive.Tenure) []tenureJSON {
	converted := make([]tenureJSON, len(tenures))
	for index, tenure := range tenures {
		converted[index] = tenureJSON{
			Key: quoteUnprintable(tenure.Key), FencingToken: tenure.Token, Lease: formatLease(tenure.Lease),
			UserName: tenure.UserName, BeginTime: tenure.BeginTime, HasEarlierBegin: tenure.HasEarlierBegin,
			EndTime: tenure.EndTime, Reason: tenure.Reason, EndUserName: tenure.EndUserName,
			FormerOwner: quoteUnprintable(tenure.FormerOwner), HasLateTime: tenure.HasLateTime,
		}
		converted[index].Owner, converted[index].OwnerBase64 = selectEncoding(tenure.Owner)
	}
	return converted
}

func printTenures(output io.Writer, tenures []*archive.Tenure) error {
	table := newTableWriter(output)
	fmt.Fprintln(table, "TOKEN\tLEASE\tBEGIN\tEND\tREASON\tOWNER")
	for _, tenure := range tenures {
		begin, end, reason := archive.FormatTime(tenure.BeginTime), "-", string(tenure.Reason)
		if tenure.HasEarlierBegin {
			begin = "<" + begin
		}
		if !tenure.EndTime.IsZero() {
			end = archive.FormatTime(tenure.EndTime)
			if tenure.EndUserName != "" && tenure.EndUserName != tenure.UserName {
				reason += " by " + quoteUnprintable([]byte(tenure.EndUserName))
			}
		}
		if tenure.HasLateTime {
			reason += " (times may be late)"
		}
		owner := quoteUnprintable(tenure.Owner)
		if len(tenure.FormerOwner) > 0 {
			owner = "inherited from " + quoteUnprintable(tenure.FormerOwner)
		}
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\t%.60s\n",
			tenure.Token, cmp.Or(formatLease(tenure.Lease), "-"), begin, end, reason, owner)
	}
	return table.Flush()
}
