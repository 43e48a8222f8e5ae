package locks

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"regexp"
	"strconv"

	"quorate/internal/bench/driver"
	"quorate/internal/bench/report"
	"quorate/internal/launcher"
)

// errMetricAbsent is the outcome with etcd, which has none of the metrics.
var errMetricAbsent = errors.New("the server lacks it")

// server is the HTTP side of a replica or a proxy.
type server struct {
	address   string
	tlsConfig *tls.Config
}

func (w *workload) newServers(addresses []string) (servers []server) {
	for _, address := range addresses {
		servers = append(servers, server{address, w.run.Options.TLSConfig})
	}
	return servers
}

func (w *workload) listReplicas() []server {
	if addresses := w.run.Options.ControlEndpoints; len(addresses) > 0 {
		return w.newServers(addresses)
	}
	return w.newServers(w.run.Options.Endpoints)
}

// listClientServers returns the tier that the clients connect to.
func (w *workload) listClientServers() (servers []server) {
	if !w.run.Options.HasHostProxies() {
		return w.newServers(w.run.Options.Endpoints)
	}
	for _, host := range w.run.Options.Hosts {
		servers = append(servers, server{host.Endpoint, host.TLSConfig})
	}
	return servers
}

// sumMetric adds up the metric name of servers.
func sumMetric(ctx context.Context, servers []server, name string) (sum int64, err error) {
	ctx, cancel := context.WithTimeout(ctx, driver.SetupTimeout)
	defer cancel()
	for _, s := range servers {
		metrics, err := driver.ScrapeMetrics(ctx, s.address, s.tlsConfig)
		value, exists := metrics[name]
		if !exists {
			return 0, fmt.Errorf("read the metric %s of %s: %w", name, s.address, cmp.Or(err, errMetricAbsent))
		}
		sum += int64(value)
	}
	return sum, nil
}

// observeServers is a driver.Observer that counts the log entries, the watch events and the leases.
func (w *workload) observeServers(ctx context.Context, _ *report.Result) error {
	scrapeCtx := context.WithoutCancel(ctx)
	replica := w.listReplicas()[:1]
	readCounts := func() (entryCount, eventCount int64, err error) {
		entryCount, entryErr := sumMetric(scrapeCtx, replica, "quorate_raft_commit_index")
		eventCount, eventErr := sumMetric(scrapeCtx, w.listClientServers(), "quorate_watch_events_total")
		return entryCount, eventCount, errors.Join(entryErr, eventErr)
	}
	firstEntryCount, firstEventCount, firstErr := readCounts()
	<-ctx.Done()
	lastEntryCount, lastEventCount, lastErr := readCounts()
	leaseCount, leaseErr := sumMetric(scrapeCtx, replica, "quorate_leases")
	if err := errors.Join(firstErr, lastErr, leaseErr); err != nil {
		return err
	}
	w.costs.EntryCount = lastEntryCount - firstEntryCount
	w.costs.EventCount = lastEventCount - firstEventCount
	w.costs.LeaseCount = leaseCount
	return nil
}

// countUnwatchedWaiters returns how many waiters still lack a watch, or 0 if the servers do not tell.
// A call of the Lock service needs none.
func (w *workload) countUnwatchedWaiters(ctx context.Context) int {
	if w.Client == ServiceClient {
		return 0
	}
	watchCount, err := sumMetric(ctx, w.listClientServers(), "quorate_watchers")
	if err != nil {
		w.run.Logf("the join does not wait for the watches: %v", err)
		return 0
	}
	return max(w.LockCount*w.WaiterCount-int(watchCount), 0)
}

// readReplicaMemory returns the live bytes of each replica, or nil if one does not serve its profiles.
func (w *workload) readReplicaMemory(ctx context.Context) (liveBytes []int64) {
	for _, replica := range w.listReplicas() {
		bytes, err := replica.readLiveBytes(ctx)
		if err != nil {
			w.run.Logf("memory is not measured, which needs --pprof on each replica: %v", err)
			return nil
		}
		liveBytes = append(liveBytes, bytes)
	}
	return liveBytes
}

var liveBytesPattern = regexp.MustCompile(`(?m)^# (?:HeapAlloc|Stack) = (\d+)`)

// readLiveBytes returns the heap and the stacks after two collections. The second one empties each sync.Pool.
func (s server) readLiveBytes(ctx context.Context) (sum int64, err error) {
	ctx, cancel := context.WithTimeout(ctx, driver.SetupTimeout)
	defer cancel()
	var page []byte
	for range 2 {
		if page, err = launcher.FetchPage(ctx, s.address, "/debug/pprof/heap?gc=1&debug=1", s.tlsConfig); err != nil {
			return 0, err
		}
	}
	for _, match := range liveBytesPattern.FindAllSubmatch(page, -1) {
		bytes, err := strconv.ParseInt(string(match[1]), 10, 64)
		if err != nil {
			return 0, err
		}
		sum += bytes
	}
	return sum, nil
}
