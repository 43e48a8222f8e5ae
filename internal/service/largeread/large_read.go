// Package largeread runs the reads that are too costly for a poller: in time slices, on a share of the cores, and
// within the output budget.
package largeread

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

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
	output         *budget.Budget
	queries        sync.Pool
	readCores      coreQueue
	timeSliceCount atomic.Uint64
}

// NewScheduler returns the Scheduler of n.
func NewScheduler(n *node.Node) *Scheduler {
	s := &Scheduler{output: n.Options.OutputBudget, readCores: newCoreQueue(n.Options.CoreCount)}
	s.queries.New = func() any { return n.Machine.NewQuery() }
	return s
}

// Read is a read that runs beside the pollers, in time slices. It implements fsm.Scheduler.
type Read struct {
	scheduler   *Scheduler
	client      budget.ClientPath
	isAbandoned func() bool
	// memory covers requestBytes, and what the evaluation holds.
	memory       *budget.Reservation
	requestBytes int
	// FollowsWrite means that the read builds the response of an applied write.
	FollowsWrite bool
	sliceCount   int
}

// NewRead returns a read for the client of info, which ends once isAbandoned returns true.
func (s *Scheduler) NewRead(info rpc.CallInfo, isAbandoned func() bool) *Read {
	client := rpc.GetClientPath(info)
	return &Read{scheduler: s, client: client, isAbandoned: isAbandoned, memory: s.output.NewReservation(client)}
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

// WaitForCore lets the first time slices of a read overtake most of its client's queued reads,
// so that those do not all start, and hold memory, before any has ended.
func (r *Read) WaitForCore() {
	const maxPreferredSliceCount, preferredPosition = 64, 4
	assigned, maxPosition := make(chan struct{}), math.MaxInt
	if r.sliceCount++; r.sliceCount <= maxPreferredSliceCount {
		maxPosition = preferredPosition
	}
	r.scheduler.readCores.requestCore(r.client, maxPosition, func() { close(assigned) })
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
	r.requestBytes = requestBytes + requestOverheadBytes
	return r.memory.TryAdmitRequest(r.requestBytes)
}

// ReserveMemory implements fsm.Scheduler.
func (r *Read) ReserveMemory(totalBytes int) error {
	return r.memory.SetBytes(max(r.memory.GetBytes(), r.requestBytes+pausedReadBytes+totalBytes))
}

// ReleaseCore follows WaitForCore, unless RunQuery does.
func (r *Read) ReleaseCore() { r.scheduler.readCores.releaseCore() }

// ReleaseMemory ends the read.
func (r *Read) ReleaseMemory() { r.memory.ReleaseBytes() }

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
	if !r.AdmitRequest(requestBytes) {
		finish(flushQueue, r.describeError(rpctypes.ErrGRPCRequestTooManyRequests))
		return
	}
	r.scheduler.readCores.requestCore(r.client, math.MaxInt, func() {
		go func() {
			var flushQueue rpc.FlushQueue
			defer flushQueue.Flush()
			defer r.ReleaseMemory()
			finish(&flushQueue, r.describeError(r.RunQuery(func(query *fsm.Query) error { return r.sendResponse(&flushQueue, call, query, evaluate) })))
		}()
	})
}

// sendResponse completes call unless it returns an error.
func (r *Read) sendResponse(flushQueue *rpc.FlushQueue, call rpc.Call, query *fsm.Query, evaluate fsm.Evaluation) error {
	output, maxBytes := r.scheduler.output, ResponsePartBytes
	if output.GetReservedBytes() < output.GetLimitBytes()/8 {
		// The JSON gateway reserves the whole message, and a client may hold at most half of the budget.
		maxBytes = max(maxBytes, min(MaxBufferedResponseBytes, output.GetLimitBytes()/4))
	}
	response, err := evaluate(query, r.BuildBudget(maxBytes))
	if err == nil {
		call.Reply(flushQueue, response)
		return nil
	}
	if _, isAboveLimit := errors.AsType[*budget.LimitError](err); !isAboveLimit && !errors.Is(err, fsm.ErrOverBudget) {
		return err
	}
	_ = r.memory.SetBytes(r.requestBytes) // Shrinking cannot fail.
	return r.sendParts(call, query, evaluate)
}

func (r *Read) sendParts(call rpc.Call, query *fsm.Query, evaluate fsm.Evaluation) error {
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
		if err = r.describeError(cause); status.Code(cause) == codes.ResourceExhausted {
			// Padding fails only if the call has ended.
			_ = query.PadResponse(writePart)
		}
	})
	remainingBytes, monitor := totalBytes, startRevocationMonitor(query)
	call.ReplyInParts(rpc.PartialResponse{
		TotalBytes: totalBytes,
		Timeout:    baseTransferTimeout + time.Duration(totalBytes/minTransferBytesPerSecond)*time.Second,
		WritePart: func(write func([]byte)) error {
			monitor.mutex.Lock()
			defer monitor.mutex.Unlock()
			part, hasPart := getNextPart()
			if !hasPart {
				return cmp.Or(err, errors.New("the response is shorter than its measured length"))
			}
			write(part)
			if remainingBytes -= len(part); remainingBytes == 0 {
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
