package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/status"

	adminservice "quorate/internal/service/admin"
	"quorate/internal/service/usage"
)

var trafficDimensions = []usage.Dimension{usage.DimensionUser, usage.DimensionHost, usage.DimensionPrefix, usage.DimensionTotal}

type trafficRowJSON struct {
	Name              string  `json:"name"`
	RequestsPerSecond float64 `json:"requests_per_second"`
	BytesPerSecond    float64 `json:"bytes_per_second"`
}

type trafficJSON map[usage.Dimension][]trafficRowJSON

func newTopCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "top [PREFIX]",
		Short: "Show the busiest users, hosts and key prefixes of the cluster",
		Args:  requireArguments(0, 1),
	}
	options := addUsageFlags(command, 2*time.Second, "requests", "bytes")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := options.completeRequest(arguments); err != nil {
			return err
		}
		return options.runWithClient(command.Context(), func(client *clientv3.Client) error {
			admin := &memberAdmin{options: options.connectionOptions, client: client, progress: command.ErrOrStderr()}
			reports, err := collectTrafficReports(command.Context(), admin, options.request)
			if err != nil {
				return err
			}
			if options.isJSON {
				return printJSON(command.OutOrStdout(), options.mergeTrafficReports(reports))
			}
			return options.mergeTrafficReports(reports).printTables(command.OutOrStdout())
		})
	}
	return command
}

// collectTrafficReports asks all members at once. It names those that fail, and fails only if all do.
func collectTrafficReports(ctx context.Context, admin *memberAdmin, request adminservice.UsageRequest) ([]usage.TrafficReport, error) {
	members, err := admin.listMembers(ctx, clientv3.WithSerializable())
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, admin.options.timeout+request.Duration)
	defer cancel()
	reports, errs := make([]usage.TrafficReport, len(members)), make([]error, len(members))
	var queries sync.WaitGroup
	for index, member := range members {
		queries.Go(func() {
			errs[index] = admin.runOnMember(ctx, member, func(client *clientv3.Client) (err error) {
				reports[index], err = adminservice.MeasureTrafficMethod.SendRequest(ctx, client.ActiveConnection(), request)
				return err
			})
		})
	}
	if queries.Wait(); !slices.Contains(errs, nil) {
		if err := cmp.Or(errs...); !isUnavailable(err) {
			return nil, err
		}
		return nil, fmt.Errorf("no member answers (%s); %s", status.Convert(errs[0]).Message(), directAccessHint)
	}
	for index, err := range errs {
		if err != nil {
			fmt.Fprintf(admin.progress, "quorate: the requests of %s are missing: %v\n", describeMember(members[index]), err)
		}
	}
	return reports, nil
}

func (o *usageOptions) mergeTrafficReports(reports []usage.TrafficReport) trafficJSON {
	merged := trafficJSON{}
	for _, dimension := range trafficDimensions {
		table, rows := usage.TrafficTable{}, []trafficRowJSON{}
		for _, report := range reports {
			for _, row := range report[dimension] {
				table.AddRow(row)
			}
		}
		for _, row := range table {
			rows = append(rows, trafficRowJSON{quoteUnprintable(row.Name), row.RequestsPerSecond, row.BytesPerSecond})
		}
		slices.SortFunc(rows, func(left, right trafficRowJSON) int {
			if order := cmp.Compare(right.RequestsPerSecond, left.RequestsPerSecond); order != 0 && o.sortColumn == "requests" {
				return order
			}
			return cmp.Or(cmp.Compare(right.BytesPerSecond, left.BytesPerSecond), cmp.Compare(left.Name, right.Name))
		})
		merged[dimension] = rows[:min(len(rows), o.rowCount)]
	}
	return merged
}

func (t trafficJSON) printTables(output io.Writer) error {
	table := newTableWriter(output)
	for index, dimension := range trafficDimensions {
		emptyName := "(none)"
		if dimension == usage.DimensionTotal {
			emptyName = "(all)"
		}
		if index > 0 {
			fmt.Fprintln(table)
		}
		fmt.Fprintf(table, "%s\tREQUESTS/S\tBYTES/S\n", strings.ToUpper(string(dimension)))
		for _, row := range t[dimension] {
			fmt.Fprintf(table, "%s\t%.1f\t%s\n", cmp.Or(row.Name, emptyName), row.RequestsPerSecond, formatBytes(int64(row.BytesPerSecond)))
		}
	}
	return table.Flush()
}
