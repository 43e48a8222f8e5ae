package executor

import (
	"quorate/internal/service/node"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
)

// speculativeBatch is a readBatch that waits for the leader's commit index instead of a barrier.
type speculativeBatch struct {
	batch  *readBatch
	poller rpc.Executor
	err    error
}

// trySpeculation answers the reads of a message under the condition of a raft.ReadQuorum, which their proxy checks.
// It returns false if they need a barrier.
func (b *readBatch) trySpeculation(flushQueue *rpc.FlushQueue) bool {
	replica := b.executor.node.Replica
	quorum := replica.GetReadQuorum()
	if quorum == nil || !b.reads[0].AllowsSpeculation {
		return false
	}
	for index := range b.reads {
		b.reads[index].quorum = quorum
	}
	waiter := &speculativeBatch{batch: b, poller: flushQueue.GetExecutor()}
	if replica.AwaitCommitIndex(waiter) {
		flushQueue.Defer(waiter)
	}
	return true
}

// CompleteRead implements replica.ReadWaiter.
func (s *speculativeBatch) CompleteRead(err error) {
	s.err = err
	s.poller.PostAtLowPriority(s)
}

// RunFlush implements rpc.Flusher.
func (s *speculativeBatch) RunFlush(flushQueue *rpc.FlushQueue) {
	s.batch.RunAfterBarrier(flushQueue, node.ConvertError(s.err))
}

// BuildTermQueryHandler returns the handler of batchrpc.TermQueryMethod.
func (e *Executor) BuildTermQueryHandler() rpc.UnaryHandler {
	replica := e.node.Replica
	respondAfterBarrier := e.BuildBarrierHandler(func(rpc.CallInfo) ([]byte, error) {
		return batchrpc.EncodeTermAnswer(replica.GetTermReport(), replica.GetReadQuorum()), nil
	})
	return func(flushQueue *rpc.FlushQueue, call rpc.Call, request []byte) {
		switch requiresBarrier, err := batchrpc.DecodeTermQuery(request); {
		case err != nil:
			call.Fail(flushQueue, err)
		case requiresBarrier:
			respondAfterBarrier(flushQueue, call, nil)
		default:
			call.Reply(flushQueue, batchrpc.EncodeTermAnswer(replica.GetTermReport(), nil))
		}
	}
}
