// Package node gives the services their view of the local replica: its settings, response headers and availability.
package node

import (
	"cmp"
	"errors"
	"log/slog"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/platform/budget"
	"quorate/internal/replica"
	"quorate/internal/state/fsm"
	"quorate/internal/state/mvcc"
	"quorate/internal/wire"
)

// Defaults of Options.
const (
	DefaultQuotaBytes = 8 << 30
	DefaultTokenTTL   = 24 * time.Hour
)

// Options configures a Node. A zero field selects its default.
type Options struct {
	// QuotaBytes is the size of the current keys, values and leases above which puts and lease grants are refused.
	QuotaBytes int64
	// RequestLimits bound the transactions and writes of clients.
	RequestLimits wire.RequestLimits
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

// Node is the replica on which the services run. Its fields do not change.
type Node struct {
	Replica *replica.Replica
	Machine *fsm.Machine
	Store   *mvcc.Store
	Options Options

	ClusterID, MemberID uint64
}

// New returns the Node of r.
func New(r *replica.Replica, options Options) *Node {
	options.QuotaBytes = cmp.Or(options.QuotaBytes, DefaultQuotaBytes)
	options.ElectionTimeout = cmp.Or(options.ElectionTimeout, time.Second)
	options.TokenTTL = cmp.Or(options.TokenTTL, DefaultTokenTTL)
	options.OutputBudget = cmp.Or(options.OutputBudget, budget.New(budget.DefaultLimitBytes))
	options.Logger = cmp.Or(options.Logger, slog.Default())
	r.GetMachine().GetStore().SetViewBudget(options.OutputBudget)
	replicaStatus := r.GetStatus()
	return &Node{
		Replica:   r,
		Machine:   r.GetMachine(),
		Store:     r.GetMachine().GetStore(),
		Options:   options,
		ClusterID: replicaStatus.ClusterID,
		MemberID:  uint64(replicaStatus.MemberID),
	}
}

// GetHeader returns a response header. Revision 0 selects the store's current revision.
func (n *Node) GetHeader(revision int64) wire.Header {
	if revision == 0 {
		revision = n.Store.GetRevision()
	}
	return wire.Header{ClusterID: n.ClusterID, MemberID: n.MemberID, Revision: revision, Term: n.Replica.GetTerm()}
}

// NewHeader is GetHeader for generated handlers.
func (n *Node) NewHeader(revision int64) *pb.ResponseHeader {
	header := n.GetHeader(revision)
	return &pb.ResponseHeader{ClusterId: header.ClusterID, MemberId: header.MemberID, Revision: header.Revision, RaftTerm: header.Term}
}

// IsOverQuota reports whether puts and lease grants are being refused. Any goroutine may call it.
func (n *Node) IsOverQuota() bool {
	return n.Machine.GetDataBytes() > n.Options.QuotaBytes
}

// ConvertError returns the error that etcd's clients recognize. Status and context errors pass unchanged.
func ConvertError(err error) error {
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

// GetQueryHeader returns a header whose revision the query fills in.
func (n *Node) GetQueryHeader() wire.Header {
	return wire.Header{ClusterID: n.ClusterID, MemberID: n.MemberID, Term: n.Replica.GetTerm()}
}
