package batchrpc

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

const (
	// The delay before unanswered writes are sent again doubles from minResendDelay to maxResendDelay.
	minResendDelay = time.Millisecond
	maxResendDelay = 64 * time.Millisecond
	// registrationInterval separates the attempts to register with a cluster that grants no session.
	registrationInterval = 5 * time.Second
	// maxIdleTime is session.IdleTimeout minus a margin for the delay of a write and for clock drift.
	maxIdleTime = 10*time.Minute - 15*time.Second
	// MaxUnnumberedDelay is the age at which a replica drops an unnumbered write instead of proposing
	// it. A replica that is cut off does not learn that the sender has moved.
	MaxUnnumberedDelay = 500 * time.Millisecond
	// unnumberedWriteLifetime exceeds MaxUnnumberedDelay plus the default election timeout, after which a replica withdraws a proposal.
	unnumberedWriteLifetime = 2 * time.Second
)

// SessionEnvironment supplies the transport and the randomness of a Session.
type SessionEnvironment struct {
	// SocketName and AddressName are those of wire.Registration.
	SocketName, AddressName [16]byte
	// Send is Channel.Send.
	Send func(*rpc.FlushQueue, Exchange)
	// GenerateSecret returns a number that no other client can guess.
	GenerateSecret func() uint64
}

// Session numbers the writes of one proxy, so that each is executed at most once and in order, however often
// it is sent. A write is answered only with apply's outcome, or with an error that says that the outcome is unknown.
// Its methods are safe for concurrent use.
type Session struct {
	environment SessionEnvironment

	// Writes have consecutive ordinals, across registrations. startedCount is the next one, and settledCount that of the first
	// element of writes. No write below decidedCount can take effect any more. It lags behind settledCount while copies are lost.
	startedCount, settledCount, decidedCount atomic.Uint64
	// canceledCount is one above the highest ordinal of a canceled write.
	canceledCount atomic.Uint64
	// upstreamClusterID is the argument of SetUpstreamCluster.
	upstreamClusterID atomic.Uint64
	writeRevision

	mutex sync.Mutex
	// record is private memory until InheritWrites.
	record *WriteRecord
	// id is 0 without a registration.
	id, secret, nextSequence uint64
	// lastWriteTime is that of the latest StartWrite.
	lastWriteTime time.Duration
	// clusterID is that of the latest registration, or 0 if that got no session. Only that cluster executes a numbered write.
	clusterID uint64
	// firstID is the FirstSessionID of further registrations. If lacksRuns, the cluster has just rejected that field.
	firstID   uint64
	lacksRuns bool
	// writes starts with the oldest unsettled write. The first sentCount need no further copy.
	writes    queue[*Write]
	sentCount int
	// generation counts the times that sentCount was reset. A FormRetry of an earlier generation is obsolete.
	generation    uint64
	resendDelay   time.Duration
	deferredReads queue[deferredRead]
	// retainedOutcomes belong to writes that have left writes, in their order.
	retainedOutcomes queue[*RetainedOutcome]
	// refusedClients holds each ClientID whose credentials failed the current attempts to register.
	refusedClients map[uint64]bool
	// lostCopyCount counts the unnumbered writes that failed with an unknown outcome within unnumberedWriteLifetime.
	// The writes of the former process count as one.
	lostCopyCount int
	// isUnnumbered is set while the cluster grants no session. Each write is then sent once.
	isUnnumbered, isRegistering, isResendScheduled bool
}

// DeferredRead is a read that waits for a write. It gets RunFlush when it may be sent, or FormRetry from FailCalls.
type DeferredRead interface {
	rpc.Flusher
	Exchange
}

type deferredRead struct {
	task          DeferredRead
	requiredCount uint64
}

// WriteHandler receives the outcome of a write.
type WriteHandler interface {
	// HandleResponse is called exactly once, with FormMessage, FormError or FormSeparate.
	HandleResponse(flushQueue *rpc.FlushQueue, response *Response)
	// NotifyAbandoned is that of rpc.Call.
	NotifyAbandoned(canceler rpc.Canceler)
	// RetainOutcome precedes the FormSeparate of a numbered write. The handler must release retained.
	RetainOutcome(retained *RetainedOutcome)
	// AwaitsOutcome exempts the write from FailCalls.
	AwaitsOutcome() bool
	// CheckCluster returns the refusal of a write that clusterID must not execute. 0 selects the cluster of the upstream.
	CheckCluster(clusterID uint64) error
	// CheckAfterTakeover returns the refusal of a write that the calls of the proxy's next process would not wait for.
	CheckAfterTakeover() error
}

// Write is a write of a Session. It is settled once no copy of it can take effect, or, if it is unnumbered, once it is answered.
type Write struct {
	session    *Session
	request    Request
	caller     Caller
	ordinal    uint64
	isCanceled atomic.Bool

	// The session's mutex guards the remaining fields. handler is nil once it has been called.
	handler WriteHandler
	// The secret tells sessions apart, because a restored cluster assigns the same IDs again.
	sessionID, secret, sequence uint64
	copyCount                   int
	isSettled                   bool
	retainedOutcome             *RetainedOutcome
	firstCopy                   writeCopy
	// refusal is the result of checkWriteLocked when the write got its number.
	refusal error
}

// writeCopy is one transmission of a Write. It is immutable.
type writeCopy struct {
	write      *Write
	number     wire.WriteNumber
	generation uint64
	// isRefused makes the copy a no-op. It is still sent, because the write starts over if the session has ended with its cluster.
	isRefused bool
	// clusterID is the upstreamClusterID before CheckCluster. An unnumbered copy is a no-op for any other cluster.
	clusterID uint64
}

// NewSession returns a Session that registers with its first write.
func NewSession(environment SessionEnvironment) *Session {
	return &Session{environment: environment, record: new(WriteRecord), secret: environment.GenerateSecret(), refusedClients: map[uint64]bool{}}
}

// SetUpstreamCluster must follow each change of the cluster that CheckCluster(0) compares, and precede the first request to that cluster.
func (s *Session) SetUpstreamCluster(clusterID uint64) { s.upstreamClusterID.Store(clusterID) }

// StartWrite sends request, whose body must not change afterwards. It never calls HandleResponse itself.
// A write that is abandoned before it gets its position among the others is sent only as a no-op.
func (s *Session) StartWrite(flushQueue *rpc.FlushQueue, request Request, handler WriteHandler) {
	write := &Write{session: s, request: request, caller: *request.Caller, handler: handler}
	write.request.Caller = &write.caller
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.endIdleRegistrationLocked(flushQueue.GetPollTime())
	write.ordinal = s.startedCount.Add(1) - 1
	s.writes.pushItem(write)
	handler.NotifyAbandoned(write)
	s.sendWritesLocked(flushQueue)
}

// endIdleRegistrationLocked precedes each write, and abandons a session that may have expired, because a write that is sent
// twice in an expired session has an unknown outcome. An unsettled write keeps the session, which orders the later writes after it.
func (s *Session) endIdleRegistrationLocked(now time.Duration) {
	if now-s.lastWriteTime >= maxIdleTime && s.id != 0 && len(s.writes.getItems()) == 0 {
		s.id, s.secret = 0, s.environment.GenerateSecret()
	}
	s.lastWriteTime = now
}

// Cancel makes all further copies no-ops. It takes no lock.
func (w *Write) Cancel() {
	w.isCanceled.Store(true)
	for counter := &w.session.canceledCount; ; {
		if count := counter.Load(); count > w.ordinal || counter.CompareAndSwap(count, w.ordinal+1) {
			return
		}
	}
}

// HasUnsettledWrite reports whether any write can still take effect.
func (s *Session) HasUnsettledWrite() bool {
	startedCount := s.startedCount.Load()
	return s.decidedCount.Load() < startedCount
}

// DeferRead is HasUnsettledWrite. If it returns true, task runs once no earlier write can take effect. A client
// that gave up on a write thus learns its outcome from the next read, however late its cancellation is noticed.
func (s *Session) DeferRead(task DeferredRead) (isDeferred bool) {
	if !s.HasUnsettledWrite() {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isDeferred = s.HasUnsettledWrite(); isDeferred {
		s.deferredReads.pushItem(deferredRead{task, s.startedCount.Load()})
	}
	return isDeferred
}

// FailCalls cancels all writes, answers them with err, and fails the deferred reads.
func (s *Session) FailCalls(flushQueue *rpc.FlushQueue, err error) {
	var reads []Exchange
	var handlers []WriteHandler
	s.mutex.Lock()
	for _, write := range s.writes.getItems() {
		if write.handler != nil && !write.handler.AwaitsOutcome() {
			write.Cancel()
			handlers, write.handler = append(handlers, write.handler), nil
		}
	}
	s.deferredReads.removePrefix(func(read deferredRead) bool {
		reads = append(reads, read.task)
		return true
	})
	s.mutex.Unlock()
	response := NewErrorResponse(err)
	for _, handler := range handlers {
		handler.HandleResponse(flushQueue, &response)
	}
	failExchanges(flushQueue, reads)
}

// hasAbandonedCopyLocked reports whether an unnumbered write can still take effect although its client may
// have repeated it. Apply cannot order such a write, so later writes wait for it here.
func (s *Session) hasAbandonedCopyLocked() bool {
	isAbandoned := func(write *Write) bool {
		return write.copyCount > 0 && write.sessionID == 0 && !write.isSettled && write.isCanceled.Load()
	}
	return s.lostCopyCount > 0 || (s.id == 0 && s.settledCount.Load() < s.canceledCount.Load() && slices.ContainsFunc(s.writes.getItems(), isAbandoned))
}

func (s *Session) recordLostCopyLocked(flushQueue *rpc.FlushQueue) {
	s.lostCopyCount++
	flushQueue.RunAfter(unnumberedWriteLifetime, s.releaseLostCopy)
}

func (s *Session) releaseLostCopy(flushQueue *rpc.FlushQueue) {
	s.mutex.Lock()
	s.lostCopyCount--
	s.finishUpdate(flushQueue, nil, nil)
}

func (s *Session) sendWritesLocked(flushQueue *rpc.FlushQueue) {
	if s.hasAbandonedCopyLocked() {
		return
	}
	writes := s.writes.getItems()
	for ; s.sentCount < len(writes) && !s.isRegistering && !s.isResendScheduled; s.sentCount++ {
		write := writes[s.sentCount]
		if wasSentUnnumbered := write.copyCount > 0 && write.sessionID == 0; write.isSettled || wasSentUnnumbered {
			continue
		}
		if write.sessionID == 0 && s.id == 0 && !s.isUnnumbered {
			if writes[0].sessionID != 0 {
				// That write of the ended session may have to start over too, and must then be the first.
				return
			}
			s.isRegistering = true
			s.environment.Send(flushQueue, &registration{write: s.selectRegistrantLocked(writes[s.sentCount:]), Registration: wire.Registration{
				SocketName: s.environment.SocketName, Secret: s.secret, HasRun: !s.lacksRuns, AddressName: s.environment.AddressName, FirstSessionID: s.firstID,
			}})
			return
		}
		s.sendCopyLocked(flushQueue, write)
	}
}

func (s *Session) sendCopyLocked(flushQueue *rpc.FlushQueue, write *Write) {
	if write.copyCount++; write.copyCount == 1 && s.id != 0 {
		write.sessionID, write.secret, write.sequence = s.id, s.secret, s.nextSequence
		s.nextSequence++
	}
	clusterID := s.upstreamClusterID.Load()
	if write.copyCount == 1 {
		write.refusal = s.checkWriteLocked(write)
	}
	transmission := &write.firstCopy
	if transmission.write != nil {
		transmission = new(writeCopy)
	}
	*transmission = writeCopy{write: write, generation: s.generation, isRefused: write.refusal != nil, clusterID: clusterID}
	if write.sessionID != 0 {
		transmission.number = wire.WriteNumber{SessionID: write.sessionID, Secret: write.secret, Sequence: write.sequence}
		transmission.number.FirstUnanswered = s.findFirstUnansweredLocked(write)
	}
	s.environment.Send(flushQueue, transmission)
}

// checkWriteLocked precedes the first copy of write, and returns its refusal.
func (s *Session) checkWriteLocked(write *Write) error {
	isKnown := s.recordSentLocked(write)
	if write.handler == nil {
		return nil
	}
	if err := write.handler.CheckCluster(s.clusterID); err != nil || isKnown {
		return err
	}
	return write.handler.CheckAfterTakeover()
}

func (c *writeCopy) GetRequest() Request {
	request := c.write.request
	if request.Number = c.number; c.write.isCanceled.Load() || c.isRefused || c.hasLeftCluster() {
		request.Kind, request.Body = KindNoOp, nil
	}
	return request
}

func (c *writeCopy) hasLeftCluster() bool {
	return c.number.SessionID == 0 && c.clusterID != c.write.session.upstreamClusterID.Load()
}

// resendUnnumberedLocked replaces c, which has not been executed. The cluster or the owner of the record may have changed since its check.
func (c *writeCopy) resendUnnumberedLocked(flushQueue *rpc.FlushQueue) {
	s := c.write.session
	clusterID := s.upstreamClusterID.Load()
	c.write.refusal = s.checkWriteLocked(c.write)
	s.environment.Send(flushQueue, &writeCopy{write: c.write, isRefused: c.write.refusal != nil, clusterID: clusterID})
}

var outcomeUnknown = NewErrorResponse(rpctypes.ErrGRPCTimeoutDueToConnectionLost)

func (c *writeCopy) HandleResponse(flushQueue *rpc.FlushQueue, response *Response) {
	write, s := c.write, c.write.session
	handlers := make([]WriteHandler, 0, 1)
	s.mutex.Lock()
	switch {
	case write.isSettled || c.number.SessionID != write.sessionID || c.number.Secret != write.secret:
	case response.Form == FormUnknownSession && write.sessionID == 0,
		response.Form == FormError && c.hasLeftCluster() && errors.Is(response.GetError(), rpctypes.ErrGRPCRequestTooManyRequests):
		c.resendUnnumberedLocked(flushQueue)
	case response.Form == FormRetry && write.sessionID == 0:
		s.recordLostCopyLocked(flushQueue)
		fallthrough
	case response.Form == FormUnknownSession && write.copyCount > 1:
		handlers, response = write.settleLocked(handlers, &outcomeUnknown), &outcomeUnknown
	case response.Form == FormRetry:
		if c.generation == s.generation {
			s.scheduleResendLocked(flushQueue)
		}
	case response.Form == FormUnknownSession:
		s.endRegistrationLocked(write)
	case c.isRefused:
		handlers, response = write.settleLocked(handlers, response), new(NewErrorResponse(write.refusal))
	default:
		if response.Form == FormSeparate && write.sessionID != 0 && write.handler != nil {
			write.retainedOutcome = &RetainedOutcome{Number: c.number}
			write.handler.RetainOutcome(write.retainedOutcome)
		}
		handlers, s.resendDelay = write.settleLocked(handlers, response), 0
	}
	s.finishUpdate(flushQueue, handlers, response)
}

// endRegistrationLocked handles the end of the session, which apply reported for the only copy of refused. Apply then
// never reached its number, so neither it nor any later write was executed, and they start over in the next
// session. Earlier writes wait for their own responses.
func (s *Session) endRegistrationLocked(refused *Write) {
	index := int(refused.ordinal - s.settledCount.Load())
	for _, write := range s.writes.getItems()[index:] {
		if !write.isSettled {
			write.sessionID, write.secret, write.copyCount = 0, 0, 0
		}
	}
	s.id, s.secret, s.sentCount = 0, s.environment.GenerateSecret(), min(s.sentCount, index)
}

func (w *Write) settleLocked(handlers []WriteHandler, response *Response) []WriteHandler {
	w.session.recordRevisionLocked(w, response)
	if w.isSettled = true; w.handler != nil {
		handlers, w.handler = append(handlers, w.handler), nil
	}
	return handlers
}

// finishUpdate removes the settled writes, sends what is due, releases the mutex, and passes response to handlers.
func (s *Session) finishUpdate(flushQueue *rpc.FlushQueue, handlers []WriteHandler, response *Response) {
	removedCount := s.writes.removePrefix(func(write *Write) bool {
		if write.retainedOutcome != nil {
			s.retainedOutcomes.pushItem(write.retainedOutcome)
		}
		return write.isSettled
	})
	if settledCount := s.settledCount.Add(uint64(removedCount)); s.lostCopyCount == 0 {
		s.decidedCount.Store(settledCount)
	}
	s.recordSettledLocked()
	decidedCount := s.decidedCount.Load()
	s.sentCount = max(s.sentCount-removedCount, 0)
	s.deferredReads.removePrefix(func(read deferredRead) bool {
		if read.requiredCount <= decidedCount {
			flushQueue.Defer(read.task)
		}
		return read.requiredCount <= decidedCount
	})
	s.sendWritesLocked(flushQueue)
	s.mutex.Unlock()
	for _, handler := range handlers {
		handler.HandleResponse(flushQueue, response)
	}
}

// scheduleResendLocked sends all unanswered writes again, because apply refuses every write that follows a missing one.
func (s *Session) scheduleResendLocked(flushQueue *rpc.FlushQueue) {
	s.generation++
	s.sentCount, s.isResendScheduled = 0, true
	s.resendDelay = min(max(2*s.resendDelay, minResendDelay), maxResendDelay)
	flushQueue.RunAfter(s.resendDelay, func(flushQueue *rpc.FlushQueue) {
		s.mutex.Lock()
		s.isResendScheduled = false
		s.finishUpdate(flushQueue, nil, nil)
	})
}

// selectRegistrantLocked rotates among the clients of writes, so that one with many
// refused writes delays the others by one round trip. writes[0] must be unsent.
func (s *Session) selectRegistrantLocked(writes []*Write) *Write {
	for _, write := range writes {
		if !write.isSettled && write.copyCount == 0 && !s.refusedClients[write.request.Caller.ClientID] {
			return write
		}
	}
	clear(s.refusedClients)
	return writes[0]
}

// registration borrows the credentials of the write that needs it, because a proxy may have none of its own.
type registration struct {
	wire.Registration
	write *Write
}

func (r *registration) GetRequest() Request {
	return Request{Kind: KindRegister, Caller: r.write.request.Caller, Body: r.Encode()}
}

func (r *registration) HandleResponse(flushQueue *rpc.FlushQueue, response *Response) {
	s := r.write.session
	var handlers []WriteHandler
	s.mutex.Lock()
	s.isRegistering, s.lacksRuns = false, r.HasRun && response.Form == FormError && errors.Is(response.GetError(), wire.ErrMalformed)
	switch {
	case s.lacksRuns:
	case response.Form == FormError:
		handlers, s.refusedClients[r.write.request.Caller.ClientID] = r.write.settleLocked(nil, response), true
	case response.Form == FormMessage:
		clear(s.refusedClients)
		s.id, _ = binary.Uvarint(response.Body)
		if s.clusterID = 0; s.id != 0 {
			s.clusterID = response.Header.ClusterID
		}
		s.record.StoreWrites(PendingWrites{SessionID: s.id, Secret: s.secret})
		if s.nextSequence, s.isUnnumbered = 0, s.id == 0; s.isUnnumbered {
			flushQueue.RunAfter(registrationInterval, func(flushQueue *rpc.FlushQueue) {
				s.mutex.Lock()
				s.isUnnumbered = false
				s.finishUpdate(flushQueue, nil, nil)
			})
		} else if r.HasRun {
			s.firstID = min(cmp.Or(s.firstID, s.id), s.id)
		}
	default:
		s.scheduleResendLocked(flushQueue)
	}
	s.finishUpdate(flushQueue, handlers, response)
}
