// Package api implements etcd's v3 services on a replica: validation, authorization and error mapping.
package api

import (
	"cmp"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/kv/outcome"
	"quorate/internal/platform/budget"
	"quorate/internal/platform/cacheline"
	"quorate/internal/replica"
	"quorate/internal/service/usage"
	"quorate/internal/state/auth"
	"quorate/internal/state/fsm"
	"quorate/internal/state/mvcc"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// Defaults of Options.
const (
	DefaultQuotaBytes = 8 << 30
	DefaultTokenTTL   = 24 * time.Hour
)

// MaxRequestBytes is etcd's limit on a request that goes through the log.
const MaxRequestBytes = wire.MaxRequestBytes

// Up to 128 small auth changes may be pending, which take 3 ms to apply, or four of any size.
const (
	maxPendingAuthBytes                    = 256 << 10
	minAuthChangeBytes, maxAuthChangeBytes = maxPendingAuthBytes / 128, maxPendingAuthBytes / 4
)

// Options configures a Backend. A zero field selects its default.
type Options struct {
	// QuotaBytes is the size of the current keys, values and leases above which puts and lease grants are refused.
	QuotaBytes int64
	// ElectionTimeout determines the minimum lease TTL. The default is one second.
	ElectionTimeout time.Duration
	// TokenTTL is the log time for which an auth token is valid.
	TokenTTL time.Duration
	// CoreCount bounds the concurrency of large reads.
	CoreCount int
	// RequiresAuth refuses AuthDisable, because only passwords protect the client port.
	RequiresAuth bool
	// OutputBudget is the process's memory budget for responses and read views.
	OutputBudget *budget.Budget
	// Logger receives the audit lines.
	Logger *slog.Logger
}

// Backend is the state that all services share.
type Backend struct {
	replica *replica.Replica
	machine *fsm.Machine
	store   *mvcc.Store
	options Options

	clusterID, memberID uint64
	tokens              auth.TokenVerifier
	rollback            rollbackAlarm

	queries sync.Pool
	// observeBatched is the argument of ObserveBatchedRequests.
	observeBatched BatchObserver
	sampler        *usage.Sampler

	_            cacheline.Padding
	pendingReads readLimit
	// authChanges bounds the pending auth changes by auth.State.EstimateChangedBytes.
	authChanges    *semaphore.Weighted
	readCores      coreQueue
	timeSliceCount atomic.Uint64
	renewalCount   atomic.Uint64
	// hasDroppedLockCalls is set once DropFormerLockCalls has succeeded.
	hasDroppedLockCalls atomic.Bool
	refusalLimiters     [refusalClassCount]logLimiter
}

// NewBackend returns a Backend on r.
func NewBackend(r *replica.Replica, options Options) *Backend {
	options.QuotaBytes = cmp.Or(options.QuotaBytes, DefaultQuotaBytes)
	options.ElectionTimeout = cmp.Or(options.ElectionTimeout, time.Second)
	options.TokenTTL = cmp.Or(options.TokenTTL, DefaultTokenTTL)
	options.OutputBudget = cmp.Or(options.OutputBudget, budget.New(budget.DefaultLimitBytes))
	options.Logger = cmp.Or(options.Logger, slog.Default())
	r.GetMachine().GetStore().SetViewBudget(options.OutputBudget)
	replicaStatus := r.GetStatus()
	backend := &Backend{
		replica:     r,
		machine:     r.GetMachine(),
		store:       r.GetMachine().GetStore(),
		options:     options,
		clusterID:   replicaStatus.ClusterID,
		memberID:    uint64(replicaStatus.MemberID),
		authChanges: semaphore.NewWeighted(maxPendingAuthBytes),
		readCores:   newCoreQueue(options.CoreCount),
	}
	backend.sampler = &usage.Sampler{IdentifyCaller: backend.describeCaller}
	backend.machine.ObserveLargeDeletes(backend.logAppliedDelete)
	backend.machine.ObserveBreaks(backend.logAppliedBreak)
	backend.queries.New = func() any { return backend.machine.NewQuery() }
	return backend
}

// getHeader returns a response header. Revision 0 selects the store's current revision.
func (b *Backend) getHeader(revision int64) wire.Header {
	if revision == 0 {
		revision = b.store.GetRevision()
	}
	return wire.Header{ClusterID: b.clusterID, MemberID: b.memberID, Revision: revision, Term: b.replica.GetTerm()}
}

// newHeader is getHeader for generated handlers.
func (b *Backend) newHeader(revision int64) *pb.ResponseHeader {
	header := b.getHeader(revision)
	return &pb.ResponseHeader{ClusterId: header.ClusterID, MemberId: header.MemberID, Revision: header.Revision, RaftTerm: header.Term}
}

// ErrUnverified makes etcd's Go client repeat the request, which was not proposed, on another endpoint.
var ErrUnverified = status.Error(codes.Unavailable, outcome.NotProposedText)

// admitCall refuses every call on an unverified replica, and a require-leader call on one that is cut off. During an election such a call waits.
func (b *Backend) admitCall(info rpc.CallInfo) error {
	if b.isCutOff() && rpc.RequiresLeader(info) {
		return rpctypes.ErrGRPCNoLeader
	}
	if !b.replica.IsVerified() {
		return ErrUnverified
	}
	return nil
}

// IsOverQuota reports whether puts and lease grants are being refused. Any goroutine may call it.
func (b *Backend) IsOverQuota() bool {
	return b.machine.GetDataBytes() > b.options.QuotaBytes
}

// convertError returns the error that etcd's clients recognize. Status and context errors pass unchanged.
func convertError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, replica.ErrOverloaded):
		return rpctypes.ErrGRPCRequestTooManyRequests
	case errors.Is(err, replica.ErrCanceled):
		return rpctypes.ErrGRPCCanceled
	case errors.Is(err, replica.ErrTimeout):
		return rpctypes.ErrGRPCTimeout
	case errors.Is(err, replica.ErrOutcomeUnknown):
		return rpctypes.ErrGRPCTimeoutDueToLeaderFail
	case errors.Is(err, replica.ErrStopped):
		return rpctypes.ErrGRPCStopped
	case errors.Is(err, mvcc.ErrCompacted):
		return rpctypes.ErrGRPCCompacted
	case errors.Is(err, mvcc.ErrFutureRevision):
		return rpctypes.ErrGRPCFutureRev
	}
	return err
}
