// Package lock implements etcd's Lock and Election services.
//
// A contender for NAME is the key NAME/<lease ID in hexadecimal>, bound to that lease.
// The key with the lowest create revision holds the lock, and that revision is its
// fencing token. etcd's client library uses the same layout, so the two exclude each other.
//
// The services have no state of their own. They call the KV and Watch services
// with the caller's identity, so the caller's permissions apply.
package lock

import (
	"context"
	"sync"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

var (
	errMissingName  = status.Error(codes.InvalidArgument, `"name" field must be provided`)
	errMissingLease = status.Error(codes.InvalidArgument, `"lease" field must be provided: grant a lease and keep it alive`)

	// Client libraries match these errors by etcd's code and text.
	errKeyDeleted       = status.Error(codes.Unknown, "mutex: session is expired")
	errMissingLeaderKey = status.Error(codes.Unknown, `"leader" field must be provided`)
	errNotLeader        = status.Error(codes.Unknown, "election: not leader")
	errNoLeader         = status.Error(codes.Unknown, "election: no leader")
)

// Service implements v3lockpb.LockServer and v3electionpb.ElectionServer.
type Service struct {
	v3lockpb.UnsafeLockServer
	v3electionpb.UnsafeElectionServer

	kv    etcdserverpb.KVClient
	watch etcdserverpb.WatchClient

	mutex sync.Mutex
	// trackers has an entry for each prefix with a waiter on this replica.
	trackers map[string]*tracker
}

// Register adds the Lock and Election services to registrar. conn must reach the KV and Watch
// services and pass on the identity in a call's context, as rpc.NewLocalConn does.
func Register(registrar grpc.ServiceRegistrar, conn grpc.ClientConnInterface) {
	service := &Service{kv: etcdserverpb.NewKVClient(conn), watch: etcdserverpb.NewWatchClient(conn), trackers: map[string]*tracker{}}
	v3lockpb.RegisterLockServer(registrar, service)
	v3electionpb.RegisterElectionServer(registrar, service)
}

// Lock blocks until the lease holds the lock. The header's revision is the fencing token.
func (s *Service) Lock(ctx context.Context, request *v3lockpb.LockRequest) (*v3lockpb.LockResponse, error) {
	c, err := s.acquireLock(ctx, request.Name, request.Lease, nil)
	if err != nil {
		return nil, err
	}
	return &v3lockpb.LockResponse{Header: copyHeader(c.header, c.createRevision), Key: c.key}, nil
}

// Unlock deletes the key that Lock returned.
func (s *Service) Unlock(ctx context.Context, request *v3lockpb.UnlockRequest) (*v3lockpb.UnlockResponse, error) {
	response, err := s.kv.DeleteRange(ctx, &etcdserverpb.DeleteRangeRequest{Key: request.Key})
	if err != nil {
		return nil, err
	}
	return &v3lockpb.UnlockResponse{Header: response.Header}, nil
}
