package sim

import (
	"container/heap"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"quorate/internal/raft"
	"quorate/internal/replica"
	"quorate/internal/state/fsm"
)

// maxNodeCount bounds the members that ever exist in one run. Node i has member ID i+1.
const maxNodeCount = 10

// clusterConfig holds the parameters that all replicas of a run share.
type clusterConfig struct {
	replicaCount    int
	electionTimeout time.Duration
	useLeaderLease  bool
	// leaderZone is "" or the remainder of the preferred leaders' IDs after a division by 3.
	leaderZone string
	// Zero limits select the production defaults.
	historyBytes, snapshotLogBytes, retainedLogBytes, maxInflightBytes int64
	// maxRecoveredBytes, if not 0, is the size of the log above which a start uses the streamed replay.
	maxRecoveredBytes int64
	// maxStateBytes, if it is 1, makes every received snapshot go to the disk only.
	maxStateBytes int64
	// maxStepDelay and maxSyncDelay bound the time from a stage's signal to its step.
	maxStepDelay, maxSyncDelay time.Duration
	hasClockDrift              bool
	initialVersion             fsm.Version
	hasOverload                bool
	// timerResolution bounds the time between consensus steps. The default is several times that of a real replica.
	timerResolution time.Duration
	// hasLargeValues makes values long and incompressible, so that snapshots link WAL segments.
	hasLargeValues bool
	// hasBatches adds writes and reads of many keys, on stores that treat them as large.
	hasBatches bool
	// hasPrimitives selects the clients of lockcheck.ListPrimitiveRuns.
	hasPrimitives bool
	// hasReplacements adds the fault that runs two processes of one member.
	hasReplacements bool
	// hasSpares adds spares and long outages of single members. Only the leader then removes members.
	hasSpares bool
	// schedules holds those between which each process switches. Without any, it keeps the initial one.
	schedules []replica.Schedule
}

// cluster is one simulated run.
type cluster struct {
	config clusterConfig
	random *rand.Rand
	// now is the real time, which no replica can read.
	now    time.Duration
	events eventQueue
	// eventCount orders the events of equal time.
	eventCount uint64
	// slowSavesUntil is the time before which saving a snapshot takes simulated time.
	slowSavesUntil time.Duration
	// trace, if not nil, receives the faults, messages, results and replica logs.
	trace io.Writer

	nodes   []*node
	network network
	checker checker
	// counters counts faults and outcomes by name, to show what a set of runs exercised.
	counters map[string]int
}

func newCluster(random *rand.Rand, config clusterConfig, trace io.Writer) *cluster {
	c := &cluster{config: config, random: random, trace: trace, counters: map[string]int{}}
	c.network = network{cluster: c, maxDelay: time.Millisecond}
	c.checker = newChecker(c)
	var membership raft.Membership
	for index := range config.replicaCount {
		member := describeMember(raft.MemberID(index + 1))
		member.InitialVersion = uint32(config.initialVersion)
		membership = append(membership, member)
	}
	c.checker.recordMembership(membership)
	for range membership {
		c.addNode().initialMembership = membership
	}
	return c
}

func describeMember(id raft.MemberID) raft.Member {
	return raft.Member{ID: id, Name: fmt.Sprint("n", id), PeerAddress: fmt.Sprint("n", id, ":2380")}
}

func (c *cluster) getNode(id raft.MemberID) *node { return c.nodes[id-1] }

// findLeader returns the running leader of the highest term, or nil.
func (c *cluster) findLeader() *node {
	var leader *node
	for _, n := range c.nodes {
		if n.isLeader() && (leader == nil || n.replica.GetTerm() > leader.replica.GetTerm()) {
			leader = n
		}
	}
	return leader
}

type event struct {
	time     time.Duration
	sequence uint64
	action   func()
}

type eventQueue []*event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q eventQueue) Less(i, j int) bool {
	return q[i].time < q[j].time || q[i].time == q[j].time && q[i].sequence < q[j].sequence
}
func (q *eventQueue) Push(element any) { *q = append(*q, element.(*event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

func (c *cluster) scheduleAfter(delay time.Duration, action func()) {
	c.eventCount++
	heap.Push(&c.events, &event{time: c.now + max(delay, 0), sequence: c.eventCount, action: action})
}

// runUntil processes events until isDone, which it evaluates after each, and reports whether that happened within timeout.
func (c *cluster) runUntil(timeout time.Duration, isDone func() bool) bool {
	deadline := c.now + timeout
	for !isDone() {
		if len(c.events) == 0 || c.events[0].time > deadline {
			c.now = deadline
			return false
		}
		next := heap.Pop(&c.events).(*event)
		c.now = next.time
		next.action()
	}
	return true
}

func (c *cluster) runFor(duration time.Duration) { c.runUntil(duration, func() bool { return false }) }

// drawDuration returns a uniform duration in (0, limit].
func (c *cluster) drawDuration(limit time.Duration) time.Duration {
	return 1 + time.Duration(c.random.Int64N(int64(limit)))
}

func (c *cluster) drawChance(probability float64) bool {
	return probability > 0 && c.random.Float64() < probability
}

func drawElement[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func (c *cluster) tracef(format string, arguments ...any) {
	if c.trace != nil {
		_, _ = fmt.Fprintf(c.trace, "%10.6f %s\n", c.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// capturePanic returns the violation or the panic of production code that ended run, if any.
func (c *cluster) capturePanic(run func()) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case violation:
			err = fmt.Errorf("%s violated at %v: %s", cause.checkerName, c.now, cause.description)
		default:
			err = fmt.Errorf("panic at %v: %v\n%s", c.now, cause, debug.Stack())
		}
	}()
	run()
	return nil
}
