package monitor

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/internal/service/admin"
	"quorate/internal/service/gateway"
	"quorate/internal/service/usage"
	"quorate/internal/transport/rpc"
)

const (
	usageDuration = 2 * time.Second
	usageTimeout  = time.Minute
	usageDepth    = 2
	usageRowCount = 10
)

// usageRow has a request rate and a byte rate for traffic, or a key count and a size for storage.
type usageRow struct {
	Name                 string  `json:"name"`
	Count                float64 `json:"count"`
	Bytes                float64 `json:"bytes"`
	GrowthBytesPerSecond float64 `json:"growthBytesPerSecond"`
	IsEstimated          bool    `json:"isEstimated"`
}

// serveUsage returns the tables of `quorate top`, for this replica, and of `quorate du`. Both methods authorize the caller.
func (m *monitor) serveUsage(writer http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithTimeout(rpc.WithCallInfo(request.Context(), gateway.GetCallInfo(request)), usageTimeout)
	defer cancel()
	query := admin.UsageRequest{Duration: usageDuration, Grouping: usage.Grouping{Prefix: []byte(request.URL.Query().Get("prefix")), Depth: usageDepth, Separator: '/'}}
	var traffic usage.TrafficReport
	var trafficQuery errgroup.Group
	trafficQuery.Go(func() (err error) {
		traffic, err = admin.MeasureTrafficMethod.SendRequest(ctx, m.LocalConn, query)
		return err
	})
	storage, err := admin.MeasureStorageMethod.SendRequest(ctx, m.LocalConn, query)
	if err = cmp.Or(trafficQuery.Wait(), err); err != nil {
		writeError(writer, err)
		return
	}
	tables := map[usage.Dimension][]usageRow{}
	for dimension, rows := range traffic {
		slices.SortFunc(rows, func(left, right usage.TrafficRow) int {
			return cmp.Compare(right.RequestsPerSecond, left.RequestsPerSecond)
		})
		for _, row := range rows[:min(len(rows), usageRowCount)] {
			tables[dimension] = append(tables[dimension], usageRow{Name: formatText(row.Name), Count: row.RequestsPerSecond, Bytes: row.BytesPerSecond})
		}
	}
	slices.SortFunc(storage.Rows, func(left, right usage.StorageRow) int { return cmp.Compare(right.Bytes, left.Bytes) })
	for _, row := range storage.Rows[:min(len(storage.Rows), usageRowCount)] {
		tables["storage"] = append(tables["storage"],
			usageRow{formatText(row.Prefix), float64(row.KeyCount), float64(row.Bytes), float64(row.GrowthBytes) / usageDuration.Seconds(), row.IsEstimated})
	}
	gateway.WriteJSON(writer, http.StatusOK, tables)
}
