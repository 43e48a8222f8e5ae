package executor

import (
	"bytes"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/platform/budget"
	"quorate/internal/platform/clock"
	"quorate/internal/transport/rpc"
)

const (
	// minLargeWriteBytes is the size from which a unary write may wait. The replica admits thousands of smaller ones.
	minLargeWriteBytes = 4 << 10
	// The large writes in progress are within what the replica admits of one client at any memory limit.
	minProposedBytes, maxProposedBytes = 4 << 20, 16 << 20
)

// largeWriteQueue holds the large unary writes that the replica would refuse while it works on earlier ones.
// A proxy's writes never enter it, because the proxy has a queue of its own.
type largeWriteQueue struct {
	// proposedBytes is the size of the large unary writes that are proposed and unanswered.
	proposedBytes atomic.Int64
	mutex         sync.Mutex
	waiting       budget.FairQueue[*waitingWrite]
}

type waitingWrite struct {
	command     pendingCommand
	memory      *budget.Reservation
	arrivalTime time.Duration
}

// getLargeWriteBytes is 0 unless c counts in a largeWriteQueue.
func (c *pendingCommand) getLargeWriteBytes() int {
	if c.call == nil || len(c.Body) < minLargeWriteBytes {
		return 0
	}
	return len(c.Body)
}

func (e *Executor) hasLargeWriteRoom() bool {
	limitBytes := min(max(e.node.Options.OutputBudget.GetLimitBytes()/16, minProposedBytes), maxProposedBytes)
	return e.largeWrites.proposedBytes.Load() < int64(limitBytes)
}

// queueLargeWrite returns false if c may be proposed now. Otherwise it copies c, or refuses it for lack of memory.
func (e *Executor) queueLargeWrite(flushQueue *rpc.FlushQueue, c *pendingCommand) (isHandled bool) {
	if c.getLargeWriteBytes() == 0 || e.hasLargeWriteRoom() {
		return false
	}
	client := rpc.GetClientPath(c.call)
	memory := e.node.Options.OutputBudget.NewReservation(client)
	if memory.SetBytes(len(c.Body)+readOverheadBytes) != nil {
		c.failRequest(flushQueue, rpctypes.ErrGRPCRequestTooManyRequests)
		return true
	}
	write := &waitingWrite{command: *c, memory: memory, arrivalTime: clock.ReadMonotonic()}
	write.command.Body = bytes.Clone(c.Body)
	e.largeWrites.mutex.Lock()
	e.largeWrites.waiting.AddItem(client, write)
	e.largeWrites.mutex.Unlock()
	// The last proposed write may have finished meanwhile.
	e.startWaitingWrites(flushQueue)
	return true
}

// finishLargeWrite follows the outcome of a proposed command, with its getLargeWriteBytes.
func (e *Executor) finishLargeWrite(flushQueue *rpc.FlushQueue, byteCount int) {
	if byteCount > 0 {
		e.largeWrites.proposedBytes.Add(-int64(byteCount))
		e.startWaitingWrites(flushQueue)
	}
}

func (e *Executor) startWaitingWrites(flushQueue *rpc.FlushQueue) {
	for write := e.takeWaitingWrite(); write != nil; write = e.takeWaitingWrite() {
		c := &write.command
		if c.isCanceled() || rpc.HasWaitedTooLong(c.call, write.arrivalTime) {
			c.failRequest(flushQueue, rpctypes.ErrGRPCRequestTooManyRequests)
		} else {
			e.proposeUnaryCommand(flushQueue, c, e.checkCommandRequest(c))
		}
		write.memory.ReleaseBytes()
	}
}

// takeWaitingWrite returns nil unless a write waits and has room.
func (e *Executor) takeWaitingWrite() *waitingWrite {
	q := &e.largeWrites
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.waiting.IsEmpty() || !e.hasLargeWriteRoom() {
		return nil
	}
	return q.waiting.TakeItem()
}
