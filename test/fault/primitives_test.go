package fault

import (
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
	"quorate/test/cluster"
	"quorate/test/fault/audit"
)

const installationLogText = "installing a snapshot"

// TestPrimitivesUnderFaults adds the clients of shares, groups, work queues, barriers, counters, suspension and the
// release at exit. After one fault of each kind, it draws those of TestRandomFaultsWithProxyFaults until -duration.
func TestPrimitivesUnderFaults(t *testing.T) {
	if *founderPath != "" {
		t.Skip("the primitives need a finalized upgrade")
	}
	options := scenarioOptions{hasPrimitives: true, flags: []string{"--snapshot-log-size", "4MiB"}}
	runScenarioWithOptions(t, options, func(h *harness) {
		stopBindings := h.startLeaseBindings()
		h.killAndRestart(0, h.WaitForLeader())
		h.leadWithInstalledSnapshot()
		h.suspendHolder()
		h.restartProxies()
		h.pauseRackProxies(3 * electionTimeout)
		h.injectRandomFaultPairs()
		stopBindings()
		h.checkScenario = func(history *audit.History) {
			h.logStep("recorded of the primitives %v", history.CountPrimitiveCases())
			for _, replica := range h.Replicas {
				snapshotCount := strings.Count(replica.ReadLog(), installationLogText)
				h.logStep("%s installed %d snapshots", replica.Name, snapshotCount)
			}
		}
	})
}

// leadWithInstalledSnapshot wipes a follower once the WAL has lost its first segment, and makes that the leader.
func (h *harness) leadWithInstalledSnapshot() {
	const valueCount = 64
	// The comparison fails, so the value is in the log but not in the state.
	isPresent := clientv3.Compare(clientv3.Version("absent"), ">", 0)
	put := clientv3.OpPut("absent", strings.Repeat("x", 1<<20))
	for range valueCount {
		cluster.WaitUntil(h.t, "a large transaction succeeds", func() error {
			_, err := h.client.Txn(testutil.NewContext(h.t)).If(isPresent).Then(put).Commit()
			return err
		})
	}
	follower := h.shuffleReplicas(1)[0]
	h.wipeDisks(0, follower)
	follower.WaitForLog(installationLogText)
	h.transferLeadership(0, follower)
}

// suspendHolder repeats an outage until a holder resumes. One can start during a handover, or end a short lease.
func (h *harness) suspendHolder() {
	const maxOutageCount = 12
	for outageCount := 0; h.recorder.GetCounts()[audit.ResumptionCounter] == 0; outageCount++ {
		if outageCount == maxOutageCount {
			h.t.Fatalf("no suspended holder has resumed after %d outages", outageCount)
		}
		h.killMajority(3*electionTimeout, h.shuffleReplicas(0)[:3]...)
	}
}
