package overload

import (
	"context"
	"os"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"quorate/internal/bench/driver"
	"quorate/internal/bench/overload"
	"quorate/internal/bench/report"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// normalRate is the requests per second before and after a burst, which every bottleneck can serve.
const normalRate = 100

const maxCPUBurstRate = 9000

// getCPUBurstRate exceeds the capacity of a server with a CPU limit, or on a small machine is as much as etcd's client can send.
func getCPUBurstRate() float64 { return min(maxCPUBurstRate, 1000*float64(runtime.GOMAXPROCS(0))) }

func skipWithoutRoot(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("a CPU limit needs root")
	}
}

func TestBurstAtRackProxyLosesNoLease(t *testing.T) {
	skipWithoutRoot(t)
	t.Parallel()
	h := startHarness(t, 8)
	rackProxy := h.startBothTiers()
	h.requireCPUOverloadIsSurvived(func() func() { return rackProxy.LimitCPU(0.01 * h.quotaScale) })
}

func TestBurstAtReplicasBehindProxiesLosesNoLease(t *testing.T) {
	skipWithoutRoot(t)
	t.Parallel()
	h := startHarness(t, 4)
	h.startBothTiers()
	h.quotaScale = measureQuotaScale(t, minReplicaQuotaScale)
	h.requireCPUOverloadIsSurvived(h.limitReplicas)
}

// It does not run in parallel, because the other tests' clients would stall these for seconds.
func TestBurstOfDirectClientsLosesNoLease(t *testing.T) {
	skipWithoutRoot(t)
	h := startHarness(t, 8)
	h.requireCPUOverloadIsSurvived(h.limitReplicas)
}

func TestBurstOfRackProxyClientsLosesNoLease(t *testing.T) {
	skipWithoutRoot(t)
	t.Parallel()
	h := startHarness(t, 8)
	rackProxy := h.StartProxy()
	h.connectHostsTo(rackProxy.ClientAddress)
	// A closed loop reaches about a third of the burst's rate.
	h.requireCPUOverloadIsSurvived(func() func() { return rackProxy.LimitCPU(0.035 * h.quotaScale) })
}

func TestBurstOnNarrowLinkLosesNoLease(t *testing.T) {
	t.Parallel()
	const linkBytesPerSecond, burstRate = 30_000, 2000
	h := startHarness(t, 4)
	link := startNarrowLink(t, h.StartProxy())
	h.startHostProxies(link.address)
	h.requireLinkOverloadIsSurvived(link, linkBytesPerSecond, burstRate)
}

// The leases have a margin of about 1 s, which a scheduling delay of the clients would use up.
// So with root, the test runs in its own process and at a high priority.
func TestBurstOfDirectClientsOnNarrowLinkLosesNoLease(t *testing.T) {
	t.Parallel()
	isRoot := os.Geteuid() == 0
	if isRoot && cluster.RerunInNetworkNamespace(t) {
		return
	}
	// The link carries about 430 requests a second.
	const linkBytesPerSecond, burstRate = 100_000, 1300
	h := startHarness(t, 4)
	link := startNarrowLink(t, h.StartProxy())
	h.connectHostsTo(link.address)
	if isRoot {
		raiseClientPriority(t)
	}
	h.requireLinkOverloadIsSurvived(link, linkBytesPerSecond, burstRate)
}

func (h *harness) requireCPUOverloadIsSurvived(setLimit func() (removeLimit func())) {
	if burst := h.requireBurstIsSurvived(getCPUBurstRate(), setLimit); burst.FailureCount == 0 && getCPUBurstRate() == maxCPUBurstRate {
		h.t.Errorf("the burst %+v has no failed request, expected an overload", burst)
	}
}

func (h *harness) requireLinkOverloadIsSurvived(link *narrowLink, linkBytesPerSecond rate.Limit, burstRate float64) {
	burst := h.requireBurstIsSurvived(burstRate, func() func() {
		link.setRate(linkBytesPerSecond)
		return func() { link.setRate(rate.Inf) }
	})
	if burst.FailureCount == 0 {
		h.t.Errorf("the burst %+v has no failed request, expected an overload", burst)
	}
}

func (h *harness) limitReplicas() (removeLimits func()) {
	var removers []func()
	for _, replica := range h.Replicas {
		removers = append(removers, replica.LimitCPU(0.035*h.quotaScale))
	}
	return func() {
		for _, removeLimit := range removers {
			removeLimit()
		}
	}
}

// progressHook is called with the progress line of each second.
type progressHook func(line string)

func (h progressHook) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "req/s") {
		h(string(line))
	}
	return len(line), nil
}

// abnormalPattern matches the progress line of a second with a failed request or with no successful one.
var abnormalPattern = regexp.MustCompile(` 0 req/s|refusals|timeouts|errors|dropped`)

// requireBurstIsSurvived calls setLimit and offers burstRate for longer than the sessions' TTL. No session may end,
// and at normalRate all requests must succeed again, under the same limit.
func (h *harness) requireBurstIsSurvived(burstRate float64, setLimit func() (removeLimit func())) report.Phase {
	const limitStart, requiredNormalCount = 3 * time.Second, 2
	t := h.t
	workload := &overload.BurstConfig{
		WorkerConfig: overload.WorkerConfig{HostCount: len(h.hosts), WorkersPerHost: 20, TTL: 10 * time.Second, Timeout: 2 * time.Second, RetryCount: 1, PutFraction: 0.2},
		PeakRate:     2 * normalRate, PeakConcurrency: 1, BurstFactor: burstRate / (2 * normalRate), BurstDuration: 20 * time.Second,
	}
	ctx, stopLoad := context.WithCancel(t.Context())
	defer stopLoad()
	var progress []string
	var removeLimit func()
	normalCount, duration := 0, workload.GetBurstEnd()+cluster.Timeout
	options := driver.Options{
		Endpoints: h.GetEndpoints(), Hosts: h.hosts, TLSConfig: h.BuildTLSConfig("root"), Client: driver.StockClient,
		Duration: duration, DrainTimeout: cluster.Timeout, Seed: 1, ShardCount: 2, ProcessCount: 1,
		Progress: progressHook(func(line string) {
			progress = append(progress, line)
			elapsed := time.Duration(len(progress)) * time.Second
			if elapsed == limitStart {
				removeLimit = setLimit()
			}
			if ctx.Err() != nil || elapsed <= workload.GetBurstEnd() {
				return
			}
			if normalCount++; abnormalPattern.MatchString(line) {
				normalCount = 0
			}
			if normalCount == requiredNormalCount || elapsed == duration {
				stopLoad()
				removeLimit()
			}
		}),
	}
	result := testutil.RequireResult(driver.RunWorkload(ctx, "burst", options, workload))(t)
	t.Logf("\n%s%s", strings.Join(progress, ""), result.FormatSummary())
	if lostCount, violationCount := result.GetCount(report.LeasesLost), result.GetViolationCount(); lostCount+violationCount > 0 {
		t.Errorf("%d sessions ended and %d answers were wrong, expected none", lostCount, violationCount)
	}
	if normalCount < requiredNormalCount {
		t.Errorf("requests still fail %v after the burst", cluster.Timeout)
	}
	return result.SummarizeBurst().During
}
