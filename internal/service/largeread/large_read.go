package largeread

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/kv/outcome"
	"quorate/internal/platform/budget"
	"quorate/internal/service/node"
	"quorate/internal/state/fsm"
	"quorate/internal/transport/rpc"
)

const (
	// TimeSliceCost is the work after which a large read yields its core, about 1 ms.
	TimeSliceCost = 8 << 10
	// MaxBufferedResponseBytes is the size above which a response is sent in parts, which takes two evaluations.
	MaxBufferedResponseBytes = 8 << 20
	// ResponsePartBytes keeps a RangeStream chunk, with one more value of the maximum size, below gRPC's default limit of 4 MiB.
	ResponsePartBytes = 192 << 10
	// MaxCopiedResponseBytes is the most that a response adds to its connection's backlog at once while memory is scarce.
	MaxCopiedResponseBytes = rpc.ResponseSliceBytes
	// MinWaitingResponseBytes is the size up to which a response takes less memory than its waiting read would.
	MinWaitingResponseBytes = requestOverheadBytes
	// memoryStallTimeout ends the wait of a read for memory if no other read has sent anything meanwhile.
	memoryStallTimeout = time.Second
	// pausedReadBytes estimates the stack and state of a read between its time slices.
	pausedReadBytes = 16 << 10

	// A response in parts retains history, so its client must read it at a minimum rate.
	baseTransferTimeout       = 30 * time.Second
	minTransferBytesPerSecond = 4 << 20
)

// requestOverheadBytes estimates the memory of a waiting read besides its request, transport included.
const requestOverheadBytes = 1 << 10

// Scheduler shares the cores of one replica among its large reads.
type Scheduler struct {
	node   *node.Node
	output *budget.Budget
	// waitingBudget covers the reads that wait while those that run have taken their client's share of output.
	waitingBudget  *budget.Budget
	queries        sync.Pool
	readCores      coreQueue
	timeSliceCount atomic.Uint64
	// progressCount counts the responses, and the slices of responses, that reads have sent.
	progressCount atomic.Uint64

	// groupMutex guards groups and their fields.
	groupMutex sync.Mutex
	groups     map[string]*readGroup
}

// NewScheduler returns the Scheduler of n.
func NewScheduler(n *node.Node) *Scheduler {
	s := &Scheduler{node: n, output: n.Options.OutputBudget, readCores: newCoreQueue(n.Options.CoreCount)}
	s.waitingBudget = budget.New(s.output.GetLimitBytes() / 4)
	s.groups = map[string]*readGroup{}
	s.queries.New = func() any { return n.Machine.NewQuery() }
	return s
}

// IsMemoryScarce reports whether a response above MaxCopiedResponseBytes must be sent as its client reads it.
func (s *Scheduler) IsMemoryScarce() bool {
	return s.output.GetReservedBytes() >= s.output.GetLimitBytes()/8
}

// getMaxBufferedBytes returns the size up to which a response is built as a whole for one client.
func (s *Scheduler) getMaxBufferedBytes() int {
	if s.IsMemoryScarce() {
		return MaxCopiedResponseBytes
	}
	// The JSON gateway reserves the whole message, and a client may hold at most half of the budget.
	return max(ResponsePartBytes, min(MaxBufferedResponseBytes, s.output.GetLimitBytes()/4))
}

// Read is a read that runs beside the pollers, in time slices. It implements fsm.Scheduler.
type Read struct {
	scheduler   *Scheduler
	client      budget.ClientPath
	isAbandoned func() bool
	// memory covers requestBytes, and what the evaluation holds. waitingMemory is of Scheduler.waitingBudget.
	memory, waitingMemory *budget.Reservation
	requestBytes          int
	// FollowsWrite means that the read builds the response of an applied write.
	FollowsWrite bool
	sliceCount   int
}

// NewRead returns a read for the client of info, which ends once isAbandoned returns true.
func (s *Scheduler) NewRead(info rpc.CallInfo, isAbandoned func() bool) *Read {
	client := rpc.GetClientPath(info)
	return &Read{
		scheduler: s, client: client, isAbandoned: isAbandoned,
		memory: s.output.NewReservation(client), waitingMemory: s.waitingBudget.NewReservation(client),
	}
}

// BuildBudget returns the budget of a query that yields to r.
func (r *Read) BuildBudget(responseBytes int) fsm.Budget {
	return fsm.Budget{KeyCount: TimeSliceCost, ResponseBytes: responseBytes, Scheduler: r}
}

// YieldCore implements fsm.Scheduler.
func (r *Read) YieldCore() error {
	r.scheduler.timeSliceCount.Add(1)
	return r.runWithoutCore(runtime.Gosched)
}

// WaitForCore blocks until r may run its next time slice.
func (r *Read) WaitForCore() {
	assigned := make(chan struct{})
	r.sliceCount++
	r.scheduler.readCores.requestCore(r.client, r.sliceCount <= maxPreferredSliceCount, func() { close(assigned) })
	<-assigned
}

func (r *Read) runWithoutCore(wait func()) error {
	r.ReleaseCore()
	wait()
	if r.WaitForCore(); r.isAbandoned() {
		return context.Canceled
	}
	return nil
}

// AdmitRequest reserves the memory of the request. If it succeeds, ReleaseMemory must follow.
func (r *Read) AdmitRequest(requestBytes int) bool {
	isAdmitted := r.memory.TryAdmitRequest(requestBytes + requestOverheadBytes)
	r.requestBytes = r.memory.GetBytes()
	return isAdmitted
}

// admitWaitingRequest is AdmitRequest for a read that can wait until its client's other reads release their memory.
func (r *Read) admitWaitingRequest(requestBytes int) bool {
	return r.AdmitRequest(requestBytes) || r.waitingMemory.SetBytes(requestBytes+requestOverheadBytes) == nil
}

// ReserveMemory implements fsm.Scheduler.
func (r *Read) ReserveMemory(totalBytes int) error {
	return r.memory.SetBytes(max(r.memory.GetBytes(), r.requestBytes+pausedReadBytes+totalBytes))
}

// ReleaseCore follows WaitForCore, unless RunQuery does.
func (r *Read) ReleaseCore() { r.scheduler.readCores.releaseCore() }

// ReleaseMemory ends the read.
func (r *Read) ReleaseMemory() {
	r.memory.ReleaseBytes()
	r.waitingMemory.ReleaseBytes()
}

// RunQuery calls run on the core that r has been assigned, and then releases that core.
func (r *Read) RunQuery(run func(*fsm.Query) error) error {
	query := r.scheduler.queries.Get().(*fsm.Query)
	defer r.ReleaseCore()
	defer r.scheduler.queries.Put(query)
	defer query.ReleaseResponse()
	if r.isAbandoned() {
		return context.Canceled
	}
	return run(query)
}

func (r *Read) describeError(err error) error {
	if err != nil && r.FollowsWrite && !errors.Is(err, context.Canceled) {
		return outcome.ErrResponseDropped
	}
	return err
}

// StartEvaluation answers call with the result of evaluate, whose request holds requestBytes, without
// blocking. It then calls finish, which must fail call if err is not nil.
func (r *Read) StartEvaluation(flushQueue *rpc.FlushQueue, call rpc.Call, requestBytes int, evaluate fsm.Evaluation, finish func(flushQueue *rpc.FlushQueue, err error)) {
	if !r.admitWaitingRequest(requestBytes) {
		finish(flushQueue, r.describeError(rpctypes.ErrGRPCRequestTooManyRequests))
		return
	}
	r.startOnCore(func() {
		r.finishRead(finish, r.answerCall(call, evaluate, r.sendResponse))
	})
}

// TryStartAfterBacklog is StartEvaluation for a call whose response of about responseBytes would lengthen backlog.
// It returns false, and leaves call to the caller, if its client has too many reads that wait.
func (r *Read) TryStartAfterBacklog(
	call rpc.Call, backlog *rpc.ResponseBacklog, requestBytes, responseBytes int, evaluate fsm.Evaluation,
) (isStarted bool) {
	if r.waitingMemory.SetBytes(requestBytes+requestOverheadBytes) != nil {
		return false
	}
	backlog.WaitForRoom(responseBytes, func(finishWait func()) {
		r.startOnCore(func() {
			defer finishWait()
			r.finishRead(func(flushQueue *rpc.FlushQueue, err error) {
				if err != nil {
					call.Fail(flushQueue, err)
				}
			}, r.answerCall(call, evaluate, r.sendResponse))
		})
	})
	return true
}

// startOnCore calls run on a new goroutine once a core is assigned. Until then r holds only its request.
func (r *Read) startOnCore(run func()) {
	r.scheduler.readCores.requestCore(r.client, false, func() { go run() })
}

func (r *Read) finishRead(finish func(flushQueue *rpc.FlushQueue, err error), err error) {
	var flushQueue rpc.FlushQueue
	if err == nil {
		r.scheduler.progressCount.Add(1)
	}
	finish(&flushQueue, r.describeError(err))
	r.ReleaseMemory()
	flushQueue.Flush()
}

// responseSender completes call unless it returns an error.
type responseSender func(flushQueue *rpc.FlushQueue, call rpc.Call, query *fsm.Query, evaluate fsm.Evaluation) error

// answerCall runs send on the core that r has been assigned. If the memory does not suffice, it starts again as soon
// as other reads have released enough.
func (r *Read) answerCall(call rpc.Call, evaluate fsm.Evaluation, send responseSender) error {
	var flushQueue rpc.FlushQueue
	defer flushQueue.Flush()
	for {
		err := r.RunQuery(func(query *fsm.Query) error { return send(&flushQueue, call, query, evaluate) })
		limitErr, isAboveLimit := errors.AsType[*budget.LimitError](err)
		if !isAboveLimit || !r.waitForMemory(limitErr.GetRequiredBytes()) {
			return err
		}
		r.WaitForCore()
		send = r.sendParts
	}
}

// waitForMemory reports whether it has reserved totalBytes. It gives up if the memory is held by stalled clients.
func (r *Read) waitForMemory(totalBytes int) bool {
	_ = r.memory.SetBytes(r.requestBytes) // Shrinking cannot fail.
	previousBytes := r.waitingMemory.GetBytes()
	if totalBytes > r.scheduler.output.GetLimitBytes()/2 || r.waitingMemory.SetBytes(previousBytes+pausedReadBytes) != nil {
		return false
	}
	defer func() { _ = r.waitingMemory.SetBytes(previousBytes) }()
	for {
		progressCount := r.scheduler.progressCount.Load()
		ctx, cancel := context.WithTimeout(context.Background(), memoryStallTimeout)
		err := r.memory.WaitForBytes(ctx, totalBytes)
		cancel()
		if err == nil || progressCount == r.scheduler.progressCount.Load() || r.isAbandoned() {
			return err == nil
		}
	}
}

func isOverBudget(err error) bool {
	_, isAboveLimit := errors.AsType[*budget.LimitError](err)
	return isAboveLimit || errors.Is(err, fsm.ErrOverBudget)
}

// sendResponse is the responseSender that tries to build the response as a whole.
func (r *Read) sendResponse(
	flushQueue *rpc.FlushQueue, call rpc.Call, query *fsm.Query, evaluate fsm.Evaluation,
) error {
	response, err := evaluate(query, r.BuildBudget(r.scheduler.getMaxBufferedBytes()))
	if err == nil {
		call.Reply(flushQueue, response)
	}
	if !isOverBudget(err) {
		return err
	}
	_ = r.memory.SetBytes(r.requestBytes) // Shrinking cannot fail.
	return r.sendParts(flushQueue, call, query, evaluate)
}

func computeTransferTimeout(totalBytes int) time.Duration {
	return baseTransferTimeout + time.Duration(totalBytes/minTransferBytesPerSecond)*time.Second
}

// replyInParts is call.ReplyInParts, and shows its progress to the reads that wait for memory.
func (r *Read) replyInParts(call rpc.Call, response rpc.PartialResponse) {
	writePart := response.WritePart
	response.WritePart = func(write func([]byte)) error {
		r.scheduler.progressCount.Add(1)
		return writePart(write)
	}
	call.ReplyInParts(response)
}

// sendParts is the responseSender that builds the response as the client reads it.
func (r *Read) sendParts(_ *rpc.FlushQueue, call rpc.Call, query *fsm.Query, evaluate fsm.Evaluation) error {
	limits := r.BuildBudget(fsm.UnlimitedBudget.ResponseBytes)
	totalBytes, err := query.MeasureResponse(evaluate, limits, ResponsePartBytes)
	if err != nil {
		return err
	}
	getNextPart, stop := iter.Pull(func(yield func([]byte) bool) {
		writePart := func(part []byte) error {
			var isAccepted bool
			if err := r.runWithoutCore(func() { isAccepted = yield(part) }); isAccepted {
				return err
			}
			return context.Canceled
		}
		cause := query.StreamResponse(evaluate, limits, writePart)
		// The last part of the padding ends the call with err, before PadResponse returns.
		err = r.describeError(cause)
		if cause != nil && !errors.Is(cause, context.Canceled) {
			// Padding fails only if the call has ended.
			_ = query.PadResponse(writePart)
		}
	})
	remainingBytes, monitor := totalBytes, startRevocationMonitor(query)
	var part []byte
	r.replyInParts(call, rpc.PartialResponse{
		TotalBytes: totalBytes,
		Timeout:    computeTransferTimeout(totalBytes),
		WritePart: func(write func([]byte)) error {
			monitor.mutex.Lock()
			defer monitor.mutex.Unlock()
			if len(part) == 0 {
				var hasPart bool
				part, hasPart = getNextPart()
				if !hasPart {
					return cmp.Or(err, errors.New("the response is shorter than its measured length"))
				}
				remainingBytes -= len(part)
			}
			part = rpc.WriteSlice(write, part)
			if remainingBytes+len(part) == 0 {
				return err
			}
			return nil
		},
	})
	monitor.stopMonitor()
	// The call is complete, and its memory may be in use for another.
	r.isAbandoned = func() bool { return true }
	stop()
	return nil
}

// GetTimeSliceCount returns the number of time slices, of about 1 ms, that large reads have used up.
func (s *Scheduler) GetTimeSliceCount() uint64 { return s.timeSliceCount.Load() }
