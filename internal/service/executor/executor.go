// Package executor runs the reads and commands of clients on a replica's pollers.
//
// A request is a unary call, or an element of a proxy's batch. Both take the same path: validation, admission, the
// identification of the caller, and then a read barrier and evaluation (read.go) or a proposal (command.go). Only
// the decoding and the form of the response differ, which unary.go and batch_stream.go hold.
package executor

import (
	"sync"
	"sync/atomic"

	"quorate/internal/platform/cacheline"
	"quorate/internal/raft"
	"quorate/internal/service/access"
	"quorate/internal/service/audit"
	"quorate/internal/service/largeread"
	"quorate/internal/service/node"
	"quorate/internal/service/usage"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
)

// Executor serves the requests of one replica. Its handlers never block.
type Executor struct {
	node       *node.Node
	access     *access.Control
	audit      *audit.Log
	largeReads *largeread.Scheduler
	sampler    *usage.Sampler

	queries sync.Pool
	// observeBatched is the argument of ObserveBatchedRequests.
	observeBatched BatchObserver

	_               cacheline.Padding
	pendingReads    readLimit
	largeWrites     largeWriteQueue
	exemptions      quotaExemptions
	renewalCount    atomic.Uint64
	parkedResponses parkedResponses
	dependents      dependentBatches
}

// New returns the Executor of n.
func New(
	n *node.Node, control *access.Control, auditLog *audit.Log, largeReads *largeread.Scheduler, sampler *usage.Sampler,
) *Executor {
	e := &Executor{node: n, access: control, audit: auditLog, largeReads: largeReads, sampler: sampler}
	e.parkedResponses.responses = map[string]parkedResponse{}
	e.queries.New = func() any { return n.Machine.NewQuery() }
	return e
}

// GetRenewalCount returns the number of lease renewals that this replica has proposed.
func (e *Executor) GetRenewalCount() uint64 { return e.renewalCount.Load() }

// ReserveRead counts a request that waits outside the Executor. If it fits, ReleaseReservation must follow.
func (e *Executor) ReserveRead(
	flushQueue *rpc.FlushQueue, info rpc.CallInfo, request []byte,
) (_ Reservation, isReserved bool) {
	return e.pendingReads.reserveRead(flushQueue, info, request)
}

// ReleaseReservation undoes ReserveRead. Any goroutine may call it.
func (e *Executor) ReleaseReservation(reservation Reservation) {
	e.pendingReads.releaseReservation(reservation)
}

// request is a read or a command, and the destination of its response. Exactly one of call and stream is set.
// It is a struct because an argument of an interface's method would escape to the heap.
type request struct {
	// In a unary call, Request has only a Body, and the Number of a client's session.
	batchrpc.Request
	call   rpc.Call
	stream *batchStream
	// id identifies the request within stream.
	id uint64
	// quorum is set for a speculative read. All its responses, errors included, are valid only if the proxy confirms it.
	quorum *raft.ReadQuorum
}

// getCaller describes the client, which may be behind a proxy.
func (r *request) getCaller() rpc.CallInfo {
	if r.stream != nil {
		return r.Caller
	}
	return r.call
}

// getConnection describes the call that has carried the request to this replica.
func (r *request) getConnection() rpc.CallInfo {
	if r.stream != nil {
		return r.stream.stream.Transport
	}
	return r.call
}

// isNumbered is true for a proxy's write, which must use its number even if it is refused. A client's write need not.
func (r *request) isNumbered() bool { return r.Kind.IsWrite() && r.Number.SessionID != 0 }

// failRequest answers with an error that is not apply's outcome, and so says nothing about a numbered write.
func (r *request) failRequest(flushQueue *rpc.FlushQueue, err error) {
	if r.stream != nil {
		r.stream.failRequest(flushQueue, r, err)
	} else {
		r.call.Fail(flushQueue, err)
	}
}
