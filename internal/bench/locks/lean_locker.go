package locks

import (
	"fmt"
	"time"

	"quorate/api/coordinationpb"
	"quorate/internal/bench/codec"
	"quorate/internal/bench/driver"
)

// maxInlineNameCount is that of package client.
const maxInlineNameCount = 32

// leanLocker makes the calls of one client.Lock: Acquire or AcquireAny, a watch if it must wait, and Release.
type leanLocker struct {
	leanContender
	contender *contender
	// expectsGranted is set while a Release must find the contender granted.
	expectsGranted bool
	// sendsNames is set while an AcquireAny must name its locks.
	sendsNames bool
}

func (l *leanClient) newLocker(c *contender) locker {
	created := &leanLocker{leanContender: leanContender{client: l}, contender: c}
	created.watch.owner = created
	created.call.ExpectedReason = coordinationpb.Failure_REASON_UNKNOWN_NAME_SET
	return created
}

func (l *leanLocker) startAcquire() {
	l.sendsNames = len(l.contender.workload.names) <= maxInlineNameCount
	l.takeLease(l.contender.lock.queue.name, l)
}

// HandleTimer sends the command of the current state.
func (l *leanLocker) HandleTimer(time.Duration) {
	if l.client.isClosed {
		return
	}
	l.sentEpoch = l.lease.epoch
	method := driver.Release
	if l.state == sendingAcquire {
		method = l.encodeAcquire()
	} else {
		l.encodeRelease()
	}
	l.client.link.Send(&l.call, method, l)
}

func (l *leanLocker) encodeAcquire() driver.Method {
	w := l.contender.workload
	request := l.call.Request[:0]
	if !w.TakesAny {
		l.call.Request = codec.AppendAcquire(request, l.contender.lock.name, l.lease.id, l.sentEpoch, l.client.owner)
		if w.Capacity > 1 {
			l.call.Request = codec.AppendShare(l.call.Request, w.Capacity)
		}
		return driver.Acquire
	}
	if l.sendsNames {
		request = codec.AppendNames(request, w.names)
	} else {
		request = codec.AppendSetID(request, w.setID)
	}
	l.call.Request = codec.AppendEnrollment(request, l.lease.id, l.sentEpoch, l.client.owner)
	return driver.AcquireAny
}

func (l *leanLocker) startRelease() {
	l.expectsGranted = l.state == holdingKey
	l.state = sendingRelease
	l.client.releaseWatch(&l.watch)
	l.HandleTimer(0)
}

// cancelWait leaves an unanswered Acquire to handleAcquire.
func (l *leanLocker) cancelWait() {
	if l.state == watchingKey {
		l.startRelease()
	}
}

// CompleteCall implements driver.Completer.
func (l *leanLocker) CompleteCall(message []byte, err error) {
	shard := l.client.shard
	switch {
	case err != nil:
		l.handleFailure(err)
	case l.state == sendingAcquire:
		if shard.CheckDecoding(shard.Response.DecodeAcquire(message)) {
			l.handleAcquire(&shard.Response)
		}
	case shard.CheckDecoding(shard.Response.DecodeRelease(message)):
		if l.expectsGranted && shard.Response.Contender.State != grantedState {
			l.reportLoss()
		}
		l.exitQueue()
	}
}

func (l *leanLocker) handleFailure(err error) {
	switch reason, isOutcomeUnknown := l.recordFailure(err); reason {
	case coordinationpb.Failure_REASON_LEASE_ENDED:
		l.exitQueue()
	case coordinationpb.Failure_REASON_UNKNOWN_NAME_SET:
		l.sendsNames = true
		l.HandleTimer(0)
	default:
		l.expectsGranted = l.expectsGranted && !isOutcomeUnknown
		l.client.shard.ScheduleRetry(l)
	}
}

func (l *leanLocker) handleAcquire(response *codec.Response) {
	l.recordEnrollment(response)
	switch {
	case response.Contender.State == grantedState:
		l.scheduleHolderWatch()
		holder := response.Contender
		if l.contender.workload.TakesAny {
			holder = response.Holder
		}
		l.acceptGrant(string(holder.Key), holder.Token)
	case l.contender.workload.waitCtx.Err() != nil:
		l.startRelease()
	default:
		l.state = watchingKey
		l.client.watches.createWatch(&l.watch)
	}
}

func (l *leanLocker) acceptGrant(key string, token int64) {
	l.state = holdingKey
	l.contender.handleGrant(grant{key, token, l.lease.isValid})
}

func (l *leanLocker) handleEvent(event *codec.Event) {
	switch {
	case event.IsDelete:
		l.reportLoss()
		l.client.watches.cancelWatch(&l.watch)
		l.handleCutoff()
	case !l.checkGrantEvent(event):
	case l.contender.workload.TakesAny:
		l.acceptGrant(fmt.Sprintf("%s/%x", event.Value, l.lease.id), event.ModRevision)
	default:
		l.acceptGrant(string(l.watch.key), l.token)
	}
}

// handleCutoff makes a waiter queue again. A holder learns the rest from its release.
func (l *leanLocker) handleCutoff() { l.cancelWait() }

func (l *leanLocker) exitQueue() {
	l.client.pool.returnLease(l.slot, l.contender.lock.queue.name)
	l.contender.handleExit()
}
