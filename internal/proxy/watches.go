package proxy

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/service/watch"
	"quorate/internal/transport/rpc"
	"quorate/internal/transport/wire"
)

// errWatchRefused makes clients create their watches again, with a new token, and see which of them is refused.
var errWatchRefused = status.Error(codes.Unavailable, "quorate proxy: the replica refused to resume a watch; create the watches again")

// watchService is the proxy's watch.Backend. Its state, and all state reachable from it, belongs to the Hub's goroutine.
type watchService struct {
	proxy         *Proxy
	subscriptions map[identity]*subscription
	history       historyBudget
	backfills     backfillPool
	// reader is reused by every read of a segment.
	reader wire.EventReader
}

func (s *watchService) OpenSession(info rpc.CallInfo) (watch.Session, error) {
	session := &watchSession{service: s, identity: s.proxy.upstream.getIdentity(info), requiresLeader: requiresLeader(info)}
	return session, session.CheckAvailability()
}

func (s *watchService) GetHeader() wire.Header { return s.proxy.status.Load().Header }
func (s *watchService) IsAvailable() bool      { return s.proxy.isAvailable() }

// GetPermissionVersion is constant: on a revocation, the replica ends the upstream stream.
func (*watchService) GetPermissionVersion() uint64 { return 0 }

// moveSubscriptions resumes all upstream watches on the current link.
func (s *watchService) moveSubscriptions() {
	for _, sub := range s.subscriptions {
		sub.openStream()
	}
	s.backfills.dropPages(func(p *page) bool { return p.stream != nil })
}

// runPeriodicTasks reopens failed streams and refreshes the resume revisions.
func (s *watchService) runPeriodicTasks() {
	for _, sub := range s.subscriptions {
		if sub.stream == nil {
			sub.openStream()
		} else {
			sub.sendProgressRequest()
		}
	}
	s.backfills.dropUnusedPages()
}

// watchSession is one client's Watch call.
type watchSession struct {
	service        *watchService
	identity       identity
	requiresLeader bool
	// subscription is nil before the first request.
	subscription *subscription
}

func (w *watchSession) Prepare(request *watch.Request, done func(error)) {
	if w.subscription == nil {
		if w.subscription = w.service.subscriptions[w.identity]; w.subscription == nil {
			w.subscription = newSubscription(w.service, w.identity)
			w.service.subscriptions[w.identity] = w.subscription
		}
		w.subscription.sessionCount++
	}
	w.subscription.checkRange(request, done)
}

// Authorize accepts everything, because the replica has authorized the range in Prepare.
func (*watchSession) Authorize(_, _ []byte) error { return nil }

func (w *watchSession) OpenSource(request *watch.Request) (watch.Source, int64) {
	return w.subscription.openSource(request)
}

func (w *watchSession) RefreshSources(done func()) {
	if w.subscription != nil {
		w.subscription.refreshSources(w, done)
	}
}

func (w *watchSession) CheckAvailability() error {
	return w.service.proxy.checkAvailability(w.requiresLeader)
}

func (w *watchSession) Close() {
	sub := w.subscription
	if sub == nil {
		return
	}
	if sub.sessionCount--; sub.sessionCount == 0 {
		sub.closeStream()
		delete(w.service.subscriptions, w.identity)
	}
}
