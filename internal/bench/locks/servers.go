package locks

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"time"

	"quorate/internal/bench/driver"
	"quorate/internal/bench/report"
	"quorate/internal/launcher"
	"quorate/internal/platform/clock"
)

// watchSettleInterval is how long the number of watches must be constant before the memory is read.
const watchSettleInterval = 250 * time.Millisecond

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
		if err != nil {
			return 0, fmt.Errorf("read the metric %s: %w", name, err)
		}
		sum += int64(metrics[name])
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

// waitForWatches waits until the waiters, which create their watches after their keys, have stopped doing so.
func (w *workload) waitForWatches(ctx context.Context, deadline time.Duration) {
	previousCount := int64(-1)
	for clock.ReadMonotonic() < deadline {
		count, err := sumMetric(ctx, w.listClientServers(), "quorate_watchers")
		if err != nil || count == previousCount {
			return
		}
		previousCount = count
		clock.SleepUnlessDone(ctx, watchSettleInterval)
	}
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
