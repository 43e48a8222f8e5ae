package sim

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"syscall"
	"time"

	"quorate/internal/platform/clock"
	"quorate/internal/raft"
	"quorate/internal/replica"
	"quorate/internal/state/mvcc"
	"quorate/internal/storage/vfs"
	"quorate/internal/storage/wal"
	"quorate/test/memfs"
)

const (
	dataDirectory = "/data"
	segmentBytes  = 16 * vfs.BlockBytes
)

// errProcessDied fails the I/O that a process would have done after its death, until its step returns.
var errProcessDied = errors.New("simulated process death")

// node is a machine: a disk, a witness, clocks and at most one replica process.
type node struct {
	// outageEndTime is the time before which the process does not start.
	outageEndTime     time.Duration
	cluster           *cluster
	id                raft.MemberID
	initialMembership raft.Membership
	disk              *memfs.FS
	witness           memfs.Witness
	clock             nodeClock
	// hasLostData is set from the loss of synced data until the replica is verified again.
	hasLostData bool
	hasSavedLog bool
	// mayHaveDamage stays set once a fault has damaged any of the node's disks.
	mayHaveDamage bool
	// otherDisk and otherWitness stay on the machine on which the member last ran before this one.
	otherDisk    *memfs.FS
	otherWitness memfs.Witness
	// hasStaleWitness is set from a move until the replica has lost its witness.
	hasStaleWitness bool
	// former, if not nil, is a machine that goes on running as this member. formerShares holds the share of each peer's messages that it gets.
	former       *node
	formerShares [maxNodeCount]float64
	// hasTwoMachines stays set once the member has run on two machines at the same time.
	hasTwoMachines bool
	// reachesCurrentMember makes every start hear from a current member, until the lost data is recovered.
	reachesCurrentMember bool
	// isRetired means that the member was removed and never starts again.
	isRetired          bool
	isRemovalRequested bool
	// contactTimes holds, per node, the latest send time that has causally reached this one.
	contactTimes [maxNodeCount]time.Duration

	slowdown slowdown
	// minSyncDelay is added to each step of the storage stage.
	minSyncDelay time.Duration
	// linkIdleTime is when a narrow link will have sent its queue.
	linkIdleTime time.Duration

	// interceptIO, if set, runs before each disk or witness operation and can fail it.
	interceptIO func(memfs.Operation) error
	// onStop, if set, runs after the process has ended.
	onStop func()
	// onRead, if set, runs before each read of a file.
	onRead func()

	process
}

// process is the state that ends with a replica's process.
type process struct {
	replica           *replica.Replica
	isDying           bool
	schedule          replica.Schedule
	hasFlushTimer     bool
	reportedLossRatio float64
	startTime         time.Duration
	pausedUntil       time.Duration
	stalledUntil      [replica.StageCount]time.Duration
	isScheduled       [replica.StageCount]bool
	// observedRevision is the last revision that the checker has read from this replica.
	observedRevision int64
	coroutines       []*coroutine
	// isSaving is set during a slow save, and sleepInSave while its coroutine runs.
	isSaving    bool
	sleepInSave func(time.Duration)
	// hasReceivedSnapshot means that the storage stage may need the mutex that a save holds.
	hasReceivedSnapshot bool
}

func (c *cluster) addNode() *node {
	n := &node{cluster: c, id: raft.MemberID(len(c.nodes) + 1)}
	n.replaceDisk(memfs.New(c.deriveRandom()))
	n.clock = newNodeClock(c)
	c.nodes = append(c.nodes, n)
	return n
}

func (c *cluster) deriveRandom() *rand.Rand {
	return rand.New(rand.NewPCG(c.random.Uint64(), c.random.Uint64()))
}

func (n *node) replaceDisk(disk *memfs.FS) {
	n.disk = disk
	disk.SetFaultHook(func(operation memfs.Operation, path string) error {
		n.delaySave(path)
		return n.checkIO(operation)
	})
}

func (n *node) checkIO(operation memfs.Operation) error {
	if n.isDying {
		return errProcessDied
	}
	if operation == memfs.OperationLink {
		n.cluster.counters["hard link"]++
	}
	if operation == memfs.OperationRead && n.onRead != nil {
		n.onRead()
	}
	if n.interceptIO == nil {
		return nil
	}
	err := n.interceptIO(operation)
	if errors.Is(err, errProcessDied) {
		n.isDying = true
		n.disk.KillProcess()
	}
	return err
}

// interceptedWitness makes each witness update a point at which the process can die.
type interceptedWitness struct {
	*memfs.Witness
	node *node
}

const operationWitness memfs.Operation = "update witness"

func (w interceptedWitness) Store(diskID [16]byte, sequence uint64) error {
	if err := w.node.checkIO(operationWitness); err != nil {
		return err
	}
	return w.Witness.Store(diskID, sequence)
}

func (w interceptedWitness) Remove() error {
	if err := w.node.checkIO(operationWitness); err != nil {
		return err
	}
	w.node.hasStaleWitness = false
	return w.Witness.Remove()
}

func (n *node) isRunning() bool { return n.replica != nil }

func (n *node) isLeader() bool { return n.isRunning() && n.replica.GetStatus().LeaderID == n.id }

// startProcess does nothing if the process runs, or the member was removed or has not joined yet.
func (n *node) startProcess() {
	if n.isRunning() || n.isRetired || n.initialMembership == nil || n.cluster.now < n.outageEndTime {
		return
	}
	c, config := n.cluster, &n.cluster.config
	c.tracef("n%d starts", n.id)
	logger := slog.New(slog.DiscardHandler)
	if c.trace != nil {
		logger = slog.New(slog.NewTextHandler(c.trace, &slog.HandlerOptions{ReplaceAttr: omitWallTime})).With("node", n.id)
	}
	store := mvcc.New()
	if config.hasBatches {
		store = mvcc.NewForSimulation()
	}
	opened, err := n.openReplicaWithViews(replica.Config{
		ClusterID: 1, MemberID: n.id, InitialMembership: n.initialMembership,
		FS: n.disk, DataDirectory: dataDirectory, Witness: interceptedWitness{&n.witness, n},
		Transport: transport{n}, Clock: &n.clock, Random: c.deriveRandom(), Logger: logger, Store: store,
		ElectionTimeout: config.electionTimeout, UseLeaderLease: config.useLeaderLease,
		Zone: fmt.Sprint(n.id % 3), LeaderZone: config.leaderZone,
		HistoryBytes: config.historyBytes, SnapshotLogBytes: config.snapshotLogBytes,
		RetainedLogBytes: config.retainedLogBytes, MaxInflightBytes: config.maxInflightBytes,
		MaxStateBytes: config.maxStateBytes,
		WAL: wal.Options{
			SegmentBytes: segmentBytes, RetainedBytes: config.snapshotLogBytes, PinnedBytes: 4 * config.snapshotLogBytes,
			MaxRecoveredBytes: config.maxRecoveredBytes,
		},
	})
	if err != nil || n.isDying {
		n.handleFatalError(err)
		return
	}
	n.replica, n.startTime = opened, c.now
	c.checker.checkWitness(n)
	n.checkDamagedFiles()
	c.checker.observeAppliedState(n)
	c.network.reportConnections(n)
	if n.reachesCurrentMember = n.reachesCurrentMember && n.hasLostData; n.reachesCurrentMember {
		opened.ReceiveFrame(c.checker.commitBoundMessage.From, c.checker.commitBoundMessage.AppendEncoded(nil))
	}
	n.scheduleTimer()
	n.scheduleSignaledStages()
}

func omitWallTime(_ []string, attribute slog.Attr) slog.Attr {
	if attribute.Key == slog.TimeKey || attribute.Key == "duration" {
		return slog.Attr{}
	}
	return attribute
}

// killProcess ends the process without closing anything.
func (n *node) killProcess() {
	n.cluster.tracef("n%d stops", n.id)
	n.isDying = true
	n.disk.KillProcess()
	n.finishCoroutines()
	n.process = process{}
	if n.onStop != nil {
		n.onStop()
	}
}

// rebootMachine is a power loss: unsynced data, the witness and the clocks' origins are lost.
func (n *node) rebootMachine() {
	n.killProcess()
	n.cluster.tracef("n%d loses power", n.id)
	n.disk.Crash()
	n.witness, n.clock = memfs.Witness{}, newNodeClock(n.cluster)
}

// closeProcess ends the process as Replica.Run does, which must complete every pending request.
func (n *node) closeProcess() {
	if n.isRunning() {
		n.finishCoroutines()
		_ = n.replica.Close()
		n.cluster.checker.checkPendingOperations(n)
		n.cluster.checker.checkCompletedOperations()
		n.cluster.network.reportPeerDown(n)
	}
	n.killProcess()
}

// swapDisk stops the process and gives the node an older or empty disk. The witness stays.
func (n *node) swapDisk(disk *memfs.FS) {
	n.killProcess()
	n.cluster.tracef("n%d gets another disk", n.id)
	n.replaceDisk(disk)
	n.hasLostData, n.hasSavedLog = true, false
}

// moveToOtherMachine stops the process and passes swapDisk the disk that the member left there, or at first a copy. Neither machine reboots.
func (n *node) moveToOtherMachine(swapDisk func(*memfs.FS)) {
	disk := n.disk
	swapDisk(cmp.Or(n.otherDisk, disk).Clone())
	n.otherDisk, n.witness, n.otherWitness, n.hasStaleWitness = disk, n.otherWitness, n.witness, true
}

func (n *node) handleFatalError(err error) {
	n.cluster.tracef("n%d fails: %v", n.id, err)
	switch {
	case n.isDying:
		n.killProcess()
	case errors.Is(err, replica.ErrRemoved):
		n.cluster.checker.checkRemoval(n)
		n.isRetired, n.hasLostData = true, false
		n.closeProcess()
	case errors.Is(err, replica.ErrReplaced) && n.hasTwoMachines:
		n.cluster.counters["replaced process"]++
		n.closeProcess()
	case errors.Is(err, replica.ErrReopenNeeded):
		n.cluster.counters["reopening after a snapshot"]++
		n.closeProcess()
		n.cluster.scheduleAfter(n.cluster.drawDuration(n.cluster.config.electionTimeout), n.startProcess)
	case errors.Is(err, syscall.EIO) || errors.Is(err, syscall.ENOSPC):
		n.closeProcess()
	default:
		reportViolation(checkerLiveness, "n%d stopped without an injected cause: %v", n.id, err)
	}
}

// scheduleInProcess runs action after delay and any pause, unless the current process has ended by then.
func (n *node) scheduleInProcess(delay time.Duration, action func()) {
	c, current := n.cluster, n.replica
	c.scheduleAfter(delay, func() {
		switch {
		case n.replica != current || current == nil:
		case c.now < n.pausedUntil:
			// What waited during a pause runs in any order.
			n.scheduleInProcess(n.pausedUntil-c.now+c.drawDuration(time.Millisecond), action)
		default:
			action()
			n.scheduleSignaledStages()
		}
	})
}

func (n *node) scheduleTimer() {
	n.scheduleInProcess(n.cluster.drawDuration(cmp.Or(n.cluster.config.timerResolution, n.cluster.config.electionTimeout/15)), func() {
		n.scheduleTimer()
		n.reportLoss()
		if c := n.cluster; len(c.config.schedules) > 0 && c.drawChance(0.2) {
			n.schedule = drawElement(c.random, c.config.schedules...)
			n.replica.SetSchedule(n.schedule)
		}
		n.runStage(replica.StageConsensus)
	})
}

func (n *node) scheduleSignaledStages() {
	for stage := range replica.StageCount {
		if n.isRunning() && !n.isScheduled[stage] && n.replica.TakeSignal(stage) {
			n.scheduleStep(stage)
		}
	}
}

func (n *node) scheduleStep(stage replica.Stage) {
	config := &n.cluster.config
	minDelay, maxDelay := time.Duration(0), config.maxStepDelay
	switch {
	case stage == replica.StageStorage:
		minDelay, maxDelay = n.minSyncDelay, config.maxSyncDelay
	case stage == replica.StageConsensus && n.schedule == replica.SchedulePaced:
		// The cycle is long enough to collect several inputs of the simulated load. Cycles without an input are skipped.
		maxDelay = config.electionTimeout / 50
	}
	n.isScheduled[stage] = true
	n.scheduleStage(stage, minDelay+n.cluster.drawDuration(maxDelay))
}

func (n *node) scheduleStage(stage replica.Stage, delay time.Duration) {
	n.scheduleInProcess(delay, func() {
		if remaining := n.stalledUntil[stage] - n.cluster.now; remaining > 0 {
			n.scheduleStage(stage, remaining)
			return
		}
		if stage == replica.StageStorage && n.isSaving && n.hasReceivedSnapshot {
			n.scheduleStage(stage, n.cluster.config.electionTimeout/50)
			return
		}
		n.isScheduled[stage] = false
		n.runStage(stage)
	})
}

func (n *node) runStage(stage replica.Stage) {
	n.replica.TakeSignal(stage)
	if stage == replica.StageStorage && n.replica.IsLogWaitingForSave() {
		n.cluster.counters["WAL write that waits for a save"]++
	}
	switch {
	case stage == replica.StageSnapshot && n.cluster.now < n.cluster.slowSavesUntil:
		n.startSlowSave()
	case stage == replica.StageApply && n.cluster.config.hasBatches:
		n.finishStep(stage, n.stepApplyWithView())
	default:
		n.finishStep(stage, n.replica.Step(stage))
	}
}

func (n *node) finishStep(stage replica.Stage, err error) {
	checker := &n.cluster.checker
	if stage == replica.StageStorage && n.schedule == replica.SchedulePaced && !n.isScheduled[replica.StageConsensus] {
		n.scheduleStep(replica.StageConsensus)
	}
	if delay := n.replica.GetConsensusDelay(); stage == replica.StageConsensus && delay != 0 && !n.hasFlushTimer {
		n.hasFlushTimer = true
		n.scheduleInProcess(delay+n.cluster.drawDuration(n.cluster.config.maxStepDelay), func() {
			n.hasFlushTimer = false
			n.runStage(stage)
		})
	}
	if stage == replica.StageApply {
		checker.observeHistory(n)
		if err == nil {
			checker.observeAppliedState(n)
		}
	}
	checker.checkCompletedOperations()
	if err != nil || n.isDying {
		n.handleFatalError(err)
	} else if (n.hasLostData || !n.hasSavedLog) && n.replica.IsVerified() && !n.hasStaleWitness && n.cluster.getNode(n.id).former == nil {
		if n.hasLostData {
			n.cluster.counters["recovery from data loss"]++
		}
		n.hasLostData, n.hasSavedLog = false, n.replica.GetStatus().SavedIndex > 0
	}
}

// nodeClock drifts within the documented limits: 10% for Boot, which NTP slews, and 0.05% for Raw.
type nodeClock struct {
	cluster           *cluster
	origin            clock.Sample
	originTime        time.Duration
	bootRate, rawRate float64
}

func newNodeClock(c *cluster) nodeClock {
	uptime := c.drawDuration(drawElement(c.random, time.Second, time.Hour))
	k := nodeClock{cluster: c, origin: clock.Sample{Boot: uptime, Raw: uptime}, originTime: c.now, bootRate: 1, rawRate: 1}
	if c.config.hasClockDrift {
		k.bootRate, k.rawRate = drawElement(c.random, 0.9, 1, 1.1), drawElement(c.random, 0.9995, 1.0005)
	}
	return k
}

// ReadSample implements clock.Clock.
func (k *nodeClock) ReadBoot() time.Duration { return k.ReadSample().Boot }

func (k *nodeClock) ReadSample() clock.Sample {
	elapsed := float64(k.cluster.now - k.originTime)
	return clock.Sample{Boot: k.origin.Boot + time.Duration(elapsed*k.bootRate), Raw: k.origin.Raw + time.Duration(elapsed*k.rawRate)}
}
