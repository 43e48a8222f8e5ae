package replica

import (
	"cmp"
	"errors"
	"sync"
	"sync/atomic"

	"quorate/internal/platform/budget"
	"quorate/internal/platform/cacheline"
)

// Priority selects the capacity that a command uses while it is pending.
type Priority uint8

const (
	// PriorityNormal is for ordinary writes.
	PriorityNormal Priority = iota
	// PriorityHigh is for lease renewals and maintenance, which no number of ordinary writes can displace.
	PriorityHigh
	// prioritySubstitute is for the results of GroupWaiter.BuildSubstitute.
	prioritySubstitute
	priorityCount
)

// ClientKey identifies the origin of a command, which is a connection, or a batchrpc.Caller.ClientID with the proxy's connection in its upper half.
// Under overload, the clients with the most pending work are refused first.
type ClientKey uint64

// GetPath returns the connection, followed by the ID that a proxy has named.
func (k ClientKey) GetPath() budget.ClientPath {
	return budget.ClientPath{cmp.Or(uint64(k)>>32, uint64(k)), uint64(uint32(k))}
}

// internalClient is the origin of the replica's own commands and of administration.
const internalClient ClientKey = 0

const (
	// The cost of a command is its size in bytes, and at least minCommandCost.
	minCommandCost = 512
	// It is also at least bytesPerApplyCost per unit of fsm.Cost, so that a capacity bounds the time that apply lags.
	// The fsm.Cost of a write of one key overstates its time, so smallApplyCost is deducted.
	bytesPerApplyCost, smallApplyCost = 128, 12
	// Commands are charged to their clients only while over 1/chargingDivisor of a capacity is in use.
	chargingDivisor = 24
)

type priorityCosts [priorityCount]int64

// capacities absorb the writes of a failover. One client can use a quarter, and one proxy half.
var capacities = priorityCosts{PriorityNormal: 96 << 20, PriorityHigh: 96 << 20, prioritySubstitute: 192 << 20}

func (c *groupCommand) getCost() int64 {
	return max(int64(c.encodedBytes)*(1+int64(c.extraByteCost)), minCommandCost, int64(c.applyCost-smallApplyCost)*bytesPerApplyCost)
}

// computeExtraByteCost makes bytes so costly that a capacity holds about maxPendingBytes of large commands, and no fewer small ones.
func computeExtraByteCost(maxPendingBytes int64) uint8 {
	// One client's quarter of the capacity still admits five commands of the maximum size.
	const maxByteCost = 3
	return uint8(min(max(capacities[PriorityNormal]/maxPendingBytes, 1), maxByteCost) - 1)
}

func (g *ProposalGroup) setExtraByteCost(extraByteCost uint8) {
	for index := range g.commands {
		if c := &g.commands[index]; !c.isDropped() {
			g.costs[c.priority] -= c.getCost()
			c.extraByteCost = extraByteCost
			g.costs[c.priority] += c.getCost()
		}
	}
}

// admissionQueue bounds the commands that are not yet applied, and passes them to the consensus stage.
type admissionQueue struct {
	_ cacheline.Padding
	// pendingCosts rise only under mutex.
	pendingCosts [priorityCount]atomic.Int64

	mutex    sync.Mutex
	arrivals []*ProposalGroup
	shares   [priorityCount]budget.Shares
	isClosed bool
	_        cacheline.Padding

	// extraByteCost is that of each command. It is constant.
	extraByteCost uint8
	// appliedLongGroups belongs to the apply stage.
	appliedLongGroups []*ProposalGroup
}

// admitGroup queues the commands of g that are neither canceled nor refused, and reports whether there are any.
func (q *admissionQueue) admitGroup(g *ProposalGroup) (isPending bool) {
	if q.extraByteCost != 0 {
		g.setExtraByteCost(q.extraByteCost)
	}
	for hasFailed := g.markCanceledCommands(); ; hasFailed = true {
		if hasFailed {
			g.dropFailedCommands(g.refuseCommand)
		}
		if len(g.payload) == 0 {
			return false
		}
		if q.tryEnqueue(g) {
			return true
		}
	}
}

func (g *ProposalGroup) refuseCommand(index int, c *groupCommand) (substitute []byte) {
	if errors.Is(c.result.Err, ErrOverloaded) && c.priority != prioritySubstitute {
		substitute = g.waiter.BuildSubstitute(index)
	}
	if substitute == nil {
		g.waiter.RefuseCommand(index, c.result.Err)
	}
	return substitute
}

// tryEnqueue queues all commands of g, or else none, and gives an error to at least one.
func (q *admissionQueue) tryEnqueue(g *ProposalGroup) (isQueued bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed {
		g.setError(ErrStopped)
		return false
	}
	if !g.isChargedToClients && q.isLightlyLoaded(g.costs) {
		q.addCosts(g.costs, 1)
	} else if !q.chargeClients(g) {
		return false
	}
	q.arrivals = append(q.arrivals, g)
	return true
}

func (q *admissionQueue) isLightlyLoaded(added priorityCosts) bool {
	for priority, cost := range added {
		if cost != 0 && q.pendingCosts[priority].Load()+cost > capacities[priority]/chargingDivisor {
			return false
		}
	}
	return true
}

// chargeClients charges each command that is within its client's limit, and gives the others ErrOverloaded.
func (q *admissionQueue) chargeClients(g *ProposalGroup) (areAllAdmitted bool) {
	g.isChargedToClients, areAllAdmitted = true, true
	var addedCosts priorityCosts
	for index := range g.commands {
		c := &g.commands[index]
		if c.isDropped() || c.isCharged {
			continue
		}
		shares, path, cost, capacity := &q.shares[c.priority], c.client.GetPath(), int(c.getCost()), int(capacities[c.priority])
		freeCost := capacity - int(q.pendingCosts[c.priority].Load()+addedCosts[c.priority])
		c.isChargedToSender = shares.TryAcquireForSender(path, cost, freeCost, capacity)
		if c.isCharged = c.isChargedToSender || shares.TryAcquire(path, cost, freeCost, capacity); c.isCharged {
			addedCosts[c.priority] += int64(cost)
		} else {
			c.result.Err, areAllAdmitted = ErrOverloaded, false
		}
	}
	q.addCosts(addedCosts, 1)
	return areAllAdmitted
}

func (q *admissionQueue) addCosts(costs priorityCosts, sign int64) {
	for priority, cost := range costs {
		if cost != 0 {
			q.pendingCosts[priority].Add(sign * cost)
		}
	}
}

func (q *admissionQueue) refundClientLocked(c *groupCommand) {
	if shares := &q.shares[c.priority]; c.isChargedToSender {
		shares.ReleaseForSender(c.client.GetPath(), int(c.getCost()))
	} else {
		shares.Release(c.client.GetPath(), int(c.getCost()))
	}
}

// dropCanceledCommands removes them from a queued group that is in no proposal.
func (q *admissionQueue) dropCanceledCommands(g *ProposalGroup) {
	if !g.markCanceledCommands() {
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	g.dropFailedCommands(func(_ int, c *groupCommand) []byte {
		q.pendingCosts[c.priority].Add(-c.getCost())
		if g.isChargedToClients {
			q.refundClientLocked(c)
		}
		return nil
	})
}

// completeGroup is releaseGroup, except that it defers a long group that the apply stage has applied.
func (q *admissionQueue) completeGroup(g *ProposalGroup) {
	if g.entryIndex != 0 && g.isLong() {
		q.appliedLongGroups = append(q.appliedLongGroups, g)
	} else {
		q.releaseGroup(g)
	}
}

// releaseGroup releases the capacity of a queued group, and returns the group to its waiter.
func (q *admissionQueue) releaseGroup(g *ProposalGroup) {
	q.addCosts(g.costs, -1)
	if g.isChargedToClients && len(g.commands) > 1 {
		g.refundingQueue = q
	} else if g.isChargedToClients {
		q.refundClients(g)
	}
	g.waiter.CompleteGroup()
}

func (q *admissionQueue) refundClients(g *ProposalGroup) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for index := range g.commands {
		if c := &g.commands[index]; !c.isDropped() {
			q.refundClientLocked(c)
		}
	}
}

func (q *admissionQueue) failGroups(err error, groups ...*ProposalGroup) {
	for _, g := range groups {
		g.setError(err)
		q.releaseGroup(g)
	}
}

// takeArrivals appends the queued groups to groups.
func (q *admissionQueue) takeArrivals(groups []*ProposalGroup) []*ProposalGroup {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	groups = append(groups, q.arrivals...)
	clear(q.arrivals)
	q.arrivals = q.arrivals[:0]
	return groups
}

// closeQueue refuses all further commands.
func (q *admissionQueue) closeQueue() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isClosed = true
}
