package fault

import (
	"errors"
	"strings"
	"testing"
	"time"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestStalledDisks(t *testing.T) {
	runScenario(t, func(h *harness) {
		h.stallDisks(faultDuration, h.shuffleReplicas(0)[:2]...)
		// The leader keeps its office and answers reads, for longer than the live leases' TTL.
		// No renewal can succeed meanwhile, so that time must not be charged.
		const ttl = 12 * time.Second
		followers, ctx := h.shuffleReplicas(4)[:3], newTimeoutContext(h.t)
		startTime := time.Now()
		lease, err := h.client.Grant(ctx, int64(ttl/time.Second))
		testutil.RequireNoError(h.t, err)
		h.stallMajority(ttl, followers...)
		remaining, err := h.client.TimeToLive(ctx, lease.ID)
		testutil.RequireNoError(h.t, err)
		if availableTime := time.Since(startTime) - ttl; remaining.TTL < 0 && availableTime < ttl-electionTimeout {
			h.t.Errorf("a lease with TTL %v expired after %v in which it could be renewed", ttl, availableTime)
		}
	})
}

func TestFullDisks(t *testing.T) {
	runScenario(t, func(h *harness) { h.fillDisks(electionTimeout, h.shuffleReplicas(0)[:2]...) })
}

func TestIOErrors(t *testing.T) {
	runScenario(t, func(h *harness) {
		h.failDisks(0, h.shuffleReplicas(0)[:2]...)
		h.failDisks(0, h.shuffleReplicas(2)[:2]...)
	})
}

func TestOldEmptyAndDamagedDisks(t *testing.T) {
	runScenario(t, func(h *harness) {
		h.rollBackDisks(0, h.shuffleReplicas(0)[:2]...)
		h.wipeDisks(0, h.shuffleReplicas(0)[:2]...)

		replicas, value := h.shuffleReplicas(0), strings.Repeat("v", 1<<20)
		initialCount := strings.Count(replicas[0].ReadLog(), "snapshot saved")
		cluster.WaitUntil(h.t, "a snapshot is saved", func() error {
			if strings.Count(replicas[0].ReadLog(), "snapshot saved") > initialCount {
				return nil
			}
			return errors.Join(errors.New("the log names none"), putValue(h.client, "/bulk", value))
		})
		h.damageSnapshots(0, replicas[0])
		h.damageLogs(0, replicas[1])
		for _, replica := range replicas[:2] {
			replica.WaitForLog("renaming damaged files")
		}
	})
}

// etcd 3.7.4 loses acknowledged writes in this schedule.
func TestLostDiskFormsNoQuorumWithLaggingReplicas(t *testing.T) {
	runScenario(t, func(h *harness) {
		for _, isDiskEmpty := range []bool{false, true} {
			replicas := h.shuffleReplicas(2)
			laggingReplicas, target, writers := replicas[:2], replicas[2], replicas[2:]
			oldDisk := h.copyDisks(target)[target]
			h.logStep("%s commit writes without %s", formatNames(writers), formatNames(laggingReplicas))
			killReplicas(laggingReplicas...)
			h.waitForWrites(writers...)
			killReplicas(writers...)
			if target.RestoreDisk(oldDisk); isDiskEmpty {
				target.WipeDisk()
			}
			for _, replica := range replicas[:3] {
				replica.Start()
			}
			h.requireRefusal(faultDuration)

			// One current disk is enough.
			writers[1].Start()
			h.waitForWrites(replicas[:4]...)
			h.restoreCluster()
		}
	})
}

func TestTrustDiskAfterPowerLossWithMemberDown(t *testing.T) {
	runScenario(t, func(h *harness) {
		survivors := h.shuffleReplicas(0)[1:]
		h.cutPower(h.Replicas...)
		for _, replica := range survivors {
			replica.Start()
		}
		h.requireRefusal(faultDuration)
		h.waitForReason("quorate recover trust-disk")
		for _, replica := range survivors[:3] {
			h.logStep("trust the disk of %s", replica.Name)
			replica.Stop()
			_, err := cluster.RunQuorate("recover", "trust-disk", "--data-dir", replica.DataDirectory, "--witness-dir", replica.WitnessDirectory)
			testutil.RequireNoError(h.t, err)
			replica.Start()
		}
		h.waitForWrites(survivors...)
	})
}
