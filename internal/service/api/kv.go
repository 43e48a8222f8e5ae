package api

import (
	"cmp"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/status"

	"quorate/internal/service/usage"
	"quorate/internal/state/command"
	"quorate/internal/state/fsm"
	"quorate/internal/state/mvcc"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// RegisterKV adds etcd's KV service, the Coordination service, and the methods that proxies call, to router.
func RegisterKV(router *rpc.Router, backend *Backend) {
	router.HandleUnary(pb.KV_Range_FullMethodName, backend.handleRange)
	router.HandleUnary(pb.KV_Put_FullMethodName, backend.buildWriteHandler(command.KindPut))
	router.HandleUnary(pb.KV_DeleteRange_FullMethodName, backend.buildWriteHandler(command.KindDelete))
	router.HandleUnary(pb.KV_Txn_FullMethodName, backend.handleTxn)
	router.HandleUnary(pb.KV_Compact_FullMethodName, backend.buildWriteHandler(command.KindCompact))
	router.HandleStream(pb.KV_RangeStream_FullMethodName, backend.handleRangeStream)
	registerProxyService(router, backend)
	registerCoordination(router, backend)
	for _, method := range []string{pb.KV_Range_FullMethodName, pb.KV_Put_FullMethodName, pb.KV_DeleteRange_FullMethodName, pb.KV_Txn_FullMethodName} {
		router.RefuseUnderOverload(method, backend.buildRefusalObserver(method))
	}
}

func (b *Backend) buildRefusalObserver(method string) rpc.RefusalObserver {
	refusal := status.Convert(rpctypes.ErrGRPCRequestTooManyRequests)
	return func(firstCall rpc.CallInfo, callCount int) {
		if sampler := b.GetSampler(); sampler.IsActive() {
			sampler.RecordMessage(firstCall, usage.Message{RequestCount: callCount})
		}
		b.logRefusals(firstCall, firstCall.GetRemoteHost(), method, refusal, callCount)
	}
}

func (b *Backend) handleRange(flushQueue *rpc.FlushQueue, call rpc.Call, message []byte) {
	var request wire.RangeRequest
	if err := request.Decode(message); err != nil {
		call.Fail(flushQueue, err)
		return
	}
	var keyHash mvcc.KeyHash
	if len(request.End) == 0 {
		keyHash = mvcc.HashKey(request.Key)
	}
	b.startRead(flushQueue, call, message, keyHash, readRange, request.IsSerializable)
}

func (b *Backend) handleTxn(flushQueue *rpc.FlushQueue, call rpc.Call, message []byte) {
	write, summary, err := b.checkTxn(message)
	switch {
	case err != nil:
		call.Fail(flushQueue, err)
	case summary.PutCount+summary.DeleteCount == 0:
		b.startRead(flushQueue, call, message, 0, readTxn, summary.IsSerializable)
	default:
		b.startWrite(flushQueue, call, write)
	}
}

// checkTxn validates a transaction. If it has a put or delete, write has the same meaning at every cluster version.
func (b *Backend) checkTxn(message []byte) (write fsm.Write, summary wire.TxnSummary, err error) {
	request := txnPool.Get().(*wire.TxnRequest)
	defer txnPool.Put(request)
	if err := request.Decode(message); err != nil {
		return write, summary, err
	}
	summary = request.SummarizeOperations()
	hasWrites := summary.PutCount+summary.DeleteCount > 0
	if err := request.CheckCompares(hasWrites); err != nil || !hasWrites {
		return write, summary, err
	}
	if summary.PutCount > 0 {
		if summary.PutCount+summary.DeleteCount > 1 {
			err = request.CheckDuplicateKeys()
		}
		err = cmp.Or(err, b.checkQuota(message))
	}
	err = cmp.Or(err, checkRequestSize(message))
	if err == nil {
		write, err = b.machine.PrepareTxn(request, message)
	}
	return write, summary, err
}

func checkRequestSize(message []byte) error {
	if len(message) > MaxRequestBytes {
		return rpctypes.ErrGRPCRequestTooLarge
	}
	return nil
}

// checkQuota runs before proposing, so no alarm needs clearing: puts work again as soon as there is room.
// Proposals in flight may exceed the quota by the size of the proposal queues.
func (b *Backend) checkQuota(message []byte) error {
	if b.IsOverQuota() && len(message) <= MaxRequestBytes {
		return rpctypes.ErrGRPCNoSpace
	}
	return nil
}

// checkWrite validates the request of a command of the given kind, and returns the form to propose.
func (b *Backend) checkWrite(kind command.Kind, message []byte) (write fsm.Write, err error) {
	switch write = (fsm.Write{Kind: kind, Request: message}); kind {
	case command.KindPut:
		var request wire.PutRequest
		if err = cmp.Or(request.Decode(message), b.checkQuota(message)); err == nil {
			write, err = b.machine.PreparePut(&request, message)
		}
	case command.KindDelete:
		var request wire.DeleteRequest
		if err = request.Decode(message); err == nil {
			write, err = b.machine.PrepareDelete(&request, message)
		}
	case command.KindTxn:
		var summary wire.TxnSummary
		if write, summary, err = b.checkTxn(message); err == nil && summary.PutCount+summary.DeleteCount == 0 {
			err = wire.ErrMalformed
		}
	case command.KindLeaseGrant:
		write.Request, err = b.checkGrant(message)
	case command.KindLeaseRevoke:
		write, err = b.machine.PrepareRevoke(message)
	case command.KindCompact:
		write, err = fsm.PrepareCompaction(message)
	case command.KindLeaseRenew:
		_, err = wire.DecodeInt(message, wire.LeaseIDField)
	default:
		write, err = b.checkCommand(kind, message)
	}
	return write, cmp.Or(err, checkRequestSize(message))
}

func (b *Backend) buildWriteHandler(kind command.Kind) rpc.UnaryHandler {
	return func(flushQueue *rpc.FlushQueue, call rpc.Call, message []byte) {
		switch write, err := b.checkWrite(kind, message); {
		case err == nil:
			b.startWrite(flushQueue, call, write)
		case isVersionRefusal(err):
			b.repeatCheckAfterBarrier(flushQueue, call, kind, message)
		default:
			call.Fail(flushQueue, err)
		}
	}
}
