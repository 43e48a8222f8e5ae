package executor

import (
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/status"

	"quorate/internal/service/usage"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// FindRequestKey returns the key of a request of the given kind, the first one for a transaction, or nil.
func FindRequestKey(kind batchrpc.Kind, request []byte) []byte {
	switch kind {
	case batchrpc.KindRange, batchrpc.KindPut, batchrpc.KindDelete:
		return wire.FindKey(request)
	case batchrpc.KindTxn, batchrpc.KindReadTxn:
		return wire.FindFirstTxnKey(request)
	}
	if kind.GetCommand() != nil {
		// A command's first field is its name or its key, if it has one.
		return wire.FindKey(request)
	}
	return nil
}

// SampleRequest records a request of a batch or a stream for `quorate top`.
func (e *Executor) SampleRequest(info rpc.CallInfo, kind batchrpc.Kind, request []byte) {
	if e.sampler.IsActive() {
		e.sampler.RecordMessage(info, usage.Message{Key: FindRequestKey(kind, request), RequestCount: 1, ByteCount: len(request)})
	}
}

// SampleResponse records the response to such a request.
func (e *Executor) SampleResponse(info rpc.CallInfo, kind batchrpc.Kind, request, response []byte) {
	if e.sampler.IsActive() {
		e.sampler.RecordMessage(info, usage.Message{Key: FindRequestKey(kind, request), ByteCount: len(response)})
	}
}

// BuildRefusalObserver samples and logs the calls of method that the transport refuses under overload.
func (e *Executor) BuildRefusalObserver(method string) rpc.RefusalObserver {
	refusal := status.Convert(rpctypes.ErrGRPCRequestTooManyRequests)
	return func(firstCall rpc.CallInfo, callCount int) {
		if e.sampler.IsActive() {
			e.sampler.RecordMessage(firstCall, usage.Message{RequestCount: callCount})
		}
		e.audit.LogRefusals(firstCall, firstCall.GetRemoteHost(), method, refusal, callCount)
	}
}
