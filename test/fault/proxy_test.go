package fault

import (
	"testing"
	"time"
)

// The host proxy uses one rack proxy at a time, so failing each in turn makes it move with writes in flight.
func TestRackProxyFailuresWithAuth(t *testing.T) {
	runScenarioWithOptions(t, scenarioOptions{useAuth: true}, func(h *harness) {
		h.pauseRackProxies(0)
		for _, rack := range h.rackProxies {
			leader := h.WaitForLeader()
			h.logStep("kill %s and the leader %s", rack.Name, leader.Name)
			rack.Kill()
			leader.Kill()
			h.waitForWritesAt(h.proxy.ClientAddress)
			rack.Start()
			rack.WaitUntilReady()
			h.restoreCluster()
		}
	})
}

// TestRandomFaultsWithProxyFaults precedes each fault of TestRandomFaults with one of the proxies.
func TestRandomFaultsWithProxyFaults(t *testing.T) {
	runScenario(t, (*harness).injectRandomFaultPairs)
}

func (h *harness) injectRandomFaultPairs() {
	pauseRackProxies := func() { h.pauseRackProxies(time.Duration(h.random.Int64N(int64(faultDuration)))) }
	proxyFaults := []func(){h.replaceProxies, h.restartProxies, pauseRackProxies}
	roundCount := 0
	for ; h.recorder.ReadClock() < *randomDuration && !h.t.Failed(); roundCount++ {
		proxyFaults[roundCount%len(proxyFaults)]()
		h.injectRandomFault()
	}
	h.logStep("injected %d pairs of faults with -seed %d", roundCount, *randomSeed)
}
