package fault

import "testing"

// The host proxy uses one rack proxy at a time, so failing each in turn makes it move with writes in flight.
func TestRackProxyFailuresWithAuth(t *testing.T) {
	runScenarioWithOptions(t, scenarioOptions{useAuth: true}, func(h *harness) {
		for _, rack := range h.rackProxies {
			h.logStep("pause %s", rack.Name)
			rack.Pause()
			h.waitForWritesAt(h.proxy.ClientAddress)
			rack.Resume()
			h.waitForWrites()
		}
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
