package client

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/kv/outcome"
	"quorate/internal/service/lock/layout"
	"quorate/internal/wire"
)

// lowLatencyMetadataKey asks a replica not to batch a stream's events.
const lowLatencyMetadataKey = "quorate-low-latency"

// watchSuspended is the watchID of a lock whose watch a server has ended. The next listing of its lease resumes it.
const watchSuspended = -1

// idleWatchTimeout is how long a watch outlasts its lock. The next contender of that name and lease has the same key,
// and takes the watch over, which saves every server on the path a cancellation and a creation.
const idleWatchTimeout = 200 * time.Millisecond

// contenderWatcher follows the keys of all locks of a client on one stream. It delivers grants, and shortens the time
// until a holder learns of a loss. No lock is extended because of it, so a stream that is stuck costs only time.
// The client's mutex guards its fields.
type contenderWatcher struct {
	client *Client
	// watches is indexed by watch IDs, which start at 1 and are never reused.
	watches map[int64]*contenderWatch
	// idleWatchIDs has the watches without a lock. They exist only on the current stream.
	idleWatchIDs map[watchedKey]int64
	lastWatchID  int64
	isRunning    bool

	// These are IDs for the current stream. A server answers creations in order, and a refusal carries no ID.
	unsentCreations, unansweredCreations, unsentCancellations []int64
	// requestSignal has capacity 1, and wakes the sender.
	requestSignal chan struct{}
}

type watchedKey struct {
	cluster *cluster
	key     string
}

type contenderWatch struct {
	watchedKey
	// lock is nil while the watch is idle. idleEvents has the events of that time, which idleTimer ends.
	lock       *Lock
	idleEvents []*mvccpb.KeyValue
	idleTimer  *time.Timer
	// isCreated refers to the current stream.
	isCreated bool
}

// addLockLocked watches the lock's key after its verifiedRevision.
func (w *contenderWatcher) addLockLocked(l *Lock) {
	if l.ctx.Err() != nil {
		return
	}
	key := watchedKey{cluster: l.sharedSession.cluster, key: l.id.key}
	if id, isIdle := w.idleWatchIDs[key]; isIdle && l.slot != nil {
		w.takeOverWatchLocked(id, l)
		return
	}
	w.lastWatchID++
	l.watchID = w.lastWatchID
	w.watches[l.watchID] = &contenderWatch{watchedKey: key, lock: l}
	w.unsentCreations = append(w.unsentCreations, l.watchID)
	sendSignal(w.requestSignal)
	if !w.isRunning {
		w.isRunning = true
		go w.runStreams()
	}
}

// takeOverWatchLocked gives l the idle watch with id. The predecessor held its slot of the leasePool until after the
// watch became idle, so idleEvents lacks no event of the contender of l.
func (w *contenderWatcher) takeOverWatchLocked(id int64, l *Lock) {
	watch := w.watches[id]
	events := watch.idleEvents
	w.endIdleTimeLocked(watch)
	watch.lock = l
	l.watchID = id
	for _, keyValue := range events {
		watch.handleEventLocked(keyValue)
	}
}

func (w *contenderWatcher) endIdleTimeLocked(watch *contenderWatch) {
	delete(w.idleWatchIDs, watch.watchedKey)
	watch.idleTimer.Stop()
	watch.idleTimer = nil
	watch.idleEvents = nil
}

func (w *contenderWatcher) removeLockLocked(l *Lock) {
	id := l.watchID
	watch := w.watches[id]
	if watch == nil {
		return
	}
	l.watchID = 0
	_, hasIdleWatch := w.idleWatchIDs[watch.watchedKey]
	// An idle watch also delivers the key's deletion and its next creation. The handovers of a single name are too few
	// for the saving to matter, so they keep their one event per grant (journal/watch-reuse.md).
	hasOtherNames := len(w.client.leases.occupiedSlots) > len(l.names)
	if hasIdleWatch || !hasOtherNames || !watch.isCreated || l.slot == nil {
		w.cancelWatchLocked(id)
		return
	}
	watch.lock = nil
	w.idleWatchIDs[watch.watchedKey] = id
	var timer *time.Timer
	timer = time.AfterFunc(idleWatchTimeout, func() {
		w.client.mutex.Lock()
		defer w.client.mutex.Unlock()
		if watch.idleTimer == timer {
			w.cancelWatchLocked(id)
		}
	})
	watch.idleTimer = timer
}

func (w *contenderWatcher) cancelWatchLocked(id int64) {
	if w.watches[id].isCreated {
		w.unsentCancellations = append(w.unsentCancellations, id)
		sendSignal(w.requestSignal)
	}
	w.forgetWatchLocked(id)
}

func (w *contenderWatcher) forgetWatchLocked(id int64) {
	if watch := w.watches[id]; watch.lock == nil {
		w.endIdleTimeLocked(watch)
	}
	delete(w.watches, id)
}

// forgetIdleWatchesLocked follows the end of a stream.
func (w *contenderWatcher) forgetIdleWatchesLocked() {
	for _, id := range w.idleWatchIDs {
		w.forgetWatchLocked(id)
	}
}

// suspendWatchLocked replaces a watch that has ended with err by listings.
func (w *contenderWatcher) suspendWatchLocked(l *Lock, err error) {
	delete(w.watches, l.watchID)
	l.watchID = watchSuspended
	if l.state == lockWaiting && outcome.IsWatchLimit(err) {
		// Waiters that poll would add to the load of a server that is at its limit.
		l.cancel(rpctypes.Error(err))
		return
	}
	l.session.Load().requestVerificationLocked()
}

func (w *contenderWatcher) resumeWatchLocked(l *Lock) {
	if l.watchID == watchSuspended {
		w.addLockLocked(l)
	}
}

// runStreams returns when a stream ends while no lock needs it, or when it is refused.
func (w *contenderWatcher) runStreams() {
	c := w.client
	ctx := metadata.AppendToOutgoingContext(addWatchMetadata(c.connection.ctx), lowLatencyMetadataKey, "true")
	isRestarted := false
	err := c.connection.retryAttempts(ctx, true, func(ctx context.Context, l *link) error {
		err := w.followStream(ctx, l)
		isCanceled := status.Code(err) == codes.Canceled
		if isCanceled && isRestarted {
			w.verifyWaitingWorkers()
		}
		isRestarted = isCanceled
		return err
	})
	if err == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	w.isRunning = false
	w.forgetIdleWatchesLocked()
	for _, watch := range w.watches {
		w.suspendWatchLocked(watch.lock, err)
	}
}

// verifyWaitingWorkers follows the second restart of the stream in a row. On a narrow network, the event with a large
// job delays the probes, and so would restart each stream. A listing reports the grant without the job.
func (w *contenderWatcher) verifyWaitingWorkers() {
	w.client.mutex.Lock()
	defer w.client.mutex.Unlock()
	for _, watch := range w.watches {
		if l := watch.lock; l != nil && l.form == formWorker && l.state == lockWaiting {
			l.session.Load().requestVerificationLocked()
		}
	}
}

// prepareStream requests all watches anew. Without any, it ends the run.
func (w *contenderWatcher) prepareStream() (isNeeded bool) {
	w.client.mutex.Lock()
	defer w.client.mutex.Unlock()
	w.unsentCreations = nil
	w.unansweredCreations = nil
	w.unsentCancellations = nil
	w.forgetIdleWatchesLocked()
	for id, watch := range w.watches {
		watch.isCreated = false
		w.unsentCreations = append(w.unsentCreations, id)
	}
	w.isRunning = len(w.watches) > 0
	return w.isRunning
}

// followStream returns nil only if prepareStream has ended the run.
func (w *contenderWatcher) followStream(ctx context.Context, l *link) error {
	if !w.prepareStream() {
		return nil
	}
	var sender sync.WaitGroup
	defer sender.Wait()
	ctx, cancel := joinContexts(ctx, l.ctx)
	defer cancel(nil)
	stream, err := etcdserverpb.NewWatchClient(l).Watch(ctx)
	if err != nil {
		return err
	}
	sender.Go(func() { w.sendRequests(ctx, stream, l.cluster) })
	isLoginSkipped := w.client.connection.isLoginSkipped(ctx)
	for {
		response, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return errWatchStreamEnded
		}
		if err != nil {
			return err
		}
		var cancelErr error
		if response.Canceled && response.CancelReason != "" {
			cancelErr = outcome.ConvertCancelReason(response.CancelReason)
		}
		// A server authorizes all watches of a stream with the token that opened it.
		if cancelErr != nil && (hasStatus(cancelErr, outcome.TokenErrors...) ||
			isLoginSkipped && hasStatus(cancelErr, rpctypes.ErrGRPCPermissionDenied)) {
			return cancelErr
		}
		w.handleResponse(response, cancelErr)
	}
}

func (w *contenderWatcher) sendRequests(ctx context.Context, stream etcdserverpb.Watch_WatchClient, c *cluster) {
	for ctx.Err() == nil {
		for _, request := range w.takeRequests(c) {
			// Recv reports the cause of a failed Send.
			_ = stream.Send(request)
		}
		select {
		case <-w.requestSignal:
		case <-ctx.Done():
		}
	}
}

// takeRequests returns the unsent requests for a stream of c.
func (w *contenderWatcher) takeRequests(c *cluster) (requests []*etcdserverpb.WatchRequest) {
	w.client.mutex.Lock()
	defer w.client.mutex.Unlock()
	for _, id := range w.unsentCancellations {
		requests = append(requests, &etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_CancelRequest{
			CancelRequest: &etcdserverpb.WatchCancelRequest{WatchId: id},
		}})
	}
	for _, id := range w.unsentCreations {
		watch := w.watches[id]
		if watch == nil || watch.cluster != c {
			continue
		}
		w.unansweredCreations = append(w.unansweredCreations, id)
		requests = append(requests, &etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_CreateRequest{
			CreateRequest: &etcdserverpb.WatchCreateRequest{
				WatchId: id, Key: []byte(watch.key), StartRevision: watch.lock.verifiedRevision + 1,
			},
		}})
	}
	w.unsentCreations = nil
	w.unsentCancellations = nil
	return requests
}

func (w *contenderWatcher) handleResponse(response *etcdserverpb.WatchResponse, cancelErr error) {
	w.client.mutex.Lock()
	defer w.client.mutex.Unlock()
	id := response.WatchId
	if response.Created && len(w.unansweredCreations) > 0 {
		id = w.unansweredCreations[0]
		w.unansweredCreations = w.unansweredCreations[1:]
	}
	switch watch := w.watches[id]; {
	case watch == nil:
		if response.Created && !response.Canceled {
			w.unsentCancellations = append(w.unsentCancellations, id)
			sendSignal(w.requestSignal)
		}
	case !response.Canceled && response.CompactRevision == 0:
		watch.isCreated = true
		for _, event := range response.Events {
			watch.handleEventLocked(event.Kv)
		}
	case watch.lock == nil:
		w.forgetWatchLocked(id)
	default:
		w.suspendWatchLocked(watch.lock, cancelErr)
	}
}

func (w *contenderWatch) handleEventLocked(keyValue *mvccpb.KeyValue) {
	if w.lock == nil {
		w.idleEvents = append(w.idleEvents, keyValue)
		return
	}
	w.lock.handleEventLocked(keyValue)
}

func (l *Lock) handleEventLocked(keyValue *mvccpb.KeyValue) {
	switch {
	case keyValue.ModRevision <= l.verifiedRevision:
		// A watch that the lock has taken over also reports its predecessor.
	case l.isCompleting:
		l.deferredEvent = keyValue
	case keyValue.CreateRevision != l.id.token:
		_ = l.recordDeletionLocked()
	case !l.isOwnLeaseLocked(keyValue.Lease):
		_ = l.recordLossLocked(errKeyMoved)
	default:
		state := wire.FindEventState(keyValue.ProtoReflect().GetUnknown())
		if l.state == lockWaiting && state == coordinationpb.ContenderState_CONTENDER_STATE_GRANTED {
			l.grant = l.decodeGrant(keyValue)
		}
		l.recordStateLocked(state, keyValue.ModRevision, keyValue.ModRevision)
	}
}

func (l *Lock) applyDeferredEventLocked() {
	if keyValue := l.deferredEvent; keyValue != nil {
		l.deferredEvent = nil
		l.handleEventLocked(keyValue)
	}
}

// decodeGrant takes the event that has granted the lock's contender. If it returns no details, fetchGrant reads them.
func (l *Lock) decodeGrant(keyValue *mvccpb.KeyValue) grantDetails {
	job := &coordinationpb.Job{}
	switch {
	case l.form == formAnyWaiter:
		key := layout.Name(keyValue.Value).FormatKey(keyValue.Lease)
		return grantDetails{holder: &coordinationpb.Contender{Key: key, Token: keyValue.ModRevision}}
	case l.form == formWorker && proto.Unmarshal(keyValue.Value, job) == nil:
		return grantDetails{job: job}
	default:
		return grantDetails{}
	}
}
