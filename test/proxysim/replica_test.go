package proxysim

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/kv/outcome"
	"quorate/internal/raft"
	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/state/fsm"
	"quorate/internal/testutil"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

const (
	unlimitedCapacity = 1 << 20
	// maxBatchedResponseBytes is far below a real replica's, so that small values exercise the separate calls.
	maxBatchedResponseBytes = 1 << 10
)

var commandKinds = map[batchrpc.Kind]command.Kind{
	batchrpc.KindRenew: command.KindLeaseRenew, batchrpc.KindRegister: command.KindRegisterSession,
	batchrpc.KindPut: command.KindPut, batchrpc.KindGrant: command.KindLeaseGrant,
}

// replica serves the methods that proxies call, as package api does, from a real state machine.
type replica struct {
	*machine
	cluster  *cluster
	memberID uint64
	// The protocol allows responses in any order, and the refusal of any copy. These fields make use of that.
	applyLag, maxResponseDelay time.Duration
	refusalPercent             int
	// Until isolationEndTime the replica reaches its proxies, but not its peers.
	isolationEndTime time.Duration

	// A restart resets the remaining fields.
	state                        *fsm.Machine
	query                        *fsm.Query
	appliedCount                 int
	proposals, priorityProposals []*proposal
	responsesByTicket            map[string][]byte
	view                         consensusView
}

// startReplica replaces the process by one that has received a snapshot.
func (r *replica) startReplica() {
	r.killProcess()
	r.state, r.appliedCount = r.cluster.loadImage(r.cluster.saveImage()), len(r.cluster.log)
	r.query, r.proposals, r.priorityProposals, r.responsesByTicket = r.state.NewQuery(), nil, nil, map[string][]byte{}
	r.resetView()
	router, load := r.startProcess(1).router, new(batchrpc.LoadMeter)
	router.HandleUnary(batchrpc.TermQueryMethod, r.handleTermQuery)
	router.HandleStream(batchrpc.ExchangeMethod, batchrpc.NewStreamHandler(load, nil, func(stream *batchrpc.ServerStream) batchrpc.Handler {
		return &batchHandler{r, stream}
	}))
	router.HandleUnary(wire.ProbeMethod, func(_ *rpc.FlushQueue, call rpc.Call, _ []byte) {
		r.addProposal(true, &proposal{onApply: func(flushQueue *rpc.FlushQueue, _ *fsm.Result) { call.Reply(flushQueue, r.encodeStatus(load)) }})
	})
	router.HandleUnary(batchrpc.FetchMethod, func(flushQueue *rpc.FlushQueue, call rpc.Call, ticket []byte) {
		if response := r.responsesByTicket[string(ticket)]; response != nil {
			call.Reply(flushQueue, response)
		} else {
			call.Fail(flushQueue, outcome.ErrResponseLost)
		}
	})
	// The checkers need only the header of a read.
	for _, path := range []string{pb.KV_Range_FullMethodName, pb.KV_Txn_FullMethodName, pb.KV_RangeStream_FullMethodName, pb.Lease_LeaseTimeToLive_FullMethodName} {
		router.HandleUnary(path, func(_ *rpc.FlushQueue, call rpc.Call, _ []byte) {
			r.addProposal(false, &proposal{onApply: func(flushQueue *rpc.FlushQueue, _ *fsm.Result) {
				call.Reply(flushQueue, wire.AppendHeader(nil, r.getHeader()))
			}})
		})
	}
}

func (r *replica) isConnected() bool {
	return r.process != nil && r.world.now >= max(r.process.pauseEndTime, r.partitionEndTime, r.isolationEndTime, r.cluster.outageEndTime)
}

func (r *replica) getHeader() wire.Header {
	return wire.Header{ClusterID: r.cluster.id, MemberID: r.memberID, Term: r.cluster.term, Revision: r.state.GetStore().GetRevision()}
}

func (r *replica) encodeStatus(load *batchrpc.LoadMeter) []byte {
	status := batchrpc.Status{Header: r.getHeader(), Tier: batchrpc.ReplicaTier, Clock: r.world.now, Version: batchrpc.CurrentVersion, LeaderAddress: r.cluster.leader.address}
	status.AncestorIDs = r.cluster.state.GetOrigin().AncestorIDs
	status.Load, status.ReadLatency = load.MeasureLoad(r.world.now)
	for _, member := range r.cluster.replicas {
		status.MemberAddresses = append(status.MemberAddresses, member.address)
	}
	r.describeSpeculation(&status)
	return status.Encode()
}

func (r *replica) addProposal(hasPriority bool, p *proposal) {
	if p.proposer = r.process; hasPriority {
		r.priorityProposals = append(r.priorityProposals, p)
	} else {
		r.proposals = append(r.proposals, p)
	}
}

func (r *replica) applyEntries(flushQueue *rpc.FlushQueue, commitCount int) {
	for r.appliedCount < commitCount {
		applied := r.cluster.log[r.appliedCount]
		r.appliedCount++
		r.state.BeginEntry(uint64(r.appliedCount), 1, applied.logTime)
		for _, p := range applied.proposals {
			var result fsm.Result
			if p.command != nil {
				r.state.Apply(p.command, &result)
			}
			if p.proposer == r.process {
				p.onApply(flushQueue, &result)
			}
			result.Deferred.Close()
		}
		if r.state.GetHash() != applied.stateHash {
			r.world.reportViolation("state hash", "%s differs at index %d", r.address, r.appliedCount)
		}
	}
}

type batchHandler struct {
	*replica
	stream *batchrpc.ServerStream
}

func (h *batchHandler) HandleRequests(flushQueue *rpc.FlushQueue, firstID uint64, requests []batchrpc.Request) {
	for index, request := range requests {
		if request.Body = bytes.Clone(request.Body); request.Kind == batchrpc.KindRange || request.Kind == batchrpc.KindReadTxn {
			h.startRead(flushQueue, firstID+uint64(index), request)
		} else {
			flushQueue.Defer(rpc.FlusherFunc(func(flushQueue *rpc.FlushQueue) { h.startCommand(flushQueue, firstID+uint64(index), request) }))
		}
	}
}

func (h *batchHandler) sendResponse(flushQueue *rpc.FlushQueue, id uint64, response batchrpc.Response) {
	h.sendWithQuorum(flushQueue, id, response, nil)
}

func (h *batchHandler) sendWithQuorum(flushQueue *rpc.FlushQueue, id uint64, response batchrpc.Response, quorum *raft.ReadQuorum) {
	if h.maxResponseDelay == 0 || h.world.drawChance(70) {
		h.stream.RespondWithQuorum(flushQueue, id, response, quorum)
		return
	}
	response.Body = bytes.Clone(response.Body)
	flushQueue.RunAfter(h.world.drawDuration(h.maxResponseDelay), func(flushQueue *rpc.FlushQueue) {
		h.stream.RespondWithQuorum(flushQueue, id, response, quorum)
	})
}

func (h *batchHandler) startRead(flushQueue *rpc.FlushQueue, id uint64, request batchrpc.Request) {
	var decoded wire.RangeRequest
	if request.Kind == batchrpc.KindRange {
		testutil.RequireNoError(h.world.t, decoded.Decode(request.Body))
	}
	var quorum *raft.ReadQuorum
	answerRead := func(flushQueue *rpc.FlushQueue, _ *fsm.Result) {
		var message []byte
		if decoded.Key != nil {
			message = testutil.RequireResult(h.query.ReadRange(&fsm.QueryOptions{Budget: fsm.UnlimitedBudget, OmitsHeader: true}, &decoded))(h.world.t)
			defer h.query.ReleaseResponse()
		}
		if len(message) > maxBatchedResponseBytes {
			h.sendResponse(flushQueue, id, batchrpc.Response{Form: batchrpc.FormSeparate})
		} else {
			h.sendWithQuorum(flushQueue, id, batchrpc.NewRangeResponse(h.getHeader(), message, len(decoded.End) == 0), quorum)
		}
	}
	if (request.IsDependentRead() || request.AllowsSpeculation) && h.isPreviousRelease {
		h.world.reportViolation("protocol", "%s runs release 0.4, and has received a dependent or speculative read", h.address)
	}
	afterBarrier := answerRead
	if request.IsDependentRead() {
		afterBarrier = func(flushQueue *rpc.FlushQueue, _ *fsm.Result) {
			h.awaitWrite(flushQueue, id, request.Number, h.world.now+batchrpc.MaxDependencyWait, answerRead)
		}
	}
	switch {
	case decoded.IsSerializable && !request.Caller.RequiresBarrier && !request.IsDependentRead():
		answerRead(flushQueue, nil)
	case request.AllowsSpeculation && h.view.quorum != nil:
		quorum = h.view.quorum
		h.cluster.speculativeCount++
		h.awaitCommitCount(flushQueue, h.view.commitCount, afterBarrier)
	default:
		h.addProposal(false, &proposal{onApply: afterBarrier})
	}
}

// awaitWrite runs answerRead once number is applied, unless that takes until deadline.
func (h *batchHandler) awaitWrite(
	flushQueue *rpc.FlushQueue, id uint64, number wire.WriteNumber, deadline time.Duration,
	answerRead func(*rpc.FlushQueue, *fsm.Result),
) {
	switch {
	case h.state.GetSessions().HasApplied(number):
		answerRead(flushQueue, nil)
	case h.world.now >= deadline:
		h.sendResponse(flushQueue, id, batchrpc.Response{Form: batchrpc.FormRetry})
	default:
		flushQueue.RunAfter(commitInterval, func(flushQueue *rpc.FlushQueue) {
			h.awaitWrite(flushQueue, id, number, deadline, answerRead)
		})
	}
}

func (h *batchHandler) startCommand(flushQueue *rpc.FlushQueue, id uint64, request batchrpc.Request) {
	if request.IsHarmfulWhenLate() && h.stream.HasSenderMoved() {
		h.sendResponse(flushQueue, id, batchrpc.Response{Form: batchrpc.FormRetry})
		return
	}
	p := &proposal{onApply: func(flushQueue *rpc.FlushQueue, result *fsm.Result) {
		h.sendResponse(flushQueue, id, h.convertResult(result))
	}}
	kind, body := commandKinds[request.Kind], request.Body
	if request.Number.SessionID != 0 {
		p.command = command.AppendWriteNumber(nil, request.Number)
		if request.Kind == batchrpc.KindNoOp || h.world.drawChance(h.refusalPercent) {
			kind, body = command.KindRefusal, wire.AppendStatus(nil, rpctypes.ErrGRPCRequestTooManyRequests)
		}
	}
	if p.command = command.Append(p.command, kind, auth.Identity{}, body); kind == command.KindLeaseRenew {
		p.onCommit = func() { h.world.recordRenewal(body) }
	}
	h.addProposal(kind == command.KindLeaseRenew, p)
}

func (h *batchHandler) convertResult(result *fsm.Result) batchrpc.Response {
	header, message := h.getHeader(), result.Response
	switch header.Revision = result.Revision; {
	case errors.Is(result.Err, fsm.ErrUnknownSession):
		h.world.sessionEndTime = h.world.now
		return batchrpc.Response{Form: batchrpc.FormUnknownSession}
	case errors.Is(result.Err, fsm.ErrSequenceGap):
		return batchrpc.Response{Form: batchrpc.FormRetry}
	case result.Err != nil:
		return batchrpc.NewErrorResponse(result.Err)
	case result.Deferred != nil:
		message = bytes.Clone(testutil.RequireResult(h.query.ReadDeferredResponse(result.Deferred, fsm.UnlimitedBudget))(h.world.t))
	}
	if len(message) <= maxBatchedResponseBytes {
		return batchrpc.Response{Form: batchrpc.FormMessage, Header: header, Body: message}
	}
	ticket := fmt.Sprint(h.world.allocateID())
	h.responsesByTicket[ticket] = append(wire.AppendHeader(nil, header), message...)
	return batchrpc.Response{Form: batchrpc.FormSeparate, Body: []byte(ticket)}
}
