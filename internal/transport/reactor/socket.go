package reactor

import (
	"errors"
	"fmt"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"quorate/internal/platform/clock"
)

// MaxUnconsumedBytes is the most that Handler.HandleInput may leave.
const MaxUnconsumedBytes = 17 << 10

const (
	readEvents   = unix.EPOLLIN | unix.EPOLLRDHUP
	hangUpEvents = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
)

// ErrClosedLocally is the reason for closing a socket that has not failed.
var ErrClosedLocally = errors.New("closed by this process")

// Handler is the protocol of a Socket. Only the socket's poller calls it, so calls never overlap.
type Handler interface {
	// HandleInput receives plaintext, which is valid during the call. The next input starts with rest.
	HandleInput(flushQueue *FlushQueue, input []byte) (rest []byte, err error)
	// HandleWritable follows SetInterest. It reports whether it has more to write to a socket that is not full.
	HandleWritable() (hasMoreWork bool)
	// HandleNotification follows Notify. It must schedule the timer again.
	HandleNotification(flushQueue *FlushQueue)
	HandleTimer(flushQueue *FlushQueue, now time.Duration)
	// HandleError reports the end of the input or an error of HandleInput. It must call Unregister.
	HandleError(flushQueue *FlushQueue, err error)
}

// Socket is a Stream that a Poller reads.
type Socket struct {
	Stream
	// HasReadPriority suits a socket that carries the calls of the poller's other sockets. With an equal
	// share of the reads, a saturated poller would accept requests faster than it reads their responses.
	HasReadPriority bool
	// CarriesRenewals means that a lease depends on the socket. Only the handler's callbacks may use it.
	CarriesRenewals bool

	handler       Handler
	handlerRegion memoryRegion
	// inputPrefetcher is handler, or nil.
	inputPrefetcher InputPrefetcher
	poller          *Poller
	// Only the poller uses unconsumed, held, inputWaiters and lastDrainTime.
	unconsumed    ByteQueue
	held          *heldTasks
	inputWaiters  []inputWaiter
	lastDrainTime time.Duration
	// interest holds the epoll events that the handler has asked for.
	interest      atomic.Uint32
	lastWriteTime atomic.Int64

	// mutex orders the epoll_ctl calls. The poller writes the following fields under it, and may read them without.
	mutex        sync.Mutex
	slotIndex    int32
	isRegistered bool
	hasEnded     bool
}

// Attach takes over conn. The poller starts to read at the first Notify.
func (s *Socket) Attach(conn *Conn, poller *Poller, handler Handler) (err error) {
	s.handler, s.handlerRegion = handler, getRegion(reflect.Indirect(reflect.ValueOf(handler)))
	s.inputPrefetcher, _ = handler.(InputPrefetcher)
	s.poller = poller
	s.interest.Store(readEvents)
	s.Stream, err = conn.Detach()
	return err
}

// Notify schedules Handler.HandleNotification. Any goroutine may call it.
func (s *Socket) Notify() {
	p := s.poller
	p.mutex.Lock()
	p.notified = append(p.notified, s)
	p.unlockAndWake()
}

// RecordWrite tells the poller that the handler has just sent output. Any goroutine may call it.
func (s *Socket) RecordWrite() { s.lastWriteTime.Store(int64(clock.ReadMonotonic())) }

// GetPollTime returns the start time of the poller's iteration. Only the handler's callbacks may call it.
func (s *Socket) GetPollTime() time.Duration { return s.poller.now }

// HasIncompleteInput reports whether the input so far ends within a TLS record, or with a rest of HandleInput. Only the handler's callbacks may call it.
func (s *Socket) HasIncompleteInput() bool {
	return s.unconsumed.GetLength() > 0 || (s.session != nil && s.session.hasPartialRecord)
}

// ScheduleTimer ensures that HandleTimer runs soon after wakeTime. Only the handler's callbacks may call it.
func (s *Socket) ScheduleTimer(wakeTime time.Duration) {
	if p := s.poller; s.isRegistered {
		slot := &p.slots[s.slotIndex]
		slot.wakeTime, p.earliestWakeTime = min(slot.wakeTime, wakeTime), min(p.earliestWakeTime, wakeTime)
	}
}

// SetInterest enables or disables HandleInput and HandleWritable. Any goroutine may call it, but calls must not overlap.
func (s *Socket) SetInterest(needsInput, needsWritable bool) error {
	var events uint32
	if needsInput {
		events |= readEvents
	}
	if needsWritable {
		events |= unix.EPOLLOUT
	}
	if s.interest.Load() == events {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.interest.Store(events); !s.isRegistered {
		return nil
	}
	return s.controlEpollLocked(unix.EPOLL_CTL_MOD)
}

// Unregister ends all callbacks except HandleNotification. Only the handler's callbacks may call it.
func (s *Socket) Unregister() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hasEnded = true
	s.postHeldTasks()
	s.postInputWaiters()
	if !s.isRegistered {
		return
	}
	if err := s.controlEpollLocked(unix.EPOLL_CTL_DEL); err != nil && !errors.Is(err, unix.ENOENT) {
		panic(fmt.Sprintf("remove descriptor %d from epoll: %v", s.descriptor, err))
	}
	s.isRegistered = false
	s.poller.releaseSlot(s.slotIndex)
}

func (s *Socket) register(p *Poller) error {
	if s.isRegistered || s.hasEnded {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.slotIndex, s.isRegistered = p.allocateSlot(s), true
	if s.session != nil || s.held != nil {
		// The handshake may have read records that follow it, and held tasks need a further read.
		p.markReady(s.slotIndex, unix.EPOLLIN)
	}
	return s.controlEpollLocked(unix.EPOLL_CTL_ADD)
}

func (s *Socket) controlEpollLocked(operation int) error {
	p, events := s.poller, s.interest.Load()|unix.EPOLLET
	err := p.epoll.Control(operation, s.descriptor, events, s.slotIndex)
	if err == nil && s.HasReadPriority {
		err = p.priorityEpoll.Control(operation, s.descriptor, events, s.slotIndex)
	}
	return err
}

// handleEvents runs one quantum, and returns the events that epoll will not report again.
func (s *Socket) handleEvents(p *Poller, flushQueue *FlushQueue, events uint32) (byteCount int, remainingEvents uint32) {
	if events&unix.EPOLLOUT != 0 && s.handler.HandleWritable() {
		byteCount, remainingEvents = maxReadBytes, unix.EPOLLOUT
	}
	// When reading resumes, epoll_ctl reports the waiting input again.
	if events&(s.interest.Load()&readEvents|unix.EPOLLHUP|unix.EPOLLERR) == 0 {
		if s.releaseTasks(flushQueue, 0, true); len(s.inputWaiters) > 0 {
			s.releaseInputWaiters(flushQueue, 0, s.getUnreadBytes() == 0)
		}
		return byteCount, remainingEvents
	}
	s.prefetchReadState()
	offset := copy(p.readBuffer, s.unconsumed.GetBytes())
	readBytes, isDrained, err := s.ReadAvailable(p.readBuffer[offset:offset+maxReadBytes], p.ciphertextBuffer)
	if s.holdTasks(flushQueue, p.now, isDrained); readBytes > 0 {
		p.inputLimit.StartInput(p.now, p.inputDelay, readBytes)
		rest, inputErr := s.handler.HandleInput(flushQueue, p.readBuffer[:offset+readBytes])
		s.unconsumed.ClearBytes()
		s.unconsumed.AppendBytes(rest)
		if inputErr != nil {
			err = inputErr
		}
	}
	if s.releaseTasks(flushQueue, readBytes, isDrained); err != nil {
		s.unconsumed.ClearBytes()
		s.handler.HandleError(flushQueue, err)
	} else if !isDrained || events&hangUpEvents != 0 {
		// After a short read only an end of file can remain, and epoll reported it if it preceded the event.
		remainingEvents |= events &^ unix.EPOLLOUT
	}
	if len(s.inputWaiters) > 0 {
		s.releaseInputWaiters(flushQueue, readBytes, isDrained)
	}
	return byteCount + readBytes, remainingEvents
}
