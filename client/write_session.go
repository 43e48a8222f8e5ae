package client

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quorate/api/coordinationpb"
	"quorate/internal/kv/outcome"
	"quorate/internal/wire"
	"quorate/internal/wire/writesessionpb"
)

const (
	// maxWriteSessionCount limits the concurrent writes of one client that have a number.
	maxWriteSessionCount = 1024
	// maxWriteSessionIdleTime is below the cluster's idle timeout. A write in doubt cannot be resolved in an ended session.
	maxWriteSessionIdleTime = 9 * time.Minute
	// openRetryDelay follows the refusal of a session. Until then, writes that find no idle session have no number.
	openRetryDelay = time.Minute
)

var errLinkLeft = status.Error(codes.Unavailable, "the endpoint stopped answering")

// writeSession numbers one write at a time. Package writesessionpb describes the protocol.
type writeSession struct {
	cluster *cluster
	// number is that of the latest write.
	number      wire.WriteNumber
	lastUseTime time.Duration
}

// writeSessionPool holds a client's sessions in one cluster.
type writeSessionPool struct {
	mutex sync.Mutex
	// idle is ordered by lastUseTime.
	idle []*writeSession
	// usedCount includes the sessions that are being opened.
	usedCount    int
	nextOpenTime time.Duration
}

// takeSession returns nil, or a session that the caller must return. Its SessionID is 0 if the caller must open it.
func (p *writeSessionPool) takeSession(c *cluster) *writeSession {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if lastIndex := len(p.idle) - 1; lastIndex >= 0 && readClock()-p.idle[lastIndex].lastUseTime < maxWriteSessionIdleTime {
		session := p.idle[lastIndex]
		p.idle = p.idle[:lastIndex]
		p.usedCount++
		return session
	}
	p.idle = nil
	if p.usedCount == maxWriteSessionCount || readClock() < p.nextOpenTime {
		return nil
	}
	p.usedCount++
	return &writeSession{cluster: c}
}

func (p *writeSessionPool) returnSession(session *writeSession) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.usedCount--
	if session.number.SessionID != 0 {
		session.lastUseTime = readClock()
		p.idle = append(p.idle, session)
	}
}

// discardIdleSessions follows the end of a session. The idle ones have probably ended too, and each would cost a retry.
func (p *writeSessionPool) discardIdleSessions() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle = nil
}

func (p *writeSessionPool) deferOpening() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.nextOpenTime = readClock() + openRetryDelay
}

// open leaves the SessionID at 0 if the cluster grants no session. An error means that the write may be tried again.
func (s *writeSession) open(ctx context.Context, l *link) error {
	var secret [8]byte
	_, _ = rand.Read(secret[:]) // It never fails.
	request := &writesessionpb.OpenWriteSessionRequest{Secret: binary.LittleEndian.Uint64(secret[:])}
	ctx, cancel := joinContexts(ctx, l.ctx)
	defer cancel(nil)
	response, err := writesessionpb.NewWriteSessionsClient(l).Open(ctx, request)
	switch {
	case outcome.Classify(err) == outcome.Unknown:
		return newRefusalError(status.Convert(err).Message())
	case isTransient(err) || hasStatus(err, outcome.TokenErrors...):
		return err
	case response.GetSessionId() == 0:
		s.cluster.writeSessions.deferOpening()
	}
	s.number = wire.WriteNumber{SessionID: response.GetSessionId(), Secret: request.Secret}
	return nil
}

// isNumberable reports whether request, which is not repeatable, is sent with a number where a server accepts one.
func isNumberable(request any) bool {
	switch request.(type) {
	case *etcdserverpb.PutRequest, *etcdserverpb.DeleteRangeRequest, *etcdserverpb.TxnRequest, *coordinationpb.AddRequest:
		return true
	default:
		return false
	}
}

// numberedWrite is the state of one write across its attempts.
type numberedWrite struct {
	selector          *selector
	method            string
	request, response any
	// session is nil between attempts, unless doubt is set.
	session *writeSession
	// doubt is the error of a copy that may have been executed, or may still be.
	doubt error
	// isRestarted is set if the client has canceled the previous copy by leaving its link.
	isRestarted bool
}

// sendNumberedWrite sends copies of a write until one has the outcome of all.
func (c *connection) sendNumberedWrite(ctx context.Context, method string, request, response any) error {
	w := &numberedWrite{selector: c.selector, method: method, request: request, response: response}
	err := c.sendRequest(ctx, false, w.sendAttempt)
	w.returnSession()
	switch {
	case w.doubt == nil || errors.Is(err, ErrOutcomeUnknown):
		return err
	case ctx.Err() != nil:
		return newOutcomeError(ctx.Err(), err)
	default:
		return newOutcomeError(w.doubt, err)
	}
}

func (w *numberedWrite) returnSession() {
	if w.session != nil {
		w.session.cluster.writeSessions.returnSession(w.session)
		w.session = nil
	}
}

// sendAttempt returns a refusal if a further attempt is safe, even if this one may have been executed.
func (w *numberedWrite) sendAttempt(ctx context.Context, l *link) error {
	if w.doubt == nil {
		if err := w.assignNumber(ctx, l); err != nil {
			return err
		}
		if w.session == nil {
			return l.Invoke(ctx, w.method, w.request, w.response)
		}
	} else if !l.acceptsCopies(w.session.cluster) {
		return w.doubt
	}
	isFinal, err := writesessionpb.RemoveFinalMark(w.sendCopy(ctx, l))
	switch {
	case err == nil || isFinal:
		w.doubt = nil
	case hasStatus(err, outcome.ErrSessionEnded):
		w.session.number.SessionID = 0
		w.session.cluster.writeSessions.discardIdleSessions()
		if w.doubt == nil {
			return newRefusalError(status.Convert(err).Message())
		}
	case outcome.Classify(err) == outcome.Unknown && isTransient(err) && ctx.Err() == nil:
		w.doubt = err
		return newRefusalError(status.Convert(err).Message())
	}
	return err
}

// assignNumber sets w.session to nil if the write has to be sent without a number.
func (w *numberedWrite) assignNumber(ctx context.Context, l *link) (err error) {
	w.returnSession()
	if !l.acceptsCopies(l.cluster) {
		return nil
	}
	w.session = l.cluster.writeSessions.takeSession(l.cluster)
	if w.session == nil {
		return nil
	}
	if w.session.number.SessionID == 0 {
		err = w.session.open(ctx, l)
	}
	w.session.number.Sequence++
	if w.session.number.SessionID == 0 {
		w.returnSession()
	}
	return err
}

// acceptsCopies reports whether l can resolve a write that has a number in c.
func (l *link) acceptsCopies(c *cluster) bool {
	server := l.identity.Load()
	return l.cluster == c && server != nil && server.AcceptsWriteNumbers
}

// sendCopy gives up when the client moves to a link that can take the next copy. Like a read, it does so only once.
func (w *numberedWrite) sendCopy(ctx context.Context, l *link) error {
	ctx, cancel := context.WithCancelCause(metadata.AppendToOutgoingContext(ctx, wire.WriteNumberMetadataKey, w.session.number.FormatMetadata()))
	defer cancel(nil)
	if w.isRestarted {
		l.restartedCallCount.Add(1)
		defer l.restartedCallCount.Add(-1)
	} else {
		sessionCluster := w.session.cluster
		defer context.AfterFunc(l.ctx, func() {
			if w.selector.current.Load().acceptsCopies(sessionCluster) {
				cancel(errLinkLeft)
			}
		})()
	}
	err := l.Invoke(ctx, w.method, w.request, w.response)
	w.isRestarted = status.Code(err) == codes.Canceled && l.ctx.Err() != nil
	if w.isRestarted {
		return errLinkLeft
	}
	return err
}
