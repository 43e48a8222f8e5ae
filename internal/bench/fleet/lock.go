package fleet

import (
	"math/rand/v2"
	"time"

	"quorate/internal/bench/codec"
	"quorate/internal/bench/driver"
	"quorate/internal/bench/report"
)

// cleanupDelays separate the attempts to delete a lock whose acquisition had an
// unknown outcome. There are several because a frozen replica may still commit it.
var cleanupDelays = [...]time.Duration{200 * time.Millisecond, 2 * time.Second, 5 * time.Second, 15 * time.Second}

type lockStep int

const (
	stepAcquire lockStep = iota
	stepRelease
	stepStaleRelease
	stepCleanUp
)

// lockAttempt follows one try-lock through its hold time and its release.
type lockAttempt struct {
	call driver.Call
	// value identifies the attempt.
	value []byte
	lockAttemptState
}

type lockAttemptState struct {
	shard         *fleetShard
	lease         *lease
	lockIndex     int
	step          lockStep
	scheduledTime time.Duration
	holdTime      time.Duration
	known         knowledge
	token         int64
	cleanupCount  int
	// mayBeReleased is set after a release with an unknown outcome.
	mayBeReleased bool
}

func (s *fleetShard) sendLockAttempt(scheduledTime time.Duration, random *rand.Rand) {
	f := s.fleet
	state := lockAttemptState{
		shard: s, scheduledTime: scheduledTime,
		holdTime: time.Duration(random.ExpFloat64() * float64(baseMeanHoldTime) / f.Rate),
	}
	if random.IntN(baseColdLockRate+baseHotLockRate) < baseHotLockRate {
		state.lockIndex = random.IntN(f.hotLockCount)
	} else {
		state.lockIndex = f.hotLockCount + random.IntN(len(f.locks)-f.hotLockCount)
	}
	workerIndex := s.drawWorker(random, func(w *worker) bool { return w.lease.state == leaseLive })
	if workerIndex < 0 {
		s.CountDrop(scheduledTime)
		return
	}
	state.lease = s.workers[workerIndex].lease

	a := s.lockAttempts.Get()
	a.lockAttemptState = state
	keys := s.GetRange(f.lockKeys, a.lockIndex, 1)
	a.value = driver.AppendValue(a.value[:0], keys.Key, lockValueBytes, scheduledTime)
	request := codec.AppendIfCreateRevision(a.call.Request[:0], keys.Key, 0)
	request = codec.AppendTxnPut(request, codec.Then, keys.Key, a.value, a.lease.id)
	a.sendTxn(codec.AppendTxnRange(request, codec.Else, keys))
}

func (a *lockAttempt) sendTxn(request []byte) {
	a.call.Request = request
	a.known = a.shard.fleet.getKnowledge(a.shard.fleet.lockKeys, a.lockIndex)
	a.lease.link.Send(&a.call, driver.Txn, a)
}

func (a *lockAttempt) CompleteCall(message []byte, err error) {
	s := a.shard
	if err != nil {
		a.handleError(err)
		return
	}
	if !s.CheckDecoding(s.Response.DecodeTxn(message)) {
		a.finishAttempt()
		return
	}
	if s.Response.Succeeded {
		// This also checks that a token exceeds those of earlier holders.
		s.CheckWriteRevision(s.Response.Revision, a.known.revision)
	} else {
		s.CheckReadRevision(s.Response.Revision, a.known.revision)
	}
	switch a.step {
	case stepAcquire:
		s.RecordRequest(report.Lock, a.scheduledTime)
		a.completeAcquisition(&s.Response)
	case stepRelease:
		s.RecordRequest(report.Write, a.scheduledTime)
		a.completeRelease(&s.Response)
	case stepStaleRelease:
		s.RecordRequest(report.Write, a.scheduledTime)
		if s.Response.Succeeded {
			s.ReportViolation(report.Fencing, "lock %d: token %d was accepted after its release", a.lockIndex, a.token)
		}
		a.finishAttempt()
	case stepCleanUp:
		if s.Response.Succeeded {
			a.finishAttempt()
		} else {
			a.scheduleCleanup()
		}
	}
}

func (a *lockAttempt) handleError(err error) {
	isRefusal := driver.IsRefusal(err)
	switch {
	case a.step == stepRelease:
		a.mayBeReleased = a.mayBeReleased || !isRefusal
		a.shard.ScheduleRetry(a)
	case a.step == stepCleanUp || a.step == stepAcquire && !isRefusal:
		a.scheduleCleanup()
	default:
		a.finishAttempt()
	}
}

func (a *lockAttempt) completeAcquisition(response *codec.Response) {
	s, lock := a.shard, &a.shard.fleet.locks[a.lockIndex]
	if !response.Succeeded {
		if len(response.KeyValues) == 0 {
			s.ReportViolation(report.WrongValue, "lock %d: an attempt failed at revision %d, but the lock has no holder", a.lockIndex, response.Revision)
		}
		s.checkLockRead(a.lockIndex, response.KeyValues, response.Revision, a.known)
		a.finishAttempt()
		return
	}
	s.AddCount(report.Acquisitions, 1)
	a.token = response.Revision
	if lock.isStillHeld(a.known.heldToken, s.Now) {
		s.ReportViolation(report.LockExclusion, "lock %d: acquired with token %d while token %d holds it", a.lockIndex, a.token, a.known.heldToken)
	}
	s.fleet.recordLockChange(a.lockIndex, lockChange{revision: a.token, previousRevision: a.token - 1})
	// An answer that arrives after the lease may have ended must not overwrite a later holder.
	if s.Now < a.lease.earliestExpiry {
		lock.heldToken.Store(0)
		lock.heldUntil.Store(int64(a.lease.earliestExpiry))
		lock.heldToken.Store(a.token)
	}
	a.step, a.scheduledTime = stepRelease, s.Now+a.holdTime
	s.AddOutstanding(1)
	s.ScheduleTimer(a.scheduledTime, a)
}

// HandleTimer sends the release or the cleanup. A dead worker sends neither.
func (a *lockAttempt) HandleTimer(time.Duration) {
	s, lock := a.shard, &a.shard.fleet.locks[a.lockIndex]
	lock.heldToken.CompareAndSwap(a.token, 0)
	switch {
	case a.lease.state != leaseLive:
		a.countLoss()
		a.finishAttempt()
	case a.step == stepCleanUp:
		key := s.GetRange(s.fleet.lockKeys, a.lockIndex, 1).Key
		a.sendTxn(codec.AppendTxnDelete(codec.AppendIfValue(a.call.Request[:0], key, a.value), codec.Then, key))
	default:
		lock.setReleaseTime(a.token, a.scheduledTime)
		a.sendRelease()
	}
}

func (a *lockAttempt) sendRelease() {
	key := a.shard.GetRange(a.shard.fleet.lockKeys, a.lockIndex, 1).Key
	a.sendTxn(codec.AppendTxnDelete(codec.AppendIfCreateRevision(a.call.Request[:0], key, a.token), codec.Then, key))
}

func (a *lockAttempt) completeRelease(response *codec.Response) {
	s := a.shard
	if !response.Succeeded {
		if !a.mayBeReleased && s.Now < a.lease.earliestExpiry {
			s.ReportViolation(report.LockExclusion, "lock %d: token %d lost the lock while its lease was valid", a.lockIndex, a.token)
		}
		a.countLoss()
		a.finishAttempt()
		return
	}
	s.AddCount(report.Releases, 1)
	if response.DeletedCount != 1 {
		s.ReportViolation(report.Fencing, "lock %d: release with token %d deleted %d keys", a.lockIndex, a.token, response.DeletedCount)
	}
	s.fleet.recordLockChange(a.lockIndex, lockChange{
		revision: response.Revision, previousRevision: a.token, isDelete: true, isClaimedByHolder: true,
	})
	if s.releaseCount++; s.releaseCount%staleReleaseInterval == 1 && a.lease.state == leaseLive {
		a.step, a.scheduledTime = stepStaleRelease, s.Now
		a.sendRelease()
	} else {
		a.finishAttempt()
	}
}

// countLoss counts a lock that ended without its release, unless the workload killed its worker.
func (a *lockAttempt) countLoss() {
	if a.step == stepRelease && !a.mayBeReleased && (a.lease.state == leaseLive || a.lease.isLost) {
		a.shard.AddCount(report.LocksLost, 1)
	}
}

func (a *lockAttempt) scheduleCleanup() {
	if a.cleanupCount == len(cleanupDelays) {
		a.finishAttempt()
		return
	}
	a.step = stepCleanUp
	a.shard.ScheduleTimer(a.shard.Now+cleanupDelays[a.cleanupCount], a)
	a.cleanupCount++
}

func (a *lockAttempt) finishAttempt() {
	if a.token != 0 {
		a.shard.AddOutstanding(-1)
	}
	a.shard.lockAttempts.Put(a)
}

// checkLockRead checks the result of reading one lock's key.
func (s *fleetShard) checkLockRead(lockIndex int, keyValues []codec.KeyValue, readRevision int64, known knowledge) {
	var token int64
	if len(keyValues) > 0 {
		s.fleet.lockKeys.CheckConsecutiveKeys(s.Shard, keyValues, lockIndex, 1, readRevision, known.modRevision)
		token = keyValues[0].CreateRevision
		s.checkLockHolder(&keyValues[0])
	}
	if token != known.heldToken && s.fleet.locks[lockIndex].isStillHeld(known.heldToken, s.Now) {
		s.ReportViolation(report.StaleRead, "lock %d: read at revision %d returned token %d while token %d holds it", lockIndex, readRevision, token, known.heldToken)
	}
}

// checkLockHolder checks that a lock's key was written once, with a lease.
func (s *fleetShard) checkLockHolder(keyValue *codec.KeyValue) {
	if keyValue.Version != 1 || keyValue.CreateRevision != keyValue.ModRevision || keyValue.LeaseID == 0 {
		s.ReportViolation(report.LockExclusion, "%q has version %d, create revision %d, mod revision %d and lease %x",
			keyValue.Key, keyValue.Version, keyValue.CreateRevision, keyValue.ModRevision, keyValue.LeaseID)
	}
}
