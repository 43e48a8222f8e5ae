package bench

import (
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"quorate/internal/bench/broadcast"
	"quorate/internal/bench/driver"
	"quorate/internal/bench/echo"
	"quorate/internal/bench/fleet"
	"quorate/internal/bench/report"
	"quorate/internal/bench/single"
	"quorate/test/cluster"
)

const maxDoubledDuration = 10 * time.Second

func newOptions(endpoints ...string) driver.Options {
	return driver.Options{
		Endpoints: endpoints, Client: driver.LeanClient, Duration: time.Second, DrainTimeout: cluster.Timeout,
		Seed: 1, ShardCount: 2, ProcessCount: 1,
	}
}

// newSmallFleet returns 6 hosts that send about 1,400 requests a second.
func newSmallFleet() *fleet.Config {
	config := fleet.NewConfig()
	config.Scale, config.Rate, config.DataScale = 0.002, 2, 0.0001
	return &config
}

func newSmallBroadcast() *broadcast.Config {
	return &broadcast.Config{HostCount: 2, StreamsPerHost: 3, ChangesPerSecond: 200, ValueBytes: 16}
}

func newSmallSingle(operation string) *single.Config {
	return &single.Config{Operation: operation, ConnectionCount: 3, ClientCount: 8, ValueBytes: 200, KeyCount: 20, RangeKeyCount: 5, EventCount: 50}
}

func runWorkload(t *testing.T, options driver.Options, workload driver.Workload) *report.Result {
	t.Helper()
	result, err := driver.RunWorkload(t.Context(), "test", options, workload)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

// runCleanWorkload doubles the duration while it is too short for one of counters. No run may have a failure.
func runCleanWorkload(t *testing.T, options driver.Options, workload driver.Workload, counters ...report.Counter) {
	t.Helper()
	for ; ; options.Duration *= 2 {
		result := runWorkload(t, options, workload)
		isZero := func(counter report.Counter) bool { return result.GetCount(counter) == 0 }
		if hasFailure(result) || options.Duration > maxDoubledDuration || !slices.ContainsFunc(append(counters, report.Requests), isZero) {
			requireCleanResult(t, result, counters...)
			return
		}
	}
}

func hasFailure(result *report.Result) bool {
	return result.GetViolationCount()+result.GetCount(report.Errors)+result.GetCount(report.Timeouts)+result.GetCount(report.LeasesLost) > 0
}

// requireCleanResult requires that nothing failed, and that each of counters is positive.
func requireCleanResult(t *testing.T, result *report.Result, counters ...report.Counter) {
	t.Helper()
	if hasFailure(result) {
		t.Fatalf("expected no violation, error or lost lease:\n%s", result.FormatSummary())
	}
	for _, counter := range append(counters, report.Requests) {
		if result.GetCount(counter) == 0 {
			t.Fatalf("%s is 0:\n%s", counter, result.FormatSummary())
		}
	}
}

func TestSingleOperationsPassWithEveryClient(t *testing.T) {
	t.Parallel()
	options := newOptions(cluster.Start(t, cluster.Options{}).GetEndpoints()...)
	options.Duration = 500 * time.Millisecond
	for _, operation := range single.Operations {
		for _, options.Client = range []driver.ClientKind{driver.LeanClient, driver.BatchClient, driver.StockClient, driver.JSONClient} {
			if operation.Name != "echo" && (options.Client != driver.JSONClient || operation.SupportsJSON) {
				t.Run(operation.Name+"/"+string(options.Client), func(t *testing.T) {
					runCleanWorkload(t, options, newSmallSingle(operation.Name))
				})
			}
		}
	}
}

func TestEchoServersReturnEveryRequest(t *testing.T) {
	t.Parallel()
	servers := map[string]func(*net.TCPListener) error{
		"epoll":      func(listener *net.TCPListener) error { return echo.ServeEpoll(listener, 2) },
		"goroutines": func(listener *net.TCPListener) error { return echo.ServeGoroutines(listener) },
	}
	for name, serve := range servers {
		t.Run(name, func(t *testing.T) {
			listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
			if err != nil {
				t.Fatal(err)
			}
			defer listener.Close()
			go func() { _ = serve(listener) }()
			options, workload := newOptions(listener.Addr().String()), newSmallSingle("echo")
			options.Client, workload.RatePerSecond = driver.EchoClient, 1000
			runCleanWorkload(t, options, workload)
		})
	}
}

func TestBroadcastPassesDirectlyAndThroughProxy(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	workload := newSmallBroadcast()
	// Values of this size make the checker trim its log.
	workload.ValueBytes, workload.ChangesPerSecond = 4096, 400
	runCleanWorkload(t, newOptions(c.GetEndpoints()...), workload, report.Deliveries)
	runCleanWorkload(t, newOptions(c.StartProxy().ClientAddress), newSmallBroadcast(), report.Deliveries)
}

func TestFleetScenariosPass(t *testing.T) {
	t.Parallel()
	for _, name := range fleet.GetScenarioNames() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: []string{"--watch-stall-timeout", "1s"}})
			options, config := newOptions(c.GetEndpoints()...), newSmallFleet()
			options.Duration, config.Scenario, config.ScenarioDelay = 3*time.Second, name, 0
			switch name {
			case "stalled-streams":
				// At this rate the lock events fill a stream's window in about 4 s.
				options.Duration, config.StallDuration, config.Rate = 12*time.Second, 10*time.Second, 6
			case "mass-expiry":
				options.Duration, config.TTL = 6*time.Second, 3*time.Second
			}
			result := runWorkload(t, options, config)
			requireCleanResult(t, result, report.Deliveries)
			if count := result.GetLatency(report.Scenario).Count; count != 1 {
				t.Fatalf("scenario was timed %d times, expected 1", count)
			}
		})
	}
}

func TestFleetProcessesShareOneRunOverTLS(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{UseTLS: true})
	results := make([]*report.Result, 2)
	errs := make([]error, len(results))
	var processes sync.WaitGroup
	for index := range results {
		options, config := newOptions(c.GetEndpoints()...), newSmallFleet()
		options.TLSConfig, options.ProcessIndex, options.ProcessCount, options.StartBarrier = c.BuildTLSConfig("root"), index, len(results), "test"
		config.ConnectionPerWorker = true
		processes.Go(func() { results[index], errs[index] = driver.RunWorkload(t.Context(), "fleet", options, config) })
	}
	processes.Wait()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
	merged, err := report.MergeResults(results)
	if err != nil {
		t.Fatal(err)
	}
	requireCleanResult(t, merged, report.Deliveries, report.Acquisitions, report.Releases)
}

func TestFleetAuthenticatesWithPassword(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	client, ctx := c.NewClient(c.GetEndpoints()...), t.Context()
	_, userErr := client.UserAdd(ctx, "root", "secret")
	_, roleErr := client.RoleAdd(ctx, "root")
	_, grantErr := client.UserGrantRole(ctx, "root", "root")
	_, enableErr := client.AuthEnable(ctx)
	if err := errors.Join(userErr, roleErr, grantErr, enableErr); err != nil {
		t.Fatal(err)
	}
	options := newOptions(c.GetEndpoints()...)
	options.User, options.Password = "root", "secret"
	runCleanWorkload(t, options, newSmallFleet(), report.Deliveries)
}

// progressHook is called with the progress line of each second.
type progressHook func(line string)

func (h progressHook) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "req/s") {
		h(string(line))
	}
	return len(line), nil
}

func TestFleetSurvivesLossOfLeader(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*cluster.Replica){"killed": (*cluster.Replica).Kill, "frozen": (*cluster.Replica).Pause} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := cluster.Start(t, cluster.Options{})
			leader := c.WaitForLeader()
			options, config := newOptions(c.GetEndpoints()...), newSmallFleet()
			options.Duration, options.FailoverTimeout = 7*time.Second, time.Second
			injectOnce := sync.OnceFunc(func() { injectFault(leader) })
			options.Progress = progressHook(func(string) { injectOnce() })
			result := runWorkload(t, options, config)
			// The fault follows the first interval. A generator that fell behind ends with empty intervals.
			hasRecovered := slices.ContainsFunc(result.Timeline[3:], func(interval report.Interval) bool {
				return interval.Counters[report.Acquisitions.String()] > 0
			})
			if result.GetViolationCount()+result.GetCount(report.LeasesLost) > 0 || result.GetLatency(report.WatchResume).Count == 0 ||
				result.WriteGapMilliseconds == 0 || !hasRecovered {
				t.Fatalf("expected resumed watches, a write gap, recovery, no violation and no lost lease:\n%s", result.FormatSummary())
			}
		})
	}
}
