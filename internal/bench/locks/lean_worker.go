package locks

import (
	"bytes"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/api/coordinationpb"
	"quorate/internal/bench/codec"
	"quorate/internal/bench/driver"
	"quorate/internal/bench/report"
	"quorate/internal/service/lock/layout"
)

// submitItems repeats the same request, which its since_revision makes safe, until it succeeds or that is compacted.
func (l *leanClient) submitItems(queueName string, shard *driver.Shard, values [][]byte, finish func([][]byte, error)) {
	request := codec.AppendSubmit(nil, queueName, shard.Run.ObservedRevision.Load())
	ids := make([][]byte, len(values))
	for index, value := range values {
		ids[index] = []byte(layout.GenerateItemID())
		request = codec.AppendItem(request, ids[index], value)
	}
	firstSendTime := shard.Now
	minRevision := shard.Run.ObservedRevision.Load()
	var sendRequest driver.TimerFunc
	sendRequest = func(time.Duration) {
		if l.isClosed {
			return
		}
		sendTime := shard.Now
		l.link.Send(&driver.Call{Request: request}, driver.Submit, driver.CompleterFunc(func(message []byte, err error) {
			switch response := &shard.Response; {
			case l.isClosed:
			case errors.Is(rpctypes.Error(err), rpctypes.ErrCompacted):
				finish(nil, err)
			case err != nil:
				shard.ScheduleRetry(sendRequest)
			default:
				// The duplicates of a repeated request can be its own items.
				if shard.CheckDecoding(response.DecodeSubmit(message)) && sendTime == firstSendTime {
					shard.CheckWriteRevision(response.Revision, minRevision)
					if response.Count > 0 {
						shard.ReportViolation(report.WrongValue, "%d new items were rejected as duplicates", response.Count)
					}
				}
				finish(ids, nil)
			}
		}))
	}
	sendRequest(0)
}

// leanWorker makes the calls of one client.Queue.Work: Claim, one watch of its key from its first wait on,
// and for each job a Complete that claims the next.
type leanWorker struct {
	leanContender
	queue *workQueue
	// knownRevision is that of the key's state in the last response. Events up to it belong to earlier jobs.
	knownRevision int64
	// deferredEvent is the last event that arrived during a call. Its ModRevision is 0 without one.
	deferredEvent codec.Event

	// The remaining fields describe the current job. startTime is when its completion was first sent.
	serial       uint64
	itemRevision int64
	startTime    time.Duration
	claimsNext   bool
	// mayBeCompleted is set after a Complete with an unknown outcome.
	mayBeCompleted bool
}

func (l *leanClient) newWorker(queue *workQueue, _ *driver.Shard) worker {
	created := &leanWorker{leanContender: leanContender{client: l}, queue: queue}
	created.watch.owner = created
	return created
}

func (l *leanWorker) startWork() { l.takeLease(l.queue.name, l) }

// HandleTimer sends the command of the current state. For a holder, it ends the hold time.
func (l *leanWorker) HandleTimer(time.Duration) {
	if l.client.isClosed {
		return
	}
	if l.state == holdingKey {
		l.state = sendingComplete
		l.startTime = l.client.shard.Now
		l.claimsNext = l.client.shard.IsLoading
		l.mayBeCompleted = false
	}
	l.sentEpoch = l.lease.epoch
	switch l.state {
	case sendingAcquire:
		l.call.Request = codec.AppendAcquire(l.call.Request[:0], l.queue.name, l.lease.id, l.sentEpoch, l.client.owner)
		l.client.link.Send(&l.call, driver.Claim, l)
	case sendingComplete:
		l.encodeRelease()
		l.call.Request = codec.AppendCompletion(l.call.Request, l.itemRevision, l.claimsNext)
		l.client.link.Send(&l.call, driver.Complete, l)
	default:
		l.encodeRelease()
		l.client.link.Send(&l.call, driver.Release, l)
	}
}

// startLoad spreads the first completions over one hold time.
func (l *leanWorker) startLoad() {
	if shard := l.client.shard; l.state == holdingKey {
		shard.ScheduleTimer(shard.Now+time.Duration(shard.Random.Float64()*float64(l.queue.HoldTime)), l)
	}
}

// cancelWait leaves an unanswered call to handleEnrollment.
func (l *leanWorker) cancelWait() {
	if l.state == watchingKey {
		l.queue.items.hasUnseenClaims.Store(true)
		l.state = sendingRelease
		l.client.releaseWatch(&l.watch)
		l.HandleTimer(0)
	}
}

// CompleteCall implements driver.Completer.
func (l *leanWorker) CompleteCall(message []byte, err error) {
	shard := l.client.shard
	switch {
	case err != nil:
		l.handleFailure(err)
	case l.state == sendingRelease:
		l.exitQueue(true)
	case shard.CheckDecoding(shard.Response.DecodeClaim(message)):
		response := shard.Response
		if l.state == sendingComplete {
			l.recordOutcome(itemCompleted)
		}
		if response.Contender.Token == 0 {
			l.exitQueue(l.claimsNext)
			return
		}
		l.handleEnrollment(&response)
	}
}

func (l *leanWorker) recordOutcome(outcome claimOutcome) {
	l.queue.recordOutcome(l.client.shard, l.serial, l.token, outcome, l.startTime)
}

func (l *leanWorker) handleFailure(err error) {
	reason, isOutcomeUnknown := l.recordFailure(err)
	l.mayBeCompleted = l.mayBeCompleted || isOutcomeUnknown
	isLost := reason == coordinationpb.Failure_REASON_CONTENDER_LOST
	if !isLost && reason != coordinationpb.Failure_REASON_LEASE_ENDED {
		l.client.shard.ScheduleRetry(l)
		return
	}
	switch {
	case l.state != sendingComplete:
	case !l.mayBeCompleted:
		l.reportLoss()
		l.recordOutcome(itemReturned)
	case isLost && l.lease.isValid():
		l.recordOutcome(itemCompleted)
	default:
		l.recordOutcome(itemOutcomeUnknown)
	}
	if isLost && l.claimsNext {
		// This also finds the worker that an unanswered completion has created.
		l.state = sendingAcquire
		l.HandleTimer(0)
		return
	}
	l.queue.items.hasUnseenClaims.Store(true)
	l.exitQueue(true)
}

func (l *leanWorker) handleEnrollment(response *codec.Response) {
	l.knownRevision = l.recordEnrollment(response)
	l.state = watchingKey
	switch {
	case response.Contender.State == grantedState:
		if l.queue.HoldTime >= holderWatchDelay {
			l.scheduleHolderWatch()
		}
		l.acceptJob(response.Job)
	case l.queue.waitCtx.Err() != nil:
		l.cancelWait()
	case l.watch.id == 0:
		l.client.watches.createWatch(&l.watch)
	default:
		l.handleEvent(&l.deferredEvent)
	}
}

func (l *leanWorker) acceptJob(message []byte) {
	shard := l.client.shard
	var job codec.Job
	shard.CheckDecoding(job.Decode(message))
	l.state = holdingKey
	l.itemRevision = job.ItemRevision
	l.serial = l.queue.items.recordClaim(shard, claim{job.ID, job.Value, job.Attempt, l.token, l.lease.isValid})
	switch {
	case !l.queue.hasLoadStarted[shard.Index]:
	case l.queue.HoldTime == 0:
		l.HandleTimer(0)
	default:
		shard.ScheduleTimer(shard.Now+l.queue.HoldTime, l)
	}
}

func (l *leanWorker) handleEvent(event *codec.Event) {
	switch {
	case event.ModRevision <= l.knownRevision:
	case l.state == sendingAcquire || l.state == sendingComplete:
		l.deferredEvent = *event
		l.deferredEvent.Key = nil
		l.deferredEvent.Value = bytes.Clone(event.Value)
	case event.IsDelete:
		l.reportLoss()
		l.client.watches.cancelWatch(&l.watch)
		l.handleCutoff()
	case l.checkGrantEvent(event):
		l.knownRevision = event.ModRevision
		l.acceptJob(event.Value)
	}
}

// handleCutoff makes a waiter queue again. A holder learns the rest from its completion.
func (l *leanWorker) handleCutoff() { l.cancelWait() }

func (l *leanWorker) exitQueue(shouldRejoin bool) {
	l.state = exited
	l.client.releaseWatch(&l.watch)
	l.client.pool.returnLease(l.slot, l.queue.name)
	if shouldRejoin && l.queue.waitCtx.Err() == nil {
		l.client.shard.ScheduleRetry(driver.TimerFunc(func(time.Duration) { l.startWork() }))
		return
	}
	l.queue.activeCount.Add(-1)
}
