package proxy

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/reactor"
	"quorate/internal/transport/rpc"
	"quorate/internal/transport/wire"
)

const (
	// maxAttempts bounds how often a separate call is sent.
	maxAttempts = 3
	// separateCallBytes is the memory of a separate call whose client does not read.
	separateCallBytes  = 3 * streamWindowBytes
	messagePrefixBytes = 5
	// A client must read a large response at a minimum rate.
	baseTransferTimeout       = 30 * time.Second
	minTransferBytesPerSecond = 4 << 20
)

// isRepeatableByMethod lists the separate calls that are sent again if their connection fails. Only a read-only Txn is separate.
var isRepeatableByMethod = map[string]bool{
	pb.KV_Range_FullMethodName:              true,
	wire.RenewTokenMethod:                   true,
	wire.ListLeasedKeysMethod:               true,
	pb.KV_Txn_FullMethodName:                true,
	pb.Lease_LeaseTimeToLive_FullMethodName: true,
	pb.Lease_LeaseLeases_FullMethodName:     true,
	pb.Auth_Authenticate_FullMethodName:     true,
	pb.Cluster_MemberList_FullMethodName:    true,
	pb.Maintenance_Status_FullMethodName:    true,
}

var errIncompleteResponse = status.Error(codes.Internal, "quorate proxy: the upstream's response is incomplete")

type cancelFunc func()

func (f cancelFunc) Cancel() { f() }

// newSeparateHandler returns the handler of a unary method that does not travel in batches.
func (p *Proxy) newSeparateHandler(path string) rpc.UnaryHandler {
	return func(batch *rpc.Batch, call rpc.Call, request []byte) {
		clientID := call.GetConnectionID()
		if !p.calls.reserveCall(clientID, len(request)) {
			call.Fail(batch, p.recordRefusal())
			return
		}
		request = append([]byte(nil), request...)
		go func() {
			defer p.calls.releaseCall(clientID, len(request))
			p.forwardSeparately(call, path, request)
		}()
	}
}

// forwardSeparately completes call by an upstream call of its own, whose response it passes on as the client reads it.
func (p *Proxy) forwardSeparately(call rpc.Call, path string, request []byte) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	call.NotifyAbandoned(cancelFunc(cancel))
	var batch rpc.Batch
	defer batch.Flush()
	if err := p.runSeparateCall(ctx, &batch, call, path, request); err != nil && path == batchrpc.FetchMethod {
		call.Fail(&batch, batchrpc.ErrResponseLost)
	} else if err != nil {
		call.Fail(&batch, err)
	}
}

// runSeparateCall completes call unless it returns an error.
func (p *Proxy) runSeparateCall(ctx context.Context, batch *rpc.Batch, call rpc.Call, path string, request []byte) error {
	releaseSlots, err := p.separateCalls.acquireSlots(ctx, call)
	if err != nil {
		return err
	}
	defer releaseSlots()
	if err := p.options.OutputBudget.Reserve(ctx, separateCallBytes); err != nil {
		return err
	}
	defer p.options.OutputBudget.Release(separateCallBytes)
	for attemptCount := 1; ; attemptCount++ {
		token := p.getToken(call)
		method, err := p.methods.getMethod(path, call, token)
		if err != nil {
			return err
		}
		l, err := p.waitForLink(ctx, call, path)
		if err != nil {
			return err
		}
		err = relayResponse(ctx, batch, call, l.conn, method, request)
		isConnectionLost := status.Code(err) == codes.Unavailable && (l.isDone() || !strings.HasPrefix(status.Convert(err).Message(), "etcdserver: "))
		l.releaseReference()
		switch {
		case err == nil || attemptCount == maxAttempts:
			return err
		case p.identity.isRefused(call, err):
			replaced := rpc.NewWakeSignal()
			p.identity.replaceToken(batch, token, func(*rpc.Batch) { replaced.NotifyWaiter() })
			<-replaced
		case !errors.Is(err, rpc.ErrNotProcessed) && (!isConnectionLost || !isRepeatableByMethod[path]):
			return err
		}
	}
}

// relayResponse makes one upstream call. It completes call unless it returns an error.
func relayResponse(ctx context.Context, batch *rpc.Batch, call rpc.Call, conn *rpc.ClientConn, method *rpc.Method, request []byte) error {
	reader := &responseReader{changes: rpc.NewWakeSignal()}
	reader.mutex.Lock()
	reader.stream = conn.OpenStream(batch, method, reader)
	reader.mutex.Unlock()
	defer reader.stream.Cancel(batch)
	reader.stream.Send(batch, request)
	reader.stream.CloseSend(batch)
	batch.Flush()
	totalBytes, err := reader.readPrefix(ctx)
	if err != nil {
		return err
	}
	if totalBytes > maxUnreadBytes {
		call.ReplyInParts(rpc.PartialResponse{
			TotalBytes: totalBytes,
			Timeout:    baseTransferTimeout + time.Duration(totalBytes/minTransferBytesPerSecond)*time.Second,
			WritePart:  func(write func([]byte)) error { return reader.readData(ctx, 1, write) },
		})
		return nil
	}
	return reader.readData(ctx, totalBytes, func(message []byte) { call.Reply(batch, message) })
}

// maxUnreadBytes in a responseReader withhold the stream's flow-control credit.
const maxUnreadBytes = 256 << 10

// responseReader receives the bytes of a response without assembling its message.
type responseReader struct {
	changes rpc.WakeSignal

	mutex  sync.Mutex
	stream rpc.ClientStream
	data   reactor.ByteQueue
	// err is io.EOF after a successful call.
	err error
}

// readPrefix returns the length of the message.
func (r *responseReader) readPrefix(ctx context.Context) (int, error) {
	if err := r.waitForData(ctx, messagePrefixBytes); err != nil {
		return 0, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	totalBytes := int(binary.BigEndian.Uint32(r.data.GetBytes()[1:]))
	r.data.ConsumeBytes(messagePrefixBytes)
	return totalBytes, nil
}

// readData waits for at least minBytes, and passes all unread ones to consume, which must not keep them.
func (r *responseReader) readData(ctx context.Context, minBytes int, consume func([]byte)) error {
	if err := r.waitForData(ctx, minBytes); err != nil {
		return err
	}
	var batch rpc.Batch
	r.mutex.Lock()
	data := r.data.TakeBytes()
	r.stream.SetReceivePaused(&batch, false)
	r.mutex.Unlock()
	batch.Flush()
	consume(data.GetBytes())
	data.ClearBytes()
	return nil
}

func (r *responseReader) waitForData(ctx context.Context, minBytes int) error {
	for {
		r.mutex.Lock()
		unreadBytes, err := r.data.GetLength(), r.err
		r.mutex.Unlock()
		switch {
		case unreadBytes >= minBytes:
			return nil
		case errors.Is(err, io.EOF):
			return errIncompleteResponse
		case err != nil:
			return err
		}
		select {
		case <-r.changes:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// HandleData replaces HandleMessage.
func (r *responseReader) HandleData(batch *rpc.Batch, data []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.data.AppendBytes(data); r.data.GetLength() > maxUnreadBytes {
		r.stream.SetReceivePaused(batch, true)
	}
	r.changes.NotifyWaiter()
}

func (*responseReader) HandleMessage(*rpc.Batch, []byte) {}
func (*responseReader) HandleHalfClose(*rpc.Batch)       {}
func (*responseReader) HandleWritable(*rpc.Batch)        {}

func (r *responseReader) HandleClose(_ *rpc.Batch, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.err = err; err == nil {
		r.err = io.EOF
	}
	r.changes.NotifyWaiter()
}
