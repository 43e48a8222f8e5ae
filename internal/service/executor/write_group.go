package executor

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

// RenewalWaiter waits for the outcome of a keepalive stream's renewal. That is never canceled, because a renewal
// that outlives its stream ends no lease and takes no lock.
type RenewalWaiter interface {
	// CompleteRenewal runs exactly once, on the executor of the flush queue that deferred the renewal. It must not
	// block or keep result. node.ConvertError translates result.Err.
	CompleteRenewal(flushQueue *rpc.FlushQueue, result *fsm.Result)
}

// groupedWaiter is the waiter of one command of a writeGroup: renewal, or else command. It holds that by value, so
// that the group's are contiguous.
type groupedWaiter struct {
	command pendingCommand
	renewal RenewalWaiter
}

// writeGroup holds commands that arrived in one rpc.FlushQueue. They are proposed
// with one lock acquisition, and their results return in one task.
type writeGroup struct {
	executor *Executor
	commands replica.ProposalGroup
	// waiters has the zero value in place of a refused command.
	waiters []groupedWaiter
	poller  rpc.Executor
	// proposingQueue is nil until the first of the group's two flushes.
	proposingQueue *rpc.FlushQueue
	refusal        fsm.Result
}

var writeGroupPool = sync.Pool{New: func() any { return new(writeGroup) }}

// DeferRenewal proposes request, an encoded LeaseKeepAliveRequest of a caller that the stream has identified.
func (e *Executor) DeferRenewal(
	flushQueue *rpc.FlushQueue, caller rpc.CallInfo, identity auth.Identity, request []byte, waiter RenewalWaiter,
) {
	write := fsm.Write{Kind: command.KindLeaseRenew, Request: request}
	prefix := write.AppendPrefix(make([]byte, 0, 96), identity)
	e.deferCommand(flushQueue, caller, &groupedWaiter{renewal: waiter}, write, prefix)
}

// deferCommand copies waiter, prefix and write.Request, and proposes the command when flushQueue is flushed. The
// input that the poller has read is parsed by then, so a command is not proposed if that input also holds its
// cancellation. Commands are proposed in the order of the calls. waiter is not called before the flush.
func (e *Executor) deferCommand(
	flushQueue *rpc.FlushQueue, caller rpc.CallInfo, waiter *groupedWaiter, write fsm.Write, prefix []byte,
) {
	priority := replica.PriorityNormal
	if write.Kind == command.KindLeaseRenew && !waiter.command.isNumbered() {
		// Overload must cost no live client its lease.
		priority = replica.PriorityHigh
		e.renewalCount.Add(1)
	}
	openGroup := reactor.GetQueueState[*writeGroup](flushQueue)
	group := *openGroup
	if group == nil || group.executor != e || !group.commands.HasRoomFor(len(prefix)+len(write.Request), write.Cost) {
		group = writeGroupPool.Get().(*writeGroup)
		group.executor = e
		group.poller = flushQueue.GetExecutor()
		*openGroup = group
		flushQueue.Defer(group)
	}
	group.commands.AddCommand(replica.ClientKey(caller.GetConnectionID()), priority, prefix, write.Request)
	group.commands.SetApplyCost(write.Cost)
	group.waiters = append(group.waiters, *waiter)
	if byteCount := waiter.command.getLargeWriteBytes(); byteCount > 0 {
		e.largeWrites.proposedBytes.Add(int64(byteCount))
	}
}

// RunFlush closes the group and proposes it. Once it is applied, it delivers the results.
func (g *writeGroup) RunFlush(flushQueue *rpc.FlushQueue) {
	if g.proposingQueue == nil {
		g.proposingQueue = flushQueue
		if openGroup := reactor.GetQueueState[*writeGroup](flushQueue); *openGroup == g {
			*openGroup = nil
		}
		call := g.waiters[0].command.call
		if call != nil && len(g.waiters) == 1 && call.GetMetadata(wire.AwaitOutcomeMetadataKey) != "" {
			g.commands.AwaitOutcome()
		}
		if g.executor.node.Replica.ProposeGroup(&g.commands, g) {
			return
		}
	}
	cacheline.PrefetchSlice(g.waiters)
	g.commands.PrefetchResults()
	for index := range g.waiters {
		if waiter := &g.waiters[index]; !waiter.isZero() {
			g.completeWaiter(flushQueue, waiter, g.commands.GetResult(index))
		}
	}
	clear(g.waiters)
	g.commands.Reset()
	g.waiters = g.waiters[:0]
	g.poller = rpc.Executor{}
	g.proposingQueue = nil
	writeGroupPool.Put(g)
}

func (w *groupedWaiter) isZero() bool {
	return w.command.stream == nil && w.command.call == nil && w.renewal == nil
}

func (g *writeGroup) completeWaiter(flushQueue *rpc.FlushQueue, waiter *groupedWaiter, result *fsm.Result) {
	if waiter.renewal != nil {
		waiter.renewal.CompleteRenewal(flushQueue, result)
	} else {
		g.executor.completeCommand(flushQueue, &waiter.command, result)
		g.executor.finishLargeWrite(flushQueue, waiter.command.getLargeWriteBytes())
	}
}

// IsCanceled implements replica.GroupWaiter.
func (g *writeGroup) IsCanceled(index int) bool {
	waiter := &g.waiters[index]
	return waiter.renewal == nil && waiter.command.isCanceled()
}

// BuildSubstitute implements replica.GroupWaiter. A numbered write must leave no gap in its sequence, and receives
// the substitute's result.
func (g *writeGroup) BuildSubstitute(index int) []byte {
	if c := &g.waiters[index].command; c.isNumbered() {
		return g.executor.buildRefusal(c, rpctypes.ErrGRPCRequestTooManyRequests)
	}
	return nil
}

// RefuseCommand implements replica.GroupWaiter.
func (g *writeGroup) RefuseCommand(index int, err error) {
	g.refusal.Err = err
	g.completeWaiter(g.proposingQueue, &g.waiters[index], &g.refusal)
	g.waiters[index] = groupedWaiter{}
}

// CompleteGroup implements replica.GroupWaiter.
func (g *writeGroup) CompleteGroup() { g.poller.Post(g) }
