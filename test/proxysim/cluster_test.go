package proxysim

import (
	"fmt"
	"slices"
	"time"

	"quorate/internal/kv"
	"quorate/internal/state/fsm"
	"quorate/internal/testutil"
	"quorate/internal/transport/rpc"
)

const (
	replicaCount = 3
	// commitInterval is the time between two entries, and stampInterval that between two of an idle leader.
	commitInterval  = 2 * time.Millisecond
	stampInterval   = 100 * time.Millisecond
	electionTimeout = 500 * time.Millisecond
)

// cluster replaces consensus by one log. The leader commits what the connected replicas propose, and each of them applies it with a lag.
type cluster struct {
	world    *world
	id, term uint64
	replicas []*replica
	leader   *replica
	// state applies each entry at its commit, for the checkers.
	state *fsm.Machine
	log   []*entry
	// logTime stands still from the failure of a leader to the election of the next.
	logTime, stampTime, leaderContactTime, outageEndTime time.Duration
	// capacity limits the proposals of one entry, except those that have priority.
	capacity int
	// expiredLeaseCount is that of state at the last check.
	expiredLeaseCount uint64
	// allowsSpeculation makes the leader invite speculative reads, and speculativeCount counts those.
	allowsSpeculation bool
	speculativeCount  int
	// startCount numbers the replicas' processes.
	startCount uint64
}

type entry struct {
	logTime   time.Duration
	proposals []*proposal
	stateHash uint64
}

// proposal is a command or, without one, a read barrier.
type proposal struct {
	command []byte
	// onCommit, if not nil, follows the command in cluster.state.
	onCommit func()
	// onApply runs when proposer applies the entry.
	proposer *process
	onApply  func(*rpc.FlushQueue, *fsm.Result)
}

func newCluster(w *world, version fsm.Version) *cluster {
	c := &cluster{world: w, id: w.allocateID(), term: 1, state: fsm.New(), capacity: unlimitedCapacity}
	c.state.RaiseVersion(version)
	for index := range replicaCount {
		c.replicas = append(c.replicas, &replica{machine: w.newMachine(fmt.Sprint("replica", index)), cluster: c, memberID: uint64(index + 1)})
		c.replicas[index].startReplica()
	}
	c.leader = c.replicas[0]
	w.runAfter(0, c.runStep)
	return c
}

func (c *cluster) saveImage() kv.Image { return c.state.Capture().BuildImage() }

func (c *cluster) loadImage(image kv.Image) *fsm.Machine {
	state := fsm.New()
	testutil.RequireNoError(c.world.t, state.Restore(image))
	return state
}

// restoreBackup replaces the cluster by another at the same addresses.
func (c *cluster) restoreBackup(backup kv.Image) {
	revision := c.state.GetStore().GetRevision() + 1_000_000
	ancestorIDs := append(slices.Clone(c.state.GetOrigin().AncestorIDs), c.id)
	c.id, c.log, c.state = c.world.allocateID(), nil, c.loadImage(backup)
	c.state.PrepareNewCluster(revision, make([]byte, 32))
	c.state.AddAncestors(ancestorIDs...)
	c.logTime = c.state.GetLogTime()
	for _, r := range c.replicas {
		r.startReplica()
	}
}

func (c *cluster) runStep() {
	w := c.world
	w.runAfter(commitInterval, c.runStep)
	if !c.leader.isConnected() {
		if successor := pickRandom(w, c.replicas...); successor.isConnected() && w.now-c.leaderContactTime > electionTimeout {
			c.leader, c.term = successor, c.term+1
			w.traceEvent("%s leads", successor.address)
			c.updateViews()
		}
		return
	}
	c.leaderContactTime, c.logTime = w.now, c.logTime+commitInterval
	next, remainingCount := &entry{logTime: c.logTime}, c.capacity
	for index, firstIndex := 0, w.random.IntN(replicaCount); index < replicaCount; index++ {
		if r := c.replicas[(firstIndex+index)%replicaCount]; r.isConnected() {
			count := min(len(r.proposals), remainingCount)
			next.proposals = append(append(next.proposals, r.priorityProposals...), r.proposals[:count]...)
			r.priorityProposals, r.proposals, remainingCount = nil, r.proposals[count:], remainingCount-count
		}
	}
	if len(next.proposals) > 0 || w.now-c.stampTime >= stampInterval {
		c.commitEntry(next)
	}
}

func (c *cluster) commitEntry(committed *entry) {
	w := c.world
	c.log, c.stampTime = append(c.log, committed), w.now
	c.state.BeginEntry(uint64(len(c.log)), 1, committed.logTime)
	w.checkLeases()
	for _, p := range committed.proposals {
		if p.command != nil {
			revision := c.state.GetStore().GetRevision()
			if c.state.Apply(p.command, nil); c.state.GetStore().GetRevision() != revision {
				w.checkExecution()
			}
		}
		if p.onCommit != nil {
			p.onCommit()
		}
	}
	committed.stateHash = c.state.GetHash()
	c.updateViews()
	for _, r := range c.replicas {
		if commitCount := len(c.log); r.isConnected() {
			r.process.pollers[0].flushQueue.RunAfter(r.applyLag+r.delay, func(flushQueue *rpc.FlushQueue) { r.applyEntries(flushQueue, commitCount) })
		}
	}
}
