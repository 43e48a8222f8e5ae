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
	// requestTime is when lastSequence was requested.
	requestTime time.Duration
	completed   []pendingRead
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

// GetEstimatedLogTime returns, after a read barrier, at least the log time that the leader had reached at the barrier's request.
func (r *Replica) GetEstimatedLogTime() time.Duration {
	return time.Duration(r.estimatedLogTime.Load())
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
	pipeline    *pipeline
	requestTime time.Duration
}

func (p *barrierProbe) CompleteRead(err error) {
	if err == nil {
		p.pipeline.barrierTime.Store(int64(p.requestTime))
		p.pipeline.isAvailable.Store(true)
	}
}

// HasBarrierWithin reports whether the state machine reflects every write that was acknowledged until maxAge ago.
// Unlike IsAvailable it reads the clock, so it is false right after a pause of the process.
func (r *Replica) HasBarrierWithin(maxAge time.Duration) bool {
	barrierTime := time.Duration(r.barrierTime.Load())
	return barrierTime != 0 && r.config.Clock.ReadBoot()-barrierTime <= maxAge
}

// requestReadIndex assigns arrivals to a request that is not yet sent.
func (c *consensusStage) requestReadIndex(arrivals []ReadWaiter, now, deadline time.Duration) {
	node, reads := c.node, &c.reads
	c.barrierCount.Add(int64(len(arrivals)))
	for _, waiter := range arrivals {
		reads.pending = append(reads.pending, pendingRead{waiter, deadline, reads.lastSequence + 1})
	}
	if len(reads.pending) == 0 || reads.pending[len(reads.pending)-1].position <= reads.lastSequence {
		return
	}
	isDue := c.isLeader() || now-reads.requestTime >= time.Duration(c.readSpacing.Load())
	if isDue && node.ShouldRequestReadIndex() {
		reads.requestTime = now
		reads.lastSequence = node.RequestReadIndex()
	}
}

func (c *consensusStage) collectConfirmedReads() {
	reads := &c.reads
	sequence, index := c.node.GetConfirmedRead()
	reads.completed = takeReadsWhile(&reads.pending, reads.completed, func(read *pendingRead) bool { return read.position <= sequence })
	if len(reads.completed) == 0 {
		return
	}
	confirmed := &c.confirmedReads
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
	reads.completed = c.completeAppliedReads(reads.completed)
}

// completeAppliedReads uses buffer as scratch space and returns it.
func (p *pipeline) completeAppliedReads(buffer []pendingRead) []pendingRead {
	appliedIndex := p.appliedIndex.Load()
	p.confirmedReads.mutex.Lock()
	buffer = takeReadsWhile(&p.confirmedReads.pending, buffer, func(read *pendingRead) bool { return read.position <= appliedIndex })
	p.confirmedReads.mutex.Unlock()
	completeReads(buffer, nil)
	return buffer
}

func (c *consensusStage) expireReads(now time.Duration) {
	c.failReadsWhile(ErrTimeout, func(read *pendingRead) bool { return read.deadline <= now })
}

func (c *consensusStage) failReads(err error) {
	c.inbox.mutex.Lock()
	c.inbox.isClosed = true
	c.inbox.mutex.Unlock()
	c.speculation.refuseReads(err)
	for _, waiter := range c.inbox.swapInputs(inputs{}).reads {
		waiter.CompleteRead(err)
	}
	c.failReadsWhile(err, func(*pendingRead) bool { return true })
}

func (c *consensusStage) failReadsWhile(err error, hasFailed func(*pendingRead) bool) {
	c.confirmedReads.mutex.Lock()
	failed := takeReadsWhile(&c.confirmedReads.pending, nil, hasFailed)
	c.confirmedReads.mutex.Unlock()
	completeReads(failed, err)
	c.speculation.completeReadsWhile(nil, err, hasFailed)
	completeReads(takeReadsWhile(&c.reads.pending, nil, hasFailed), err)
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
