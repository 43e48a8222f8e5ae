package api

import (
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/replica"
	"quorate/internal/service/watch"
	"quorate/internal/state/auth"
	"quorate/internal/transport/rpc"
	"quorate/internal/transport/wire"
)

// A replica's pacing; journal/watch-dispatch.md has the measurements.
const (
	// watchIntervalPerWatcher limits one group to 25,000 sends a second.
	watchIntervalPerWatcher  = 40 * time.Microsecond
	watchMaxInterval         = 25 * time.Millisecond
	watchSweepTimePerWatcher = 2200 * time.Nanosecond
	watchFlushDelay          = 18 * time.Millisecond
)

// RegisterWatch serves the Watch service. It sets the pacing
// fields of options. The caller runs the returned Hub.
func RegisterWatch(router *rpc.Router, b *Backend, options watch.Options) *watch.Hub {
	options.IntervalPerWatcher, options.MaxInterval, options.FlushDelay = watchIntervalPerWatcher, watchMaxInterval, watchFlushDelay
	options.SweepTimePerWatcher = watchSweepTimePerWatcher
	service := &watchService{backend: b}
	hub := watch.NewHub(service, options)
	service.source = watch.NewStoreSource(hub, b.store)
	b.replica.SubscribeApplied(service.source.NotifyApplied)
	router.HandleStream(pb.Watch_Watch_FullMethodName, hub.AcceptStream)
	return hub
}

// watchService is a replica's watch.Backend.
type watchService struct {
	backend *Backend
	source  *watch.StoreSource
}

func (s *watchService) OpenSession(info rpc.CallInfo) (watch.Session, error) {
	if err := s.backend.admitCall(info); err != nil {
		return nil, err
	}
	session := &watchSession{watchService: s, info: info}
	return session, session.CheckAvailability()
}

func (s *watchService) GetHeader() wire.Header       { return s.backend.getHeader(0) }
func (s *watchService) IsAvailable() bool            { return s.backend.replica.IsAvailable() }
func (s *watchService) GetPermissionVersion() uint64 { return s.backend.getAuthVersion() }

type watchSession struct {
	*watchService
	info rpc.CallInfo
	// identity is determined once, so an open stream outlives its token's expiry. Revocation still ends it.
	identity auth.Identity
}

// Prepare takes the barrier unless neither the start revision nor the authorization depends on it.
func (s *watchSession) Prepare(request *watch.Request, done func(error)) {
	b := s.backend
	if request.StartRevision != 0 && !b.machine.GetAuthState().IsEnabled && getToken(s.info) == "" {
		done(nil)
	} else if err := b.replica.RequestRead(watchBarrier(done)); err != nil {
		watchBarrier(done).CompleteRead(err)
	}
}

type watchBarrier func(error)

// CompleteRead reports every failure as Unavailable, the only code after which clients resume their watches.
func (done watchBarrier) CompleteRead(err error) {
	if errors.Is(err, replica.ErrOverloaded) {
		err = replica.ErrTimeout
	}
	done(convertError(err))
}

func (s *watchSession) Authorize(key, end []byte) error {
	if s.identity == (auth.Identity{}) {
		identity, err := s.backend.confirmCaller(s.info)
		if err != nil {
			return err
		}
		s.identity = identity
	}
	return s.backend.authorizeRead(s.identity, key, end)
}

func (s *watchSession) OpenSource(*watch.Request) (watch.Source, int64) { return s.source.Open() }
func (*watchSession) RefreshSources(done func())                        { done() }
func (*watchSession) Close()                                            {}

// CheckAvailability uses "no leader" only on request, because etcd's Go client does not resume watches after it.
func (s *watchSession) CheckAvailability() error {
	switch r := s.backend.replica; {
	case r.IsAvailable():
		return nil
	case !r.HasLeader() && requiresLeader(s.info):
		return rpctypes.ErrGRPCNoLeader
	default:
		return rpctypes.ErrGRPCUnhealthy
	}
}
