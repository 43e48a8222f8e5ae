package cli

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"quorate/internal/platform/clock"
	"quorate/internal/service/admin"
	"quorate/internal/state/quota"
)

const quotaPollInterval = 200 * time.Millisecond

func newQuotaCommand() *cobra.Command {
	set := &cobra.Command{
		Use: "set PREFIX SIZE", Short: "Limit the size of the keys that start with PREFIX", Example: "  quorate quota set teams/search/ 512MiB", Args: requireArguments(2, 2),
	}
	remove := &cobra.Command{Use: "remove PREFIX", Short: "Remove the quota of PREFIX", Args: requireArguments(1, 1)}
	list := &cobra.Command{Use: "list [PREFIX]", Short: "Show the quotas and their use", Args: requireArguments(0, 1)}
	setOptions, removeOptions, listOptions := addConnectionFlags(set), addConnectionFlags(remove), addConnectionFlags(list)
	set.RunE = func(command *cobra.Command, arguments []string) error {
		var size byteSize
		if err := size.Set(strings.TrimSpace(arguments[1])); err != nil {
			return fmt.Errorf("SIZE is %q, %w", arguments[1], err)
		}
		return setQuota(command, setOptions, quota.Limit{Prefix: []byte(arguments[0]), LimitBytes: int64(size)})
	}
	remove.RunE = func(command *cobra.Command, arguments []string) error {
		_, err := callMethod(command, removeOptions, admin.SetQuotaMethod, quota.Limit{Prefix: []byte(arguments[0])})
		return err
	}
	list.RunE = func(command *cobra.Command, arguments []string) error {
		quotas, err := callMethod(command, listOptions, admin.ListQuotasMethod, []byte(strings.Join(arguments, "")))
		if err != nil {
			return err
		}
		return printQuotas(command.OutOrStdout(), convertQuotas(quotas), listOptions.isJSON)
	}
	command := &cobra.Command{Use: "quota", Short: "Limit the size of key prefixes"}
	command.AddCommand(set, remove, list)
	return command
}

// setQuota returns once the existing keys are counted, and so the quota is enforced.
func setQuota(command *cobra.Command, options *connectionOptions, limit quota.Limit) error {
	if _, err := callMethod(command, options, admin.SetQuotaMethod, limit); err != nil {
		return err
	}
	for {
		quotas, err := callMethod(command, options, admin.ListQuotasMethod, limit.Prefix)
		if err != nil {
			return fmt.Errorf("the quota is set, but its use is unknown: %w", err)
		}
		quotas = slices.DeleteFunc(quotas, func(q quota.Quota) bool { return !bytes.Equal(q.Prefix, limit.Prefix) })
		// Continual large deletes would keep a count in progress.
		if len(quotas) == 0 || !quotas[0].IsCounting() || quotas[0].NeedsRecount {
			return printQuotas(command.OutOrStdout(), convertQuotas(quotas), options.isJSON)
		}
		clock.SleepUnlessDone(command.Context(), quotaPollInterval)
	}
}

type quotaJSON struct {
	Prefix      string `json:"prefix"`
	Bytes       int64  `json:"bytes"`
	QuotaBytes  int64  `json:"quota_bytes"`
	IsEstimated bool   `json:"estimated"`
}

func convertQuotas(quotas []quota.Quota) []quotaJSON {
	rows := make([]quotaJSON, len(quotas))
	for index, q := range quotas {
		rows[index] = quotaJSON{quoteUnprintable(q.Prefix), q.UsedBytes, q.LimitBytes, q.IsCounting()}
	}
	return rows
}

func printQuotas(output io.Writer, rows []quotaJSON, isJSON bool) error {
	if isJSON {
		return printJSON(output, rows)
	}
	table := newTableWriter(output)
	fmt.Fprintln(table, "PREFIX\tSIZE\tQUOTA\tUSE")
	for _, row := range rows {
		fmt.Fprintf(table, "%s\t%s\t%s\t%d%%\n", row.Prefix, formatSize(row.Bytes, row.IsEstimated), formatBytes(row.QuotaBytes), 100*row.Bytes/row.QuotaBytes)
	}
	return table.Flush()
}
