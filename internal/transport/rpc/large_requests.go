package rpc

import (
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"quorate/internal/platform/clock"
)

// maxAdmittedRequestBytes is four times what a replica commits at once, which keeps its pipeline full.
const maxAdmittedRequestBytes = 8 << 20

// largeRequests applies backpressure to the unary requests of one connection that exceed the stream window.
// Such a request gets the flow-control credit for its remainder only while the connection has few others unanswered.
// So a burst waits in the client, and small requests overtake it. The connection's mutex guards it.
type largeRequests struct {
	// admittedBytes is the sum of stream.admittedBytes.
	admittedBytes int
	// waiting is in the order of arrival. It may name streams that have ended.
	waiting []waitingRequest
}

type waitingRequest struct {
	streamID    uint32
	arrivalTime time.Duration
}

// HasWaitedTooLong reports whether a call that has been queued since arrivalTime has used up four fifths of the time
// to its deadline. A queue refuses such a call. Under a lasting excess it would otherwise start each just before its
// deadline, and none would finish.
func HasWaitedTooLong(info CallInfo, arrivalTime time.Duration) bool {
	remaining, hasDeadline := GetRemainingTime(info)
	return hasDeadline && 4*remaining < clock.ReadMonotonic()-arrivalTime
}

// needsAdmission excludes the calls that may wait for any time once they are received, and those of a proxy, whose
// connection many clients share.
func (s *stream) needsAdmission(totalBytes int) bool {
	return s.refusalObserver != nil && totalBytes > s.connection.limits.streamWindowBytes &&
		!s.HasMetadata(ClientMetadataKey)
}

func (c *connection) hasAdmissionRoomLocked() bool {
	return c.largeRequests.admittedBytes < min(maxAdmittedRequestBytes, c.limits.maxBufferedInputBytes/8)
}

// admitOrQueueRequest follows the prefix of a request of totalBytes. It returns how many of them can arrive now.
func (s *stream) admitOrQueueRequest(totalBytes int) (receivableBytes int) {
	c := s.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	requests := &c.largeRequests
	// On a narrow link, the byteWindow grants the credit.
	if c.getWindowReduction() != 0 || (len(requests.waiting) == 0 && c.hasAdmissionRoomLocked()) {
		s.admitRequestLocked(totalBytes)
		return totalBytes
	}
	s.isReceivePaused = true
	if len(requests.waiting) > 2*c.streams.Count {
		requests.waiting = slices.DeleteFunc(requests.waiting, func(request waitingRequest) bool {
			return c.streams.GetStream(request.streamID) == nil
		})
	}
	requests.waiting = append(requests.waiting, waitingRequest{s.id, clock.ReadMonotonic()})
	return c.limits.streamWindowBytes
}

// setRequestCounted stops counting a complete request while its client has not ended the stream, which the client may
// delay until it has sent others. The request counts again from its dispatch.
func (s *stream) setRequestCounted(isCounted bool) {
	if !s.needsAdmission(s.inputBytes) {
		return
	}
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	if !isCounted {
		s.releaseAdmissionLocked()
	} else if s.admittedBytes == 0 && !s.isRemoved {
		s.admitRequestLocked(s.inputBytes)
	}
}

func (s *stream) admitRequestLocked(totalBytes int) {
	s.admittedBytes = totalBytes
	s.connection.largeRequests.admittedBytes += totalBytes
}

// releaseAdmissionLocked follows the completion of a call, or its end before it was dispatched.
func (s *stream) releaseAdmissionLocked() {
	if s.admittedBytes == 0 {
		return
	}
	c := s.connection
	c.largeRequests.admittedBytes -= s.admittedBytes
	s.admittedBytes = 0
	if len(c.largeRequests.waiting) > 0 && !c.isClosed {
		c.notifyPollerLocked()
	}
}

// admitWaitingRequestsLocked opens the windows of the oldest requests that fit. Only the poller calls it.
func (c *connection) admitWaitingRequestsLocked(flushQueue *FlushQueue) {
	requests := &c.largeRequests
	for len(requests.waiting) > 0 && c.hasAdmissionRoomLocked() {
		request := requests.waiting[0]
		requests.waiting = requests.waiting[1:]
		s := c.streams.GetStream(request.streamID)
		switch {
		case s == nil || s.isDispatched || s.hasCompleteInput() || s.isSendClosed:
		case HasWaitedTooLong(s, request.arrivalTime):
			c.abortStreamLocked(flushQueue, s, rpctypes.ErrGRPCRequestTooManyRequests)
		case s.reserveInput(s.inputBytes) != nil:
			c.abortStreamLocked(flushQueue, s, errInputBudget)
		default:
			s.admitRequestLocked(s.inputBytes)
			s.isReceivePaused = false
			s.replenishWindowLocked(flushQueue, s.inputBytes)
		}
	}
}
