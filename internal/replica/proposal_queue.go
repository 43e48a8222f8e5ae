package replica

import (
	"slices"
	"sync"
	"time"

	"quorate/internal/raft"
)

const (
	// The limits apply to normal proposals that are not yet applied, and absorb the writes of a failover.
	maxPendingCommands = 1 << 15
	maxPendingBytes    = 32 << 20
	// highPriorityFactor multiplies the limits for PriorityHigh.
	highPriorityFactor = 4
	// maxBatchBytes is the size at which a batch accepts no more commands.
	maxBatchBytes = 256 << 10
	// maxRecycledBatches bounds the batches kept for reuse.
	maxRecycledBatches = 64
)

// proposalBatch becomes one log entry.
type proposalBatch struct {
	entryType raft.EntryType
	payload   []byte
	// waiters has one element, possibly nil, per command.
	waiters []ProposalWaiter
	id      raft.ProposalID
	// deadline is zero until the consensus stage has seen the batch.
	deadline time.Duration
	// hasTimedOut means that the waiters were failed. The batch still counts against the limits.
	hasTimedOut bool
}

// proposalQueue tracks this replica's commands until they are applied or known to be lost.
type proposalQueue struct {
	mutex sync.Mutex
	// open accepts commands. sealed batches wait for a leader. proposed is in the order of application.
	open                       *proposalBatch
	unsealed, sealed, proposed []*proposalBatch
	recycled                   []*proposalBatch
	commandCount, byteCount    int
	isClosed                   bool
}

func (q *proposalQueue) enqueueCommand(entryType raft.EntryType, c command, priority Priority, waiter ProposalWaiter) (isNewBatch bool, _ error) {
	factor := 1
	if priority == PriorityHigh {
		factor = highPriorityFactor
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed {
		return false, ErrStopped
	}
	if q.commandCount >= factor*maxPendingCommands || q.byteCount >= factor*maxPendingBytes {
		return false, ErrOverloaded
	}
	batch := q.open
	isNewBatch = batch == nil || entryType != raft.EntryCommands || len(batch.payload) >= maxBatchBytes
	if isNewBatch {
		batch = q.startBatch(entryType)
	}
	previousLength := len(batch.payload)
	if entryType == raft.EntryCommands {
		batch.payload, q.open = appendCommand(batch.payload, c), batch
	} else {
		batch.payload, q.open = append(batch.payload, c.data...), nil
	}
	batch.waiters = append(batch.waiters, waiter)
	q.commandCount++
	q.byteCount += len(batch.payload) - previousLength
	return isNewBatch, nil
}

func (q *proposalQueue) startBatch(entryType raft.EntryType) *proposalBatch {
	var batch *proposalBatch
	if last := len(q.recycled) - 1; last >= 0 {
		batch, q.recycled = q.recycled[last], q.recycled[:last]
	} else {
		batch = new(proposalBatch)
	}
	batch.entryType = entryType
	q.unsealed = append(q.unsealed, batch)
	return batch
}

// sealOpenBatch fixes the commands of the current consensus step, before it samples the clock.
func (q *proposalQueue) sealOpenBatch() {
	q.mutex.Lock()
	q.sealed = append(q.sealed, q.unsealed...)
	q.open, q.unsealed = nil, q.unsealed[:0]
	q.mutex.Unlock()
}

// proposeSealedBatches must follow sealOpenBatch and the clock sample. Batches that
// were requeued in between arrived before an earlier sample.
func (q *proposalQueue) proposeSealedBatches(node *raft.Node, deadline time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for index := len(q.sealed) - 1; index >= 0 && q.sealed[index].deadline == 0; index-- {
		q.sealed[index].deadline = deadline
	}
	if !node.CanPropose() {
		return
	}
	for _, batch := range q.sealed {
		batch.id = node.Propose(batch.entryType, batch.payload)
	}
	q.proposed, q.sealed = append(q.proposed, q.sealed...), q.sealed[:0]
}

// takeApplied returns the batch of an applied entry, or nil. The caller passes it to releaseBatch.
func (q *proposalQueue) takeApplied(id raft.ProposalID) *proposalBatch {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.proposed) == 0 || q.proposed[0].id != id {
		return nil
	}
	batch := q.proposed[0]
	q.proposed[0], q.proposed = nil, q.proposed[1:]
	return batch
}

func (q *proposalQueue) releaseBatch(batch *proposalBatch) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.releaseBatchLocked(batch)
}

func (q *proposalQueue) releaseBatchLocked(batch *proposalBatch) {
	q.commandCount -= len(batch.waiters)
	q.byteCount -= len(batch.payload)
	clear(batch.waiters)
	if len(q.recycled) < maxRecycledBatches && cap(batch.payload) <= 2*maxBatchBytes {
		*batch = proposalBatch{payload: batch.payload[:0], waiters: batch.waiters[:0]}
		q.recycled = append(q.recycled, batch)
	}
}

func (q *proposalQueue) takeProposedBelow(term uint64) []*proposalBatch {
	count := 0
	for count < len(q.proposed) && q.proposed[count].id.Term < term {
		count++
	}
	taken := slices.Clone(q.proposed[:count])
	q.proposed = slices.Delete(q.proposed, 0, count)
	return taken
}

// requeueLost is called when an entry of term is applied: proposals of lower terms can no longer commit.
func (q *proposalQueue) requeueLost(term uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	var lost []*proposalBatch
	for _, batch := range q.takeProposedBelow(term) {
		if batch.hasTimedOut {
			q.releaseBatchLocked(batch)
		} else {
			lost = append(lost, batch)
		}
	}
	q.sealed = append(lost, q.sealed...)
}

// abandonThrough returns the waiters of the proposals that a snapshot of term may contain.
func (q *proposalQueue) abandonThrough(term uint64) []ProposalWaiter {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.releaseAll(q.takeProposedBelow(term + 1))
}

// takeTimedOut returns the waiters whose deadline has passed.
func (q *proposalQueue) takeTimedOut(now time.Duration) []ProposalWaiter {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	var waiters []ProposalWaiter
	for _, batch := range q.proposed {
		if !batch.hasTimedOut && batch.deadline <= now {
			batch.hasTimedOut = true
			waiters = append(waiters, batch.waiters...)
			clear(batch.waiters)
		}
	}
	q.sealed = slices.DeleteFunc(q.sealed, func(batch *proposalBatch) bool {
		hasTimedOut := batch.deadline != 0 && batch.deadline <= now
		if hasTimedOut {
			waiters = append(waiters, batch.waiters...)
			q.releaseBatchLocked(batch)
		}
		return hasTimedOut
	})
	return waiters
}

// closeQueue refuses further commands and returns all waiters.
func (q *proposalQueue) closeQueue() []ProposalWaiter {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batches := slices.Concat(q.proposed, q.sealed, q.unsealed)
	q.isClosed, q.open, q.proposed, q.sealed, q.unsealed = true, nil, nil, nil, nil
	return q.releaseAll(batches)
}

func (q *proposalQueue) releaseAll(batches []*proposalBatch) []ProposalWaiter {
	var waiters []ProposalWaiter
	for _, batch := range batches {
		waiters = append(waiters, batch.waiters...)
		q.releaseBatchLocked(batch)
	}
	return waiters
}
