package api

import (
	"math"
	"math/rand/v2"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/state/command"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// RegisterLease adds etcd's Lease service to router.
func RegisterLease(router *rpc.Router, backend *Backend) {
	router.HandleUnary(pb.Lease_LeaseTimeToLive_FullMethodName, backend.buildLeaseQueryHandler(readTimeToLive))
	router.HandleUnary(pb.Lease_LeaseLeases_FullMethodName, backend.buildLeaseQueryHandler(readLeases))
	router.HandleUnary(wire.ListLeasedKeysMethod, backend.buildLeaseQueryHandler(readLeasedKeys))
	router.HandleUnary(pb.Lease_LeaseGrant_FullMethodName, backend.buildWriteHandler(command.KindLeaseGrant))
	router.HandleUnary(pb.Lease_LeaseRevoke_FullMethodName, backend.buildWriteHandler(command.KindLeaseRevoke))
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

func (b *Backend) buildLeaseQueryHandler(kind readKind) rpc.UnaryHandler {
	return func(flushQueue *rpc.FlushQueue, call rpc.Call, message []byte) {
		if _, err := wire.DecodeInt(message, wire.LeaseIDField); err != nil {
			call.Fail(flushQueue, err)
		} else {
			b.startRead(flushQueue, call, message, 0, kind, false)
		}
	}
}
