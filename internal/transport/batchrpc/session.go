package batchrpc

import (
	"cmp"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

const (
	// The delay before unanswered writes are sent again doubles from minResendDelay to maxResendDelay.
	minResendDelay = time.Millisecond
	maxResendDelay = 64 * time.Millisecond
	// maxIdleTime is session.IdleTimeout minus a margin for the delay of a write and for clock drift.
	maxIdleTime = 10*time.Minute - 15*time.Second
)

// ErrSessionTableFull refuses a write of a proxy to which the cluster grants no session.
var ErrSessionTableFull = status.Error(codes.ResourceExhausted,
	"quorate: the proxy has no write session, because the cluster has 65536 of them or its user 32768; "+
		"a session ends after 10 minutes without a write")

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
	// element of writes. No write below decidedCount can take effect any more. It lags behind settledCount until InheritWrites has finished.
	startedCount, settledCount, decidedCount atomic.Uint64
	writeRevision
	conflicts conflictIndex

	mutex sync.Mutex
	// record is private memory until InheritWrites.
	record *WriteRecord
	// id is 0 without a registration.
	id, secret, nextSequence uint64
	// lastWriteTime is that of the latest StartWrite.
	lastWriteTime time.Duration
	// clusterID is that of the latest registration. Only that cluster executes a numbered write.
	clusterID uint64
	// firstID is the FirstSessionID of further registrations.
	firstID uint64
	// writes starts with the oldest unsettled write. The first sentCount need no further copy.
	writes    queue[*Write]
	sentCount int
	// generation counts the times that sentCount was reset. A FormRetry of an earlier generation is obsolete.
	generation  uint64
	resendDelay time.Duration
	// inheritedReads wait for the writes of the former process.
	inheritedReads []DeferredRead
	// retainedOutcomes belong to writes that have left writes, in their order.
	retainedOutcomes queue[*RetainedOutcome]
	// refusedClients holds each ClientID whose credentials failed the current attempts to register.
	refusedClients map[uint64]bool
	// inheritedHoldCount counts the reasons for which a write of the former process can still take effect.
	inheritedHoldCount               int
	isRegistering, isResendScheduled bool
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

// Write is a write of a Session. It is settled once no copy of it can take effect.
type Write struct {
	session    *Session
	request    Request
	caller     Caller
	ordinal    uint64
	startTime  time.Duration
	footprint  writeFootprint
	isCanceled atomic.Bool

	// The session's mutex guards the remaining fields. handler is nil once it has been called.
	handler WriteHandler
	// The secret tells sessions apart, because a restored cluster assigns the same IDs again.
	sessionID, secret, sequence uint64
	copyCount                   int
	isSettled                   bool
	retainedOutcome             *RetainedOutcome
	firstCopy                   writeCopy
	// deferredReads wait until this write and all earlier ones are settled.
	deferredReads []DeferredRead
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
}

// NewSession returns a Session that registers with its first write.
func NewSession(environment SessionEnvironment) *Session {
	return &Session{environment: environment, record: new(WriteRecord), secret: environment.GenerateSecret(), refusedClients: map[uint64]bool{}}
}

// StartWrite sends request, whose body must not change afterwards. It never calls HandleResponse itself.
// A write that is abandoned before it gets its position among the others is sent only as a no-op.
func (s *Session) StartWrite(flushQueue *rpc.FlushQueue, request Request, handler WriteHandler) {
	write := &Write{session: s, request: request, caller: *request.Caller, handler: handler}
	write.request.Caller = &write.caller
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.endIdleRegistrationLocked(flushQueue.GetPollTime())
	write.startTime = s.lastWriteTime
	write.ordinal = s.startedCount.Add(1) - 1
	write.footprint = s.conflicts.recordWrite(&write.request, write.ordinal+1)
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
func (w *Write) Cancel() { w.isCanceled.Store(true) }

// HasUnsettledWrite reports whether any write can still take effect.
func (s *Session) HasUnsettledWrite() bool {
	startedCount := s.startedCount.Load()
	return s.decidedCount.Load() < startedCount
}

// FailCalls cancels all writes, answers them with err, and fails the deferred reads.
func (s *Session) FailCalls(flushQueue *rpc.FlushQueue, err error) {
	var handlers []WriteHandler
	s.mutex.Lock()
	reads := s.inheritedReads
	s.inheritedReads = nil
	for _, write := range s.writes.getItems() {
		reads = append(reads, write.deferredReads...)
		write.deferredReads = nil
		if write.handler != nil && !write.handler.AwaitsOutcome() {
			write.Cancel()
			handlers, write.handler = append(handlers, write.handler), nil
		}
	}
	s.mutex.Unlock()
	response := NewErrorResponse(err)
	for _, handler := range handlers {
		handler.HandleResponse(flushQueue, &response)
	}
	for _, read := range reads {
		read.HandleResponse(flushQueue, &Response{Form: FormRetry})
	}
}

func (s *Session) sendWritesLocked(flushQueue *rpc.FlushQueue) {
	if s.inheritedHoldCount > 0 {
		return
	}
	writes := s.writes.getItems()
	for ; s.sentCount < len(writes) && !s.isRegistering && !s.isResendScheduled; s.sentCount++ {
		write := writes[s.sentCount]
		if write.isSettled {
			continue
		}
		if write.sessionID == 0 && s.id == 0 {
			if writes[0].sessionID != 0 {
				// That write of the ended session may have to start over too, and must then be the first.
				return
			}
			s.isRegistering = true
			s.environment.Send(flushQueue, &registration{write: s.selectRegistrantLocked(writes[s.sentCount:]), Registration: wire.Registration{
				SocketName: s.environment.SocketName, Secret: s.secret, HasRun: true, AddressName: s.environment.AddressName, FirstSessionID: s.firstID,
			}})
			return
		}
		s.sendCopyLocked(flushQueue, write)
	}
}

func (s *Session) sendCopyLocked(flushQueue *rpc.FlushQueue, write *Write) {
	write.copyCount++
	if write.copyCount == 1 {
		write.sessionID = s.id
		write.secret = s.secret
		write.sequence = s.nextSequence
		s.nextSequence++
		write.refusal = s.checkWriteLocked(write)
	}
	transmission := &write.firstCopy
	if transmission.write != nil {
		transmission = new(writeCopy)
	}
	*transmission = writeCopy{write: write, generation: s.generation, isRefused: write.refusal != nil}
	transmission.number = wire.WriteNumber{SessionID: write.sessionID, Secret: write.secret, Sequence: write.sequence}
	transmission.number.FirstUnanswered = s.findFirstUnansweredLocked(write)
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
	if request.Number = c.number; c.write.isCanceled.Load() || c.isRefused {
		request.Kind, request.Body = KindNoOp, nil
	}
	return request
}

var outcomeUnknown = NewErrorResponse(rpctypes.ErrGRPCTimeoutDueToConnectionLost)

func (c *writeCopy) HandleResponse(flushQueue *rpc.FlushQueue, response *Response) {
	write, s := c.write, c.write.session
	handlers := make([]WriteHandler, 0, 1)
	s.mutex.Lock()
	switch {
	case write.isSettled || c.number.SessionID != write.sessionID || c.number.Secret != write.secret:
	case response.Form == FormUnknownSession && write.copyCount > 1 && len(response.Body) == 0:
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
		if response.Form == FormSeparate && write.handler != nil {
			write.retainedOutcome = &RetainedOutcome{Number: c.number}
			write.handler.RetainOutcome(write.retainedOutcome)
		}
		handlers, s.resendDelay = write.settleLocked(handlers, response), 0
	}
	s.finishUpdate(flushQueue, handlers, response)
}

// endRegistrationLocked handles the end of the session, which apply reported for every copy of refused. Apply then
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
		if write.isSettled {
			resumeReads(flushQueue, &write.deferredReads)
		}
		return write.isSettled
	})
	settledCount := s.settledCount.Add(uint64(removedCount))
	if s.inheritedHoldCount == 0 {
		s.decidedCount.Store(settledCount)
		resumeReads(flushQueue, &s.inheritedReads)
	}
	s.recordSettledLocked()
	s.sentCount = max(s.sentCount-removedCount, 0)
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
	s.isRegistering = false
	sessionID, _ := binary.Uvarint(response.Body)
	if response.Form == FormMessage && sessionID == 0 {
		response = new(NewErrorResponse(ErrSessionTableFull))
	}
	switch response.Form {
	case FormError:
		handlers = r.write.settleLocked(nil, response)
		s.refusedClients[r.write.request.Caller.ClientID] = true
	case FormMessage:
		clear(s.refusedClients)
		s.id = sessionID
		s.clusterID = response.Header.ClusterID
		s.nextSequence = 0
		s.firstID = min(cmp.Or(s.firstID, s.id), s.id)
		s.record.StoreWrites(PendingWrites{SessionID: s.id, Secret: s.secret})
	default:
		s.scheduleResendLocked(flushQueue)
	}
	s.finishUpdate(flushQueue, handlers, response)
}
