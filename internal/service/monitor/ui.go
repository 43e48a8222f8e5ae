package monitor

import (
	"context"
	"embed"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/status"

	"quorate/internal/platform/clock"
	"quorate/internal/platform/version"
	"quorate/internal/service/gateway"
	"quorate/internal/service/lock"
	"quorate/internal/state/mvcc"
)

const (
	maxTableRowCount = 50
	// maxScannedKeyCount bounds the cost of one refresh of the lock table.
	maxScannedKeyCount = 10000
	lockQueryTimeout   = 3 * time.Second
	maxShownBytes      = 200
)

//go:embed ui
var uiFiles embed.FS

// registerUI serves the static files to anyone, because they hold no data.
func (m *monitor) registerUI(mux *http.ServeMux) {
	handle := func(pattern string, handler http.HandlerFunc) {
		mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'; form-action 'none'")
			writer.Header().Set("Cache-Control", "no-store")
			handler(writer, request)
		})
	}
	handle("GET /{$}", http.RedirectHandler("/ui/", http.StatusTemporaryRedirect).ServeHTTP)
	handle("GET /ui/", http.FileServerFS(uiFiles).ServeHTTP)
	handle("GET /ui/state", m.serveState)
	handle("GET /ui/locks", m.serveLocks)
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

// uiState holds cumulative counts. The page derives rates and quantiles from consecutive states.
type uiState struct {
	UptimeSeconds float64       `json:"uptimeSeconds"`
	Version       string        `json:"version"`
	Problem       string        `json:"problem"`
	Term          uint64        `json:"term"`
	Revision      int64         `json:"revision"`
	KeyCount      int64         `json:"keyCount"`
	LiveBytes     int64         `json:"liveBytes"`
	LeaseCount    int           `json:"leaseCount"`
	WatcherCount  int64         `json:"watcherCount"`
	Members       []memberState `json:"members"`

	FirstBucketSeconds float64 `json:"firstBucketSeconds"`
	// Latencies holds the bucket counts of each method, and of "fsync".
	Latencies    map[string][bucketCount]uint64 `json:"latencies"`
	FailureCount uint64                         `json:"failureCount"`
	RenewalCount uint64                         `json:"renewalCount"`
	EventCount   uint64                         `json:"eventCount"`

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
	if err := m.Backend.CheckRootAccess(gateway.GetCallInfo(request)); err != nil {
		writeError(writer, err)
		return
	}
	replicaStatus, machine := m.Replica.GetStatus(), m.Replica.GetMachine()
	sizes, watchStatistics, lagging := machine.GetStore().GetSizes(), m.WatchHub.GetStatistics(), m.WatchHub.ListLaggingWatchers()
	state := uiState{
		UptimeSeconds: clock.ReadMonotonic().Seconds(), Version: version.GetRelease(), Problem: m.Backend.DescribeProblem(),
		Term: replicaStatus.Term, Members: m.listMembers(&replicaStatus),
		Revision: machine.GetStore().GetRevision(), KeyCount: sizes.KeyCount, LiveBytes: sizes.LiveBytes,
		FirstBucketSeconds: firstBucketBound.Seconds(), Latencies: map[string][bucketCount]uint64{"fsync": m.getSyncLatency().counts},
		RenewalCount: m.Backend.GetRenewalCount(), EventCount: watchStatistics.EventCount,
		WatcherCount: watchStatistics.WatcherCount, LaggingCount: len(lagging), LaggingWatchers: []watcherRow{},
	}
	state.LeaseCount, _ = machine.GetLeaseCounts()
	for _, method := range m.methods {
		state.Latencies[method.name] = method.getLatency().counts
		for code := range codeCount {
			state.FailureCount += method.failureCounts[code].Load()
		}
	}
	for _, watcher := range lagging[:min(len(lagging), maxTableRowCount)] {
		state.LaggingWatchers = append(state.LaggingWatchers, watcherRow{
			Key: formatText(watcher.Key), End: formatText(watcher.End),
			ConnectionID: watcher.ConnectionID, RevisionCount: watcher.RevisionCount, IsStalled: watcher.IsStalled,
		})
	}
	gateway.WriteJSON(writer, http.StatusOK, state)
}

type uiLocks struct {
	LockCount int       `json:"lockCount"`
	Locks     []lockRow `json:"locks"`
	// IsPartial is true if the prefix has more than MaxKeyCount keys.
	IsPartial   bool `json:"isPartial"`
	MaxKeyCount int  `json:"maxKeyCount"`
}

type lockRow struct {
	Name         string `json:"name"`
	IsQueued     bool   `json:"isQueued"`
	FencingToken int64  `json:"fencingToken,string"`
	Lease        string `json:"lease"`
	Value        string `json:"value"`
	WaiterCount  int    `json:"waiterCount"`
}

// scanLocks reads at most maxScannedKeyCount keys. The Range RPC would also count all the
// others, and would either copy every value or omit the leases.
func (m *monitor) scanLocks(prefix string) (states []lock.State, isPartial bool, err error) {
	view, err := m.Replica.GetMachine().GetStore().OpenView(0)
	if err != nil {
		return nil, false, err
	}
	defer view.Close()
	var leasedKeys []*mvccpb.KeyValue
	var firstUnreadKey []byte
	scannedCount := 0
	view.Scan([]byte(max(prefix, "\x00")), []byte(clientv3.GetPrefixRangeEnd(prefix)), func(keyValue mvcc.KeyValue) bool {
		if scannedCount++; scannedCount > maxScannedKeyCount {
			firstUnreadKey = keyValue.Key
		} else if keyValue.Lease != 0 {
			leasedKeys = append(leasedKeys, &mvccpb.KeyValue{Key: keyValue.Key, Value: keyValue.Value, Lease: keyValue.Lease, CreateRevision: keyValue.CreateRevision})
		}
		return firstUnreadKey == nil
	})
	// The holder of the queue in which the scan ended may be among the unread keys.
	return slices.DeleteFunc(lock.GroupKeys(leasedKeys), func(state lock.State) bool {
		return state.IsQueued && strings.HasPrefix(string(firstUnreadKey), string(state.Name)+"/")
	}), firstUnreadKey != nil, nil
}

// serveLocks takes the read barrier first, so both the permission and the locks are current.
func (m *monitor) serveLocks(writer http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithTimeout(request.Context(), lockQueryTimeout)
	defer cancel()
	if err := m.Replica.WaitForReadBarrier(ctx); err != nil {
		http.Error(writer, "no quorum confirmed the read: "+err.Error(), http.StatusServiceUnavailable)
		return
	}
	if err := m.Backend.CheckRootAccess(gateway.GetCallInfo(request)); err != nil {
		writeError(writer, err)
		return
	}
	states, isPartial, err := m.scanLocks(request.URL.Query().Get("prefix"))
	if err != nil {
		writeError(writer, err)
		return
	}
	slices.SortStableFunc(states, func(left, right lock.State) int { return len(right.Waiters) - len(left.Waiters) })
	result := uiLocks{LockCount: len(states), Locks: []lockRow{}, IsPartial: isPartial, MaxKeyCount: maxScannedKeyCount}
	for _, state := range states[:min(len(states), maxTableRowCount)] {
		result.Locks = append(result.Locks, lockRow{
			Name: formatText(state.Name), IsQueued: state.IsQueued, FencingToken: state.Holder.CreateRevision,
			Lease: strconv.FormatInt(state.Holder.Lease, 16), Value: formatText(state.Holder.Value), WaiterCount: len(state.Waiters),
		})
	}
	gateway.WriteJSON(writer, http.StatusOK, result)
}
