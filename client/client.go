package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/big"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"quorate/api/coordinationpb"
)

// DefaultTTL is the default of Config.TTL.
const DefaultTTL = 10 * time.Second

// Errors are wrapped: match them with errors.Is.
var (
	// ErrLocked means that every requested lock has another holder.
	ErrLocked = errors.New("the lock is held")
	// ErrLockLost means that the lock was broken, or that its key was deleted or has left its lease.
	// A transaction that returns it wrote nothing.
	ErrLockLost = errors.New("the lock key was deleted")
	// ErrLeaseUnconfirmed means that a lease may expire soon, so whatever depends on it must stop.
	ErrLeaseUnconfirmed = errors.New("no lease renewal was acknowledged in time")
	// ErrLeaseEnded means that the cluster no longer has the lease.
	ErrLeaseEnded = errors.New("the lease expired or was revoked")
	// ErrOutcomeUnknown means that a write got no definite answer. It may have been applied, or may still be, at most once.
	ErrOutcomeUnknown = errors.New("the write may or may not have been applied")
	// ErrClusterChanged means that another cluster, such as a restored one, has replaced the one that issued a lease, a token or a revision.
	ErrClusterChanged = errors.New("the endpoints now belong to another cluster")
	// ErrHistoryRolledBack means that the cluster has lost a revision which the client had seen, so tokens may repeat.
	// Every lock, session and watch ends with it, and every call fails with it until a restored cluster takes over.
	ErrHistoryRolledBack = errors.New("the cluster's history was rolled back")
	// ErrUnsupportedServer means that an endpoint is etcd, or a release of Quorate that lacks the requested call.
	ErrUnsupportedServer = errors.New("this client needs Quorate 0.5 or later")
	// ErrDefinitionMismatch means that a name is in use with another capacity or participant count, or as another
	// primitive.
	ErrDefinitionMismatch = errors.New("the name is in use with another definition")
	// ErrNoLeader means that no candidate leads an election.
	ErrNoLeader = errors.New("the election has no leader")
	// ErrClosed is the cause of a context that Close or Unlock ended.
	ErrClosed = errors.New("closed by its owner")
)

// Config configures a Client.
type Config struct {
	// Endpoints are replicas or proxies, as HOST, HOST:PORT, a URL or unix:PATH.
	// An element may list several, separated by commas or spaces.
	Endpoints []string
	// CAFile, CertFile and KeyFile name PEM files, and any of them enables TLS, as does an https:// endpoint.
	// They are read for each new connection, so a rotation needs no restart. The default CAs are the system's.
	CAFile, CertFile, KeyFile string
	// TLS is a fixed configuration to use instead of those files.
	TLS *tls.Config
	// Username and Password are empty if auth is disabled or a certificate names the user.
	Username, Password string
	// TTL is the time until the locks of a dead process are released. It is rounded up to seconds.
	TTL time.Duration
	// SuspensionTimeout ends a lock that has been suspended for so long: see Lock.RunSuspendable. 0 means no limit.
	SuspensionTimeout time.Duration
	// Owner identifies this process in `quorate locks`. The default is the host name and the process ID.
	Owner string
	// ReleasesAtExit binds every lease to this process, as Session.BindToProcesses does, so its locks pass on as soon
	// as it exits or is killed. It is off by default, because child processes may still work then. Turn it on if all
	// work runs in this process (journal/release-at-exit.md).
	ReleasesAtExit bool
	// BindsSharedLeases is ReleasesAtExit for the leases with which locks wait, and which they keep until GetLease or
	// BindToProcesses moves them to another. It is for a caller that calls one of those before it starts any work.
	// Those calls then also move an adopted lock, so the caller may bind the session that waits for one.
	BindsSharedLeases bool
}

// Client is safe for concurrent use.
type Client struct {
	// KV retries a call until its context ends, and never executes a write twice.
	clientv3.KV

	connection     *connection
	rawKV          etcdserverpb.KVClient
	coordination   coordinationpb.CoordinationClient
	renewer        renewer
	ttlSeconds     int64
	owner          string
	releasesAtExit bool
	// bindsSharedLeases is false if releasesAtExit binds all leases.
	bindsSharedLeases bool
	// suspensionTimeout is 0 without a limit.
	suspensionTimeout time.Duration
	// deadlineChecks starts enforceDeadlines with the first session.
	deadlineChecks sync.Once
	// waiterProbes limits the probes of the main connection to those that one lease causes.
	waiterProbes rate.Sometimes
	// proclaimSlots has a unit for each Proclaim in progress. A call that Proclaim keeps delaying takes all of them.
	proclaimSlots *semaphore.Weighted

	// revisionExpiryTime is the readClock time after which a submission reads the current revision.
	revisionExpiryTime atomic.Int64

	// mutex also guards the mutable state of all sessions and locks, so renewals and deadlines wait for it. It is never
	// held during a request, or during a method of a caller's context or error: those can call the client.
	mutex gatedMutex
	// sessions is nil after Close.
	sessions          map[*Session]struct{}
	leases            leasePool
	watcher           contenderWatcher
	generationWatches map[generationID]*generationWatch
}

// New returns a Client, which connects at its first request. The caller must close it.
func New(config Config) (*Client, error) {
	if config.TTL < 0 {
		return nil, fmt.Errorf("TTL is %v, expected a positive duration", config.TTL)
	}
	if config.SuspensionTimeout < 0 {
		return nil, fmt.Errorf("SuspensionTimeout is %v, expected a positive duration or 0", config.SuspensionTimeout)
	}
	connection, err := newConnection(config)
	if err != nil {
		return nil, err
	}
	// The owner is only displayed, so it may lack the host name.
	hostName, _ := os.Hostname()
	rawKV := etcdserverpb.NewKVClient(connection)
	c := &Client{
		KV:           clientv3.NewKVFromKVClient(rawKV, nil),
		connection:   connection,
		rawKV:        rawKV,
		ttlSeconds:   int64((cmp.Or(config.TTL, DefaultTTL)-1)/time.Second) + 1,
		owner:        cmp.Or(config.Owner, fmt.Sprintf("%s pid %d", hostName, os.Getpid())),
		sessions:     map[*Session]struct{}{},
		leases:       leasePool{occupiedSlots: map[string]*big.Int{}},
		coordination: coordinationpb.NewCoordinationClient(connection),
		renewer:      renewer{connection: connection, loginSlot: semaphore.NewWeighted(1)},
	}
	c.releasesAtExit = config.ReleasesAtExit
	c.bindsSharedLeases = config.BindsSharedLeases && !config.ReleasesAtExit
	c.mutex.gate = make(chan struct{}, maxMutexWaiterCount)
	c.proclaimSlots = semaphore.NewWeighted(maxProclaimCount)
	c.watcher = contenderWatcher{
		client: c, watches: map[int64]*contenderWatch{}, idleWatchIDs: map[watchedKey]int64{},
		requestSignal: make(chan struct{}, 1),
	}
	c.generationWatches = map[generationID]*generationWatch{}
	c.suspensionTimeout = config.SuspensionTimeout
	c.waiterProbes.Interval = c.scaleTTL(retryFraction)
	return c, nil
}

// BindToCluster returns a context for requests that refer to revisions of the cluster that the client has used so far.
// They fail with ErrClusterChanged instead of going to another one. A context that is already bound keeps its cluster.
func (c *Client) BindToCluster(ctx context.Context) context.Context {
	if c.connection.getBoundCluster(ctx) != nil {
		return ctx
	}
	return c.connection.selector.current.Load().cluster.bindContext(ctx)
}

// GetConnection returns the client's connection for the stubs of other services. Like KV, it repeats a call
// only if that is a read, a numbered write or a grant of a lease without an ID, or was certainly not executed.
func (c *Client) GetConnection() grpc.ClientConnInterface { return c.connection }

// scaleTTL returns a fraction of the requested TTL. That of a lease can be longer.
func (c *Client) scaleTTL(fraction float64) time.Duration {
	return time.Duration(fraction * float64(c.ttlSeconds) * float64(time.Second))
}

// sleepUnlessDone returns false if ctx ends before duration has passed.
func sleepUnlessDone(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}

// joinContexts returns a child of parent that also ends with other, and has its cause then.
func joinContexts(parent, other context.Context) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	stop := context.AfterFunc(other, func() { cancel(context.Cause(other)) })
	return ctx, func(cause error) {
		stop()
		cancel(cause)
	}
}

// sendSignal wakes the receiver of signal, whose capacity is 1, without blocking.
func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
