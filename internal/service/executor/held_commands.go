package executor

import (
	"bytes"
	"sync"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/service/access"
	"quorate/internal/transport/rpc"
)

// heldCommands wait in order for a barrier, because the local state was stale, did not accept a caller, did not know
// a session, or had too low a cluster version. They are those of one proxy's stream, or one unary call.
type heldCommands struct {
	executor *Executor
	mutex    sync.Mutex
	commands []heldCommand
	// coveredCount of them arrived before the one pending barrier.
	coveredCount int
}

type heldCommand struct {
	pendingCommand
	reservation Reservation
}

// holdCommandLocked copies c, or refuses it if too many requests wait.
func (h *heldCommands) holdCommandLocked(flushQueue *rpc.FlushQueue, c *pendingCommand) {
	reservation, isReserved := h.executor.pendingReads.reserveRead(flushQueue, c.getCaller(), c.Body)
	if !isReserved {
		c.failRequest(flushQueue, rpctypes.ErrGRPCRequestTooManyRequests)
		return
	}
	c.Body = bytes.Clone(c.Body)
	h.commands = append(h.commands, heldCommand{*c, reservation})
	if len(h.commands) == 1 {
		h.requestBarrierLocked(flushQueue)
	}
}

func (h *heldCommands) requestBarrierLocked(flushQueue *rpc.FlushQueue) {
	h.coveredCount = len(h.commands)
	h.executor.DeferRead(flushQueue, h)
}

// RunAfterBarrier implements BarrierWaiter.
func (h *heldCommands) RunAfterBarrier(flushQueue *rpc.FlushQueue, err error) {
	e := h.executor
	h.mutex.Lock()
	defer h.mutex.Unlock()
	current := access.StateConfirmed
	for index := range h.commands {
		c := &h.commands[index].pendingCommand
		if index == h.coveredCount {
			current = e.access.SampleFreshness()
		}
		if err != nil {
			c.failRequest(flushQueue, err)
		} else if !e.tryPropose(flushQueue, c, e.checkCommandRequest(c), current) {
			h.commands = h.commands[index:]
			h.requestBarrierLocked(flushQueue)
			return
		}
		e.pendingReads.releaseReservation(h.commands[index].reservation)
	}
	h.commands = nil
}
