package sim

import (
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"quorate/internal/raft"
	"quorate/internal/replica"
	"quorate/internal/state/fsm"
	"quorate/internal/storage/vfs"
)

const (
	// livenessTimeout bounds each step of the recovery once all faults have ended.
	livenessTimeout = 30 * time.Second
	pollInterval    = 50 * time.Millisecond
	// The seeds from firstSpareSeed on set clusterConfig.hasSpares. Their offset from it selects among the other ranges.
	firstSpareSeed = 1_000_000_000_000
	// The seeds from firstLargeValueSeed on set clusterConfig.hasLargeValues.
	firstLargeValueSeed = 1_000_000_000
	// The seeds from firstReplacementSeed up to firstLargeValueSeed set clusterConfig.hasReplacements.
	firstReplacementSeed = 500_000_000
	// The seeds from firstStreamedReplaySeed up to firstReplacementSeed set clusterConfig.maxRecoveredBytes.
	firstStreamedReplaySeed = 250_000_000
	// The seeds from firstCoordinationSeed up to firstStreamedReplaySeed add the clients of package lockcheck.
	firstCoordinationSeed = 125_000_000
	// The seeds from firstPrimitiveSeed up to firstStreamedReplaySeed set clusterConfig.hasPrimitives as well.
	firstPrimitiveSeed = 200_000_000
	// The seeds from firstReopeningSeed up to firstCoordinationSeed set clusterConfig.maxStateBytes.
	firstReopeningSeed = 100_000_000
	// The seeds from firstSpeculationSeed up to firstReopeningSeed add speculative reads, and the odd ones replacements.
	firstSpeculationSeed = 75_000_000
	// The seeds from firstOverloadSeed up to firstSpeculationSeed add reports of overload, and the odd ones the
	// clients of package lockcheck.
	firstOverloadSeed = 70_000_000
)

func drawConfig(random *rand.Rand) clusterConfig {
	timeout := drawElement(random, 500*time.Millisecond, time.Second, time.Second, 2*time.Second)
	return clusterConfig{
		replicaCount: drawElement(random, 1, 2, 3, 3, 3, 3, 3, 4, 5, 5, 5, 5), electionTimeout: timeout,
		initialVersion: drawElement(random, fsm.VersionInitial, fsm.VersionSessions, fsm.NewestVersion, fsm.NewestVersion),
		schedules:      drawElement(random, nil, []replica.Schedule{replica.SchedulePaced}, []replica.Schedule{replica.ScheduleImmediate, replica.SchedulePaced}),
		useLeaderLease: random.IntN(2) == 0, hasClockDrift: random.IntN(2) == 0,
		leaderZone:       drawElement(random, "", "", "0", "2"),
		historyBytes:     drawElement[int64](random, 0, 2000),
		snapshotLogBytes: drawElement[int64](random, 0, 10*vfs.BlockBytes, 60*vfs.BlockBytes),
		retainedLogBytes: drawElement[int64](random, 0, 500, 5000),
		maxInflightBytes: drawElement[int64](random, 0, 1000),
		maxStepDelay:     drawElement(random, 100*time.Microsecond, timeout/200),
		maxSyncDelay:     drawElement(random, time.Millisecond, timeout/50, timeout/10),
	}
}

func drawValuePadding(random *rand.Rand) string {
	padding := []byte{' '}
	for range random.IntN(drawElement(random, 4<<10, segmentBytes, segmentBytes)) / 8 {
		padding = binary.LittleEndian.AppendUint64(padding, random.Uint64())
	}
	return string(padding)
}

func (c *clusterConfig) selectsLockClients(seed uint64) bool {
	return (seed >= firstCoordinationSeed && seed < firstStreamedReplaySeed) || (c.hasOverload && seed%2 == 1)
}

// runSeed simulates a workload under random faults and then the recovery. It returns the first violation.
func runSeed(seed uint64, trace io.Writer) (*cluster, error) {
	random := rand.New(rand.NewPCG(seed, 0))
	config := drawConfig(random)
	if seed >= firstSpareSeed {
		seed -= firstSpareSeed
		config.hasSpares = true
		config.replicaCount = max(config.replicaCount, 3)
		config.initialVersion = drawElement(random, config.initialVersion, fsm.NewestVersion, fsm.NewestVersion)
	}
	if seed >= firstLargeValueSeed {
		config.hasLargeValues, config.initialVersion = true, drawElement(random, config.initialVersion, fsm.NewestVersion)
		config.snapshotLogBytes, config.historyBytes = drawElement[int64](random, 1, 4)*segmentBytes, drawElement[int64](random, 2, 8)*segmentBytes
	}
	config.hasBatches = seed%32 == 0 && !config.hasLargeValues
	config.hasReplacements = seed >= firstReplacementSeed && !config.hasLargeValues
	if seed >= firstStreamedReplaySeed && seed < firstReplacementSeed {
		config.maxRecoveredBytes = drawElement[int64](random, 1, 1, 1000)
	}
	if seed >= firstReopeningSeed && seed < firstCoordinationSeed {
		config.maxStateBytes = 1
		config.retainedLogBytes = 500
		config.snapshotLogBytes = 10 * vfs.BlockBytes
	}
	hasSpeculation := seed >= firstSpeculationSeed && seed < firstReopeningSeed
	if hasSpeculation {
		config.useLeaderLease = false
		config.hasReplacements = seed%2 == 1
	}
	config.hasOverload = seed >= firstOverloadSeed && seed < firstSpeculationSeed
	hasLockClients := config.selectsLockClients(seed)
	if hasLockClients {
		config.initialVersion = drawElement(random, fsm.VersionContenders, fsm.NewestVersion, fsm.NewestVersion, fsm.NewestVersion)
		config.hasBatches = seed%8 == 0
	}
	if hasLockClients && seed >= firstPrimitiveSeed {
		config.hasPrimitives = true
		config.hasBatches = seed%4 == 0
		config.maxRecoveredBytes = drawElement[int64](random, 0, 0, 1000)
	}
	c := newCluster(random, config, trace)
	c.tracef("seed %d: %+v", seed, c.config)
	return c, c.capturePanic(func() {
		duration := time.Duration(drawElement(random, 6, 12, 24)) * c.config.electionTimeout
		faults := &faultInjector{cluster: c}
		for _, n := range c.nodes {
			faults.superviseProcess(n)
		}
		c.scheduleOperator()
		// Random changes alone rarely leave an earlier membership whose voters are a minority of the current ones.
		if config.hasSpares {
			faults.addSpares()
			duration *= 2
		} else if c.drawChance(0.1) {
			c.startProcesses()
			faults.resizeCluster(drawElement(random, 1, 2))
			faults.resizeCluster(2*c.checker.membership.CountVoters() + 1)
		}
		c.scheduleOverloadReports(c.now + duration)
		finishLockClients := func() {}
		if hasLockClients {
			finishLockClients = c.startLockClients(lockWarmupDuration + duration)
			defer finishLockClients()
			c.startProcesses()
			c.runFor(lockWarmupDuration)
		}
		faults.startFaults(duration)
		if seed%4 == 1 {
			c.slowSavesUntil = c.now + duration
		}
		for range 1 + random.IntN(3) {
			// Faults also hit an idle cluster.
			endTime := c.now + drawElement(random, duration, duration, c.drawDuration(duration))
			(&worker{cluster: c, endTime: endTime, maxInterval: c.config.electionTimeout / drawElement[time.Duration](random, 2, 10)}).scheduleRequest()
		}
		if hasSpeculation {
			c.scheduleSpeculativeReads(c.now + duration)
		}
		c.startProcesses()
		c.runFor(duration)
		faults.stopFaults()
		c.checkRecovery()
		if config.hasSpares {
			c.checkReplacementsComplete()
		}
		finishLockClients()
		if config.hasPrimitives {
			c.drainQueues()
		}
		c.checker.checkLockRecord()
		if c.drawChance(0.2) {
			faults.checkIdleMajority()
		}
	})
}

func (c *cluster) startProcesses() {
	for _, n := range c.nodes {
		n.startProcess()
	}
}

func (c *cluster) requireService(members *raft.Membership) {
	var probes [maxNodeCount][2]*operation
	c.requireOfMembers(members, "serve a write and a read", func(n *node) bool {
		probe := &probes[n.id-1]
		if probe[0] == nil || probe[0].replica != n.replica || probe[0].err != nil || probe[1].err != nil {
			*probe = [2]*operation{n.submitWrite(&write{key: "probe"}), n.submitRead("probe")}
		}
		return probe[0].hasSucceeded() && probe[1].hasSucceeded()
	})
}

// checkRecovery requires that every member serves again, completes every request,
// expires every lease and converges to the history.
func (c *cluster) checkRecovery() {
	c.requireService(&c.checker.membership)
	c.requireOfMembers(&c.checker.membership, "complete its requests, expire its leases and converge", func(n *node) bool {
		leaseCount, _ := n.replica.GetMachine().GetLeaseCounts()
		isPending := func(o *operation) bool { return o.replica == n.replica && !o.isDone }
		return leaseCount == 0 && n.replica.IsAvailable() && n.observedRevision == c.checker.history.getLastRevision() &&
			!slices.ContainsFunc(c.checker.submittedOperations, isPending)
	})
	for _, member := range c.checker.membership {
		c.checker.checkFinalState(c.getNode(member.ID))
	}
}

// requireOfMembers runs until isDone holds for all members at once. They may change meanwhile.
func (c *cluster) requireOfMembers(members *raft.Membership, goal string, isDone func(*node) bool) {
	for deadline := c.now + livenessTimeout; ; c.runFor(pollInterval) {
		var pendingNames []string
		for _, member := range *members {
			if n := c.getNode(member.ID); !n.isRunning() || !isDone(n) {
				pendingNames = append(pendingNames, member.Name)
			}
		}
		if len(pendingNames) == 0 {
			return
		}
		if c.now > deadline {
			reportViolation(checkerLiveness, "%v failed to %s within %v\n%s", pendingNames, goal, livenessTimeout, c.describeNodes())
		}
	}
}

func (c *cluster) describeNodes() string {
	var description strings.Builder
	for _, n := range c.nodes {
		fmt.Fprintf(&description, "n%d: isRunning %t, isRetired %t", n.id, n.isRunning(), n.isRetired)
		if n.isRunning() {
			status := n.replica.GetStatus()
			fmt.Fprintf(&description, ", applied %d, %+v, peers %+v", status.AppliedIndex, status.Status, status.Peers)
		}
		description.WriteByte('\n')
	}
	return description.String()
}
