package proxy

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"quorate/api/coordinationpb"
	"quorate/internal/kv/outcome"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
	"quorate/internal/wire/lockcallpb"
)

// method describes how the calls of one RPC are forwarded. Its zero values are safe for an RPC that this release does not know.
type method struct {
	path string
	// kind is 0 unless the calls can travel in batches.
	kind batchrpc.Kind
	// isRepeatable means that a second execution is harmless, so a call is sent again if its connection fails.
	isRepeatable bool
	// isIndependent means that the calls do not wait for earlier writes.
	isIndependent bool
	// isSerial selects the changeQueue.
	isSerial bool
	// convertError, if not nil, returns the client's error for a failed call.
	convertError func(error) error
	// convertResponse, if not nil, replaces the response of a separate call, which must fit in one chunk.
	convertResponse func(rpc.CallInfo, []byte) ([]byte, error)
}

func (m *method) isBatched() bool { return m.kind != 0 }

// isEssential is true if a refusal would leave a lock held, or a worker without a lease, which can then do nothing.
func (m *method) isEssential() bool {
	command := m.kind.GetCommand()
	return m.kind == batchrpc.KindGrant || m.kind == batchrpc.KindRevoke || command != nil && !command.AddsData
}

var (
	rangeMethod   = &method{path: pb.KV_Range_FullMethodName, kind: batchrpc.KindRange, isRepeatable: true}
	readTxnMethod = &method{path: pb.KV_Txn_FullMethodName, kind: batchrpc.KindReadTxn, isRepeatable: true}
	// One worker's canceled write must not cost another its lease, so a renewal waits only before it reports a missing lease.
	renewMethod          = &method{kind: batchrpc.KindRenew, isRepeatable: true, isIndependent: true}
	forwardedProbeMethod = &method{path: wire.ProbeMethod, isRepeatable: true, isIndependent: true}
)

// registerForwardedMethods adds every method that only a replica answers.
func (p *Proxy) registerForwardedMethods(router *rpc.Router) {
	methods := []*method{{path: wire.BreakLockMethod}, {path: wire.WithdrawKeyMethod}}
	for _, service := range []*grpc.ServiceDesc{&pb.Cluster_ServiceDesc, &pb.Maintenance_ServiceDesc, &pb.Auth_ServiceDesc} {
		for _, description := range service.Methods {
			methods = append(methods, &method{path: "/" + service.ServiceName + "/" + description.MethodName, isSerial: service != &pb.Maintenance_ServiceDesc})
		}
	}
	for _, kind := range []batchrpc.Kind{batchrpc.KindPut, batchrpc.KindDelete, batchrpc.KindTxn, batchrpc.KindCompact, batchrpc.KindGrant, batchrpc.KindRevoke} {
		methods = append(methods, &method{path: kind.GetMethod(), kind: kind})
	}
	for _, path := range []string{pb.Auth_AuthStatus_FullMethodName, pb.Auth_UserGet_FullMethodName, pb.Auth_UserList_FullMethodName, pb.Auth_RoleGet_FullMethodName, pb.Auth_RoleList_FullMethodName} {
		methods = append(methods, &method{path: path, isRepeatable: true, isSerial: true})
	}
	methods = append(methods, listCoordinationMethods()...)
	// A later registration of a path replaces the earlier one.
	methods = append(methods, rangeMethod, fetchMethod,
		&method{path: wire.ListLeasedKeysMethod, isRepeatable: true},
		&method{path: pb.Lease_LeaseTimeToLive_FullMethodName, isRepeatable: true},
		&method{path: pb.Lease_LeaseLeases_FullMethodName, isRepeatable: true},
		&method{path: lockcallpb.LockCalls_Leave_FullMethodName, isRepeatable: true, isIndependent: true},
		&method{path: wire.RenewTokenMethod, isRepeatable: true, isIndependent: true},
		&method{path: wire.IssueRenewalTokenMethod, isRepeatable: true, isIndependent: true},
		&method{path: pb.Auth_Authenticate_FullMethodName, isRepeatable: true, isIndependent: true, convertError: outcome.ConvertLoginError},
		&method{path: pb.Cluster_MemberList_FullMethodName, isRepeatable: true, isIndependent: true, convertResponse: p.convertMemberList},
		&method{path: pb.Maintenance_Status_FullMethodName, isRepeatable: true, isIndependent: true},
	)
	for _, m := range methods {
		router.HandleUnary(m.path, p.newUnaryHandler(m))
		// As on a replica, a saturated poller refuses KV calls and logins to make room for those of leases.
		if (m.isBatched() && !m.isEssential()) || m.path == pb.Auth_Authenticate_FullMethodName {
			router.RefuseUnderOverload(m.path, func(_ rpc.CallInfo, callCount int) { p.refusalCount.Add(uint64(callCount)) })
		}
	}
	router.HandleStream(pb.Lease_LeaseKeepAlive_FullMethodName, p.acceptKeepAlive)
	router.HandleUnary(coordinationpb.Coordination_Renew_FullMethodName, p.handleRenew)
	router.HandleUnknown(func(path string) rpc.StreamHandler {
		return p.newRelayHandler(&method{path: path, isRepeatable: path == pb.KV_RangeStream_FullMethodName || path == pb.Maintenance_Snapshot_FullMethodName})
	})
}
