package watchsim

import (
	"bytes"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

var errBroken = status.Error(codes.Unavailable, "the connection broke")

// pipe is one stream. It implements rpc.ServerStream, and its clientEnd rpc.ClientStream.
type pipe struct {
	rpc.CallInfo
	world                          *world
	server, client                 rpc.Receiver
	serverExecutor, clientExecutor *executor
	target                         *node
	windowBytes                    int

	requests [][]byte
	// parts were sent and not read. unreadBytes is their size, and maxUnreadBytes its peak.
	parts                       []messagePart
	unreadBytes, maxUnreadBytes int
	// followingBytes remain of the message that the server is sending.
	followingBytes int
	// partialMessage is what the client has read of an incomplete message.
	partialMessage []byte
	// finishError is the status that follows parts.
	finishError                                         error
	isStalled, isReceivePaused, needsWritable, isClosed bool
	requestCount, responseBytes                         int
}

type messagePart struct {
	data        []byte
	endsMessage bool
}

func (w *world) openPipe(target *node, accept rpc.StreamHandler, token string, client rpc.Receiver, clientExecutor *executor, windowBytes int) *pipe {
	p := &pipe{
		CallInfo: rpc.NewCallInfo(metadata.Pairs(
			tokenKey, token, wire.FeedCompressionKey, wire.FeedCompressionZstd,
			wire.FeedDeltaKey, wire.FeedDeltaVersion, wire.FeedContenderStateKey, "true",
		), nil),
		world: w, client: client, target: target,
		serverExecutor: pickRandom(w, target.executors...), clientExecutor: clientExecutor, windowBytes: windowBytes,
	}
	p.server = accept(&p.serverExecutor.flushQueue, p)
	w.pipes = append(w.pipes, p)
	return p
}

func (p *pipe) GetWritableBytes() int {
	writableBytes := max(p.windowBytes-p.unreadBytes, 0)
	p.needsWritable = p.needsWritable || writableBytes == 0
	return writableBytes
}

func (p *pipe) IsWritable() bool                                 { return p.GetWritableBytes() > 0 }
func (p *pipe) Send(flushQueue *rpc.FlushQueue, parts ...[]byte) { p.SendPart(flushQueue, 0, parts...) }

func (p *pipe) SendPart(flushQueue *rpc.FlushQueue, followingBytes int, parts ...[]byte) {
	data := bytes.Join(parts, nil)
	if p.followingBytes != 0 && p.followingBytes != len(data)+followingBytes {
		p.world.reportViolation("framing", "a part has %d + %d bytes, expected %d", len(data), followingBytes, p.followingBytes)
	}
	if p.followingBytes = followingBytes; p.isClosed || p.finishError != nil {
		return
	}
	p.parts, p.unreadBytes = append(p.parts, messagePart{data, followingBytes == 0}), p.unreadBytes+len(data)
	p.maxUnreadBytes, p.responseBytes = max(p.maxUnreadBytes, p.unreadBytes), p.responseBytes+len(data)
	flushQueue.Defer(p)
}

// RunFlush makes one part readable.
func (p *pipe) RunFlush(*rpc.FlushQueue) {
	if !p.isStalled {
		p.clientExecutor.postFunc(p.readPart)
	}
}

func (p *pipe) IsAbandoned() bool { return p.isClosed }

func (p *pipe) Finish(_ *rpc.FlushQueue, err error) {
	if p.finishError == nil {
		p.finishError = err
		p.clientExecutor.postFunc(p.readPart)
	}
}

func (p *pipe) readPart(flushQueue *rpc.FlushQueue) {
	if p.isClosed || p.isStalled {
		return
	}
	if len(p.parts) == 0 {
		if p.finishError != nil {
			p.closePipe(p.finishError)
		}
		return
	}
	part := p.parts[0]
	p.parts, p.unreadBytes, p.partialMessage = p.parts[1:], p.unreadBytes-len(part.data), append(p.partialMessage, part.data...)
	if p.needsWritable && p.unreadBytes < p.windowBytes {
		p.needsWritable = false
		p.serverExecutor.postFunc(p.server.HandleWritable)
	}
	if message := p.partialMessage; part.endsMessage {
		p.partialMessage = nil
		p.world.trace.Write(message)
		p.client.HandleMessage(flushQueue, message)
		// A message is valid only during the callback.
		clear(message)
	}
}

// readBytes lets a stalled client read about byteCount bytes.
func (p *pipe) readBytes(byteCount int) {
	for byteCount > 0 && len(p.parts) > 0 {
		byteCount, p.isStalled = byteCount-len(p.parts[0].data), false
		p.readPart(nil)
		p.isStalled = true
		p.world.runTasks(maxSettleSteps)
	}
}

func (p *pipe) setStalled(isStalled bool) {
	if p.isStalled = isStalled; !isStalled {
		for range len(p.parts) + 1 {
			p.clientExecutor.postFunc(p.readPart)
		}
	}
}

func (p *pipe) SetReceivePaused(_ *rpc.FlushQueue, isPaused bool) {
	if p.isReceivePaused = isPaused; !isPaused {
		p.serverExecutor.postFunc(p.readRequest)
	}
}

func (p *pipe) readRequest(flushQueue *rpc.FlushQueue) {
	const maxRequestBytes = 4 << 20
	if p.isClosed || p.isReceivePaused || len(p.requests) == 0 {
		return
	}
	request := p.requests[0]
	if p.requests = p.requests[1:]; len(p.requests) > 0 {
		p.serverExecutor.postFunc(p.readRequest)
	}
	if len(request) > maxRequestBytes {
		p.closePipe(status.Error(codes.ResourceExhausted, "the message is too large"))
		return
	}
	p.server.HandleMessage(flushQueue, request)
	clear(request)
}

// closePipe drops everything in flight.
func (p *pipe) closePipe(err error) {
	if p.isClosed {
		return
	}
	p.isClosed = true
	p.world.pipes = slices.DeleteFunc(p.world.pipes, func(other *pipe) bool { return other == p })
	p.serverExecutor.postFunc(func(flushQueue *rpc.FlushQueue) { p.server.HandleClose(flushQueue, err) })
	p.clientExecutor.postFunc(func(flushQueue *rpc.FlushQueue) { p.client.HandleClose(flushQueue, err) })
}

type clientEnd struct{ pipe *pipe }

func (c clientEnd) Send(_ *rpc.FlushQueue, parts ...[]byte) {
	p := c.pipe
	if p.requests, p.requestCount = append(p.requests, bytes.Join(parts, nil)), p.requestCount+1; len(p.requests) == 1 {
		p.serverExecutor.postFunc(p.readRequest)
	}
}

func (c clientEnd) Cancel(*rpc.FlushQueue) {
	c.pipe.closePipe(status.Error(codes.Canceled, "canceled"))
}
func (clientEnd) IsWritable() bool                       { return true }
func (clientEnd) CloseSend(*rpc.FlushQueue)              {}
func (clientEnd) SetReceivePaused(*rpc.FlushQueue, bool) {}
