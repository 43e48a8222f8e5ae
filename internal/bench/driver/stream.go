package driver

import (
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quorate/internal/transport/rpc"
)

// StreamOwner receives the events of a Stream.
type StreamOwner interface {
	// HandleOpen is called for the first call and for each that replaces a broken one. The owner sends its state.
	HandleOpen(stream *Stream)
	HandleMessage(message []byte)
}

// Stream is a streaming call that is reopened, after any failure, until Close.
// Its methods must be called in a callback of its shard.
type Stream struct {
	// BreakTime is when the last call ended, or 0.
	BreakTime time.Duration
	link      *Link
	method    Method
	owner     StreamOwner
	// attempt is nil between calls.
	attempt  *streamAttempt
	isClosed bool
	// backoff delays the next call. It doubles with each call that ends without a message.
	backoff time.Duration
}

// streamAttempt is one call of a Stream. It repeats the shard and the owner, which saves two cache misses per message.
type streamAttempt struct {
	shard *Shard
	// owner never changes, so PrefetchState needs no lock.
	owner       StreamOwner
	stream      *Stream
	call        rpc.ClientStream
	hasMessage  bool
	isAbandoned bool
}

// OpenStream opens a stream of method, at once if the link is connected.
func (l *Link) OpenStream(method Method, owner StreamOwner) *Stream {
	stream := &Stream{link: l, method: method, owner: owner}
	l.streams = append(l.streams, stream)
	stream.openAttempt()
	return stream
}

// Send sends message, or discards it if the stream is between calls.
func (s *Stream) Send(message []byte) {
	if s.attempt != nil {
		shard := s.link.Shard
		shard.messageParts[0] = message
		s.attempt.call.Send(shard.flushQueue, shard.messageParts[:]...)
	}
}

// SetReceivePaused withholds or resumes flow-control credit for the current call.
func (s *Stream) SetReceivePaused(isPaused bool) {
	if s.attempt != nil {
		s.attempt.call.SetReceivePaused(s.link.Shard.flushQueue, isPaused)
	}
}

// Restart cancels the current call, and opens another after a short delay.
func (s *Stream) Restart() {
	s.abandonAttempt()
	shard := s.link.Shard
	shard.ScheduleTimer(shard.drawRetryTime()+s.backoff, TimerFunc(func(time.Duration) { s.openAttempt() }))
	s.backoff = min(2*s.backoff+retryJitter, maxRetryDelay)
}

// Close cancels the stream. The owner gets no more events. A nil Stream is already closed.
func (s *Stream) Close() {
	if s == nil || s.isClosed {
		return
	}
	s.isClosed = true
	s.abandonAttempt()
	index := slices.Index(s.link.streams, s)
	s.link.streams = slices.Delete(s.link.streams, index, index+1)
}

func (s *Stream) openAttempt() {
	if s.isClosed || s.attempt != nil || s.link.transport == nil {
		return
	}
	s.attempt = &streamAttempt{shard: s.link.Shard, owner: s.owner, stream: s}
	s.attempt.call = s.link.transport.openStream(s.link.Shard.flushQueue, s.method, s.attempt)
	s.owner.HandleOpen(s)
}

func (s *Stream) abandonAttempt() {
	if s.attempt != nil {
		s.attempt.call.Cancel(s.link.Shard.flushQueue)
		s.attempt.isAbandoned = true
		s.attempt, s.BreakTime = nil, s.link.Shard.Now
	}
}

// PrefetchState implements rpc.Prefetcher.
func (a *streamAttempt) PrefetchState() {
	if prefetcher, canPrefetch := a.owner.(rpc.Prefetcher); canPrefetch {
		prefetcher.PrefetchState()
	}
}

func (a *streamAttempt) HandleMessage(flushQueue *rpc.FlushQueue, message []byte) {
	a.shard.lockShard(flushQueue)
	if !a.isAbandoned {
		if !a.hasMessage {
			a.hasMessage = true
			a.stream.backoff = 0
		}
		a.owner.HandleMessage(message)
	}
	a.shard.unlockShard()
}

func (a *streamAttempt) HandleClose(flushQueue *rpc.FlushQueue, err error) {
	stream, shard := a.stream, a.shard
	shard.lockShard(flushQueue)
	defer shard.unlockShard()
	if a.isAbandoned || shard.Run.ctx.Err() != nil {
		return
	}
	if stream.Restart(); errors.Is(err, rpc.ErrTooManyCalls) {
		stream.link.reservationEndTime = shard.Now + minRetryDelay + retryJitter
	}
	if err == nil {
		err = status.Error(codes.Unknown, "server ended a stream with status OK")
	}
	if status.Code(err) == codes.Unavailable {
		// The replica is gone, shutting down or cut off. Stock clients also resume silently.
		stream.link.Reconnect()
	} else {
		shard.CountError(err)
	}
}

func (*streamAttempt) HandleHalfClose(*rpc.FlushQueue) {}
func (*streamAttempt) HandleWritable(*rpc.FlushQueue)  {}
