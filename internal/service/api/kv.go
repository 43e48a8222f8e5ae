package api

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/state/fsm"
	"quorate/internal/state/mvcc"
	"quorate/internal/transport/rpc"
	"quorate/internal/transport/wire"
)

// RegisterKV adds etcd's KV service, and the methods that proxies call, to router.
func RegisterKV(router *rpc.Router, backend *Backend) {
	router.HandleUnary(pb.KV_Range_FullMethodName, refuseUnderOverload(backend.handleRange))
	router.HandleUnary(pb.KV_Put_FullMethodName, refuseUnderOverload(backend.buildWriteHandler(fsm.KindPut)))
	router.HandleUnary(pb.KV_DeleteRange_FullMethodName, refuseUnderOverload(backend.buildWriteHandler(fsm.KindDelete)))
	router.HandleUnary(pb.KV_Txn_FullMethodName, refuseUnderOverload(backend.handleTxn))
	router.HandleUnary(pb.KV_Compact_FullMethodName, backend.buildWriteHandler(fsm.KindCompact))
	router.HandleStream(pb.KV_RangeStream_FullMethodName, backend.handleRangeStream)
	registerProxyService(router, backend)
}

// refuseUnderOverload marks the calls that make room for lease renewals, watches and administration.
func refuseUnderOverload(handler rpc.UnaryHandler) rpc.UnaryHandler {
	return func(batch *rpc.Batch, call rpc.Call, message []byte) {
		if batch.ShouldRefuseCall(call.GetConnectionID()) {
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

// checkWrite validates the request of a command of the given kind, and returns the encoding to propose.
func (b *Backend) checkWrite(kind fsm.Kind, message []byte) (request []byte, err error) {
	switch kind {
	case fsm.KindPut:
		if err = new(wire.PutRequest).Decode(message); err == nil {
			err = b.checkQuota(message)
		}
	case fsm.KindDelete:
		err = new(wire.DeleteRequest).Decode(message)
	case fsm.KindTxn:
		message, _, err = b.checkTxn(message)
	case fsm.KindLeaseGrant:
		return b.checkGrant(message)
	default:
		// The other requests consist of one integer.
		_, err = wire.DecodeInt(message, 1)
	}
	return message, err
}

func (b *Backend) buildWriteHandler(kind fsm.Kind) rpc.UnaryHandler {
	return func(batch *rpc.Batch, call rpc.Call, message []byte) {
		if request, err := b.checkWrite(kind, message); err != nil {
			call.Fail(batch, err)
		} else {
			b.startWrite(batch, call, kind, request)
		}
	}
}
