package api

import (
	"context"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/state/fsm"
	"quorate/internal/transport/rpc"
	"quorate/internal/transport/wire"
)

// A response in parts retains history, so its client must read it at a minimum rate.
const (
	baseTransferTimeout       = 30 * time.Second
	minTransferBytesPerSecond = 4 << 20
)

// replyInParts answers a large Range with the memory of one chunk. gRPC sends a message's
// length first, so the range is read twice: to measure it, and as the client takes it.
func (r *pendingRead) replyInParts(request wire.RangeRequest) {
	defer r.releaseRead()
	defer r.backend.chunkedReadCount.Add(-1)
	err := rpctypes.ErrGRPCRequestTooManyRequests
	if r.backend.chunkedReadCount.Add(1) <= maxChunkedReads {
		err = r.sendParts(request)
	}
	if err != nil {
		var batch rpc.Batch
		r.call.Fail(&batch, err)
		batch.Flush()
	}
}

// sendParts completes the call unless it returns an error.
func (r *pendingRead) sendParts(request wire.RangeRequest) error {
	var parts *fsm.RangeParts
	err := r.backend.runChunkQuery(func(query *fsm.Query) (err error) {
		parts, err = query.OpenRangeParts(&r.options, request)
		return err
	})
	if err != nil {
		return err
	}
	defer parts.Close()
	var isLast bool
	response := rpc.PartialResponse{WritePart: func(write func([]byte)) error {
		return r.backend.runChunkQuery(func(query *fsm.Query) error {
			var part []byte
			part, isLast = query.ReadPart(parts, rangeChunkBytes)
			write(part)
			return nil
		})
	}}
	for !isLast {
		if r.call.IsAbandoned() {
			return context.Canceled
		}
		if err := response.WritePart(func(part []byte) { response.TotalBytes += len(part) }); err != nil {
			return err
		}
		if response.TotalBytes > fsm.UnlimitedBudget.ResponseBytes {
			return fsm.ErrOverBudget
		}
	}
	response.Timeout = baseTransferTimeout + time.Duration(response.TotalBytes/minTransferBytesPerSecond)*time.Second
	r.call.ReplyInParts(response)
	return nil
}
