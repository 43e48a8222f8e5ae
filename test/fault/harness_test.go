package fault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
	"quorate/test/cluster"
	"quorate/test/fault/audit"
)

const (
	replicaCount    = 5
	rackProxyCount  = 2
	electionTimeout = time.Second
	// faultDuration outlasts an election and the expiry of the workload's short leases.
	faultDuration     = 4 * electionTimeout
	watchStallTimeout = 5 * time.Second
	readIndexMode     = "read-index"
	leaseMode         = "lease"
	// requiredWriteCount writes show that an endpoint serves.
	requiredWriteCount = 3
)

var readModes = []string{readIndexMode, leaseMode}

// harness is five replicas, two rack proxies and a host proxy, under the recorded workload and the fleet load.
type harness struct {
	*cluster.Cluster
	t        testing.TB
	readMode string
	isQuiet  bool
	random   *rand.Rand
	network  *network
	disks    map[*cluster.Replica]*disk
	// proxy is the host proxy, whose upstreams are rackProxies. Clients also use the first of those.
	proxy       *cluster.Endpoint
	rackProxies []*cluster.Endpoint
	fleet       *fleetLoad
	recorder    *audit.Recorder
	// client is a stock client of all replicas, whose requests are not recorded.
	client *clientv3.Client
	// userName is that of the workloads, or "" without auth.
	userName string
	// checkScenario, if set, makes a scenario's own checks of the history.
	checkScenario func(*audit.History)
}

// runScenario runs injectFaults in both read modes, and then checks the history.
func runScenario(t *testing.T, injectFaults func(*harness)) {
	runScenarioWithOptions(t, scenarioOptions{}, injectFaults)
}

// scenarioOptions configures a harness. useAuth implies useTLS.
type scenarioOptions struct {
	flags           []string
	useTLS, useAuth bool
	// useWriteCache makes cutPower also drop the writes that reached a disk after its last flush.
	useWriteCache bool
	// hasPrimitives is audit.Config.HasPrimitives.
	hasPrimitives bool
	// pathDelay, if not 0, replaces -delay.
	pathDelay time.Duration
}

func runScenarioWithOptions(t *testing.T, options scenarioOptions, injectFaults func(*harness)) {
	t.Parallel()
	for _, readMode := range readModes {
		t.Run(readMode, func(t *testing.T) {
			t.Parallel()
			clusterSlots <- struct{}{}
			t.Cleanup(func() { <-clusterSlots })
			h := startHarness(t, readMode, options)
			injectFaults(h)
			h.checkHistory()
		})
	}
}

func startHarness(t testing.TB, readMode string, options scenarioOptions) *harness {
	options.useAuth = options.useAuth || *useAuth
	h := &harness{t: t, readMode: readMode, random: rand.New(rand.NewPCG(*randomSeed, 0)), network: createNetwork(t), disks: map[*cluster.Replica]*disk{}}
	h.Cluster = cluster.New(t, cluster.Options{
		ReplicaCount: replicaCount, GetHost: h.network.getHost, GetCommandPrefix: h.buildCommandPrefix,
		Flags:       slices.Concat([]string{"--read-mode", readMode, "--election-timeout", electionTimeout.String(), "--watch-stall-timeout", watchStallTimeout.String()}, strings.Fields(*serveFlags), options.flags),
		UseTLS:      options.useTLS || options.useAuth || *useTLS,
		Environment: []string{fmt.Sprintf("GOMAXPROCS=%d", *processorCount)},
	})
	for _, replica := range h.Replicas {
		h.disks[replica] = createDisk(t, replica, options.useWriteCache)
		if delay := cmp.Or(options.pathDelay, *pathDelay); delay > 0 {
			t.Cleanup(h.network.delayOutput(replica.Host, delay))
		}
	}
	if *founderPath != "" {
		h.foundWithEarlierRelease()
	}
	h.StartAll()
	h.client = h.NewClient()
	proxyFlags := []string{"--watch-stall-timeout", watchStallTimeout.String()}
	for index := range rackProxyCount {
		h.ProxyHost, h.ProxyCommandPrefix = h.network.getHost(replicaCount+index), h.network.buildCommandPrefix(replicaCount+index)
		h.rackProxies = append(h.rackProxies, h.StartProxy(append(proxyFlags, fmt.Sprint("--cores=", *rackCoreCount))...))
	}
	h.ProxyHost, h.ProxyCommandPrefix = "", nil
	h.proxy = h.StartProxyTo([]string{h.rackProxies[0].ClientAddress, h.rackProxies[1].ClientAddress}, proxyFlags...)
	t.Cleanup(h.saveLogs)
	config := audit.Config{Replicas: h.GetEndpoints(), Proxies: h.listProxyAddresses(), TLS: h.BuildTLSConfig("root"), RequestInterval: *requestInterval}
	config.Coordination = audit.CoordinationFull
	config.HasPrimitives = options.hasPrimitives
	if *founderPath != "" {
		config.Coordination = audit.CoordinationAbsent
	}
	if options.useAuth {
		config.Auth = h.enableAuth()
		config.TLS = h.BuildTLSConfig(config.Auth.GuestUser)
		h.userName = config.Auth.User
	}
	h.fleet = startFleet(t, h.buildLoadFlags(append(h.GetEndpoints(), h.listProxyAddresses()...)...))
	var err error
	h.recorder, err = audit.StartRecorder(config)
	testutil.RequireNoError(t, err)
	t.Cleanup(h.recorder.Close)
	h.waitForWrites(h.Replicas...)
	return h
}

// buildLoadFlags returns the flags that connect quorate-bench to addresses.
func (h *harness) buildLoadFlags(addresses ...string) []string {
	flags := h.BuildClientFlags(addresses...)
	if h.userName != "" {
		flags = append(flags, "--user", h.userName, "--password", userPassword)
	}
	return flags
}

// newWorkerClient returns a stock client of endpoint with the workloads' user. Its requests are not recorded.
func (h *harness) newWorkerClient(endpoint *cluster.Endpoint) *clientv3.Client {
	config := h.BuildClientConfig(endpoint.ClientAddress)
	config.Username, config.Password = h.userName, userPassword
	client := testutil.RequireResult(clientv3.New(config))(h.t)
	h.t.Cleanup(func() { client.Close() })
	return client
}

func (h *harness) foundWithEarlierRelease() {
	for index, replica := range h.Replicas {
		replica.CommandPrefix = append(h.network.buildCommandPrefix(index), "sh", "-c", `shift; exec "$0" "$@"`, *founderPath)
	}
	h.StartAll()
	for index, replica := range h.Replicas {
		replica.Kill()
		replica.CommandPrefix = h.buildCommandPrefix(index)
	}
}

// buildCommandPrefix draws the binary at each start if -other-build is set, so that both builds read each other's disks and messages.
func (h *harness) buildCommandPrefix(index int) []string {
	prefix := h.network.buildCommandPrefix(index)
	if *otherBuildPath == "" {
		return prefix
	}
	// $0 is the other build, and $1 the test binary.
	const script = `if [ "$(shuf -i 0-1 -n 1)" = 0 ]; then shift; set -- "$0" "$@"; fi; echo "running $1"; exec "$@"`
	return append(prefix, "sh", "-c", script, *otherBuildPath)
}

// saveLogs stores the processes' complete logs, which `go test -artifacts` keeps.
func (h *harness) saveLogs() {
	processes := []*cluster.Process{h.proxy.Process, h.rackProxies[0].Process, h.rackProxies[1].Process}
	for _, replica := range h.Replicas {
		processes = append(processes, replica.Process)
	}
	for _, process := range processes {
		testutil.RequireNoError(h.t, os.WriteFile(filepath.Join(h.t.ArtifactDir(), process.Name+".log"), []byte(process.ReadLog()), 0o600))
	}
}

// logStep records a step with the history's time, by which violations can be placed.
func (h *harness) logStep(format string, arguments ...any) {
	h.t.Helper()
	if h.isQuiet {
		return
	}
	h.t.Logf("%8.3fs (%s) %s", h.recorder.ReadClock().Seconds(), time.Now().Format("15:04:05.000"), fmt.Sprintf(format, arguments...))
}

// listProxyAddresses returns the proxies that clients use: one of each tier.
func (h *harness) listProxyAddresses() []string {
	return []string{h.rackProxies[0].ClientAddress, h.proxy.ClientAddress}
}

// waitForWrites waits until each of replicas, and a proxy of each tier, has acknowledged several more writes.
func (h *harness) waitForWrites(replicas ...*cluster.Replica) {
	h.t.Helper()
	addresses := h.listProxyAddresses()
	for _, replica := range replicas {
		addresses = append(addresses, replica.ClientAddress)
	}
	h.waitForWritesAt(addresses...)
}

func (h *harness) waitForWritesAt(addresses ...string) {
	h.t.Helper()
	initialCounts := h.recorder.GetCounts()
	for _, address := range addresses {
		counter := audit.FormatWriteCounter(address)
		cluster.WaitUntil(h.t, address+" acknowledges writes", func() error {
			if count := h.recorder.GetCounts()[counter] - initialCounts[counter]; count < requiredWriteCount {
				return fmt.Errorf("write count is %d", count)
			}
			return nil
		})
	}
}

// restoreCluster restores the network, starts the stopped replicas and waits until all serve writes.
func (h *harness) restoreCluster() {
	h.t.Helper()
	h.logStep("restore the cluster")
	h.network.restoreLinks()
	h.StartAll()
	h.waitForWrites(h.Replicas...)
}

// beginIsolation declares that replicas cannot reach a majority until endIsolation is called, which must precede the repair.
func (h *harness) beginIsolation(replicas ...*cluster.Replica) (endIsolation func()) {
	isolation := audit.Isolation{Start: h.recorder.ReadClock()}
	if h.readMode == leaseMode {
		isolation.ReadGrace = electionTimeout
	}
	return func() {
		isolation.End = h.recorder.ReadClock()
		for _, replica := range replicas {
			isolation.Endpoint = replica.ClientAddress
			h.recorder.RecordIsolation(isolation)
		}
	}
}

// requireRefusal lets duration pass, in which no replica may serve a request.
func (h *harness) requireRefusal(duration time.Duration) {
	endIsolation := h.beginIsolation(h.Replicas...)
	time.Sleep(duration)
	endIsolation()
}

// shuffleReplicas returns the replicas in random order, with the leader at leaderIndex.
func (h *harness) shuffleReplicas(leaderIndex int) []*cluster.Replica {
	leader := h.WaitForLeader()
	followers := h.ListReplicasExcept(leader)
	h.random.Shuffle(len(followers), func(i, j int) { followers[i], followers[j] = followers[j], followers[i] })
	return slices.Insert(followers, leaderIndex, leader)
}

// waitForReason waits until some replica's status says why it does not serve.
func (h *harness) waitForReason(text string) {
	h.t.Helper()
	cluster.WaitUntil(h.t, fmt.Sprintf("a status contains %q", text), func() error {
		var reasons []string
		for _, replica := range h.Replicas {
			if status, err := replica.ProbeStatus(); err == nil {
				if reasons = append(reasons, status.Errors...); strings.Contains(strings.Join(reasons, "\n"), text) {
					return nil
				}
			}
		}
		return errors.New(strings.Join(reasons, "\n"))
	})
}

// checkHistory ends the workloads and runs every checker.
func (h *harness) checkHistory() {
	h.restoreCluster()
	cluster.WaitUntil(h.t, "every checker has input", h.recorder.CheckCoverage)
	h.fleet.stopAndCheck()
	history, err := h.recorder.Finish()
	h.logStep("recorded %v", h.recorder.GetCounts())
	h.logStep("recorded on contended locks %v", h.recorder.CountLockOutcomes())
	if history != nil {
		for _, violation := range audit.CheckHistory(history) {
			h.t.Errorf("%s: %s", violation.Checker, violation.Description)
		}
	}
	testutil.RequireNoError(h.t, err)
	for _, replica := range h.Replicas {
		if strings.Contains(replica.ReadLog(), "state hashes differ") {
			h.t.Errorf("%s reported a divergence", replica.Name)
		}
	}
	if h.checkScenario != nil {
		h.checkScenario(history)
	}
}

func putValue(client *clientv3.Client, key, value string, options ...clientv3.OpOption) error {
	ctx, cancel := context.WithTimeout(context.Background(), faultDuration)
	defer cancel()
	_, err := client.Put(ctx, key, value, options...)
	return err
}
