package api

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/api/coordinationpb"
	"quorate/internal/service/auth"
	"quorate/internal/service/executor"
	"quorate/internal/state/command"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
	"quorate/internal/wire/writesessionpb"
)

// RegisterKV adds etcd's KV service, the Coordination service, and the methods that proxies call, to router.
func RegisterKV(router *rpc.Router, backend *Backend) {
	e := backend.Executor
	router.HandleUnary(pb.KV_Range_FullMethodName, e.BuildReadHandler(executor.ReadRange))
	router.HandleUnary(pb.KV_Put_FullMethodName, e.BuildWriteHandler(command.KindPut))
	router.HandleUnary(pb.KV_DeleteRange_FullMethodName, e.BuildWriteHandler(command.KindDelete))
	router.HandleUnary(pb.KV_Txn_FullMethodName, e.HandleTxn)
	router.HandleUnary(pb.KV_Compact_FullMethodName, e.BuildWriteHandler(command.KindCompact))
	router.HandleStream(pb.KV_RangeStream_FullMethodName, backend.handleRangeStream)
	router.HandleUnary(writesessionpb.WriteSessions_Open_FullMethodName, e.BuildWriteHandler(command.KindOpenClientSession))
	registerProxyService(router, backend)
	registerCoordination(router, e)
	for _, method := range []string{
		pb.KV_Range_FullMethodName, pb.KV_Put_FullMethodName, pb.KV_DeleteRange_FullMethodName, pb.KV_Txn_FullMethodName,
		writesessionpb.WriteSessions_Open_FullMethodName,
	} {
		refuseUnderOverload(router, e, method)
	}
}

func refuseUnderOverload(router *rpc.Router, e *executor.Executor, method string) {
	router.RefuseUnderOverload(method, e.BuildRefusalObserver(method))
}

// registerCoordination adds the Coordination service, except for Wait, to router.
func registerCoordination(router *rpc.Router, e *executor.Executor) {
	for kind, encodedCommand := range batchrpc.ListCommands() {
		router.HandleUnary(encodedCommand.Method, e.BuildWriteHandler(command.Kind(kind)))
		if encodedCommand.AddsData {
			refuseUnderOverload(router, e, encodedCommand.Method)
		}
	}
	router.HandleUnary(coordinationpb.Coordination_Renew_FullMethodName, e.BuildWriteHandler(command.KindLeaseRenew))
	router.HandleUnary(coordinationpb.Coordination_ListContenders_FullMethodName,
		e.BuildReadHandler(executor.ReadContenders))
	router.HandleUnary(coordinationpb.Coordination_ListQueues_FullMethodName, e.BuildReadHandler(executor.ReadQueues))
}

// RegisterLease adds etcd's Lease service to router.
func RegisterLease(router *rpc.Router, backend *Backend) {
	e := backend.Executor
	router.HandleUnary(pb.Lease_LeaseTimeToLive_FullMethodName, e.BuildReadHandler(executor.ReadTimeToLive))
	router.HandleUnary(pb.Lease_LeaseLeases_FullMethodName, e.BuildReadHandler(executor.ReadLeases))
	router.HandleUnary(wire.ListLeasedKeysMethod, e.BuildReadHandler(executor.ReadLeasedKeys))
	router.HandleUnary(pb.Lease_LeaseGrant_FullMethodName, e.BuildWriteHandler(command.KindLeaseGrant))
	router.HandleUnary(pb.Lease_LeaseRevoke_FullMethodName, e.BuildWriteHandler(command.KindLeaseRevoke))
	router.HandleStream(pb.Lease_LeaseKeepAlive_FullMethodName, newKeepAliveMonitor(backend).acceptStream)
}

// RegisterAuth adds etcd's Auth service and the methods for tokens to router.
func RegisterAuth(router *rpc.Router, backend *Backend) {
	backend.Access.RegisterMethods(router)
	auth.Register(router, backend.Node, backend.Access, backend.Audit)
	refuseUnderOverload(router, backend.Executor, pb.Auth_Authenticate_FullMethodName)
}
