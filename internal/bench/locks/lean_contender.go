package locks

import (
	"cmp"
	"time"

	"quorate/api/coordinationpb"
	"quorate/internal/bench/codec"
	"quorate/internal/bench/driver"
	"quorate/internal/bench/report"
)

const grantedState = int64(coordinationpb.ContenderState_CONTENDER_STATE_GRANTED)

// holderWatchDelay is that of package client.
const holderWatchDelay = 100 * time.Millisecond

// leanState is the step of a leanContender's protocol.
type leanState int

const (
	// sendingAcquire includes the wait for the lease, and for a retry.
	sendingAcquire leanState = iota
	watchingKey
	holdingKey
	sendingRelease
	// sendingComplete is a step of a worker only.
	sendingComplete
	// exited follows the last command of a worker.
	exited
)

// leanContender is what the calls of a lock and of a worker have in common: a lease, a key and its watch.
type leanContender struct {
	client *leanClient
	slot   *leaseSlot
	lease  *leanLease
	state  leanState
	call   driver.Call
	// sentEpoch is that of call.
	sentEpoch uint64
	// watch has the contender's key, whose create revision is token.
	watch keyWatch
	token int64
}

// takeLease runs sendCommand once the contender has a lease without another contender in queueName.
func (l *leanContender) takeLease(queueName string, sendCommand driver.Timer) {
	l.state = sendingAcquire
	l.slot = l.client.pool.takeLease(queueName)
	if l.slot.lease == nil || l.slot.lease.hasEnded {
		l.slot.lease = l.client.grantLease()
	}
	l.lease = l.slot.lease
	if l.lease.id == 0 {
		l.lease.pendingCommands = append(l.lease.pendingCommands, sendCommand)
		return
	}
	sendCommand.HandleTimer(l.client.shard.Now)
}

// encodeRelease replaces the request of call by a ReleaseRequest.
func (l *leanContender) encodeRelease() {
	l.call.Request = codec.AppendRelease(l.call.Request[:0], l.watch.key, l.lease.id, l.sentEpoch, l.token)
}

// recordEnrollment takes the key from the response that created it, and returns the revision of its known state.
func (l *leanContender) recordEnrollment(response *codec.Response) (revision int64) {
	revision = max(response.Revision, response.Contender.ModRevision)
	if l.watch.id == 0 {
		l.watch.key = append(l.watch.key[:0], response.Contender.Key...)
		l.watch.revision = revision
	}
	l.token = response.Contender.Token
	l.lease.verifiedRevision = cmp.Or(l.lease.verifiedRevision, response.Revision)
	l.client.shard.Run.ObservedRevision.StoreIfGreater(response.Revision)
	return revision
}

// recordFailure precedes a resend. After an unknown outcome it selects a new epoch, which voids the earlier attempt.
func (l *leanContender) recordFailure(err error) (reason coordinationpb.Failure_Reason, isOutcomeUnknown bool) {
	reason = coordinationpb.GetFailure(err).GetReason()
	if reason == coordinationpb.Failure_REASON_LEASE_ENDED {
		l.lease.handleEnd()
	}
	isOutcomeUnknown = reason == coordinationpb.Failure_REASON_UNSPECIFIED && !driver.IsRefusal(err)
	if isOutcomeUnknown {
		l.lease.epoch = max(l.lease.epoch, l.sentEpoch+1)
	}
	return reason, isOutcomeUnknown
}

// scheduleHolderWatch watches a key that was granted at once, if it is still held after holderWatchDelay.
func (l *leanContender) scheduleHolderWatch() {
	shard := l.client.shard
	token := l.token
	shard.ScheduleTimer(shard.Now+holderWatchDelay, driver.TimerFunc(func(time.Duration) {
		if l.state == holdingKey && l.token == token && l.watch.id == 0 {
			l.client.watches.createWatch(&l.watch)
		}
	}))
}

// checkGrantEvent checks a put of the key, and reports whether it is the awaited grant.
func (l *leanContender) checkGrantEvent(event *codec.Event) bool {
	shard := l.client.shard
	switch {
	case event.CreateRevision != l.token || event.ContenderState != grantedState:
		shard.ReportViolation(report.WrongValue, "watch of %q with token %d delivered token %d in state %d",
			l.watch.key, l.token, event.CreateRevision, event.ContenderState)
	case l.state != watchingKey:
		shard.ReportViolation(report.WatchOrder, "the grant of %q was delivered twice", l.watch.key)
	default:
		return true
	}
	return false
}

func (l *leanContender) reportLoss() {
	if l.lease.isValid() {
		l.client.shard.ReportViolation(report.LockExclusion, "%q was lost while its lease was valid", l.watch.key)
	}
}
