package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/service/admin"
	"quorate/internal/service/usage"
	"quorate/internal/state/quota"
)

// scanTimeout is added to --timeout for a scan of all keys.
const scanTimeout = time.Minute

// usageOptions holds the flags that top and du share.
type usageOptions struct {
	*connectionOptions
	request               admin.UsageRequest
	separator, sortColumn string
	rowCount              int
}

func addUsageFlags(command *cobra.Command, defaultDuration time.Duration, sortColumns ...string) *usageOptions {
	options, flags := &usageOptions{connectionOptions: addConnectionFlags(command)}, command.Flags()
	flags.DurationVar(&options.request.Duration, "duration", defaultDuration, "period over which rates are measured")
	flags.IntVar(&options.request.Depth, "depth", 2, "number of key segments after PREFIX by which keys are grouped")
	flags.StringVar(&options.separator, "separator", "/", "`byte` that ends a key segment")
	flags.IntVar(&options.rowCount, "rows", 10, "rows in each table")
	addChoiceFlag(flags, &options.sortColumn, "sort", "column that orders the rows", sortColumns...)
	options.setKeyCompletion(command)
	return options
}

// completeRequest checks the flags and the optional PREFIX.
func (o *usageOptions) completeRequest(arguments []string) error {
	if len(o.separator) != 1 {
		return fmt.Errorf("--separator is %q, expected one byte", o.separator)
	}
	if o.rowCount < 1 || o.rowCount > usage.MaxRowCount {
		return fmt.Errorf("--rows is %d, expected 1 to %d", o.rowCount, usage.MaxRowCount)
	}
	if o.request.Separator = o.separator[0]; len(arguments) > 0 {
		o.request.Prefix = []byte(arguments[0])
	}
	return o.request.Validate()
}

type storageRowJSON struct {
	Prefix               string `json:"prefix"`
	KeyCount             int64  `json:"key_count"`
	Bytes                int64  `json:"bytes"`
	GrowthBytesPerSecond int64  `json:"growth_bytes_per_second"`
	IsEstimated          bool   `json:"estimated"`
}

type storageJSON struct {
	Prefixes []storageRowJSON `json:"prefixes"`
	Total    storageRowJSON   `json:"total"`
	Quotas   []quotaJSON      `json:"quotas,omitempty"`
}

func newDiskUsageCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "du [PREFIX]",
		Short: "Show the keys, bytes and growth of the largest key prefixes",
		Args:  requireArguments(0, 1),
	}
	options := addUsageFlags(command, time.Second, "bytes", "growth")
	command.Flags().BoolVar(&options.request.IsExact, "exact", false, "read every key even of a large store, whose sizes are otherwise estimated (~)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := options.completeRequest(arguments); err != nil {
			return err
		}
		return options.runWithClient(command.Context(), func(client *clientv3.Client) error {
			ctx, cancel := context.WithTimeout(command.Context(), options.timeout+options.request.Duration+scanTimeout)
			defer cancel()
			report, err := admin.MeasureStorageMethod.SendRequest(ctx, client.ActiveConnection(), options.request)
			if err != nil {
				return err
			}
			// A release without the method has no quotas.
			quotas, err := admin.ListQuotasMethod.SendRequest(ctx, client.ActiveConnection(), options.request.Prefix)
			if err != nil && status.Code(err) != codes.Unimplemented {
				return err
			}
			if options.isJSON {
				return printJSON(command.OutOrStdout(), options.convertStorageReport(report, quotas))
			}
			return options.convertStorageReport(report, quotas).printTable(command.OutOrStdout())
		})
	}
	return command
}

func (o *usageOptions) convertStorageReport(report usage.StorageReport, quotas []quota.Quota) storageJSON {
	convertRow := func(row usage.StorageRow) storageRowJSON {
		return storageRowJSON{quoteUnprintable(row.Prefix), row.KeyCount, row.Bytes, int64(float64(row.GrowthBytes) / o.request.Duration.Seconds()), row.IsEstimated}
	}
	rows := make([]storageRowJSON, len(report.Rows))
	for index, row := range report.Rows {
		rows[index] = convertRow(row)
	}
	slices.SortFunc(rows, func(left, right storageRowJSON) int {
		if order := cmp.Compare(right.GrowthBytesPerSecond, left.GrowthBytesPerSecond); order != 0 && o.sortColumn == "growth" {
			return order
		}
		return cmp.Or(cmp.Compare(right.Bytes, left.Bytes), cmp.Compare(left.Prefix, right.Prefix))
	})
	return storageJSON{rows[:min(len(rows), o.rowCount)], convertRow(report.Total), convertQuotas(quotas)}
}

func (s storageJSON) printTable(output io.Writer) error {
	table := newTableWriter(output)
	fmt.Fprintln(table, "PREFIX\tKEYS\tSIZE\tGROWTH/S")
	s.Total.Prefix = "(total)"
	for _, row := range append(s.Prefixes, s.Total) {
		growth := "+" + formatBytes(row.GrowthBytesPerSecond)
		if row.GrowthBytesPerSecond < 0 {
			growth = "-" + formatBytes(-row.GrowthBytesPerSecond)
		}
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\n", cmp.Or(row.Prefix, "(none)"), row.KeyCount, formatSize(row.Bytes, row.IsEstimated), growth)
	}
	if err := table.Flush(); err != nil || len(s.Quotas) == 0 {
		return err
	}
	fmt.Fprintln(output)
	return printQuotas(output, s.Quotas, false)
}
