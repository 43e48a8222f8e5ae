package replica

import (
	"context"
	"slices"
	"sync"
	"time"
)

// ReadWaiter waits for a read barrier.
type ReadWaiter interface {
	// CompleteRead is called once, by a stage, and must not block. If err is nil, the
	// state machine reflects every write that was acknowledged before RequestRead.
	CompleteRead(err error)
}

type pendingRead struct {
	waiter   ReadWaiter
	deadline time.Duration
	// position is the read request's sequence number until it is confirmed, then the index to wait for.
	position uint64
}

// requestedReads belongs to the consensus stage.
type requestedReads struct {
	pending      []pendingRead
	lastSequence uint64
	completed    []pendingRead
}

// confirmedReads wait for the apply stage. Their indexes never decrease.
type confirmedReads struct {
	mutex   sync.Mutex
	pending []pendingRead
}

// RequestRead starts a linearizable read barrier. One waiter may stand for any number of
// reads that arrived before the call. On error, waiter is not called.
func (r *Replica) RequestRead(waiter ReadWaiter) error {
	r.inbox.mutex.Lock()
	var err error
	switch {
	case r.inbox.isClosed:
		err = ErrStopped
	case len(r.inbox.inputs.reads) >= maxInboxReads:
		err = ErrOverloaded
	default:
		r.inbox.inputs.reads = append(r.inbox.inputs.reads, waiter)
	}
	r.inbox.mutex.Unlock()
	r.signalStage(StageConsensus)
	return err
}

type readChannel chan error

func (c readChannel) CompleteRead(err error) { c <- err }

// WaitForReadBarrier is the blocking form of RequestRead.
func (r *Replica) WaitForReadBarrier(ctx context.Context) error {
	done := make(readChannel, 1)
	if err := r.RequestRead(done); err != nil {
		return err
	}
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// barrierProbe is the periodic read behind IsAvailable.
type barrierProbe struct {
	replica     *Replica
	requestTime time.Duration
}

func (p *barrierProbe) CompleteRead(err error) {
	if err == nil {
		p.replica.barrierTime.Store(int64(p.requestTime))
		p.replica.isAvailable.Store(true)
	}
}

// requestReadIndex assigns arrivals to a request that is not yet sent. Unless its steps are
// paced, a follower keeps one request in flight, so its batches grow with the round trip time.
func (r *Replica) requestReadIndex(arrivals []ReadWaiter, deadline time.Duration) {
	node, reads := r.consensus.node, &r.consensus.reads
	for _, waiter := range arrivals {
		reads.pending = append(reads.pending, pendingRead{waiter, deadline, reads.lastSequence + 1})
	}
	if len(reads.pending) == 0 || reads.pending[len(reads.pending)-1].position <= reads.lastSequence {
		return
	}
	if confirmedSequence, _ := node.GetConfirmedRead(); confirmedSequence == reads.lastSequence || r.isLeader() || r.isPaced.Load() {
		reads.lastSequence = node.RequestReadIndex()
	}
}

func (r *Replica) collectConfirmedReads() {
	reads := &r.consensus.reads
	sequence, index := r.consensus.node.GetConfirmedRead()
	reads.completed = takeReadsWhile(&reads.pending, reads.completed, func(read *pendingRead) bool { return read.position <= sequence })
	if len(reads.completed) == 0 {
		return
	}
	confirmed := &r.confirmedReads
	confirmed.mutex.Lock()
	// The index is valid for earlier reads too, and is lower if their leader's last entries were lost.
	for last := len(confirmed.pending) - 1; last >= 0 && confirmed.pending[last].position > index; last-- {
		confirmed.pending[last].position = index
	}
	for _, read := range reads.completed {
		read.position = index
		confirmed.pending = append(confirmed.pending, read)
	}
	confirmed.mutex.Unlock()
	reads.completed = r.completeAppliedReads(reads.completed)
}

// completeAppliedReads uses buffer as scratch space and returns it.
func (r *Replica) completeAppliedReads(buffer []pendingRead) []pendingRead {
	appliedIndex := r.appliedIndex.Load()
	r.confirmedReads.mutex.Lock()
	buffer = takeReadsWhile(&r.confirmedReads.pending, buffer, func(read *pendingRead) bool { return read.position <= appliedIndex })
	r.confirmedReads.mutex.Unlock()
	completeReads(buffer, nil)
	return buffer
}

func (r *Replica) expireReads(now time.Duration) {
	r.failReadsWhile(ErrTimeout, func(read *pendingRead) bool { return read.deadline <= now })
}

func (r *Replica) failReads(err error) {
	r.inbox.mutex.Lock()
	r.inbox.isClosed = true
	r.inbox.mutex.Unlock()
	for _, waiter := range r.inbox.swapInputs(inputs{}).reads {
		waiter.CompleteRead(err)
	}
	r.failReadsWhile(err, func(*pendingRead) bool { return true })
}

func (r *Replica) failReadsWhile(err error, hasFailed func(*pendingRead) bool) {
	r.confirmedReads.mutex.Lock()
	failed := takeReadsWhile(&r.confirmedReads.pending, nil, hasFailed)
	r.confirmedReads.mutex.Unlock()
	completeReads(failed, err)
	completeReads(takeReadsWhile(&r.consensus.reads.pending, nil, hasFailed), err)
}

// takeReadsWhile moves the longest prefix of queue that satisfies isTaken to the start of buffer.
func takeReadsWhile(queue *[]pendingRead, buffer []pendingRead, isTaken func(*pendingRead) bool) []pendingRead {
	count := 0
	for count < len(*queue) && isTaken(&(*queue)[count]) {
		count++
	}
	buffer = append(buffer[:0], (*queue)[:count]...)
	*queue = slices.Delete(*queue, 0, count)
	return buffer
}

func completeReads(reads []pendingRead, err error) {
	for _, read := range reads {
		read.waiter.CompleteRead(err)
	}
	clear(reads)
}
