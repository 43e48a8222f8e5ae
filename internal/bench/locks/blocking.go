package locks

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"

	"quorate/client"
	"quorate/internal/bench/driver"
	"quorate/internal/platform/clock"
)

// lockRetryDelay separates the attempts of etcd's clients, which do not repeat a failed Lock themselves.
const lockRetryDelay = 50 * time.Millisecond

// lockFunc waits for a lock, and returns the function that releases it.
type lockFunc func(ctx context.Context) (granted grant, unlock func() error, err error)

// blockingLocker runs each call of a real client library on a goroutine.
type blockingLocker struct {
	contender *contender
	// prepareLock and finishLock run as callbacks of the shard, before and after each use of a lock.
	prepareLock func() lockFunc
	finishLock  func()
	unlock      func() error
}

func (l *blockingLocker) startAcquire() {
	c := l.contender
	w := c.workload
	lock := l.prepareLock()
	w.goroutines.Go(func() {
		granted, unlock, err := lock(w.waitCtx)
		c.shard.RunFunction(func() {
			if err == nil {
				l.unlock = unlock
				c.handleGrant(granted)
				return
			}
			if w.waitCtx.Err() == nil {
				c.shard.CountError(err)
			}
			l.finishLock()
			c.handleExit()
		})
	})
}

func (l *blockingLocker) startRelease() {
	c := l.contender
	c.workload.goroutines.Go(func() {
		err := l.unlock()
		c.shard.RunFunction(func() {
			if err != nil {
				c.shard.CountError(err)
			}
			l.finishLock()
			c.handleExit()
		})
	})
}

// cancelWait has nothing to do, because waitCtx has ended.
func (*blockingLocker) cancelWait() {}

// packageClient is an unmodified client.Client.
type packageClient struct {
	*population
	client *client.Client
}

func newPackageClient(p *population, hostIndex int) (lockClient, error) {
	config := p.run.BuildPackageConfig(hostIndex)
	config.TTL = p.config.TTL
	created, err := client.New(config)
	return packageClient{p, created}, err
}

func (p packageClient) connect(ctx context.Context) error {
	_, err := p.client.Get(ctx, driver.ProbeKey)
	return err
}

func (p packageClient) newLocker(c *contender) locker {
	lock := func(ctx context.Context) (grant, func() error, error) {
		held, err := p.acquireLock(ctx, c.workload, c.lock.name)
		if err != nil {
			return grant{}, nil, err
		}
		// A lock that ended during its hold time counts as an error.
		unlock := func() error { return errors.Join(context.Cause(held.Context()), held.Unlock()) }
		return grant{held.Key, held.Token, func() bool { return held.Context().Err() == nil }}, unlock, nil
	}
	return &blockingLocker{contender: c, prepareLock: func() lockFunc { return lock }, finishLock: func() {}}
}

func (p packageClient) acquireLock(ctx context.Context, w *workload, name string) (*client.Lock, error) {
	switch {
	case w.TakesAny:
		return p.client.LockAny(ctx, w.names...)
	case w.Capacity > 1:
		return p.client.Semaphore(name, int64(w.Capacity)).Acquire(ctx, 1)
	}
	return p.client.Lock(ctx, name)
}

func (p packageClient) close() []int64 {
	// After an error, the leases expire by themselves.
	_ = p.client.Close()
	return nil
}

// stockClient is an unmodified etcd client, for concurrency.Mutex and the Lock service.
type stockClient struct {
	config ClientConfig
	client *clientv3.Client
	pool   leasePool[stockLease]
	// leaseIDs holds every lease that was granted.
	mutex    sync.Mutex
	leaseIDs []int64
}

// stockLease is a session that its first user creates, and that the next one replaces if it has ended.
type stockLease struct {
	mutex   sync.Mutex
	session *concurrency.Session
}

func newStockClient(p *population, hostIndex int) (lockClient, error) {
	created, err := p.run.NewHostClient(hostIndex)
	return &stockClient{config: p.config, client: created}, err
}

func (s *stockClient) connect(ctx context.Context) error {
	_, err := s.client.Get(ctx, driver.ProbeKey)
	return err
}

func (s *stockClient) newLocker(c *contender) locker {
	var lease *stockLease
	lock := func(ctx context.Context) (grant, func() error, error) { return s.acquireLock(ctx, c, lease) }
	return &blockingLocker{
		contender: c,
		prepareLock: func() lockFunc {
			lease = s.pool.takeLease(c.lock.name)
			return lock
		},
		finishLock: func() { s.pool.returnLease(lease, c.lock.name) },
	}
}

func isSessionOpen(session *concurrency.Session) bool {
	select {
	case <-session.Done():
		return false
	default:
		return true
	}
}

func (s *stockClient) openSession(lease *stockLease) (*concurrency.Session, error) {
	lease.mutex.Lock()
	defer lease.mutex.Unlock()
	if lease.session != nil && isSessionOpen(lease.session) {
		return lease.session, nil
	}
	session, err := concurrency.NewSession(s.client, concurrency.WithTTL(int(s.config.TTL.Seconds())))
	if err != nil {
		return nil, err
	}
	lease.session = session
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.leaseIDs = append(s.leaseIDs, int64(session.Lease()))
	return session, nil
}

// acquireLock repeats a failed attempt on the same lease, because that attempt may have left its key in the queue.
func (s *stockClient) acquireLock(ctx context.Context, c *contender, lease *stockLease) (grant, func() error, error) {
	session, err := s.openSession(lease)
	if err != nil {
		return grant{}, nil, err
	}
	attemptLock := s.lockMutex
	if s.config.Client == ServiceClient {
		attemptLock = s.callLockService
	}
	for {
		granted, unlock, err := attemptLock(ctx, session, c.lock.name)
		if err == nil {
			granted.isLeaseValid = func() bool { return isSessionOpen(session) }
			return granted, func() error {
				err := driver.RetryTransientErrors(s.client.Ctx(), unlock)
				if !isSessionOpen(session) {
					return errors.Join(concurrency.ErrSessionExpired, err)
				}
				return err
			}, nil
		}
		if ctx.Err() != nil || !isSessionOpen(session) || errors.Is(err, concurrency.ErrSessionExpired) {
			return grant{}, nil, err
		}
		c.shard.RunFunction(func() { c.shard.CountError(err) })
		clock.SleepUnlessDone(ctx, lockRetryDelay)
	}
}

type unlockFunc = func(context.Context) error

func (s *stockClient) lockMutex(
	ctx context.Context, session *concurrency.Session, name string,
) (grant, unlockFunc, error) {
	mutex := concurrency.NewMutex(session, name)
	if err := mutex.Lock(ctx); err != nil {
		// A canceled Mutex leaves its key if its transaction is unanswered, or if its one deletion is refused.
		if ctx.Err() != nil {
			_ = driver.RetryTransientErrors(s.client.Ctx(), func(ctx context.Context) error {
				_, err := s.client.Delete(ctx, fmt.Sprintf("%s/%x", name, session.Lease()))
				return err
			})
		}
		return grant{}, nil, err
	}
	ownership := mutex.IsOwner()
	return grant{key: mutex.Key(), token: ownership.GetCompare().GetCreateRevision()}, mutex.Unlock, nil
}

func (s *stockClient) callLockService(
	ctx context.Context, session *concurrency.Session, name string,
) (grant, unlockFunc, error) {
	service := v3lockpb.NewLockClient(s.client.ActiveConnection())
	response, err := service.Lock(ctx, &v3lockpb.LockRequest{Name: []byte(name), Lease: int64(session.Lease())})
	if err != nil {
		return grant{}, nil, err
	}
	unlock := func(ctx context.Context) error {
		_, err := service.Unlock(ctx, &v3lockpb.UnlockRequest{Key: response.Key})
		return err
	}
	return grant{key: string(response.Key), token: response.Header.GetRevision()}, unlock, nil
}

func (s *stockClient) close() []int64 {
	_ = s.client.Close()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.leaseIDs
}
