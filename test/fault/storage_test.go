package fault

import (
	"errors"
	"strings"
	"testing"

	"quorate/test/cluster"
)

func TestStalledDisks(t *testing.T) {
	runScenario(t, func(h *harness) {
		h.stallDisks(faultDuration, h.shuffleReplicas(0)[:2]...)

		// With three stalled disks no majority can save a write. Reads need no disk.
		h.logStep("stall the disks of three followers")
		var resumeFunctions []func()
		for _, victim := range h.shuffleReplicas(4)[:3] {
			resumeFunctions = append(resumeFunctions, h.disks[victim].stallWrites())
		}
		if putValue(h.client, "/unsaved", "") == nil {
			h.t.Error("a write was acknowledged while three disks were stalled")
		}
		for _, resumeWrites := range resumeFunctions {
			resumeWrites()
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
			replica.WaitForLog("setting damaged files aside")
		}
	})
}

// etcd 3.7.4 loses acknowledged writes in this schedule.
func TestLostDiskFormsNoQuorumWithLaggards(t *testing.T) {
	runScenario(t, func(h *harness) {
		for _, isDiskEmpty := range []bool{false, true} {
			replicas := h.shuffleReplicas(2)
			laggards, victim, writers := replicas[:2], replicas[2], replicas[2:]
			oldDisk := h.copyDisks(victim)[victim]
			h.logStep("%s commit writes without %s", formatNames(writers), formatNames(laggards))
			killReplicas(laggards...)
			h.waitForWrites(writers...)
			killReplicas(writers...)
			if victim.RestoreDisk(oldDisk); isDiskEmpty {
				victim.WipeDisk()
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
			requireNoError(h.t, err)
			replica.Start()
		}
		h.waitForWrites(survivors...)
	})
}
