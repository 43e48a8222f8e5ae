package monitor

import (
	"context"
	"embed"
	"net/http"
	"strconv"
	"strings"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc/status"

	"quorate/internal/platform/clock"
	"quorate/internal/platform/version"
	"quorate/internal/service/gateway"
	"quorate/internal/service/health"
)

const (
	maxTableRowCount = 50
	maxShownBytes    = 200
)

//go:embed ui
var uiFiles embed.FS

func handleUIPath(mux *http.ServeMux, pattern string, handler http.HandlerFunc) {
	mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'; form-action 'none'")
		writer.Header().Set("Cache-Control", "no-store")
		handler(writer, request)
	})
}

// registerPublicUI serves the static files and the cluster's health to anyone: they name
// no key or user, and nobody can sign in without a quorum, when the health matters most.
func registerPublicUI(mux *http.ServeMux, getClusterView func() clusterView) {
	handleUIPath(mux, "GET /{$}", http.RedirectHandler("/ui/", http.StatusTemporaryRedirect).ServeHTTP)
	handleUIPath(mux, "GET /ui/", http.FileServerFS(uiFiles).ServeHTTP)
	handleUIPath(mux, "GET /ui/cluster", func(writer http.ResponseWriter, _ *http.Request) {
		gateway.WriteJSON(writer, http.StatusOK, getClusterView())
	})
}

// RegisterWaitingUI adds the page of a replica that has not joined a cluster.
func RegisterWaitingUI(mux *http.ServeMux, getReason gateway.ReadinessCheck) {
	registerPublicUI(mux, func() clusterView {
		return clusterView{health.NewWaitingVerdict(getReason(context.Background()).Error()), []memberView{}}
	})
}

func (m *monitor) registerUI(mux *http.ServeMux) {
	registerPublicUI(mux, func() clusterView { return m.getClusterView(clusterViewTTL) })
	handleUIPath(mux, "GET /ui/state", m.serveState)
	handleUIPath(mux, "GET /ui/locks", m.serveLocks)
	handleUIPath(mux, "POST /ui/usage", m.serveUsage)
}

func writeError(writer http.ResponseWriter, err error) {
	http.Error(writer, status.Convert(err).Message(), runtime.HTTPStatusFromCode(status.Code(err)))
}

// formatText returns the start of data as printable text, with Go's escapes for all other bytes.
func formatText[Data string | []byte](data Data) string {
	text := string(data[:min(len(data), maxShownBytes)])
	if len(text) < len(data) {
		text += "…"
	}
	quoted := strconv.Quote(text)
	return strings.ReplaceAll(quoted[1:len(quoted)-1], `\"`, `"`)
}

// uiState holds cumulative counts. The page derives quantiles from consecutive states.
type uiState struct {
	UptimeSeconds float64 `json:"uptimeSeconds"`
	Version       string  `json:"version"`
	Term          uint64  `json:"term"`
	Revision      int64   `json:"revision"`
	KeyCount      int64   `json:"keyCount"`
	LiveBytes     int64   `json:"liveBytes"`
	LeaseCount    int     `json:"leaseCount"`
	WatcherCount  int64   `json:"watcherCount"`

	FirstBucketSeconds float64 `json:"firstBucketSeconds"`
	// Latencies holds the bucket counts of each method, and of "fsync".
	Latencies map[string][bucketCount]uint64 `json:"latencies"`

	LaggingCount    int          `json:"laggingCount"`
	LaggingWatchers []watcherRow `json:"laggingWatchers"`
}

type watcherRow struct {
	Key           string `json:"key"`
	End           string `json:"end"`
	ConnectionID  uint64 `json:"connectionID"`
	RevisionCount int64  `json:"revisionCount"`
	IsStalled     bool   `json:"isStalled"`
}

// serveState requires the root role while auth is enabled, because it names the keys that any user watches.
func (m *monitor) serveState(writer http.ResponseWriter, request *http.Request) {
	if err := m.Backend.Access.CheckRootAccess(gateway.GetCallInfo(request)); err != nil {
		writeError(writer, err)
		return
	}
	machine := m.Replica.GetMachine()
	store, lagging := machine.GetStore(), m.WatchHub.ListLaggingWatchers()
	state := uiState{
		UptimeSeconds: clock.ReadMonotonic().Seconds(), Version: version.GetRelease(), Term: m.Replica.GetTerm(),
		Revision: store.GetRevision(), KeyCount: store.GetSizes().KeyCount, LiveBytes: machine.GetDataBytes(),
		FirstBucketSeconds: firstBucketBound.Seconds(), Latencies: map[string][bucketCount]uint64{"fsync": m.getSyncLatency().counts},
		WatcherCount: m.WatchHub.GetStatistics().WatcherCount, LaggingCount: len(lagging), LaggingWatchers: []watcherRow{},
	}
	state.LeaseCount, _ = machine.GetLeaseCounts()
	for _, method := range m.methods {
		state.Latencies[method.name] = method.getLatency().counts
	}
	for _, watcher := range lagging[:min(len(lagging), maxTableRowCount)] {
		state.LaggingWatchers = append(state.LaggingWatchers, watcherRow{
			Key: formatText(watcher.Key), End: formatText(watcher.End),
			ConnectionID: watcher.ConnectionID, RevisionCount: watcher.RevisionCount, IsStalled: watcher.IsStalled,
		})
	}
	gateway.WriteJSON(writer, http.StatusOK, state)
}
