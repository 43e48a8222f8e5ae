package gateway

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"quorate/internal/transport/grpcbridge"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// shutdownWriteTimeout is the time that a client has to read the end of its stream from a server that shuts down.
const shutdownWriteTimeout = 500 * time.Millisecond

// maxResumableBytes bounds a request that a stream keeps outside the memory budget.
const maxResumableBytes = 8 << 10

// streamRoute is a streaming method. The generated handlers hold three copies of each response for a client that
// does not read, read requests without a limit, and leave the sender of an invalid one without an answer.
type streamRoute struct {
	directRoute
	isBidirectional bool
}

var streamRoutes = map[string]streamRoute{
	"/v3/watch":                {directRoute{etcdserverpb.Watch_Watch_FullMethodName, &etcdserverpb.WatchRequest{}, &etcdserverpb.WatchResponse{}}, true},
	"/v3/lease/keepalive":      {directRoute{etcdserverpb.Lease_LeaseKeepAlive_FullMethodName, &etcdserverpb.LeaseKeepAliveRequest{}, &etcdserverpb.LeaseKeepAliveResponse{}}, true},
	"/v3/maintenance/snapshot": {directRoute{etcdserverpb.Maintenance_Snapshot_FullMethodName, &etcdserverpb.SnapshotRequest{}, &etcdserverpb.SnapshotResponse{}}, false},
	"/v3/election/observe":     {directRoute{v3electionpb.Election_Observe_FullMethodName, &v3electionpb.LeaderRequest{}, &v3electionpb.LeaderResponse{}}, false},
}

var (
	watchResponseFields  = (*etcdserverpb.WatchResponse)(nil).ProtoReflect().Descriptor().Fields()
	canceledField        = watchResponseFields.ByName("canceled")
	compactRevisionField = watchResponseFields.ByName("compact_revision")
	cancelReasonField    = watchResponseFields.ByName("cancel_reason")
	// errWatchesCanceled ends a response normally.
	errWatchesCanceled = errors.New("all watches of the request were canceled")
)

// jsonStream is one request of a streamRoute.
type jsonStream struct {
	route  streamRoute
	stream grpc.ClientStream
	cancel context.CancelCauseFunc
	// shouldResume is set for python3-etcd3gw, which ignores both `canceled` and the end of the response.
	shouldResume bool
	// resumableRequest is nil, or the creation that was the whole body.
	resumableRequest atomic.Pointer[etcdserverpb.WatchRequest]

	mutex sync.Mutex
	// createdCount watches were requested, and canceledCount have been reported as canceled.
	createdCount, canceledCount int
	hasBodyEnded                bool
}

// serveStream takes over requests.
func (a *jsonAPI) serveStream(writer http.ResponseWriter, request *http.Request, route streamRoute, requests *requestReader) {
	defer requests.detachWriter()
	ctx, cancel := context.WithCancelCause(grpcbridge.WithOutageNotices(grpcbridge.WithResponseParts(request.Context())))
	defer cancel(nil)
	var framer *chunkFramer
	if route.method == etcdserverpb.Watch_Watch_FullMethodName && requiresWholeChunks(request) {
		framer = newChunkFramer(writer)
		writer = framer
	}
	defer grpcbridge.NotifyStreamShutdown(ctx, func() {
		cancel(rpc.ErrShuttingDown)
		// An error means that the client has gone.
		_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(shutdownWriteTimeout)) //nolint:forbidigo // The deadline has a monotonic reading.
	})()
	s := &jsonStream{route: route, cancel: cancel, shouldResume: framer != nil}
	callCtx, err := runtime.AnnotateContext(ctx, a.mux, request, route.method)
	if err == nil {
		if s.shouldResume {
			callCtx = metadata.AppendToOutgoingContext(callCtx, wire.ResumesLateWatchMetadataKey, "true")
		}
		s.stream, err = a.conn.NewStream(callCtx, nil, route.method)
	}
	output := &chunkWriter{writer: writer, framer: framer, slots: a.conn.slots, pool: a.chunkPool, memory: newReservation(request.Context(), a.conn.outputBudget)}
	defer output.releaseChunk()
	writer.Header().Set("Content-Type", marshaler.ContentType(nil))
	if err == nil {
		go s.forwardRequests(requests)
		err = s.forwardResponses(output)
	} else {
		requests.memory.ReleaseBytes()
	}
	if cause := context.Cause(ctx); cause != nil && !errors.Is(cause, context.Canceled) && !errors.Is(err, io.EOF) {
		err = cause
	}
	if output.isInsideDocument {
		// A truncated document must not look like the end of the response.
		panic(http.ErrAbortHandler)
	}
	defer framer.finishBody()
	if errors.Is(err, io.EOF) || errors.Is(err, errWatchesCanceled) {
		return
	}
	if output.releaseChunk(); !output.hasWritten {
		if route.method == etcdserverpb.Lease_LeaseKeepAlive_FullMethodName && status.Code(err) == codes.Unavailable && request.ProtoMajor == 1 {
			// Patroni 3.0 takes any response for the loss of its lock. Like other clients, it tries another endpoint after a connection error.
			panic(http.ErrAbortHandler)
		}
		writer.WriteHeader(runtime.HTTPStatusFromCode(status.Code(err)))
	}
	// A write error means that the client has gone.
	_, _ = io.WriteString(writer, `{"error":`+formatStatus(status.Convert(err))+"}\n")
}

func formatStatus(callStatus *status.Status) string {
	document, err := marshaler.Marshal(callStatus.Proto())
	if err != nil {
		// The message quotes a request that is not UTF-8.
		return formatStatus(status.New(callStatus.Code(), callStatus.Code().String()))
	}
	return string(document)
}

// forwardRequests ends the call at an invalid request, whose sender would otherwise wait without an answer.
func (s *jsonStream) forwardRequests(requests *requestReader) {
	defer func() {
		if s.resumableRequest.Load() == nil {
			// The response stream reports the call's status.
			_ = s.stream.CloseSend()
		}
	}()
	defer requests.releaseMemory()
	requests.startReading(s.cancel)
	var onlyCreation *etcdserverpb.WatchRequest
	for isFirst := true; ; isFirst = false {
		request := s.route.request.ProtoReflect().New().Interface()
		switch err := requests.readRequest(request); {
		case errors.Is(err, io.EOF) && s.route.isBidirectional:
			s.resumableRequest.Store(onlyCreation)
			s.countWatches(0, 0, true)
			return
		case err == nil || errors.Is(err, io.EOF):
		case status.Code(err) == codes.Unknown:
			s.cancel(status.Error(codes.InvalidArgument, err.Error()))
			return
		default:
			s.cancel(err)
			return
		}
		if onlyCreation = nil; createsWatch(request) {
			if s.countWatches(1, 0, false); isFirst && s.shouldResume && proto.Size(request) <= maxResumableBytes {
				onlyCreation = request.(*etcdserverpb.WatchRequest)
			}
		}
		if s.stream.SendMsg(request) != nil || !s.route.isBidirectional {
			return
		}
	}
}

func createsWatch(request proto.Message) bool {
	watchRequest, _ := request.(*etcdserverpb.WatchRequest)
	return watchRequest.GetCreateRequest() != nil
}

// countWatches ends a response that can carry no further event. Patroni ignores `canceled`, and reloads only when the response ends.
func (s *jsonStream) countWatches(createdCount, canceledCount int, hasBodyEnded bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.createdCount, s.canceledCount, s.hasBodyEnded = s.createdCount+createdCount, s.canceledCount+canceledCount, s.hasBodyEnded || hasBodyEnded
	if s.hasBodyEnded && s.createdCount > 0 && s.canceledCount == s.createdCount {
		s.cancel(errWatchesCanceled)
	}
}

// watchCancellation holds the fields of a WatchResponse that end a watch.
type watchCancellation struct {
	isCanceled, isLate bool
	compactRevision    int64
}

func (c *watchCancellation) observeField(field protoreflect.FieldDescriptor, value uint64, text string) {
	switch field {
	case canceledField:
		c.isCanceled = true
	case compactRevisionField:
		c.compactRevision = int64(value)
	case cancelReasonField:
		c.isLate = strings.HasPrefix(text, wire.LateWatchReason)
	}
}

// handleCancellation creates the watch of resumableRequest again if it was only late.
func (s *jsonStream) handleCancellation(cancellation watchCancellation) {
	request := proto.CloneOf(s.resumableRequest.Load())
	if request == nil || !cancellation.isLate {
		s.countWatches(0, 1, false)
		return
	}
	request.GetCreateRequest().StartRevision = cancellation.compactRevision
	// The response stream reports the call's status.
	go func() { _ = s.stream.SendMsg(request) }()
}

func (s *jsonStream) forwardResponses(output *chunkWriter) error {
	output.slots.acquireSlot()
	defer output.slots.releaseSlot()
	var cancellation watchCancellation
	converter := transcoder{
		output: output,
		receivePart: func(part *[]byte) error {
			// An idle stream must not retain its last message.
			*part = nil
			err := output.slots.runWithoutSlot(func() error { return s.stream.RecvMsg(part) })
			output.chargeSource(len(*part))
			return err
		},
		observeField: cancellation.observeField,
	}
	output.getMaxRemainingBytes = converter.getMaxRemainingWatchBytes
	for output.err == nil && converter.fillPart() {
		if outage := grpcbridge.DecodeOutageNotice(converter.part); outage != nil {
			// python3-etcd3gw stops silently at a document without `result`, and at the end of the response.
			output.writeString(`{"result":{},"error":` + formatStatus(outage))
			converter.part = nil
		} else {
			output.writeString(`{"result":`)
			if converter.convertResponse(s.route.response.ProtoReflect().Descriptor()); converter.err != nil {
				break
			}
		}
		if output.finishDocument("}\n"); cancellation.isCanceled {
			s.handleCancellation(cancellation)
			cancellation = watchCancellation{}
		}
	}
	if converter.err != nil {
		return converter.err
	}
	return output.err
}
