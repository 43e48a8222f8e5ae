package lock

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"quorate/internal/kv"
	"quorate/internal/kv/outcome"
	"quorate/internal/platform/budget"
	"quorate/internal/platform/clock"
	"quorate/internal/service/lock/layout"
	"quorate/internal/state/fsm"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

const (
	// maxConfirmationAge bounds the time from the start of the read that found a waiter's key to the
	// grant. To the caller, it is indistinguishable from that much network delay of the response.
	maxConfirmationAge = 25 * time.Millisecond
	// A waiter reserves waiterBytes for itself and its watch, and requestCopyCount times its request.
	waiterBytes, requestCopyCount = 2 << 10, 4
)

// errContenderLost means that a waiter's key was deleted, marked or replaced. Each method has its own status for that.
var errContenderLost = errors.New("the contender is lost")

// waiterPhase says what a waiter waits for. It has at most one request in progress.
type waiterPhase uint8

const (
	// phaseWriting waits for the write that creates the key. Nothing interrupts it, because it uses the client's call.
	phaseWriting waiterPhase = iota
	// phaseWatching waits for an event of the key.
	phaseWatching
	// phaseReading waits for a read of the key.
	phaseReading
	// phaseSleeping waits until a failed request may be repeated.
	phaseSleeping
	phaseFinished
)

// waiter is a call that waits until apply grants a contender. It watches that key alone, and has no goroutine.
// Its callbacks record what has happened and schedule RunFlush, which decides on the next step.
//
// The watch may lag, so a grant counts only if a recent linearizable read has found the key.
type waiter struct {
	service *Service
	call    rpc.Call
	info    *rpc.CallDescription
	// executor is that of the call's poller. The watch starts there, because the hub keeps a shard for each executor.
	executor rpc.Executor
	memory   *budget.Reservation
	key      []byte
	// needsValue makes the reads return the value of key.
	needsValue bool
	// completeCall runs once. header is that of the latest response about the key.
	completeCall func(flushQueue *rpc.FlushQueue, header *etcdserverpb.ResponseHeader, err error)
	// localQueues.mutex guards these two.
	queue   *localQueue
	element *list.Element

	mutex sync.Mutex
	phase waiterPhase
	token int64
	// lease is the one that the key must keep, or 0 for any.
	lease  int64
	header *etcdserverpb.ResponseHeader
	// err ends the call.
	err                  error
	isGranted, needsRead bool
	// grantRevision is the mod revision of the last event or read which showed the grant. It may follow header.
	grantRevision int64
	// grantedLease is the lease of the granted key, and grantedValue its value, if needsValue is set.
	grantedLease int64
	grantedValue []byte
	// confirmationDeadline is the boot time until which the latest read confirms a grant.
	confirmationDeadline time.Duration
	// endedWatch must still be closed.
	watch, endedWatch *keyWatch
	tokenKeeper       *tokenKeeper
}

// admitWaiter returns nil if it has refused the call. The waiter is in phaseWriting, and must get completeCall.
func (s *Service) admitWaiter(flushQueue *rpc.FlushQueue, call rpc.Call, key []byte, requestBytes int) *waiter {
	w := &waiter{
		service:  s,
		call:     call,
		info:     rpc.CopyCallInfo(call),
		executor: flushQueue.GetExecutor().WithoutWaiter(),
		memory:   s.outputBudget.NewReservation(rpc.GetClientPath(call)),
		key:      key,
	}
	err := w.memory.SetBytes(waiterBytes + requestCopyCount*requestBytes)
	if err == nil && !s.admitCall(w) {
		err = rpctypes.ErrGRPCStopped
	}
	if err != nil {
		w.memory.ReleaseBytes()
		call.Fail(flushQueue, err)
		return nil
	}
	s.localQueues.addWaiter(w)
	return w
}

// beginWaiting ends phaseWriting. header is that of the write, or nil if the key's state is unknown.
func (w *waiter) beginWaiting(flushQueue *rpc.FlushQueue, token, lease int64, header *etcdserverpb.ResponseHeader) {
	w.call.NotifyAbandoned(w)
	keeper := w.service.retainToken(w.info)
	w.updateState(flushQueue, func() {
		w.phase = phaseWatching
		w.token = token
		w.lease = lease
		w.header = header
		w.needsRead = header == nil
		w.tokenKeeper = keeper
	})
}

// updateState runs update under the mutex, and schedules the next step.
func (w *waiter) updateState(flushQueue *rpc.FlushQueue, update func()) {
	w.mutex.Lock()
	if w.phase != phaseFinished {
		update()
	}
	w.mutex.Unlock()
	if flushQueue != nil && flushQueue.GetExecutor() == w.executor {
		flushQueue.Defer(w)
	} else {
		w.executor.Post(w)
	}
}

// Cancel implements rpc.Canceler.
func (w *waiter) Cancel() { w.abortCall(context.Canceled) }

func (w *waiter) abortCall(err error) {
	w.updateState(nil, func() { w.err = cmp.Or(w.err, err) })
}

// prefetchConfirmation starts the confirming read of a waiter that may be granted next.
func (w *waiter) prefetchConfirmation(flushQueue *rpc.FlushQueue) {
	w.updateState(flushQueue, func() {
		isConfirmed := clock.ReadBootTime() < w.confirmationDeadline-maxConfirmationAge/2
		w.needsRead = w.needsRead || w.phase == phaseWatching && !isConfirmed
	})
}

// RunFlush takes the next step, if one is due. Handlers may answer at once, so it calls none under the mutex.
func (w *waiter) RunFlush(flushQueue *rpc.FlushQueue) {
	w.mutex.Lock()
	endedWatch := w.endedWatch
	w.endedWatch = nil
	step := w.selectStepLocked()
	w.mutex.Unlock()
	if endedWatch != nil {
		endedWatch.closeStream(flushQueue)
	}
	if step != nil {
		step(flushQueue)
	}
}

func (w *waiter) selectStepLocked() rpc.FlusherFunc {
	switch {
	case w.phase == phaseWriting || w.phase == phaseFinished:
		return nil
	case w.err != nil || w.isGranted && clock.ReadBootTime() < w.confirmationDeadline:
		w.phase = phaseFinished
		return w.finishWaiting
	case w.phase != phaseWatching:
		return nil
	case w.isGranted || w.needsRead:
		w.phase = phaseReading
		w.needsRead = false
		return w.readKey
	case w.watch == nil:
		started := &keyWatch{CallDescription: w.info, waiter: w}
		startRevision := w.header.Revision + 1
		w.watch = started
		return func(flushQueue *rpc.FlushQueue) { started.openStream(flushQueue, startRevision) }
	}
	return nil
}

// finishWaiting runs in phaseFinished, in which no field changes any more.
func (w *waiter) finishWaiting(flushQueue *rpc.FlushQueue) {
	if w.watch != nil {
		w.watch.closeStream(flushQueue)
	}
	w.service.releaseToken(w.tokenKeeper)
	w.releaseResources(flushQueue, w.err == nil)
	w.completeCall(flushQueue, w.header, w.err)
}

// releaseResources undoes admitWaiter, except for admitCall. isHandover means that the waiter was granted after a wait.
func (w *waiter) releaseResources(flushQueue *rpc.FlushQueue, isHandover bool) {
	w.memory.ReleaseBytes()
	if successor := w.service.localQueues.removeWaiter(w, isHandover); successor != nil {
		successor.prefetchConfirmation(flushQueue)
	}
}

// newStateRequest returns a read of key with its kv.ContenderState, which also needs the permission to write it.
func newStateRequest(key []byte) *etcdserverpb.RangeRequest {
	request := &etcdserverpb.RangeRequest{Key: key, KeysOnly: true}
	addExtension(request, wire.RequireWritePermissionField, 1)
	return request
}

func (w *waiter) readKey(flushQueue *rpc.FlushQueue) {
	deadline := clock.ReadBootTime() + maxConfirmationAge
	handleResponse := func(flushQueue *rpc.FlushQueue, message []byte, err error) {
		var response etcdserverpb.RangeResponse
		if err == nil {
			err = proto.Unmarshal(message, &response)
		}
		w.updateState(flushQueue, func() {
			w.phase = phaseWatching
			switch {
			case outcome.IsOverload(err):
				// A refusal must not cost a waiter its position.
				w.readLaterLocked()
			case err != nil:
				w.err = cmp.Or(w.err, err)
			default:
				w.recordReadLocked(&response, deadline)
			}
		})
	}
	stateRequest := newStateRequest(w.key)
	stateRequest.KeysOnly = !w.needsValue
	request, _ := proto.Marshal(stateRequest)
	w.service.getRoutes().readKey(flushQueue, &innerCall{w.info, handleResponse}, request)
}

func (w *waiter) recordReadLocked(response *etcdserverpb.RangeResponse, deadline time.Duration) {
	var current *mvccpb.KeyValue
	if len(response.Kvs) > 0 && (w.header == nil || w.header.ClusterId == response.Header.ClusterId) {
		current = response.Kvs[0]
	}
	w.header = response.Header
	w.confirmationDeadline = deadline
	switch state := layout.GetState(current); {
	case current.GetCreateRevision() != w.token || state != kv.ContenderWaiting && state != kv.ContenderGranted:
		w.err = cmp.Or(w.err, errContenderLost)
	case w.lease != 0 && current.Lease != w.lease:
		w.err = cmp.Or(w.err, fsm.NewForeignKeyError(w.key))
	case state == kv.ContenderGranted:
		// This read followed the grant, so its age does not matter.
		w.isGranted = true
		w.grantedLease = current.Lease
		w.grantedValue = current.Value
		w.grantRevision = max(w.grantRevision, current.ModRevision)
		w.confirmationDeadline = math.MaxInt64
	}
}

// readLaterLocked reads the key after retryInterval.
func (w *waiter) readLaterLocked() {
	w.needsRead = true
	if w.phase != phaseWatching {
		return
	}
	w.phase = phaseSleeping
	w.executor.PostAt(clock.ReadMonotonic()+retryInterval, rpc.FlusherFunc(func(flushQueue *rpc.FlushQueue) {
		w.updateState(flushQueue, func() { w.phase = phaseWatching })
	}))
}

// handleWatchResponse receives a response of source, or its end. After any event but the grant,
// a read decides, which also tells a deleted key from a revoked permission.
func (w *waiter) handleWatchResponse(
	flushQueue *rpc.FlushQueue, source *keyWatch, response *etcdserverpb.WatchResponse, err error,
) {
	isEnded := response == nil || response.Canceled || err != nil
	if !isEnded && len(response.Events) == 0 {
		return
	}
	if response.GetCanceled() && response.CompactRevision == 0 {
		err = outcome.ConvertCancelReason(response.CancelReason)
	}
	w.updateState(flushQueue, func() {
		switch {
		case source != w.watch:
		case isEnded:
			w.endWatchLocked(err)
		default:
			w.recordEventLocked(response.Events[len(response.Events)-1].Kv)
		}
	})
}

func (w *waiter) endWatchLocked(err error) {
	w.endedWatch = w.watch
	w.watch = nil
	if err == nil || isUnavailable(err) {
		// If the cause persists, the read reports it. Otherwise the next watch starts after the read's revision.
		w.readLaterLocked()
	} else {
		w.err = cmp.Or(w.err, err)
	}
}

func (w *waiter) recordEventLocked(current *mvccpb.KeyValue) {
	isIntact := current.CreateRevision == w.token && (w.lease == 0 || current.Lease == w.lease)
	switch state := layout.GetState(current); {
	case isIntact && state == kv.ContenderWaiting:
	case isIntact && state == kv.ContenderGranted:
		w.isGranted = true
		w.grantedLease = current.Lease
		w.grantedValue = current.Value
		w.grantRevision = current.ModRevision
	default:
		w.isGranted = false
		w.needsRead = true
	}
}
