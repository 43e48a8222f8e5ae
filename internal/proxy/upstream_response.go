package proxy

import (
	"encoding/binary"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/transport/reactor"
	"quorate/internal/transport/rpc"
)

const (
	// responseChunkBytes fits a pooled buffer of 256 KiB together with its frame and record headers.
	responseChunkBytes = 248 << 10
	// maxUnpausedChunks is the most that a response holds without withholding its stream's flow-control credit.
	maxUnpausedChunks  = 2
	messagePrefixBytes = 5
	// stalledTransferTimeout ends a resumable transfer on an abandoned link. It is not ended at once, because it would start again.
	stalledTransferTimeout = 500 * time.Millisecond
)

var errIncompleteResponse = status.Error(codes.Internal, "quorate proxy: the upstream's response is incomplete")

// upstreamResponse is one attempt of a separateCall. It receives the response in chunks, without assembling its message.
type upstreamResponse struct {
	link        *link
	executor    rpc.Executor
	isResumable bool

	mutex sync.Mutex
	// changes is signaled when takeChunk can return.
	changes sync.Cond
	stream  rpc.ClientStream
	// owner handles the end of a response of at most one chunk. It is nil while a goroutine takes the chunks.
	owner                    *separateCall
	prefix                   [messagePrefixBytes]byte
	prefixBytes              int
	totalBytes, missingBytes int
	firstByteTime            time.Duration
	// All chunks but the last are full.
	chunks     []reactor.ByteQueue
	firstChunk [1]reactor.ByteQueue
	isClosed   bool
	err        error
	// hasSpareTicketRequest is set by requestSpareTicket.
	hasSpareTicketRequest bool
}

// openResponse takes over the caller's reference to l. owner is c or nil.
func (c *separateCall) openResponse(flushQueue *rpc.FlushQueue, l *link, method *rpc.Method, request []byte, owner *separateCall) *upstreamResponse {
	r := &upstreamResponse{link: l, executor: flushQueue.GetExecutor(), isResumable: c.isResumable(), owner: owner}
	r.changes.L, r.chunks = &r.mutex, r.firstChunk[:0]
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.stream = l.conn.OpenStream(flushQueue, method, r)
	r.stream.Send(flushQueue, request)
	r.stream.CloseSend(flushQueue)
	if c.method.isRepeatable || c.method == fetchMethod {
		l.addMovableCall(r)
	}
	if c.response.Store(r); c.isResponseAbandoned() {
		r.stream.Cancel(flushQueue)
	}
	return r
}

// leaveLink cancels the call if another upstream can complete it.
func (r *upstreamResponse) leaveLink(flushQueue *rpc.FlushQueue) {
	if !r.requestSpareTicket(flushQueue) {
		r.cancelUnlessAdvancing(flushQueue, -1)
	}
}

func (r *upstreamResponse) cancelUnlessAdvancing(flushQueue *rpc.FlushQueue, previousMissingBytes int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if missingBytes := r.missingBytes; r.owner != nil || missingBytes == previousMissingBytes {
		r.stream.Cancel(flushQueue)
	} else if r.isResumable {
		flushQueue.RunAfter(stalledTransferTimeout, func(flushQueue *rpc.FlushQueue) { r.cancelUnlessAdvancing(flushQueue, missingBytes) })
	}
}

// HandleData replaces HandleMessage.
func (r *upstreamResponse) HandleData(flushQueue *rpc.FlushQueue, data []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.prefixBytes < messagePrefixBytes {
		byteCount := copy(r.prefix[r.prefixBytes:], data)
		if r.prefixBytes += byteCount; r.prefixBytes < messagePrefixBytes {
			return
		}
		r.totalBytes = int(binary.BigEndian.Uint32(r.prefix[1:]))
		r.missingBytes, r.firstByteTime, data = r.totalBytes, flushQueue.GetPollTime(), data[byteCount:]
	}
	for data = data[:min(len(data), r.missingBytes)]; len(data) > 0; {
		if len(r.chunks) == 0 || r.chunks[len(r.chunks)-1].GetLength() == responseChunkBytes {
			r.addChunkLocked(flushQueue)
		}
		chunk := &r.chunks[len(r.chunks)-1]
		byteCount := min(len(data), responseChunkBytes-chunk.GetLength())
		chunk.AppendBytes(data[:byteCount])
		r.missingBytes, data = r.missingBytes-byteCount, data[byteCount:]
		if r.owner != nil && (r.missingBytes == 0 || chunk.GetLength() == responseChunkBytes) {
			r.owner.proxy.separateReads.recordTransfer(flushQueue.GetPollTime(), r.firstByteTime)
		}
	}
}

func (r *upstreamResponse) addChunkLocked(flushQueue *rpc.FlushQueue) {
	var chunk reactor.ByteQueue
	chunk.ReserveBytes(min(r.missingBytes, responseChunkBytes))
	switch r.chunks = append(r.chunks, chunk); {
	case len(r.chunks) == 2 && r.owner != nil:
		// From here on, the client sets the rate.
		r.owner.proxy.separateReads.recordResponse(r.owner, flushQueue.GetPollTime(), r.totalBytes)
		r.owner.returnCredit(flushQueue)
		go r.owner.streamResponse(r)
		r.owner = nil
	case len(r.chunks) == 2:
		r.changes.Signal()
	case len(r.chunks) == maxUnpausedChunks+1:
		r.stream.SetReceivePaused(flushQueue, true)
	}
}

func (*upstreamResponse) HandleMessage(*rpc.FlushQueue, []byte) {}
func (*upstreamResponse) HandleHalfClose(*rpc.FlushQueue)       {}
func (*upstreamResponse) HandleWritable(*rpc.FlushQueue)        {}

func (r *upstreamResponse) HandleClose(flushQueue *rpc.FlushQueue, err error) {
	r.mutex.Lock()
	if err == nil && (r.prefixBytes < messagePrefixBytes || r.missingBytes > 0) {
		err = errIncompleteResponse
	}
	r.link.removeMovableCall(r)
	r.isClosed, r.err = true, convertCallError(err)
	owner := r.owner
	r.mutex.Unlock()
	r.link.releaseReference()
	if r.changes.Signal(); owner != nil {
		message, err := r.firstChunk[0].TakeBytes(), r.err
		owner.handleResult(flushQueue, message.GetBytes(), err)
		message.ClearBytes()
	}
}

// takeChunk waits for the next chunk, which the caller must clear. The last one comes with the call's status.
func (r *upstreamResponse) takeChunk() (chunk reactor.ByteQueue, err error) {
	var flushQueue rpc.FlushQueue
	defer flushQueue.Flush()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for len(r.chunks) < 2 && !r.isClosed {
		r.changes.Wait()
	}
	if len(r.chunks) > 0 {
		chunk = r.chunks[0].TakeBytes()
		r.chunks = r.chunks[1:]
	}
	switch len(r.chunks) {
	case 0:
		err = r.err
	case maxUnpausedChunks:
		r.stream.SetReceivePaused(&flushQueue, false)
	}
	return chunk, err
}
