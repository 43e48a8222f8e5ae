package proxysim

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
)

const (
	frameOverheadBytes    = 100
	retransmissionTimeout = 200 * time.Millisecond
)

var (
	errConnectionClosed = status.Error(codes.Unavailable, "rpc: connection closed")
	errStreamCanceled   = status.Error(codes.Canceled, "context canceled")
)

// frame runs in the receiving process.
type frame struct {
	byteCount int
	deliver   func(*rpc.FlushQueue)
}

// socket is one end of a reliable, ordered connection. The dialing end implements the methods of rpc.ClientConn.
type socket struct {
	*poller
	peer         *socket
	connectionID uint64
	streams      map[uint64]*stream
	input        []frame
	closed       chan struct{}
	// onClose, if not nil, is called once the connection has ended.
	onClose func()
	// The link is busy with this socket's frames until sendEndTime, and the last of them arrives at arrivalTime.
	sendEndTime, arrivalTime time.Duration
	// canceledPuts is used on a worker's connection.
	canceledPuts [maxKeyCount]cancellationLog
	// confirmations holds the tasks of ConfirmClient that wait for the peer.
	confirmations []rpc.Flusher
}

func (p *poller) newSocket(connectionID uint64) *socket {
	s := &socket{poller: p, connectionID: connectionID, streams: map[uint64]*stream{}, closed: make(chan struct{})}
	p.sockets = append(p.sockets, s)
	return s
}

// dialMachine returns nil if no process listens on target.
func (p *poller) dialMachine(target *machine) *socket {
	if target.process == nil {
		return nil
	}
	id := p.world.allocateID()
	client, server := p.newSocket(id), pickRandom(p.world, target.process.pollers...).newSocket(id)
	client.peer, server.peer = server, client
	return client
}

func (s *socket) isClosed() bool { return s.streams == nil }

// sendFrame returns the time at which the frame is in the peer's socket.
func (s *socket) sendFrame(payloadBytes int, deliver func(*rpc.FlushQueue)) time.Duration {
	w, peer, sent := s.world, s.peer, frame{frameOverheadBytes + payloadBytes, deliver}
	var transferTime, delay time.Duration
	for _, end := range []*socket{s, peer} {
		if s.address == peer.address {
			break
		}
		s.sendEndTime, delay = max(s.sendEndTime, end.partitionEndTime), delay+end.delay
		if remainingTime := end.rateLimitEndTime - max(s.sendEndTime, w.now); remainingTime > 0 {
			transferTime = min(time.Second*time.Duration(sent.byteCount*end.countBusyConnections())/time.Duration(end.bytesPerSecond), remainingTime)
		}
		if end.lossPercent != 0 && w.drawChance(end.lossPercent) {
			delay += retransmissionTimeout
		}
	}
	s.sendEndTime = max(s.sendEndTime, w.now) + transferTime
	s.arrivalTime = max(s.arrivalTime, s.sendEndTime+delay)
	w.runAfter(s.arrivalTime-w.now, func() {
		if peer.input = append(peer.input, sent); len(peer.input) == 1 {
			peer.readySockets = append(peer.readySockets, peer)
			peer.scheduleIteration()
		}
	})
	return s.arrivalTime
}

// countBusyConnections includes s. TCP divides a link evenly among them.
func (s *socket) countBusyConnections() (count int) {
	for _, other := range s.sockets {
		if other == s || max(other.sendEndTime, other.peer.sendEndTime) > s.world.now {
			count++
		}
	}
	return max(count, 1)
}

func (s *socket) readFrames(flushQueue *rpc.FlushQueue) (byteCount int) {
	for _, received := range s.input {
		if byteCount += received.byteCount; !s.isClosed() {
			received.deliver(flushQueue)
		}
	}
	s.input = nil
	return byteCount
}

// Close lets the frames in flight arrive.
func (s *socket) Close() {
	if s.isClosed() {
		return
	}
	s.sendFrame(0, func(*rpc.FlushQueue) { s.peer.Close() })
	for _, id := range slices.Sorted(maps.Keys(s.streams)) {
		s.streams[id].endStream(errConnectionClosed)
	}
	for _, task := range s.confirmations {
		s.postTask(task.RunFlush)
	}
	s.streams, s.sockets = nil, slices.DeleteFunc(s.sockets, func(other *socket) bool { return other == s })
	if close(s.closed); s.onClose != nil {
		s.onClose()
	}
}

// Abort is Close, because a reset cannot recall the packets that have left.
func (s *socket) Abort() { s.Close() }

func (s *socket) NotifyClosed(onClose func()) {
	if s.onClose = onClose; s.isClosed() {
		onClose()
	}
}

func (*socket) CallAndWait(context.Context, *rpc.Method, []byte) ([]byte, error) {
	panic("a simulation cannot block")
}

func (s *socket) Done() <-chan struct{} { return s.closed }

func (s *socket) OpenStream(_ *rpc.FlushQueue, method *rpc.Method, receiver rpc.Receiver) rpc.ClientStream {
	return s.openStream(method, 0, receiver)
}

// openStream sets no deadline if timeout is 0.
func (s *socket) openStream(method *rpc.Method, timeout time.Duration, receiver rpc.Receiver) *stream {
	client := &stream{socket: s, id: s.world.allocateID(), receiver: receiver}
	if s.isClosed() {
		client.endStream(rpc.ErrNotProcessed)
		return client
	}
	server := &stream{socket: s.peer, id: client.id, peer: client, CallDescription: rpc.CallDescription{Metadata: metadata.MD{}}}
	method.VisitMetadata(func(key, value string) { server.Metadata.Append(key, value) })
	if s.streams[client.id], client.peer = client, server; method.GetPath() == batchrpc.ExchangeMethod && strings.HasPrefix(s.address, "host") {
		client.observer = s.world.newTransmissionChecker(server)
	}
	s.sendFrame(0, func(flushQueue *rpc.FlushQueue) { server.acceptStream(flushQueue, method.GetPath(), timeout) })
	return client
}

func (s *socket) Call(flushQueue *rpc.FlushQueue, method *rpc.Method, request []byte, handler rpc.ResponseHandler) {
	s.startCall(flushQueue, method, 0, request, handler.HandleResponse)
}

// startCall passes handle the last message of the response.
func (s *socket) startCall(flushQueue *rpc.FlushQueue, method *rpc.Method, timeout time.Duration, request []byte, handle func(*rpc.FlushQueue, []byte, error)) *stream {
	var response []byte
	call := s.openStream(method, timeout, receiverFuncs{
		onMessage: func(_ *rpc.FlushQueue, message []byte) { response = message },
		onClose:   func(flushQueue *rpc.FlushQueue, err error) { handle(flushQueue, response, err) },
	})
	call.Send(flushQueue, request)
	call.CloseSend(flushQueue)
	return call
}

type receiverFuncs struct {
	onMessage func(*rpc.FlushQueue, []byte)
	onClose   func(*rpc.FlushQueue, error)
}

func (r receiverFuncs) HandleMessage(flushQueue *rpc.FlushQueue, message []byte) {
	r.onMessage(flushQueue, message)
}
func (r receiverFuncs) HandleClose(flushQueue *rpc.FlushQueue, err error) { r.onClose(flushQueue, err) }
func (receiverFuncs) HandleHalfClose(*rpc.FlushQueue)                     {}
func (receiverFuncs) HandleWritable(*rpc.FlushQueue)                      {}

// stream is one end of a call. It implements rpc.Call, rpc.ServerStream and rpc.ClientStream.
// It is always writable, so only the proxies' own flow control bounds what is in flight.
type stream struct {
	rpc.CallDescription
	socket   *socket
	peer     *stream
	id       uint64
	receiver rpc.Receiver
	canceler rpc.Canceler
	// observer, if not nil, receives each message when it is sent.
	observer rpc.Receiver
	// deadline is 0 if there is none. As in gRPC, it counts from when the server has read the request.
	deadline              time.Duration
	hasEnded, isCompleted bool
}

func (s *stream) acceptStream(flushQueue *rpc.FlushQueue, path string, timeout time.Duration) {
	if s.socket.streams[s.id] = s; timeout != 0 {
		s.deadline = s.socket.world.now + timeout
	}
	switch route, err := s.socket.router.FindRoute(path); {
	case err != nil:
		s.Finish(flushQueue, err)
	case route.UnaryHandler != nil:
		s.receiver = receiverFuncs{func(flushQueue *rpc.FlushQueue, request []byte) { route.UnaryHandler(flushQueue, s, request) }, func(*rpc.FlushQueue, error) {}}
	default:
		s.receiver = route.StreamHandler(flushQueue, s)
	}
}

func (s *stream) endStream(err error) {
	if s.hasEnded {
		return
	}
	delete(s.socket.streams, s.id)
	if s.hasEnded = true; s.canceler != nil {
		s.canceler.Cancel()
	}
	s.socket.postTask(func(flushQueue *rpc.FlushQueue) {
		if s.receiver != nil {
			s.receiver.HandleClose(flushQueue, err)
		}
	})
}

func (s *stream) sendFrame(payloadBytes int, deliver func(*rpc.FlushQueue)) {
	if s.hasEnded {
		return
	}
	s.socket.sendFrame(payloadBytes, func(flushQueue *rpc.FlushQueue) {
		if !s.peer.hasEnded {
			deliver(flushQueue)
		}
	})
}

func (s *stream) Send(_ *rpc.FlushQueue, parts ...[]byte) {
	message := bytes.Join(parts, nil)
	if s.observer != nil && !s.hasEnded {
		s.observer.HandleMessage(s.socket.flushQueue, message)
	}
	s.sendFrame(len(message), func(flushQueue *rpc.FlushQueue) {
		if receiver, takesData := s.peer.receiver.(rpc.DataReceiver); takesData {
			receiver.HandleData(flushQueue, append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...))
		} else {
			s.peer.receiver.HandleMessage(flushQueue, message)
		}
	})
}

func (s *stream) CloseSend(*rpc.FlushQueue) {
	s.sendFrame(0, func(flushQueue *rpc.FlushQueue) { s.peer.receiver.HandleHalfClose(flushQueue) })
}

func (s *stream) Finish(_ *rpc.FlushQueue, err error) {
	err = rpc.ConvertToStatus(err).Err()
	s.sendFrame(0, func(*rpc.FlushQueue) { s.peer.endStream(err) })
	s.endStream(err)
}

func (s *stream) Cancel(flushQueue *rpc.FlushQueue) { s.Finish(flushQueue, errStreamCanceled) }

func (s *stream) Reply(flushQueue *rpc.FlushQueue, message []byte) {
	s.ReplyVectored(flushQueue, [][]byte{message})
}

func (s *stream) ReplyVectored(flushQueue *rpc.FlushQueue, parts [][]byte) {
	s.Send(flushQueue, parts...)
	s.Fail(flushQueue, nil)
}

func (s *stream) Fail(flushQueue *rpc.FlushQueue, err error) {
	s.requireIncomplete()
	s.isCompleted, s.canceler = true, nil
	s.Finish(flushQueue, rpc.ConvertCallFailure(err))
}

// requireIncomplete stands for the real transport, which reuses the memory of a completed call.
func (s *stream) requireIncomplete() {
	if s.isCompleted {
		panic("a unary call is used after its completion")
	}
}

func (s *stream) NotifyAbandoned(canceler rpc.Canceler) {
	if s.canceler = canceler; s.IsAbandoned() {
		canceler.Cancel()
	}
}

func (s *stream) IsAbandoned() bool {
	s.requireIncomplete()
	return s.hasEnded
}

// ConfirmClient makes one round trip, because a simulated client sends its frames in order.
func (s *stream) ConfirmClient(_ *rpc.FlushQueue, task rpc.Flusher) bool {
	if s.IsAbandoned() {
		return false
	}
	server := s.socket
	server.confirmations = append(server.confirmations, task)
	server.sendFrame(0, func(*rpc.FlushQueue) {
		server.peer.sendFrame(0, func(flushQueue *rpc.FlushQueue) {
			flushQueue.Defer(server.confirmations[0])
			server.confirmations = server.confirmations[1:]
		})
	})
	return true
}

func (s *stream) GetRemainingTime() (time.Duration, bool) {
	return cmp.Or(s.deadline, time.Hour) - s.socket.world.now, s.deadline != 0
}

func (s *stream) GetConnectionID() uint64              { return s.socket.connectionID }
func (*stream) IsWritable() bool                       { return true }
func (*stream) GetWritableBytes() int                  { return 1 << 20 }
func (*stream) SetReceivePaused(*rpc.FlushQueue, bool) {}
func (*stream) SendPart(*rpc.FlushQueue, int, ...[]byte) {
	panic("no simulated response is sent in parts")
}
func (*stream) ReplyInParts(rpc.PartialResponse) { panic("no simulated response is sent in parts") }
