package api

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/state/fsm"
	"quorate/internal/state/lease"
	"quorate/internal/transport/rpc"
	"quorate/internal/transport/wire"
)

// RegisterLease adds etcd's Lease service to router.
func RegisterLease(router *rpc.Router, backend *Backend) {
	pb.RegisterLeaseServer(router, &leaseService{backend: backend})
	router.HandleUnary(pb.Lease_LeaseGrant_FullMethodName, backend.buildWriteHandler(fsm.KindLeaseGrant))
	router.HandleUnary(pb.Lease_LeaseRevoke_FullMethodName, backend.buildWriteHandler(fsm.KindLeaseRevoke))
	router.HandleStream(pb.Lease_LeaseKeepAlive_FullMethodName, newKeepAliveMonitor(backend).acceptStream)
}

// checkGrant decides the ID and the minimum TTL before proposing, because
// neither randomness nor a replica's own configuration may influence apply.
func (b *Backend) checkGrant(message []byte) ([]byte, error) {
	id, ttlSeconds, err := wire.DecodeGrant(message)
	if err == nil {
		err = b.checkQuota(message)
	}
	if err != nil {
		return nil, err
	}
	if id == 0 {
		id = 1 + rand.Int64N(math.MaxInt64)
	}
	minTTLSeconds := int64(math.Ceil(1.5 * b.options.ElectionTimeout.Seconds()))
	request := wire.AppendInt(make([]byte, 0, 32), wire.GrantTTLField, max(ttlSeconds, minTTLSeconds))
	return wire.AppendInt(request, wire.GrantIDField, id), nil
}

// leaseService holds the methods that have no raw handler.
type leaseService struct {
	pb.UnimplementedLeaseServer
	backend *Backend
}

func (s *leaseService) LeaseTimeToLive(ctx context.Context, request *pb.LeaseTimeToLiveRequest) (*pb.LeaseTimeToLiveResponse, error) {
	caller, err := s.backend.confirmCall(ctx)
	if err != nil {
		return nil, err
	}
	info, err := s.backend.machine.DescribeLease(caller.identity, request.ID, request.Keys)
	if errors.Is(err, rpctypes.ErrGRPCLeaseNotFound) {
		info.RemainingSeconds = -1
	} else if err != nil {
		return nil, err
	}
	response := &pb.LeaseTimeToLiveResponse{Header: s.backend.newHeader(0), ID: request.ID, TTL: info.RemainingSeconds, GrantedTTL: info.TTLSeconds}
	for _, key := range info.Keys {
		response.Keys = append(response.Keys, []byte(key))
	}
	return response, nil
}

// LeaseLeases lists the leases in the order of their deadlines, as etcd does.
func (s *leaseService) LeaseLeases(ctx context.Context, _ *pb.LeaseLeasesRequest) (*pb.LeaseLeasesResponse, error) {
	caller, err := s.backend.confirmCall(ctx)
	if err != nil {
		return nil, err
	}
	records, err := s.backend.machine.ListLeases(caller.identity)
	if err != nil {
		return nil, err
	}
	slices.SortFunc(records, func(left, right lease.Record) int {
		return cmp.Or(cmp.Compare(left.Deadline, right.Deadline), cmp.Compare(left.ID, right.ID))
	})
	response := &pb.LeaseLeasesResponse{Header: s.backend.newHeader(0), Leases: make([]*pb.LeaseStatus, len(records))}
	for index, record := range records {
		response.Leases[index] = &pb.LeaseStatus{ID: record.ID}
	}
	return response, nil
}
