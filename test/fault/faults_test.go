package fault

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"quorate/internal/replica"
	"quorate/internal/testutil"
	"quorate/test/cluster"
	"quorate/test/fault/audit"
)

// The faults in this file leave the replicas other than their targets as a working majority, unless they say otherwise.
// Each checks that this majority serves writes, and ends with a healthy cluster.

// holdFault waits for duration, and until the replicas other than targets serve writes.
func (h *harness) holdFault(duration time.Duration, targets ...*cluster.Replica) {
	h.t.Helper()
	time.Sleep(duration)
	h.waitForWrites(h.ListReplicasExcept(targets...)...)
}

func killReplicas(targets ...*cluster.Replica) {
	for _, target := range targets {
		target.SendSignal(syscall.SIGKILL)
	}
	for _, target := range targets {
		target.WaitForExit()
	}
}

func (h *harness) killAndRestart(duration time.Duration, targets ...*cluster.Replica) {
	h.logStep("kill %s", formatNames(targets))
	killReplicas(targets...)
	h.holdFault(duration, targets...)
	h.restoreCluster()
}

func (h *harness) stopAndRestart(duration time.Duration, targets ...*cluster.Replica) {
	h.logStep("shut down %s", formatNames(targets))
	for _, target := range targets {
		target.Stop()
	}
	h.holdFault(duration, targets...)
	h.restoreCluster()
}

func (h *harness) pauseAndResume(duration time.Duration, targets ...*cluster.Replica) {
	h.logStep("pause %s", formatNames(targets))
	for _, target := range targets {
		target.Pause()
	}
	h.holdFault(duration, targets...)
	for _, target := range targets {
		target.Resume()
	}
	h.restoreCluster()
}

// cutAndRestore cuts links, which must leave the targets without a majority. Clients still reach them.
func (h *harness) cutAndRestore(duration time.Duration, targets []*cluster.Replica, links []link) {
	h.logStep("isolate %s by cutting %d links, the first %v", formatNames(targets), len(links), links[0])
	h.network.cutLinks(links...)
	endIsolation := h.beginIsolation(targets...)
	h.holdFault(duration, targets...)
	endIsolation()
	h.restoreCluster()
}

func (h *harness) partitionBothWays(duration time.Duration, targets ...*cluster.Replica) {
	h.cutAndRestore(duration, targets, listLinksBetween(targets, h.ListReplicasExcept(targets...)))
}

func (h *harness) cutIncomingLinks(duration time.Duration, targets ...*cluster.Replica) {
	h.cutAndRestore(duration, targets, listLinks(h.ListReplicasExcept(targets...), targets))
}

func (h *harness) cutOutgoingLinks(duration time.Duration, targets ...*cluster.Replica) {
	h.cutAndRestore(duration, targets, listLinks(targets, h.ListReplicasExcept(targets...)))
}

// listAllLinks returns the links whose loss cuts the targets off from peers and clients alike.
func (h *harness) listAllLinks(targets ...*cluster.Replica) []link {
	links := listLinksBetween(targets, h.ListReplicasExcept(targets...))
	for _, target := range targets {
		links = append(links, link{from: h.network.getClientHost(), to: target.Host})
		for _, rackProxy := range h.rackProxies {
			links = append(links, link{from: rackProxy.Host, to: target.Host})
		}
	}
	return links
}

func (h *harness) disconnectHosts(duration time.Duration, targets ...*cluster.Replica) {
	h.cutAndRestore(duration, targets, h.listAllLinks(targets...))
}

// partitionWithBridge separates the first two replicas from the last two. The middle one reaches all, and must serve.
func (h *harness) partitionWithBridge(duration time.Duration, replicas []*cluster.Replica) {
	h.logStep("bridge partition of %s", formatNames(replicas))
	h.network.cutLinks(listLinksBetween(replicas[:2], replicas[3:])...)
	h.holdFault(duration, h.ListReplicasExcept(replicas[2])...)
	h.restoreCluster()
}

func (h *harness) losePackets(duration time.Duration, targets ...*cluster.Replica) {
	h.logStep("lose 20%% of the packets of %s", formatNames(targets))
	h.network.dropPackets(20, listLinksBetween(targets, h.ListReplicasExcept(targets...))...)
	h.holdFault(duration, targets...)
	h.restoreCluster()
}

// cutPower drops the targets' unsynced data and their witnesses, and leaves them stopped.
func (h *harness) cutPower(targets ...*cluster.Replica) {
	h.logStep("cut the power of %s", formatNames(targets))
	for _, target := range targets {
		h.disks[target].failIO()
	}
	killReplicas(targets...)
	for _, target := range targets {
		target.RemoveWitness()
		h.disks[target].remountImage()
	}
}

func (h *harness) rebootHosts(duration time.Duration, targets ...*cluster.Replica) {
	h.cutPower(targets...)
	h.holdFault(duration, targets...)
	h.restoreCluster()
}

// stallDisksDuring blocks the targets' writes while holdFault runs.
func (h *harness) stallDisksDuring(targets []*cluster.Replica, holdFault func()) {
	h.logStep("stall the disks of %s", formatNames(targets))
	var resumeFunctions []func()
	for _, target := range targets {
		resumeFunctions = append(resumeFunctions, h.disks[target].stallWrites())
	}
	holdFault()
	for _, resumeWrites := range resumeFunctions {
		resumeWrites()
	}
	h.restoreCluster()
}

func (h *harness) stallDisks(duration time.Duration, targets ...*cluster.Replica) {
	h.stallDisksDuring(targets, func() { h.holdFault(duration, targets...) })
}

// stallMajority stalls three to five disks. No write or renewal may succeed, but reads need no disk.
func (h *harness) stallMajority(duration time.Duration, targets ...*cluster.Replica) {
	h.stallDisksDuring(targets, func() {
		startTime := h.recorder.ReadClock()
		time.Sleep(duration)
		for _, address := range h.GetEndpoints() {
			h.recorder.RecordIsolation(audit.Isolation{Endpoint: address, Start: startTime, End: startTime + duration, ReadGrace: duration})
		}
	})
}

// failDisks expects each target to exit at its first I/O error.
func (h *harness) failDisks(duration time.Duration, targets ...*cluster.Replica) {
	h.logStep("fail the disks of %s", formatNames(targets))
	for _, target := range targets {
		h.disks[target].failIO()
	}
	for _, target := range targets {
		if exitCode := target.WaitForExit(); exitCode <= 0 {
			h.t.Errorf("exit code of %s after an I/O error is %d, expected a positive one", target.Name, exitCode)
		}
		h.disks[target].remountImage()
	}
	h.holdFault(duration, targets...)
	h.restoreCluster()
}

// fillDisks writes large values until each target has used its preallocated WAL and reports the full disk.
func (h *harness) fillDisks(duration time.Duration, targets ...*cluster.Replica) {
	const errorText = "no space left on device"
	h.logStep("fill the disks of %s", formatNames(targets))
	value := strings.Repeat("v", 1<<20)
	for _, target := range targets {
		initialCount := strings.Count(target.ReadLog(), errorText)
		cluster.WaitUntil(h.t, target.Name+" reports its full disk", func() error {
			if strings.Count(target.ReadLog(), errorText) > initialCount {
				return nil
			}
			h.disks[target].fillSpace()
			return errors.Join(errors.New("its log has no such error"), putValue(h.client, "/bulk", value))
		})
	}
	h.holdFault(duration, targets...)
	for _, target := range targets {
		h.disks[target].freeSpace()
		// A replica prints its fatal error before it exits, and restoreCluster starts only those that have exited.
		log := strings.TrimSpace(target.ReadLog())
		if strings.HasPrefix(log[strings.LastIndexByte(log, '\n')+1:], "quorate: ") {
			target.WaitForExit()
		}
	}
	h.restoreCluster()
}

// replaceDisks stops the targets, and restarts them after changeDisk. Their witnesses survive or not, at random.
func (h *harness) replaceDisks(duration time.Duration, targets []*cluster.Replica, changeDisk func(*cluster.Replica)) {
	killReplicas(targets...)
	for _, target := range targets {
		if changeDisk(target); h.random.IntN(2) == 0 {
			target.RemoveWitness()
		}
	}
	h.holdFault(duration, targets...)
	h.restoreCluster()
}

func (h *harness) wipeDisks(duration time.Duration, targets ...*cluster.Replica) {
	h.logStep("wipe the disks of %s", formatNames(targets))
	h.replaceDisks(duration, targets, (*cluster.Replica).WipeDisk)
}

func (h *harness) damageLogs(duration time.Duration, targets ...*cluster.Replica) {
	h.logStep("damage the WAL of %s", formatNames(targets))
	h.replaceDisks(duration, targets, func(target *cluster.Replica) { damageFiles(h.t, target, replica.WALDirectoryName) })
}

func (h *harness) damageSnapshots(duration time.Duration, targets ...*cluster.Replica) {
	h.logStep("damage the snapshots of %s", formatNames(targets))
	h.replaceDisks(duration, targets, func(target *cluster.Replica) { damageFiles(h.t, target, replica.SnapshotDirectoryName) })
}

// copyDisks restarts the targets, and returns copies of their disks from while they were stopped.
func (h *harness) copyDisks(targets ...*cluster.Replica) map[*cluster.Replica]string {
	copies := map[*cluster.Replica]string{}
	killReplicas(targets...)
	for _, target := range targets {
		copies[target] = target.CopyDisk()
	}
	h.restoreCluster()
	return copies
}

func (h *harness) rollBackDisks(duration time.Duration, targets ...*cluster.Replica) {
	h.logStep("copy and then roll back the disks of %s", formatNames(targets))
	copies := h.copyDisks(targets...)
	h.replaceDisks(duration, targets, func(target *cluster.Replica) {
		target.RestoreDisk(copies[target])
		testutil.RequireNoError(h.t, os.RemoveAll(copies[target]))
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

// removeAndAddMembers removes the targets one by one, and adds them again with empty disks.
func (h *harness) removeAndAddMembers(duration time.Duration, targets ...*cluster.Replica) {
	for _, target := range targets {
		h.runMemberCommand("no member has the name", "remove", target.Name)
		target.WaitForExit()
	}
	h.holdFault(duration, targets...)
	for _, target := range targets {
		target.WipeDisk()
		target.Start()
		h.runMemberCommand("", "add", target.Name, target.PeerAddress)
	}
	h.restoreCluster()
}

func (h *harness) restartProxies() {
	for _, proxy := range append([]*cluster.Endpoint{h.proxy}, h.rackProxies...) {
		h.logStep("restart %s", proxy.Name)
		proxy.Kill()
		proxy.Start()
		h.waitForWrites()
	}
}

// replaceProxies hands each proxy's listener and calls to a successor, and then stops the former process.
func (h *harness) replaceProxies() {
	for _, proxy := range append([]*cluster.Endpoint{h.proxy}, h.rackProxies...) {
		h.logStep("replace %s", proxy.Name)
		predecessor := proxy.Process
		proxy.Process = cluster.NewProcess(h.t, predecessor.Name, append(slices.Clone(predecessor.Arguments), "--replace")...)
		proxy.CommandPrefix = predecessor.CommandPrefix
		proxy.Environment = predecessor.Environment
		proxy.Start()
		proxy.WaitForLog("serving clients")
		h.waitForWrites()
		if h.random.IntN(2) == 0 {
			predecessor.Kill()
		} else {
			predecessor.Stop()
		}
		h.waitForWrites()
	}
}

// pauseRackProxies makes the host proxy move with calls in flight.
func (h *harness) pauseRackProxies(duration time.Duration) {
	for _, rack := range h.rackProxies {
		h.logStep("pause %s", rack.Name)
		rack.Pause()
		time.Sleep(duration)
		h.waitForWritesAt(h.proxy.ClientAddress)
		rack.Resume()
		h.waitForWrites()
	}
}

// killMajority kills three to five replicas. No replica may serve until they return.
func (h *harness) killMajority(duration time.Duration, targets ...*cluster.Replica) {
	h.logStep("kill the majority %s", formatNames(targets))
	killReplicas(targets...)
	h.requireRefusal(duration)
	h.restoreCluster()
}

// rebootMajority cuts the power of three to five replicas. No replica may serve until they return.
func (h *harness) rebootMajority(duration time.Duration, targets ...*cluster.Replica) {
	h.cutPower(targets...)
	h.requireRefusal(duration)
	h.restoreCluster()
}
