package peer

import (
	"errors"
	"slices"
	"time"

	"quorate/internal/raft"
)

// A process of an earlier release keeps claiming to be verified after its member was verified in another process. Its log shows that,
// because it ends before that verification. So does the log of a process that is still catching up, which says that it is unverified.
//
// A connection with such a log in its hello is quarantined until a message says so. It delivers no other message,
// and carries no entries, with which the process would pass the check after its next start.

var errQuarantined = errors.New("the peer runs an earlier release, with a log that ends before its member's latest verification")

// quarantineIfSuperseded must precede every use of c for frames.
func (t *Transport) quarantineIfSuperseded(c *connection) {
	if c.remote.ProcessID == 0 && t.handler.SummarizeLog().LacksVerification(c.remote.MemberID, c.remote.Log) {
		c.isQuarantined.Store(true)
		time.AfterFunc(t.options.Timeout, func() { t.closeIfQuarantined(c) })
	}
}

// deliverFrame passes the payload of a data frame to the handler, unless the quarantine of its connection goes on.
func (t *Transport) deliverFrame(r *receiver, payload []byte) {
	c := r.connection
	if c.isQuarantined.Load() {
		var message raft.Message
		if message.Decode(payload) != nil || message.IsVerified {
			if l := (*t.links.Load())[r.from]; l != nil {
				l.closeOutdatedConnections()
			}
			if c.ctx.Err() == nil {
				c.hasDroppedMessage.Store(true)
			}
			return
		}
		c.isQuarantined.Store(false)
	}
	t.handler.ReceiveFrame(r.from, payload)
}

// closeOutdatedConnections closes the quarantined connections before their timeout if the peer has another, through which it may just have been verified.
// The next hello decides. It acts once per timeout, so that a replaced process does not dial in a loop, and is still logged.
func (l *link) closeOutdatedConnections() {
	connections := l.listAllConnections()
	if !slices.ContainsFunc(connections, func(c *connection) bool { return !c.isQuarantined.Load() }) {
		return
	}
	l.earlyClose.Do(func() {
		for _, c := range connections {
			if c.isQuarantined.Load() {
				c.cancel(errQuarantined)
			}
		}
	})
}

// closeIfQuarantined makes the peer send another hello, because it may have caught up through another connection.
func (t *Transport) closeIfQuarantined(c *connection) {
	if !c.isQuarantined.Load() {
		return
	}
	if c.hasDroppedMessage.Load() {
		t.refusalLog.Do(func() {
			t.options.Logger.Warn("ignoring a peer: stop it if it was replaced, or else upgrade it", "peer", c.remote.Name, "error", errQuarantined)
		})
	}
	c.cancel(errQuarantined)
}

// mayCarry reports whether the encoded message may be sent on c.
func (c *connection) mayCarry(frame []byte) bool {
	if !c.isQuarantined.Load() {
		return true
	}
	var message raft.Message
	return message.Decode(frame) == nil && len(message.Entries) == 0
}
