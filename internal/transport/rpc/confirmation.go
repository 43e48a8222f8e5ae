package rpc

import (
	"context"
	"slices"

	h2 "golang.org/x/net/http2"

	"quorate/internal/transport/http2"
)

const (
	confirmationPayload = "quorate\x01"
	// confirmationPingCount is 2 because a client may send an ACK ahead of a RST_STREAM that it had queued earlier.
	confirmationPingCount = 2
	// maxPendingConfirmations bounds the memory of a client that sends calls but no ACK.
	maxPendingConfirmations = 1 << 16
)

// Confirmer is a call whose transport can find out whether its client still waits for it.
type Confirmer interface {
	// ConfirmClient defers task once the connection has ended, or has delivered all that the client had queued by now.
	// If the call is not abandoned then, its client was still waiting when ConfirmClient was called.
	// Over TCP it covers only the input that has arrived.
	// It returns false, and drops task, if the call has ended or its transport cannot confirm it.
	ConfirmClient(flushQueue *FlushQueue, task Flusher) (isStarted bool)
}

// ConfirmClient calls that of info, if it is a Confirmer.
func ConfirmClient(flushQueue *FlushQueue, info CallInfo, task Flusher) (isStarted bool) {
	confirmer, canConfirm := info.(Confirmer)
	return canConfirm && confirmer.ConfirmClient(flushQueue, task)
}

// IsInputDrained reports whether info is a gRPC call whose connection has delivered all input that has arrived.
// It replaces ConfirmClient over TCP, without a wait. It returns false unless flushQueue is the connection's poller's.
func IsInputDrained(flushQueue *FlushQueue, info CallInfo) bool {
	s, isNative := info.(*stream)
	return isNative && s.connection.socket.IsDrained(flushQueue)
}

// IsOriginAbandoned reports whether info is a call that outlives its cancellation, and has been canceled. It need not be started.
func IsOriginAbandoned(info CallInfo) bool {
	call, hasOrigin := info.(interface{ IsOriginAbandoned() bool })
	return hasOrigin && call.IsOriginAbandoned()
}

// NotifyOriginAbandoned calls canceler on another goroutine if IsOriginAbandoned(info) becomes true before the call is complete.
func NotifyOriginAbandoned(info CallInfo, canceler Canceler) {
	if call, hasOrigin := info.(interface{ NotifyOriginAbandoned(Canceler) }); hasOrigin {
		call.NotifyOriginAbandoned(canceler)
	}
}

// IgnoresCancellation reports whether info is a call of this process whose caller always waits for the outcome.
func IgnoresCancellation(info CallInfo) bool {
	call, isLocal := info.(interface{ IgnoresCancellation() bool })
	return isLocal && call.IgnoresCancellation()
}

type confirmerKey struct{}

// GetConfirmer returns the call whose abandonment ends ctx before any later input is handled, or nil.
func GetConfirmer(ctx context.Context) Confirmer {
	if confirmer, exists := ctx.Value(confirmerKey{}).(Confirmer); exists && ctx.Done() != nil {
		return confirmer
	}
	return nil
}

// confirmations shares one outstanding PING among the calls of a connection. The connection's mutex guards it.
type confirmations struct {
	pending []confirmation
	// unread holds the tasks that wait for the poller instead of a PING.
	unread []Flusher
	// ackCount counts the answered PINGs. One is outstanding unless pending is empty.
	ackCount uint64
}

type confirmation struct {
	task             Flusher
	requiredAckCount uint64
}

// ConfirmClient implements Confirmer.
func (s *stream) ConfirmClient(flushQueue *FlushQueue, task Flusher) (isStarted bool) {
	c := s.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isUnixSocket := c.remoteHost == ""
	switch {
	case s.isRemoved:
		return false
	case isUnixSocket:
		c.awaitPingsLocked(flushQueue, task)
	default:
		c.confirmations.unread = append(c.confirmations.unread, task)
		c.notifyPollerLocked()
	}
	return true
}

// awaitPingsLocked defers task once the client has answered confirmationPingCount PINGs that are not sent yet.
func (c *connection) awaitPingsLocked(flushQueue *FlushQueue, task Flusher) {
	if len(c.confirmations.pending) >= maxPendingConfirmations {
		c.requestCloseLocked(errKeepaliveTimeout)
	}
	added := confirmation{task: task, requiredAckCount: c.confirmations.ackCount + confirmationPingCount}
	if len(c.confirmations.pending) > 0 {
		added.requiredAckCount++
	} else {
		c.sendConfirmationPingLocked(flushQueue)
	}
	c.confirmations.pending = append(c.confirmations.pending, added)
}

func (c *connection) sendConfirmationPingLocked(flushQueue *FlushQueue) {
	c.output.AppendPing(0, confirmationPayload)
	c.scheduleFlushLocked(flushQueue)
}

// handleConfirmation reports whether f is the ACK of the outstanding PING.
func (c *connection) handleConfirmation(flushQueue *FlushQueue, f http2.Frame) bool {
	if f.Kind != h2.FramePing || !f.Flags.Has(h2.FlagPingAck) || string(f.Payload) != confirmationPayload {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.confirmations.pending) == 0 {
		return false
	}
	c.confirmations.ackCount++
	// After the last call of a draining connection, its socket is shut down.
	c.confirmations.releaseTasks(flushQueue, c.isDraining && c.streams.Count == 0)
	if len(c.confirmations.pending) > 0 {
		c.sendConfirmationPingLocked(flushQueue)
	}
	if c.eventHold.isActive() {
		flushQueue.Defer((*eventHoldCheck)(c))
	}
	return true
}

// releaseTasks defers those that are due, or all of them if haveCallsEnded.
func (c *confirmations) releaseTasks(flushQueue *FlushQueue, haveCallsEnded bool) {
	count := 0
	for ; count < len(c.pending) && (haveCallsEnded || c.pending[count].requiredAckCount <= c.ackCount); count++ {
		flushQueue.Defer(c.pending[count].task)
	}
	c.pending = slices.Delete(c.pending, 0, count)
}
