package fault

import (
	"fmt"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"quorate/internal/bench/report"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// overloadProcesses limits each of targets to cores, and sends a burst that outlasts a lease from stock clients of addresses.
func (h *harness) overloadProcesses(cores float64, targets []*cluster.Endpoint, addresses ...string) {
	const peakRate = 200
	burstRate := min(8000, 500*runtime.GOMAXPROCS(0))
	h.logStep("limit %d processes to %v cores each, and offer %d requests/s to %v", len(targets), cores, burstRate, addresses)
	for _, target := range targets {
		defer target.LimitCPU(cores)()
	}
	resultPath := filepath.Join(h.t.TempDir(), "burst.json")
	arguments := strings.Fields(fmt.Sprint("burst --hosts 2 --put-fraction 0.5 --shards 1 --warmup 0s --burst-duration 12s --duration 19s --peak ", peakRate, " --burst-factor ", burstRate/peakRate))
	output, err := buildChildCommand(runBenchVariable, append(append(arguments, "--json", resultPath), h.buildLoadFlags(addresses...)...)...).CombinedOutput()
	if err != nil {
		h.t.Fatalf("burst: %v\n%s", err, output)
	}
	result := testutil.RequireResult(report.MergeFiles([]string{resultPath}))(h.t)
	h.logStep("burst: %v", result.Counters)
	if lostCount := result.GetCount(report.LeasesLost); lostCount > 0 {
		h.t.Errorf("the clients of the burst lost %d live leases\n%s", lostCount, output)
	}
}

func TestOverloadedRackProxies(t *testing.T) {
	runScenario(t, func(h *harness) { h.overloadProcesses(0.01, h.rackProxies, h.proxy.ClientAddress) })
}

func TestOverloadedReplicas(t *testing.T) {
	runScenario(t, func(h *harness) {
		var targets []*cluster.Endpoint
		for _, replica := range h.Replicas {
			targets = append(targets, &replica.Endpoint)
		}
		h.overloadProcesses(0.03, targets, append(h.GetEndpoints(), h.listProxyAddresses()...)...)
	})
}
