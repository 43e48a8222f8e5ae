package largeread

import (
	"context"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/platform/budget"
	"quorate/internal/platform/clock"
	"quorate/internal/state/fsm"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

const (
	// maxSharedResponseBytes replaces MaxBufferedResponseBytes for a response that several calls wait for.
	maxSharedResponseBytes = 32 << 20
	// A group starts a transfer while its recent ones have less than maxWindowBytes. If it started all, they would
	// share the link and the clients' cores, and miss their deadlines together.
	maxWindowBytes = 64 << 20
	// A transfer leaves the window after maxWindowTime, so that slow clients do not hold up the others.
	maxWindowTime = time.Second
	// unsharedTransferCount responses that are too large to be shared fill the window.
	unsharedTransferCount = 32
)

// RangeCall is a Range call that has passed its read barrier, if it needs one.
type RangeCall struct {
	Call rpc.Call
	// Request is the encoded RangeRequest. Evaluate reads it with Options.
	Request  []byte
	Options  *fsm.QueryOptions
	Evaluate fsm.Evaluation
	// Finish is the last use of Call, and must fail it if err is not nil.
	Finish func(flushQueue *rpc.FlushQueue, err error)

	read *Read
	// sequence numbers the calls of a readGroup in the order of their arrival.
	sequence    uint64
	arrivalTime time.Duration
}

// readGroup holds the calls that have the same request. One of them evaluates it, and all that had arrived before that
// evaluation began receive its response. The revision of that response lies within each of those calls, and after its
// barrier, so each is linearizable.
type readGroup struct {
	scheduler    *Scheduler
	request      string
	waiting      budget.FairQueue[*RangeCall]
	lastSequence uint64
	// waitingCounts is the number of calls in waiting for each client that has any.
	waitingCounts map[budget.ClientPath]int
	// evaluation is nil unless one waits for a core or runs.
	evaluation *sharedCoreRequest
	response   sharedResponse
	// windowBytes is the size of the transfers that count toward maxWindowBytes.
	windowBytes int
}

// sharedResponse is the result of an evaluation, for the calls up to lastSequence.
type sharedResponse struct {
	// message is immutable. It is nil if it was too large, and each call must then evaluate the request in parts.
	message      []byte
	lastSequence uint64
	// authVersion is that of the auth state before the evaluation.
	authVersion uint64
}

// StartRange is StartEvaluation for a call that may share its response with others.
func (r *Read) StartRange(flushQueue *rpc.FlushQueue, call *RangeCall) {
	if !r.admitWaitingRequest(len(call.Request)) {
		call.Finish(flushQueue, rpctypes.ErrGRPCRequestTooManyRequests)
		return
	}
	s := r.scheduler
	s.groupMutex.Lock()
	defer s.groupMutex.Unlock()
	g := s.groups[string(call.Request)]
	if g == nil {
		g = &readGroup{scheduler: s, request: string(call.Request), waitingCounts: map[budget.ClientPath]int{}}
		s.groups[g.request] = g
	}
	g.lastSequence++
	call.read = r
	call.sequence = g.lastSequence
	call.arrivalTime = clock.ReadMonotonic()
	g.waiting.AddItem(r.client, call)
	g.waitingCounts[r.client]++
	if g.evaluation != nil {
		g.evaluation.addClient(r.client)
	}
	g.startCallsLocked()
}

func (g *readGroup) getWindowLimit() int {
	return min(maxWindowBytes, g.scheduler.output.GetLimitBytes()/4)
}

// startCallsLocked follows every change of g.
func (g *readGroup) startCallsLocked() {
	for g.evaluation == nil && !g.waiting.IsEmpty() && g.windowBytes < g.getWindowLimit() {
		call := g.takeCallLocked()
		if call.sequence <= g.response.lastSequence {
			g.startTransferLocked(call)
			continue
		}
		g.response = sharedResponse{}
		g.startEvaluationLocked(call)
	}
	if g.waiting.IsEmpty() {
		g.response = sharedResponse{}
		if g.evaluation == nil && g.windowBytes == 0 {
			delete(g.scheduler.groups, g.request)
		}
	}
}

func (g *readGroup) takeCallLocked() *RangeCall {
	call := g.waiting.TakeItem()
	g.waitingCounts[call.read.client]--
	if g.waitingCounts[call.read.client] == 0 {
		delete(g.waitingCounts, call.read.client)
	}
	return call
}

func (g *readGroup) startEvaluationLocked(call *RangeCall) {
	g.evaluation = &sharedCoreRequest{queue: &g.scheduler.readCores, run: func() { g.evaluateRequest(call) }}
	g.evaluation.addClient(call.read.client)
	for client := range g.waitingCounts {
		if !g.evaluation.addClient(client) {
			break
		}
	}
}

// evaluateRequest runs on the core that the group has been assigned. After an error, the next call evaluates the request.
func (g *readGroup) evaluateRequest(call *RangeCall) {
	s, r := g.scheduler, call.read
	s.groupMutex.Lock()
	response := sharedResponse{lastSequence: g.lastSequence}
	isAlone := g.waiting.IsEmpty()
	s.groupMutex.Unlock()
	response.authVersion = s.node.Machine.GetAuthState().Version
	call.Options.Header = s.node.GetQueryHeader()

	var flushQueue rpc.FlushQueue
	maxBytes := min(maxSharedResponseBytes, s.output.GetLimitBytes()/8)
	if isAlone {
		maxBytes = s.getMaxBufferedBytes()
	}
	err := r.RunQuery(func(query *fsm.Query) error {
		message, err := call.Evaluate(query, r.BuildBudget(maxBytes))
		if err == nil && isAlone {
			call.Call.Reply(&flushQueue, message)
		} else if err == nil {
			response.message = message
			query.DetachResponse()
		}
		return err
	})
	needsTransfer := response.message != nil || isOverBudget(err)
	if !needsTransfer {
		r.finishRead(call.Finish, err)
	}

	s.groupMutex.Lock()
	g.evaluation = nil
	if needsTransfer {
		g.response = response
		g.startTransferLocked(call)
	}
	g.startCallsLocked()
	s.groupMutex.Unlock()
	flushQueue.Flush()
}

func (g *readGroup) startTransferLocked(call *RangeCall) {
	response := g.response
	byteCount := len(response.message)
	if response.message == nil {
		byteCount = g.getWindowLimit() / unsharedTransferCount
	}
	// Each transfer has a goroutine, so their number needs a bound too.
	byteCount = max(byteCount, MaxCopiedResponseBytes)
	g.windowBytes += byteCount
	leaveWindow := sync.OnceFunc(func() {
		g.scheduler.groupMutex.Lock()
		defer g.scheduler.groupMutex.Unlock()
		g.windowBytes -= byteCount
		g.startCallsLocked()
	})
	timer := time.AfterFunc(maxWindowTime, leaveWindow)
	_ = call.read.memory.SetBytes(call.read.requestBytes) // Shrinking cannot fail.
	go func() {
		call.read.finishRead(call.Finish, call.transferResponse(response))
		timer.Stop()
		leaveWindow()
	}()
}

// transferResponse completes c unless it returns an error.
func (c *RangeCall) transferResponse(response sharedResponse) error {
	r := c.read
	switch {
	case r.isAbandoned():
		return context.Canceled
	case rpc.HasWaitedTooLong(c.Call, c.arrivalTime):
		return rpctypes.ErrGRPCRequestTooManyRequests
	}
	r.WaitForCore()
	// Each client is charged for the whole message, which it retains if it stalls.
	if response.message == nil || r.ReserveMemory(cap(response.message)) != nil {
		return r.answerCall(c.Call, c.Evaluate, r.sendParts)
	}
	err := r.RunQuery(func(query *fsm.Query) error {
		var request wire.RangeRequest
		if err := request.Decode(c.Request); err != nil {
			return err
		}
		return query.AuthorizeRange(c.Options, &request)
	})
	if err != nil {
		return err
	}
	if r.scheduler.node.Machine.GetAuthState().Version != response.authVersion {
		// The caller may have lacked the permission at the response's revision.
		r.WaitForCore()
		return r.answerCall(c.Call, c.Evaluate, r.sendResponse)
	}
	r.replyInParts(c.Call, rpc.NewSlicedResponse(response.message, computeTransferTimeout(len(response.message))))
	return nil
}
