package fault

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"time"

	"quorate/internal/replica"
	"quorate/test/cluster"
	"quorate/test/fault/audit"
)

// The faults in this file leave the replicas other than their victims as a working majority, unless they say otherwise.
// Each checks that this majority serves writes, and ends with a healthy cluster.

// holdFault waits for duration, and until the replicas other than victims serve writes.
func (h *harness) holdFault(duration time.Duration, victims ...*cluster.Replica) {
	h.t.Helper()
	time.Sleep(duration)
	h.waitForWrites(h.ListReplicasExcept(victims...)...)
}

func killReplicas(victims ...*cluster.Replica) {
	for _, victim := range victims {
		victim.SendSignal(syscall.SIGKILL)
	}
	for _, victim := range victims {
		victim.WaitForExit()
	}
}

func (h *harness) killAndRestart(duration time.Duration, victims ...*cluster.Replica) {
	h.logStep("kill %s", formatNames(victims))
	killReplicas(victims...)
	h.holdFault(duration, victims...)
	h.restoreCluster()
}

func (h *harness) stopAndRestart(duration time.Duration, victims ...*cluster.Replica) {
	h.logStep("shut down %s", formatNames(victims))
	for _, victim := range victims {
		victim.Stop()
	}
	h.holdFault(duration, victims...)
	h.restoreCluster()
}

func (h *harness) pauseAndResume(duration time.Duration, victims ...*cluster.Replica) {
	h.logStep("pause %s", formatNames(victims))
	for _, victim := range victims {
		victim.Pause()
	}
	h.holdFault(duration, victims...)
	for _, victim := range victims {
		victim.Resume()
	}
	h.restoreCluster()
}

// cutAndRestore cuts links, which must leave the victims without a majority. Clients still reach them.
func (h *harness) cutAndRestore(duration time.Duration, victims []*cluster.Replica, links []link) {
	h.logStep("isolate %s by cutting %d links, the first %v", formatNames(victims), len(links), links[0])
	h.network.cutLinks(links...)
	endIsolation := h.beginIsolation(victims...)
	h.holdFault(duration, victims...)
	endIsolation()
	h.restoreCluster()
}

func (h *harness) partitionBothWays(duration time.Duration, victims ...*cluster.Replica) {
	h.cutAndRestore(duration, victims, listLinksBetween(victims, h.ListReplicasExcept(victims...)))
}

func (h *harness) cutIncomingLinks(duration time.Duration, victims ...*cluster.Replica) {
	h.cutAndRestore(duration, victims, listLinks(h.ListReplicasExcept(victims...), victims))
}

func (h *harness) cutOutgoingLinks(duration time.Duration, victims ...*cluster.Replica) {
	h.cutAndRestore(duration, victims, listLinks(victims, h.ListReplicasExcept(victims...)))
}

// listAllLinks returns the links whose loss cuts the victims off from peers and clients alike.
func (h *harness) listAllLinks(victims ...*cluster.Replica) []link {
	links := listLinksBetween(victims, h.ListReplicasExcept(victims...))
	for _, victim := range victims {
		links = append(links, link{from: h.network.getClientHost(), to: victim.Host})
	}
	return links
}

func (h *harness) disconnectHosts(duration time.Duration, victims ...*cluster.Replica) {
	h.cutAndRestore(duration, victims, h.listAllLinks(victims...))
}

// partitionWithBridge separates the first two replicas from the last two. The middle one reaches all, and must serve.
func (h *harness) partitionWithBridge(duration time.Duration, replicas []*cluster.Replica) {
	h.logStep("bridge partition of %s", formatNames(replicas))
	h.network.cutLinks(listLinksBetween(replicas[:2], replicas[3:])...)
	h.holdFault(duration, h.ListReplicasExcept(replicas[2])...)
	h.restoreCluster()
}

func (h *harness) losePackets(duration time.Duration, victims ...*cluster.Replica) {
	h.logStep("lose 20%% of the packets of %s", formatNames(victims))
	h.network.dropPackets(20, listLinksBetween(victims, h.ListReplicasExcept(victims...))...)
	h.holdFault(duration, victims...)
	h.restoreCluster()
}

// cutPower drops the victims' unsynced data and their witnesses, and leaves them stopped.
func (h *harness) cutPower(victims ...*cluster.Replica) {
	h.logStep("cut the power of %s", formatNames(victims))
	for _, victim := range victims {
		h.disks[victim].failIO()
	}
	killReplicas(victims...)
	for _, victim := range victims {
		victim.RemoveWitness()
		h.disks[victim].remountImage()
	}
}

func (h *harness) rebootHosts(duration time.Duration, victims ...*cluster.Replica) {
	h.cutPower(victims...)
	h.holdFault(duration, victims...)
	h.restoreCluster()
}

// stallDisksDuring blocks the victims' writes while holdFault runs.
func (h *harness) stallDisksDuring(victims []*cluster.Replica, holdFault func()) {
	h.logStep("stall the disks of %s", formatNames(victims))
	var resumeFunctions []func()
	for _, victim := range victims {
		resumeFunctions = append(resumeFunctions, h.disks[victim].stallWrites())
	}
	holdFault()
	for _, resumeWrites := range resumeFunctions {
		resumeWrites()
	}
	h.restoreCluster()
}

func (h *harness) stallDisks(duration time.Duration, victims ...*cluster.Replica) {
	h.stallDisksDuring(victims, func() { h.holdFault(duration, victims...) })
}

// stallMajority stalls three to five disks. No write or renewal may succeed, but reads need no disk.
func (h *harness) stallMajority(duration time.Duration, victims ...*cluster.Replica) {
	h.stallDisksDuring(victims, func() {
		startTime := h.recorder.ReadClock()
		time.Sleep(duration)
		for _, address := range h.GetEndpoints() {
			h.recorder.RecordIsolation(audit.Isolation{Endpoint: address, Start: startTime, End: startTime + duration, ReadGrace: duration})
		}
	})
}

// failDisks expects each victim to exit at its first I/O error.
func (h *harness) failDisks(duration time.Duration, victims ...*cluster.Replica) {
	h.logStep("fail the disks of %s", formatNames(victims))
	for _, victim := range victims {
		h.disks[victim].failIO()
	}
	for _, victim := range victims {
		if exitCode := victim.WaitForExit(); exitCode <= 0 {
			h.t.Errorf("exit code of %s after an I/O error is %d, expected a positive one", victim.Name, exitCode)
		}
		h.disks[victim].remountImage()
	}
	h.holdFault(duration, victims...)
	h.restoreCluster()
}

// fillDisks writes large values until each victim has used its preallocated WAL and reports the full disk.
func (h *harness) fillDisks(duration time.Duration, victims ...*cluster.Replica) {
	const errorText = "no space left on device"
	h.logStep("fill the disks of %s", formatNames(victims))
	value := strings.Repeat("v", 1<<20)
	for _, victim := range victims {
		initialCount := strings.Count(victim.ReadLog(), errorText)
		cluster.WaitUntil(h.t, victim.Name+" reports its full disk", func() error {
			if strings.Count(victim.ReadLog(), errorText) > initialCount {
				return nil
			}
			h.disks[victim].fillSpace()
			return errors.Join(errors.New("its log has no such error"), putValue(h.client, "/bulk", value))
		})
	}
	h.holdFault(duration, victims...)
	for _, victim := range victims {
		h.disks[victim].freeSpace()
	}
	h.restoreCluster()
}

// replaceDisks stops the victims, and restarts them after changeDisk. Their witnesses survive or not, at random.
func (h *harness) replaceDisks(duration time.Duration, victims []*cluster.Replica, changeDisk func(*cluster.Replica)) {
	killReplicas(victims...)
	for _, victim := range victims {
		if changeDisk(victim); h.random.IntN(2) == 0 {
			victim.RemoveWitness()
		}
	}
	h.holdFault(duration, victims...)
	h.restoreCluster()
}

func (h *harness) wipeDisks(duration time.Duration, victims ...*cluster.Replica) {
	h.logStep("wipe the disks of %s", formatNames(victims))
	h.replaceDisks(duration, victims, (*cluster.Replica).WipeDisk)
}

func (h *harness) damageLogs(duration time.Duration, victims ...*cluster.Replica) {
	h.logStep("damage the WAL of %s", formatNames(victims))
	h.replaceDisks(duration, victims, func(victim *cluster.Replica) { damageFiles(h.t, victim, replica.WALDirectoryName) })
}

func (h *harness) damageSnapshots(duration time.Duration, victims ...*cluster.Replica) {
	h.logStep("damage the snapshots of %s", formatNames(victims))
	h.replaceDisks(duration, victims, func(victim *cluster.Replica) { damageFiles(h.t, victim, replica.SnapshotDirectoryName) })
}

// copyDisks restarts the victims, and returns copies of their disks from while they were stopped.
func (h *harness) copyDisks(victims ...*cluster.Replica) map[*cluster.Replica]string {
	copies := map[*cluster.Replica]string{}
	killReplicas(victims...)
	for _, victim := range victims {
		copies[victim] = victim.CopyDisk()
	}
	h.restoreCluster()
	return copies
}

func (h *harness) rollBackDisks(duration time.Duration, victims ...*cluster.Replica) {
	h.logStep("copy and then roll back the disks of %s", formatNames(victims))
	copies := h.copyDisks(victims...)
	h.replaceDisks(duration, victims, func(victim *cluster.Replica) {
		victim.RestoreDisk(copies[victim])
		requireNoError(h.t, os.RemoveAll(copies[victim]))
	})
}

// runMemberCommand repeats `quorate member` until it succeeds or fails with completedText, as after a lost response.
func (h *harness) runMemberCommand(completedText string, arguments ...string) {
	h.t.Helper()
	h.logStep("member %s", strings.Join(arguments, " "))
	cluster.WaitUntil(h.t, fmt.Sprintf("member %q succeeds", arguments), func() error {
		_, err := h.RunQuorate(append([]string{"member"}, arguments...)...)
		if err != nil && completedText != "" && strings.Contains(err.Error(), completedText) {
			return nil
		}
		return err
	})
}

func (h *harness) transferLeadership(_ time.Duration, targets ...*cluster.Replica) {
	for _, target := range targets {
		h.runMemberCommand("", "move-leader", target.Name)
		h.waitForWrites(h.Replicas...)
	}
}

// removeAndAddMembers removes the victims one by one, and adds them again with empty disks.
func (h *harness) removeAndAddMembers(duration time.Duration, victims ...*cluster.Replica) {
	for _, victim := range victims {
		h.runMemberCommand("no member has the name", "remove", victim.Name)
		victim.WaitForExit()
	}
	h.holdFault(duration, victims...)
	for _, victim := range victims {
		victim.WipeDisk()
		victim.Start()
		h.runMemberCommand("", "add", victim.Name, victim.PeerAddress)
	}
	h.restoreCluster()
}

func (h *harness) restartProxy() {
	h.logStep("restart the proxy")
	h.proxy.Kill()
	h.proxy.Start()
	h.waitForWrites()
}

// killMajority kills three to five replicas. No replica may serve until they return.
func (h *harness) killMajority(duration time.Duration, victims ...*cluster.Replica) {
	h.logStep("kill the majority %s", formatNames(victims))
	killReplicas(victims...)
	h.requireRefusal(duration)
	h.restoreCluster()
}

// rebootMajority cuts the power of three to five replicas. No replica may serve until they return.
func (h *harness) rebootMajority(duration time.Duration, victims ...*cluster.Replica) {
	h.cutPower(victims...)
	h.requireRefusal(duration)
	h.restoreCluster()
}
