package replica

import (
	"bytes"
	"time"

	"quorate/internal/platform/cacheline"
	"quorate/internal/raft"
	"quorate/internal/state/command"
	"quorate/internal/state/fsm"
)

const (
	// maxGroupCommands and maxGroupBytes bound the work of one completion.
	maxGroupCommands = 256
	maxGroupBytes    = 64 << 10
	// minLargeBytes is the size from which a command has a group of its own, and a response an allocation of its own.
	minLargeBytes = 16 << 10
)

// GroupWaiter owns a ProposalGroup. Its methods must not block.
type GroupWaiter interface {
	// IsCanceled reports whether the client of the command at index has canceled it. The replica
	// asks whenever it is about to propose the command, on any goroutine.
	IsCanceled(index int) bool
	// BuildSubstitute returns a small command that takes the position of the one at index, which is refused for
	// overload, or nil. Substitutes have a capacity of their own, and are refused past it. Only ProposeGroup calls it.
	BuildSubstitute(index int) []byte
	// RefuseCommand reports that the command at index will not be proposed. Only ProposeGroup calls it.
	RefuseCommand(index int, err error)
	// CompleteGroup is called once, on any goroutine, when every command that was not refused has its result.
	CompleteGroup()
}

// ProposalGroup holds the commands that one goroutine proposes together. They are applied in order,
// in one log entry. The zero value is an empty group.
type ProposalGroup struct {
	// payload holds the encoded commands that are not dropped.
	payload  []byte
	commands []groupCommand
	// responses backs the small responses of commands.
	responses []byte
	waiter    GroupWaiter
	// entryType is raft.EntryMembership if payload is one membership change.
	entryType raft.EntryType

	costs priorityCosts
	// isChargedToClients means that admission has charged commands individually.
	isChargedToClients bool
	// refundingQueue is set if Reset refunds those charges, so that the apply stage does not compete with the pollers for the mutex.
	refundingQueue *admissionQueue
	// deadline is zero until the consensus stage has seen the group.
	deadline time.Duration
	// awaitsOutcome exempts the group from its deadline while it is proposed.
	awaitsOutcome bool
	// entryIndex is that of the committed entry that holds the commands.
	entryIndex uint64
}

type groupCommand struct {
	client ClientKey
	// sessionID is 0 unless the command is a numbered write.
	sessionID uint64
	priority  Priority
	// isCharged means that the cost counts against client, or only against its sender.
	isCharged, isChargedToSender bool
	// Each byte of the command costs 1+extraByteCost.
	extraByteCost uint8
	// encodedBytes is the command's length in the payload, or 0 once it is dropped.
	encodedBytes int32
	// applyCost is an fsm.Cost.
	applyCost int32
	result    fsm.Result
}

// orderKey identifies commands that must not overtake each other. One of its fields is zero.
type orderKey struct {
	client    ClientKey
	sessionID uint64
}

// getOrderKey orders all clients of a session: apply refuses a number that is early, and the proxy then sends all its writes again.
func (c *groupCommand) getOrderKey() orderKey {
	if c.sessionID != 0 {
		return orderKey{sessionID: c.sessionID}
	}
	return orderKey{client: c.client}
}

func (c *groupCommand) isDropped() bool { return c.encodedBytes == 0 }

// HasRoomFor reports whether a command of byteCount bytes and cost should join the group, rather than start the next one.
func (g *ProposalGroup) HasRoomFor(byteCount int, cost fsm.Cost) bool {
	return len(g.commands) == 0 ||
		(byteCount < minLargeBytes && cost <= minLongCost && !g.isLarge() && !g.isLong() && len(g.commands) < maxGroupCommands && len(g.payload) < maxGroupBytes)
}

func (g *ProposalGroup) isLarge() bool { return g.commands[0].encodedBytes >= minLargeBytes }

func (g *ProposalGroup) isLong() bool { return g.commands[0].applyCost > minLongCost }

// AddCommand copies the concatenation of parts into the group, as the command with the next index.
func (g *ProposalGroup) AddCommand(client ClientKey, priority Priority, parts ...[]byte) {
	g.commands = append(g.commands, g.appendToPayload(client, priority, parts...))
}

func (g *ProposalGroup) appendToPayload(client ClientKey, priority Priority, parts ...[]byte) groupCommand {
	added := g.extendPayload(client, priority, appendCommand(g.payload, false, parts...))
	added.sessionID = command.PeekSessionID(parts[0])
	return added
}

// AwaitOutcome keeps the group from timing out while it may still take effect.
func (g *ProposalGroup) AwaitOutcome() { g.awaitsOutcome = true }

// SetApplyCost sets the estimated work of the command that was added last.
func (g *ProposalGroup) SetApplyCost(cost fsm.Cost) {
	// Few commands that take milliseconds may wait, because their time varies and every other write waits behind them.
	const longCostSurcharge = 4
	cost += longCostSurcharge * max(cost-minLongCost, 0)
	last := &g.commands[len(g.commands)-1]
	g.costs[last.priority] -= last.getCost()
	// An idle replica admits a third of its capacity in one command.
	last.applyCost = int32(min(cost, capacities[last.priority]/3/bytesPerApplyCost))
	g.costs[last.priority] += last.getCost()
}

// extendPayload adopts payload, which extends the group's by one command, and describes that command.
func (g *ProposalGroup) extendPayload(client ClientKey, priority Priority, payload []byte) groupCommand {
	added := groupCommand{client: client, priority: priority, encodedBytes: int32(len(payload) - len(g.payload))}
	g.payload = payload
	g.costs[priority] += added.getCost()
	return added
}

// GetResult returns the outcome of the command at index, after CompleteGroup. It is valid until Reset.
func (g *ProposalGroup) GetResult(index int) *fsm.Result { return &g.commands[index].result }

// PrefetchResults starts to load the results, which another core has written or will read.
func (g *ProposalGroup) PrefetchResults() {
	const typicalResponseBytes = 32
	cacheline.PrefetchSlice(g.commands)
	cacheline.PrefetchBytes(g.responses[:cap(g.responses)], max(len(g.responses), typicalResponseBytes*len(g.commands)))
}

// Reset empties a group that is not pending, and keeps its buffers unless they are large. It must follow the completion of several commands.
func (g *ProposalGroup) Reset() {
	if g.refundingQueue != nil {
		g.refundingQueue.refundClients(g)
	}
	if cap(g.payload) > 2*maxGroupBytes {
		g.payload = nil
	}
	clear(g.commands)
	*g = ProposalGroup{payload: g.payload[:0], commands: g.commands[:0], responses: g.responses[:0]}
}

// retainResponse copies response, which belongs to the state machine.
func (g *ProposalGroup) retainResponse(response []byte) []byte {
	if len(response) >= minLargeBytes {
		return bytes.Clone(response)
	}
	start := len(g.responses)
	g.responses = append(g.responses, response...)
	return g.responses[start:]
}

// dropFailedCommands removes the commands that have an error from the payload and from costs, or replaces them with the
// result of handleDrop. It allocates a new payload, so that refused commands hold no memory while the others wait.
func (g *ProposalGroup) dropFailedCommands(handleDrop func(index int, c *groupCommand) (substitute []byte)) {
	remaining := g.payload
	g.payload = nil
	for index := range g.commands {
		c := &g.commands[index]
		encoded := remaining[:c.encodedBytes]
		remaining = remaining[c.encodedBytes:]
		if c.result.Err == nil || c.isDropped() {
			g.payload = append(g.payload, encoded...)
			continue
		}
		substitute := handleDrop(index, c)
		g.costs[c.priority] -= c.getCost()
		c.encodedBytes = 0
		if substitute != nil {
			*c = g.appendToPayload(c.client, prioritySubstitute, substitute)
		}
	}
}

func (g *ProposalGroup) hasCanceledCommand() bool {
	for index := range g.commands {
		if !g.commands[index].isDropped() && g.waiter.IsCanceled(index) {
			return true
		}
	}
	return false
}

// markCanceledCommands gives ErrCanceled to the commands that their clients have canceled.
func (g *ProposalGroup) markCanceledCommands() (hasCanceled bool) {
	for index := range g.commands {
		if c := &g.commands[index]; !c.isDropped() && g.waiter.IsCanceled(index) {
			c.result.Err, hasCanceled = ErrCanceled, true
		}
	}
	return hasCanceled
}

// setError gives err to every command that has no error yet.
func (g *ProposalGroup) setError(err error) {
	for index := range g.commands {
		if result := &g.commands[index].result; result.Err == nil {
			result.Err = err
		}
	}
}
