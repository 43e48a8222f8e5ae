package locks

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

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

func (p *population) newServers(addresses []string) (servers []server) {
	for _, address := range addresses {
		servers = append(servers, server{address, p.run.Options.TLSConfig})
	}
	return servers
}

func (p *population) listReplicas() []server {
	if addresses := p.run.Options.ControlEndpoints; len(addresses) > 0 {
		return p.newServers(addresses)
	}
	return p.newServers(p.run.Options.Endpoints)
}

// listClientServers returns the tier that the clients connect to.
func (p *population) listClientServers() (servers []server) {
	if !p.run.Options.HasHostProxies() {
		return p.newServers(p.run.Options.Endpoints)
	}
	for _, host := range p.run.Options.Hosts {
		servers = append(servers, server{host.Endpoint, host.TLSConfig})
	}
	return servers
}

// sumMetric adds up the metric name of servers, over all labels.
func sumMetric(ctx context.Context, servers []server, name string) (sum int64, err error) {
	ctx, cancel := context.WithTimeout(ctx, driver.SetupTimeout)
	defer cancel()
	for _, s := range servers {
		metrics, err := driver.ScrapeMetrics(ctx, s.address, s.tlsConfig)
		exists := false
		for series, value := range metrics {
			if seriesName, _, _ := strings.Cut(series, "{"); seriesName == name {
				exists = true
				sum += int64(value)
			}
		}
		if !exists {
			return 0, fmt.Errorf("read the metric %s of %s: %w", name, s.address, cmp.Or(err, errMetricAbsent))
		}
	}
	return sum, nil
}

// observeServers is a driver.Observer that counts the log entries, the watch events, the requests and the leases.
func (p *population) observeServers(ctx context.Context, _ *report.Result) error {
	scrapeCtx := context.WithoutCancel(ctx)
	replicas := p.listReplicas()
	readCounts := func() (counts report.LockCosts, err error) {
		var errs [4]error
		counts.EntryCount, errs[0] = sumMetric(scrapeCtx, replicas[:1], "quorate_raft_commit_index")
		counts.RequestCount, errs[1] = sumMetric(scrapeCtx, replicas, "quorate_request_duration_seconds_count")
		counts.EventCount, errs[2] = sumMetric(scrapeCtx, p.listClientServers(), "quorate_watch_events_total")
		var renewalCount int64
		renewalCount, errs[3] = sumMetric(scrapeCtx, replicas, "quorate_lease_renewals_total")
		counts.RequestCount += renewalCount
		return counts, errors.Join(errs[:]...)
	}
	first, firstErr := readCounts()
	<-ctx.Done()
	last, lastErr := readCounts()
	leaseCount, leaseErr := sumMetric(scrapeCtx, replicas[:1], "quorate_leases")
	if err := errors.Join(firstErr, lastErr, leaseErr); err != nil {
		return err
	}
	p.costs.EntryCount = last.EntryCount - first.EntryCount
	p.costs.RequestCount = last.RequestCount - first.RequestCount
	p.costs.EventCount = last.EventCount - first.EventCount
	p.costs.LeaseCount = leaseCount
	return nil
}

// countMissingWatches returns how many of expectedCount watches do not exist yet, or 0 if the servers do not tell.
// A call of the Lock service needs none.
func (p *population) countMissingWatches(ctx context.Context, expectedCount int) int {
	if p.config.Client == ServiceClient {
		return 0
	}
	watchCount, err := sumMetric(ctx, p.listClientServers(), "quorate_watchers")
	if err != nil {
		p.run.Logf("the join does not wait for the watches: %v", err)
		return 0
	}
	return max(expectedCount-int(watchCount), 0)
}

// readReplicaMemory returns the live bytes of each replica, or nil if one does not serve its profiles.
func (p *population) readReplicaMemory(ctx context.Context) (liveBytes []int64) {
	for _, replica := range p.listReplicas() {
		bytes, err := replica.readLiveBytes(ctx)
		if err != nil {
			p.run.Logf("memory is not measured, which needs --pprof on each replica: %v", err)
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
