package api

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/state/mvcc"

	"quorate/internal/state/fsm"
	"quorate/internal/transport/rpc"
	"quorate/internal/transport/wire"
)

// RegisterKV adds etcd's KV service to router.
func RegisterKV(router *rpc.Router, backend *Backend) {
	router.HandleUnary(pb.KV_Range_FullMethodName, refuseUnderOverload(backend.handleRange))
	router.HandleUnary(pb.KV_Put_FullMethodName, refuseUnderOverload(backend.handlePut))
	router.HandleUnary(pb.KV_DeleteRange_FullMethodName, refuseUnderOverload(backend.handleDeleteRange))
	router.HandleUnary(pb.KV_Txn_FullMethodName, refuseUnderOverload(backend.handleTxn))
	router.HandleUnary(pb.KV_Compact_FullMethodName, backend.buildIntegerWriteHandler(fsm.KindCompact, wire.CompactRevisionField))
	router.HandleStream(pb.KV_RangeStream_FullMethodName, backend.handleRangeStream)
}

// refuseUnderOverload marks the calls that make room for lease renewals, watches and administration.
func refuseUnderOverload(handler rpc.UnaryHandler) rpc.UnaryHandler {
	return func(batch *rpc.Batch, call rpc.Call, message []byte) {
		if batch.ShouldRefuseCall() {
			call.Fail(batch, rpctypes.ErrGRPCRequestTooManyRequests)
		} else {
			handler(batch, call, message)
		}
	}
}

func (b *Backend) handleRange(batch *rpc.Batch, call rpc.Call, message []byte) {
	var request wire.RangeRequest
	if err := request.Decode(message); err != nil {
		call.Fail(batch, err)
		return
	}
	var keyHash mvcc.KeyHash
	if len(request.End) == 0 {
		keyHash = mvcc.HashKey(request.Key)
	}
	b.startRead(batch, call, message, keyHash, false, request.IsSerializable)
}

func (b *Backend) handlePut(batch *rpc.Batch, call rpc.Call, message []byte) {
	var request wire.PutRequest
	err := request.Decode(message)
	if err == nil {
		err = b.checkQuota(message)
	}
	if err != nil {
		call.Fail(batch, err)
		return
	}
	b.startWrite(batch, call, fsm.KindPut, message)
}

func (b *Backend) handleDeleteRange(batch *rpc.Batch, call rpc.Call, message []byte) {
	var request wire.DeleteRequest
	if err := request.Decode(message); err != nil {
		call.Fail(batch, err)
		return
	}
	b.startWrite(batch, call, fsm.KindDelete, message)
}

func (b *Backend) handleTxn(batch *rpc.Batch, call rpc.Call, message []byte) {
	message, summary, err := b.checkTxn(message)
	switch {
	case err != nil:
		call.Fail(batch, err)
	case summary.PutCount+summary.DeleteCount == 0:
		b.startRead(batch, call, message, 0, true, summary.IsSerializable)
	default:
		b.startWrite(batch, call, fsm.KindTxn, message)
	}
}

// checkTxn validates a transaction. It returns an encoding that has the same meaning at every cluster version.
func (b *Backend) checkTxn(message []byte) (normalized []byte, summary wire.TxnSummary, err error) {
	request := txnPool.Get().(*wire.TxnRequest)
	defer txnPool.Put(request)
	if err := request.Decode(message); err != nil {
		return nil, summary, err
	}
	summary = request.SummarizeOperations()
	if request.IsIrregular && b.machine.GetVersion() == fsm.Version1 {
		if message, err = wire.NormalizeTxn(message); err != nil {
			return nil, summary, err
		}
	}
	if summary.PutCount == 0 {
		return message, summary, nil
	}
	if summary.PutCount+summary.DeleteCount > 1 {
		if err := request.CheckDuplicateKeys(); err != nil {
			return nil, summary, err
		}
	}
	return message, summary, b.checkQuota(message)
}

// checkQuota runs before proposing, so no alarm needs clearing: puts work again as soon as there is room.
// Proposals in flight may exceed the quota by the size of the proposal queues.
func (b *Backend) checkQuota(message []byte) error {
	if b.IsOverQuota() && len(message) <= MaxRequestBytes {
		return rpctypes.ErrGRPCNoSpace
	}
	return nil
}

// buildIntegerWriteHandler returns the handler of a write whose request matters only in one integer field.
func (b *Backend) buildIntegerWriteHandler(kind fsm.Kind, number byte) rpc.UnaryHandler {
	return func(batch *rpc.Batch, call rpc.Call, message []byte) {
		if _, err := wire.DecodeInt(message, number); err != nil {
			call.Fail(batch, err)
			return
		}
		b.startWrite(batch, call, kind, message)
	}
}
