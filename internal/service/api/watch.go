package api

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/platform/clock"
	"quorate/internal/service/access"
	"quorate/internal/service/node"
	"quorate/internal/service/watch"
	"quorate/internal/state/auth"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// watchAvailabilityInterval is the period at which an unavailable replica ends its watch streams.
const watchAvailabilityInterval = 200 * time.Millisecond

// RegisterWatch serves the Watch service and the feeds of proxies until ctx ends.
func RegisterWatch(ctx context.Context, router *rpc.Router, b *Backend, options watch.Options) *watch.Hub {
	service := &watchService{backend: b}
	options.Budget = b.Node.Options.OutputBudget
	service.hub = watch.NewHub(service, options)
	service.hub.Register(router)
	b.Node.Replica.SubscribeApplied(service.notifyApplied)
	go service.monitorAvailability(ctx)
	return service.hub
}

// watchService is a replica's watch.Backend.
type watchService struct {
	backend *Backend
	hub     *watch.Hub
	// These fields belong to the apply stage.
	notified              watchedState
	notifiedGrantRevision int64
}

type watchedState struct {
	revision, compactRevision int64
	authVersion               uint64
}

func (s *watchService) notifyApplied() {
	b := s.backend
	if current := (watchedState{b.Node.Store.GetRevision(), b.Node.Store.GetCompactRevision(), b.Access.GetAuthVersion()}); current != s.notified {
		s.notified = current
		if grantRevision := b.Node.Store.GetLastGrantRevision(); grantRevision != s.notifiedGrantRevision {
			s.notifiedGrantRevision = grantRevision
			s.hub.NotifyGrant(nil)
		} else {
			s.hub.NotifyChange(nil)
		}
	}
}

func (s *watchService) monitorAvailability(ctx context.Context) {
	for clock.SleepUntilTick(ctx, watchAvailabilityInterval) {
		if !s.backend.Node.Replica.IsAvailable() {
			s.hub.CheckAvailability()
		}
	}
	s.hub.Stop()
}

// CheckAvailability uses "no leader" only on request, because etcd's Go client does not resume watches after it.
func (s *watchService) CheckAvailability(info rpc.CallInfo) error {
	switch b := s.backend; {
	case b.Node.HasLostLeader() && rpc.RequiresLeader(info):
		return rpctypes.ErrGRPCNoLeader
	case !b.Node.Replica.IsVerified():
		return node.ErrUnverified
	case !b.Node.Replica.IsAvailable():
		return watch.OutageError{Cause: rpctypes.ErrGRPCUnhealthy}
	}
	return nil
}

func (s *watchService) GetHeader() wire.Header       { return s.backend.Node.GetHeader(0) }
func (s *watchService) GetPermissionVersion() uint64 { return s.backend.Access.GetAuthVersion() }
func (s *watchService) OpenReader() watch.Reader     { return s.hub.OpenStoreReader(s.backend.Node.Store) }

func (*watchService) RefreshRevision(flushQueue *rpc.FlushQueue, done func(*rpc.FlushQueue)) {
	done(flushQueue)
}

func (s *watchService) OpenSession(info rpc.CallInfo) watch.Session {
	return &watchSession{backend: s.backend, info: info, origin: info}
}

// OpenTokenSession gives the subscriber no identity from the certificate of feed, because a proxy does not lend it.
func (s *watchService) OpenTokenSession(feed rpc.CallInfo, token string, proof wire.TokenProof) watch.Session {
	caller := &batchrpc.Caller{Token: token, Connection: feed}
	return &watchSession{backend: s.backend, info: caller, origin: caller, presentedProof: proof}
}

// watchSession is a watch.Session, and the watch.Grant of all its watches.
type watchSession struct {
	backend *Backend
	// identity replaces info once it is determined, so an open stream outlives its token's expiry. Revocation still ends it.
	info     rpc.CallInfo
	identity auth.Identity
	// origin is the initial info, whose connection is checked with every grant.
	origin         rpc.CallInfo
	presentedProof wire.TokenProof
}

// RequestGrant takes the barrier unless neither the start revision nor the authorization depends on it.
func (s *watchSession) RequestGrant(flushQueue *rpc.FlushQueue, _ watch.Selector, needsBarrier bool, done func(*rpc.FlushQueue, watch.Approval)) {
	pending := pendingGrant{s, done}
	if needsBarrier || s.info == nil || access.GetToken(s.info) != "" || s.backend.Node.Machine.GetAuthState().IsEnabled {
		s.backend.Executor.DeferRead(flushQueue, pending)
	} else {
		pending.RunAfterBarrier(flushQueue, nil)
	}
}

type pendingGrant struct {
	session *watchSession
	done    func(*rpc.FlushQueue, watch.Approval)
}

// RunAfterBarrier reports every failure as Unavailable, the only code after which clients resume their watches.
func (p pendingGrant) RunAfterBarrier(flushQueue *rpc.FlushQueue, err error) {
	if err != nil && status.Code(err) != codes.Unavailable {
		err = rpctypes.ErrGRPCTimeout
	}
	store := p.session.backend.Node.Store
	p.done(flushQueue, watch.Approval{Err: err, Grant: p.session, CompactRevision: store.GetCompactRevision(), Revision: store.GetRevision()})
}

func (s *watchSession) CheckAccess(selector *watch.Selector) error {
	err := s.authorizeRange(selector)
	if err == nil || errors.Is(err, batchrpc.ErrRevokedProxy) {
		return err
	}
	return watch.RefusalError(err.Error())
}

func (s *watchSession) authorizeRange(selector *watch.Selector) error {
	if err := s.backend.Access.CheckConnection(s.backend.Node.Machine.GetAuthState(), s.origin); err != nil {
		return err
	}
	if s.info != nil {
		identity, err := s.backend.Access.ConfirmWatcher(s.info, s.presentedProof)
		if err != nil {
			return err
		}
		if identity != (auth.Identity{}) {
			s.info, s.identity = nil, identity
		}
	}
	return s.backend.Access.AuthorizeRead(s.identity, []byte(selector.Key), []byte(selector.End))
}

// GetTokenProof returns none for the token of a certificate, whose holder must show that it still has the key.
func (s *watchSession) GetTokenProof() wire.TokenProof {
	if s.info != nil || s.identity.Certificate != nil {
		return wire.TokenProof{}
	}
	return s.backend.Node.Machine.GetAuthState().SignTokenProof(access.GetToken(s.origin))
}

func (*watchSession) ReleaseGrant(*rpc.FlushQueue) {}
