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

// leanState is the step of a leanLocker's protocol.
type leanState int

const (
	// sendingAcquire includes the wait for the lease, and for a retry.
	sendingAcquire leanState = iota
	watchingKey
	holdingKey
	sendingRelease
)

// leanLocker makes the calls of one client.Lock: Acquire, a watch of its key if it must wait, and Release.
type leanLocker struct {
	contender *contender
	client    *leanClient
	slot      *leaseSlot
	lease     *leanLease
	state     leanState
	call      driver.Call
	// sentEpoch is that of call.
	sentEpoch uint64
	key       []byte
	token     int64
	// watchID is 0 without a watch. watchRevision is the revision of its last event, or of the Acquire.
	watchID, watchRevision int64
	// expectsGranted is set while a Release must find the contender granted.
	expectsGranted bool
}

func (l *leanLocker) startAcquire() {
	l.state = sendingAcquire
	l.slot = l.client.pool.takeLease(l.contender.lock)
	if l.slot.lease == nil || l.slot.lease.hasEnded {
		l.slot.lease = l.client.grantLease()
	}
	l.lease = l.slot.lease
	if l.lease.id == 0 {
		l.lease.pendingLockers = append(l.lease.pendingLockers, l)
		return
	}
	l.sendAcquire()
}

func (l *leanLocker) sendAcquire() {
	l.sentEpoch = l.lease.epoch
	name := l.contender.lock.name
	l.call.Request = codec.AppendAcquire(l.call.Request[:0], name, l.lease.id, l.sentEpoch, l.client.owner)
	l.client.link.Send(&l.call, driver.Acquire, l)
}

func (l *leanLocker) sendRelease() {
	l.sentEpoch = l.lease.epoch
	l.call.Request = codec.AppendRelease(l.call.Request[:0], l.key, l.lease.id, l.sentEpoch, l.token)
	l.client.link.Send(&l.call, driver.Release, l)
}

func (l *leanLocker) startRelease() {
	l.expectsGranted = l.state == holdingKey
	l.state = sendingRelease
	l.client.watches.cancelWatch(l)
	l.sendRelease()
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
		if l.expectsGranted && shard.Response.ContenderState != grantedState {
			l.reportLoss()
		}
		l.exitQueue()
	}
}

// handleFailure resends the command. After an unknown outcome it uses a new epoch, which voids the earlier attempt.
func (l *leanLocker) handleFailure(err error) {
	reason := coordinationpb.GetFailure(err).GetReason()
	if reason == coordinationpb.Failure_REASON_LEASE_ENDED {
		l.lease.handleEnd()
		l.exitQueue()
		return
	}
	if reason == coordinationpb.Failure_REASON_UNSPECIFIED && !driver.IsRefusal(err) {
		l.lease.epoch = max(l.lease.epoch, l.sentEpoch+1)
		l.expectsGranted = false
	}
	l.client.shard.ScheduleRetry(l)
}

// HandleTimer resends the command.
func (l *leanLocker) HandleTimer(time.Duration) {
	switch {
	case l.client.isClosed:
	case l.state == sendingAcquire:
		l.sendAcquire()
	default:
		l.sendRelease()
	}
}

func (l *leanLocker) handleAcquire(response *codec.Response) {
	l.key = append(l.key[:0], response.LockKey...)
	l.token = response.Token
	l.watchRevision = response.Revision
	l.lease.verifiedRevision = cmp.Or(l.lease.verifiedRevision, response.Revision)
	l.client.shard.Run.ObservedRevision.StoreIfGreater(response.Revision)
	switch {
	case response.ContenderState == grantedState:
		l.scheduleHolderWatch()
		l.acceptGrant()
	case l.contender.workload.waitCtx.Err() != nil:
		l.startRelease()
	default:
		l.state = watchingKey
		l.client.watches.createWatch(l)
	}
}

// scheduleHolderWatch watches the key of a lock that was free, if it is still held after holderWatchDelay.
func (l *leanLocker) scheduleHolderWatch() {
	shard := l.client.shard
	token := l.token
	shard.ScheduleTimer(shard.Now+holderWatchDelay, driver.TimerFunc(func(time.Duration) {
		if l.state == holdingKey && l.token == token {
			l.client.watches.createWatch(l)
		}
	}))
}

func (l *leanLocker) acceptGrant() {
	l.state = holdingKey
	l.contender.handleGrant(grant{string(l.key), l.token, l.lease.isValid})
}

func (l *leanLocker) handleEvent(event *codec.Event) {
	shard := l.client.shard
	shard.AddCount(report.Deliveries, 1)
	l.watchRevision = event.ModRevision
	switch {
	case event.IsDelete:
		l.reportLoss()
		l.abandonWatch()
	case string(event.Key) != string(l.key) || event.CreateRevision != l.token || event.ContenderState != grantedState:
		shard.ReportViolation(report.WrongValue, "watch of %q with token %d delivered %q with token %d in state %d",
			l.key, l.token, event.Key, event.CreateRevision, event.ContenderState)
	case l.state == watchingKey:
		l.acceptGrant()
	default:
		shard.ReportViolation(report.WatchOrder, "the grant of %q was delivered twice", l.key)
	}
}

// abandonWatch makes a waiter queue again. A holder learns the rest from its release.
func (l *leanLocker) abandonWatch() {
	l.client.watches.cancelWatch(l)
	l.cancelWait()
}

func (l *leanLocker) reportLoss() {
	if l.lease.isValid() {
		l.client.shard.ReportViolation(report.LockExclusion, "%q was lost while its lease was valid", l.key)
	}
}

func (l *leanLocker) exitQueue() {
	l.client.pool.returnLease(l.slot, l.contender.lock)
	l.contender.handleExit()
}

// watchStream is a client's Watch stream, with a watch for the key of each contender.
type watchStream struct {
	client      *leanClient
	stream      *driver.Stream
	lockers     map[int64]*leanLocker
	lastWatchID int64
}

func (w *watchStream) createWatch(locker *leanLocker) {
	w.lastWatchID++
	locker.watchID = w.lastWatchID
	w.lockers[locker.watchID] = locker
	w.sendCreate(w.stream, locker)
}

func (w *watchStream) sendCreate(stream *driver.Stream, locker *leanLocker) {
	shard := w.client.shard
	keys := codec.Range{Key: locker.key}
	shard.Buffer = codec.AppendWatchCreate(shard.Buffer[:0], keys, locker.watchRevision+1, locker.watchID)
	stream.Send(shard.Buffer)
}

func (w *watchStream) cancelWatch(locker *leanLocker) {
	if locker.watchID == 0 {
		return
	}
	shard := w.client.shard
	shard.Buffer = codec.AppendWatchCancel(shard.Buffer[:0], locker.watchID)
	w.stream.Send(shard.Buffer)
	delete(w.lockers, locker.watchID)
	locker.watchID = 0
}

// HandleOpen implements driver.StreamOwner.
func (w *watchStream) HandleOpen(stream *driver.Stream) {
	for _, locker := range w.lockers {
		w.sendCreate(stream, locker)
	}
}

// HandleMessage implements driver.StreamOwner.
func (w *watchStream) HandleMessage(message []byte) {
	shard := w.client.shard
	var response codec.WatchResponse
	if !shard.CheckDecoding(response.Decode(message)) {
		return
	}
	locker := w.lockers[response.WatchID]
	if locker == nil {
		return
	}
	if response.IsCanceled {
		shard.CountCancellation(&response)
		locker.abandonWatch()
		return
	}
	var event codec.Event
	for locker.watchID == response.WatchID && shard.ReadEvent(&event, &response.Events) {
		locker.handleEvent(&event)
	}
}
