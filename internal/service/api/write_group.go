package api

import (
	"sync"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/platform/cacheline"
	"quorate/internal/replica"
	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/state/fsm"
	"quorate/internal/transport/reactor"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// commandWaiter is work that waits for the outcome of a command.
type commandWaiter interface {
	// isCanceled reports whether the command should no longer be proposed. Any goroutine may call it until completeCommand runs.
	isCanceled() bool
	// completeCommand runs exactly once, on the executor of the flush queue that deferred the command. It must
	// not block or keep result, and must close result.Deferred. convertError translates result.Err.
	completeCommand(flushQueue *rpc.FlushQueue, result *fsm.Result)
}

// groupedWaiter is the waiter of one command of a writeGroup. It holds a batchedCommand by value, so that the group's are contiguous.
type groupedWaiter struct {
	other   commandWaiter
	batched batchedCommand
}

// getWaiter returns nil for the zero value.
func (w *groupedWaiter) getWaiter() commandWaiter {
	if w.batched.owner != nil {
		return &w.batched
	}
	return w.other
}

// writeGroup holds commands that arrived in one rpc.FlushQueue. They are proposed
// with one lock acquisition, and their results return in one task.
type writeGroup struct {
	backend  *Backend
	commands replica.ProposalGroup
	// waiters has the zero value in place of a refused command.
	waiters  []groupedWaiter
	executor rpc.Executor
	// proposingQueue is nil until the first of the group's two flushes.
	proposingQueue *rpc.FlushQueue
	refusal        fsm.Result
}

var writeGroupPool = sync.Pool{New: func() any { return new(writeGroup) }}

// deferRequest is deferCommand for one request. Renewals have priority, so that overload costs no live client its lease.
func (b *Backend) deferRequest(flushQueue *rpc.FlushQueue, client replica.ClientKey, waiter *groupedWaiter, identity auth.Identity, write fsm.Write) {
	priority := replica.PriorityNormal
	if write.Kind == command.KindLeaseRenew {
		priority = replica.PriorityHigh
	}
	b.deferCommand(flushQueue, client, priority, waiter, write.Cost, write.AppendPrefix(make([]byte, 0, 96), identity), write.Request)
}

// deferCommand copies waiter and the concatenation of parts, and proposes it when flushQueue is flushed. The input that the
// poller has read is parsed by then, so a command is not proposed if that input also holds its cancellation.
// Commands are proposed in the order of the calls. waiter is not called before the flush.
func (b *Backend) deferCommand(flushQueue *rpc.FlushQueue, client replica.ClientKey, priority replica.Priority, waiter *groupedWaiter, cost fsm.Cost, parts ...[]byte) {
	byteCount := 0
	for _, part := range parts {
		byteCount += len(part)
	}
	openGroup := reactor.GetQueueState[*writeGroup](flushQueue)
	group := *openGroup
	if group == nil || group.backend != b || !group.commands.HasRoomFor(byteCount, cost) {
		group = writeGroupPool.Get().(*writeGroup)
		group.backend, group.executor = b, flushQueue.GetExecutor()
		*openGroup = group
		flushQueue.Defer(group)
	}
	group.commands.AddCommand(client, priority, parts...)
	group.commands.SetApplyCost(cost)
	group.waiters = append(group.waiters, *waiter)
}

// getClientKey identifies a direct client by its connection.
func getClientKey(info rpc.CallInfo) replica.ClientKey {
	return replica.ClientKey(info.GetConnectionID())
}

// RunFlush closes the group and proposes it. Once it is applied, it delivers the results.
func (g *writeGroup) RunFlush(flushQueue *rpc.FlushQueue) {
	if g.proposingQueue == nil {
		g.proposingQueue = flushQueue
		if openGroup := reactor.GetQueueState[*writeGroup](flushQueue); *openGroup == g {
			*openGroup = nil
		}
		if write, isUnary := g.waiters[0].other.(*pendingWrite); isUnary && len(g.waiters) == 1 && write.call.GetMetadata(wire.AwaitOutcomeMetadataKey) != "" {
			g.commands.AwaitOutcome()
		}
		if g.backend.replica.ProposeGroup(&g.commands, g) {
			return
		}
	}
	cacheline.PrefetchSlice(g.waiters)
	g.commands.PrefetchResults()
	for index := range g.waiters {
		if waiter := g.waiters[index].getWaiter(); waiter != nil {
			waiter.completeCommand(flushQueue, g.commands.GetResult(index))
		}
	}
	clear(g.waiters)
	g.commands.Reset()
	g.waiters, g.executor, g.proposingQueue = g.waiters[:0], rpc.Executor{}, nil
	writeGroupPool.Put(g)
}

// IsCanceled implements replica.GroupWaiter.
func (g *writeGroup) IsCanceled(index int) bool { return g.waiters[index].getWaiter().isCanceled() }

// BuildSubstitute implements replica.GroupWaiter. A numbered write must leave no gap in its sequence, and receives the substitute's result.
func (g *writeGroup) BuildSubstitute(index int) []byte {
	if c := &g.waiters[index].batched; c.isNumbered() {
		return c.buildRefusal(rpctypes.ErrGRPCRequestTooManyRequests)
	}
	return nil
}

// RefuseCommand implements replica.GroupWaiter.
func (g *writeGroup) RefuseCommand(index int, err error) {
	g.refusal.Err = err
	g.waiters[index].getWaiter().completeCommand(g.proposingQueue, &g.refusal)
	g.waiters[index] = groupedWaiter{}
}

// CompleteGroup implements replica.GroupWaiter.
func (g *writeGroup) CompleteGroup() { g.executor.Post(g) }
