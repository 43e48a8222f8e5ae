package api

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"math"
	"runtime"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/kv/outcome"
	"quorate/internal/platform/budget"
	"quorate/internal/state/fsm"
	"quorate/internal/transport/rpc"
)

const (
	// timeSliceCost is the work after which a large read yields its core, about 1 ms.
	timeSliceCost = 8 << 10
	// maxBufferedResponseBytes is the size above which a response is sent in parts, which takes two evaluations.
	maxBufferedResponseBytes = 8 << 20
	// responsePartBytes keeps a RangeStream chunk, with one more value of the maximum size, below gRPC's default limit of 4 MiB.
	responsePartBytes = 192 << 10
	// pausedReadBytes estimates the stack and state of a read between its time slices.
	pausedReadBytes = 16 << 10

	// A response in parts retains history, so its client must read it at a minimum rate.
	baseTransferTimeout       = 30 * time.Second
	minTransferBytesPerSecond = 4 << 20
)

// largeRead is a read that runs beside the pollers, in time slices. It implements fsm.Scheduler.
type largeRead struct {
	backend     *Backend
	client      budget.ClientPath
	isAbandoned func() bool
	// memory covers requestBytes, and what the evaluation holds.
	memory       *budget.Reservation
	requestBytes int
	// followsWrite means that the read builds the response of an applied write.
	followsWrite bool
	sliceCount   int
}

func (b *Backend) newLargeRead(info rpc.CallInfo, isAbandoned func() bool) *largeRead {
	client := rpc.GetClientPath(info)
	return &largeRead{backend: b, client: client, isAbandoned: isAbandoned, memory: b.options.OutputBudget.NewReservation(client)}
}

func (r *largeRead) buildBudget(responseBytes int) fsm.Budget {
	return fsm.Budget{KeyCount: timeSliceCost, ResponseBytes: responseBytes, Scheduler: r}
}

// YieldCore implements fsm.Scheduler.
func (r *largeRead) YieldCore() error {
	r.backend.timeSliceCount.Add(1)
	return r.runWithoutCore(runtime.Gosched)
}

// waitForCore lets the first time slices of a read overtake most of its client's queued reads,
// so that those do not all start, and hold memory, before any has ended.
func (r *largeRead) waitForCore() {
	const maxPreferredSliceCount, preferredPosition = 64, 4
	assigned, maxPosition := make(chan struct{}), math.MaxInt
	if r.sliceCount++; r.sliceCount <= maxPreferredSliceCount {
		maxPosition = preferredPosition
	}
	r.backend.readCores.requestCore(r.client, maxPosition, func() { close(assigned) })
	<-assigned
}

func (r *largeRead) runWithoutCore(wait func()) error {
	r.backend.readCores.releaseCore()
	wait()
	if r.waitForCore(); r.isAbandoned() {
		return context.Canceled
	}
	return nil
}

// admitRequest reserves the memory of the request. If it succeeds, releaseMemory must follow.
func (r *largeRead) admitRequest(requestBytes int) bool {
	r.requestBytes = requestBytes + readOverheadBytes
	return r.memory.TryAdmitRequest(r.requestBytes)
}

// ReserveMemory implements fsm.Scheduler.
func (r *largeRead) ReserveMemory(totalBytes int) error {
	return r.memory.SetBytes(max(r.memory.GetBytes(), r.requestBytes+pausedReadBytes+totalBytes))
}

func (r *largeRead) releaseMemory() { r.memory.ReleaseBytes() }

// runQuery calls run on the core that r has been assigned, and then releases that core.
func (r *largeRead) runQuery(run func(*fsm.Query) error) error {
	query := r.backend.queries.Get().(*fsm.Query)
	defer r.backend.readCores.releaseCore()
	defer r.backend.releaseQuery(query)
	if r.isAbandoned() {
		return context.Canceled
	}
	return run(query)
}

func (r *largeRead) describeError(err error) error {
	if err != nil && r.followsWrite && !errors.Is(err, context.Canceled) {
		return outcome.ErrResponseDropped
	}
	return err
}

// startEvaluation answers call with the result of evaluate, whose request holds requestBytes, without
// blocking. It then calls finish, which must fail call if err is not nil.
func (r *largeRead) startEvaluation(flushQueue *rpc.FlushQueue, call rpc.Call, requestBytes int, evaluate fsm.Evaluation, finish func(flushQueue *rpc.FlushQueue, err error)) {
	if !r.admitRequest(requestBytes) {
		finish(flushQueue, r.describeError(rpctypes.ErrGRPCRequestTooManyRequests))
		return
	}
	r.backend.readCores.requestCore(r.client, math.MaxInt, func() {
		go func() {
			var flushQueue rpc.FlushQueue
			defer flushQueue.Flush()
			defer r.releaseMemory()
			finish(&flushQueue, r.describeError(r.runQuery(func(query *fsm.Query) error { return r.sendResponse(&flushQueue, call, query, evaluate) })))
		}()
	})
}

// sendResponse completes call unless it returns an error.
func (r *largeRead) sendResponse(flushQueue *rpc.FlushQueue, call rpc.Call, query *fsm.Query, evaluate fsm.Evaluation) error {
	output, maxBytes := r.backend.options.OutputBudget, responsePartBytes
	if output.GetReservedBytes() < output.GetLimitBytes()/8 {
		// The JSON gateway reserves the whole message, and a client may hold at most half of the budget.
		maxBytes = max(maxBytes, min(maxBufferedResponseBytes, output.GetLimitBytes()/4))
	}
	response, err := evaluate(query, r.buildBudget(maxBytes))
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

func (r *largeRead) sendParts(call rpc.Call, query *fsm.Query, evaluate fsm.Evaluation) error {
	limits := r.buildBudget(fsm.UnlimitedBudget.ResponseBytes)
	totalBytes, err := query.MeasureResponse(evaluate, limits, responsePartBytes)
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
func (b *Backend) GetTimeSliceCount() uint64 { return b.timeSliceCount.Load() }
