package peer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"quorate/internal/platform/clock"
	"quorate/internal/raft"
)

const (
	minRedialDelay = 2 * time.Millisecond
	maxRedialDelay = 100 * time.Millisecond
)

type direction int

const (
	directionIncoming direction = iota
	directionOutgoing
)

// link holds the connections to one peer. Either side dials when it has none, so there
// may be two. Both sides then send on the one that the lower member ID dialed, which lets
// TCP acknowledgements ride on responses.
type link struct {
	transport *Transport
	id        raft.MemberID
	logger    *slog.Logger
	preferred direction
	purpose   purpose
	// control is the link of SendControl, and has none itself. Socket buffers and
	// retransmissions are per connection, so a priority inside one would not do.
	control *link
	// lossRatio is the latest argument of ReportPeerLoss. Only checkConnections uses it.
	lossRatio float64
	// active is the connection that Send uses, or nil.
	active atomic.Pointer[connection]
	// disconnected is signaled when active becomes nil.
	disconnected chan struct{}
	// snapshotFetches passes the connections that the peer has dialed for a snapshot to the transfer that waits for one.
	snapshotFetches chan *connection

	mutex       sync.Mutex
	connections [2]*connection
	// isDownReportPending is true from a connection's start until ReportPeerDown.
	isDownReportPending atomic.Bool
	// lastAddress is the peer's most recent known address.
	lastAddress string
	blackHole   blackHoleDetector
	silence     silenceSample
}

// newLink requires the transport's mutex.
func newLink(t *Transport, id raft.MemberID, purpose purpose) *link {
	l := &link{
		transport:       t,
		id:              id,
		purpose:         purpose,
		logger:          t.options.Logger.With("member", fmt.Sprintf("%x", id)),
		disconnected:    make(chan struct{}, 1),
		snapshotFetches: make(chan *connection),
	}
	if t.identity.MemberID < id {
		l.preferred = directionOutgoing
	}
	return l
}

func (l *link) listConnections() []*connection {
	l.mutex.Lock()
	connections := l.connections
	l.mutex.Unlock()
	return slices.DeleteFunc(connections[:], func(c *connection) bool { return c == nil })
}

// getAddress returns the address from the local membership, or else from the peer's own.
func (l *link) getAddress() string {
	if member, isMember := l.transport.findMember(l.id); isMember {
		return member.PeerAddress
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.lastAddress
}

// maintainConnection dials a member while there is no connection, and checks whether a non-member was removed.
func (l *link) maintainConnection() {
	failureLog := rate.Sometimes{Interval: 10 * time.Second}
	delay := minRedialDelay
	for {
		member, isMember := l.transport.findMember(l.id)
		switch isConnected := l.active.Load() != nil; {
		case isMember && !isConnected:
			if err := l.connectPeer(member.PeerAddress); err != nil && delay == maxRedialDelay {
				failureLog.Do(func() {
					l.logger.Warn("cannot connect to peer", "peer", member.Name, "address", member.PeerAddress, "error", err)
				})
			}
		case !isMember && isConnected && l.confirmRemoval():
			l.disconnectRemovedMember()
			return
		}
		delay = min(2*delay, maxRedialDelay)
		select {
		case <-l.transport.ctx.Done():
			return
		case <-l.disconnected:
			delay = minRedialDelay
		case <-time.After(delay):
		}
	}
}

// maintainControlConnection dials only a peer that is connected, so it has no failure of its own to report.
func (l *link) maintainControlConnection() {
	for t := l.transport; (*t.links.Load())[l.id] == l; {
		member, isMember := t.findMember(l.id)
		if isMember && l.active.Load() != nil && l.control.active.Load() == nil {
			if err := l.control.connectPeer(member.PeerAddress); err != nil {
				l.logger.Debug("cannot open the control connection", "error", err)
			}
		}
		if !clock.SleepUnlessDone(t.ctx, maxRedialDelay) {
			return
		}
	}
}

func (l *link) connectPeer(address string) error {
	startTime := clock.ReadMonotonic()
	c, err := l.transport.dialPeer(address, l.purpose, l.id)
	if err != nil {
		// The hello and a TLS handshake exceed one packet too.
		if now, timeout := clock.ReadMonotonic(), l.transport.options.Timeout; l.control != nil && now-startTime >= timeout {
			l.mutex.Lock()
			l.blackHole.recordFailure(l.control.active.Load(), now, timeout)
			l.mutex.Unlock()
		}
		if errors.Is(err, syscall.ECONNREFUSED) && l.active.Load() == nil && l.isDownReportPending.Swap(false) {
			l.transport.handler.ReportPeerDown(l.id)
		}
		return err
	}
	// A paused process answers late, when its address may already name another.
	if err := l.transport.checkSoleProcess(l.transport.buildHello(), c.remote); err != nil {
		c.cancel(err)
		return err
	}
	if l.needsSmallSegments() {
		l.logger.Warn("connected with small TCP segments, because only short messages reached the peer; check the path's MTU", "peer", c.remote.Name)
	}
	l.attachConnection(c, directionOutgoing)
	l.transport.goroutines.Go(func() { l.readUntilClosed(c, directionOutgoing) })
	return nil
}

// confirmRemoval reports whether the peer's removal has committed. A peer has an identity
// only after its addition committed, so absence after a read barrier proves the removal.
func (l *link) confirmRemoval() bool {
	if !l.transport.passReadBarrier() {
		return false
	}
	membership, _ := l.transport.handler.GetMembership()
	_, isMember := membership.FindMember(l.id)
	return !isMember
}

// disconnectRemovedMember gives the peer one timeout to answer its clients and hand over
// leadership. Then it gets the notice, or a refusal with the same meaning when it redials.
func (l *link) disconnectRemovedMember() {
	clock.SleepUnlessDone(l.transport.ctx, l.transport.options.Timeout)
	l.transport.retireLink(l.id)
	evidence, err := json.Marshal(l.transport.buildHello())
	for _, c := range l.listAllConnections() {
		if err == nil && c.socket.deliverAfterClose() == nil {
			c.sendFrame(kindRemoved, evidence)
		}
		c.cancel(errMemberRemoved)
	}
}

func (l *link) serveConnection(c *connection, direction direction) {
	l.attachConnection(c, direction)
	l.readUntilClosed(c, direction)
}

func (l *link) attachConnection(c *connection, direction direction) {
	if err := c.socket.attachConn(c.ctx, &c.stream); err != nil {
		c.cancel(err)
	}
	l.transport.disconnectOtherProcesses(l.id, c.remote.ProcessID)
	l.isDownReportPending.Store(true)
	l.updateConnections(func() {
		if previous := l.connections[direction]; previous != nil {
			previous.cancel(errors.New("replaced by a newer connection"))
		}
		l.connections[direction] = c
		if member, ok := c.remote.Membership.FindMember(l.id); ok {
			l.lastAddress = member.PeerAddress
		}
	}, c)
}

func (l *link) readUntilClosed(c *connection, direction direction) {
	l.transport.receiveUntilClosed(l.id, c)
	l.updateConnections(func() {
		if l.connections[direction] == c {
			l.connections[direction] = nil
			if l.control != nil && l.active.Load() == c {
				l.blackHole.recordFailure(l.control.active.Load(), clock.ReadMonotonic(), l.transport.options.Timeout)
			}
		}
	}, c)
}

// updateConnections runs update, which adds or removes changed, and selects the active connection.
func (l *link) updateConnections(update func(), changed *connection) {
	l.mutex.Lock()
	update()
	active := l.connections[l.preferred]
	if active == nil {
		active = l.connections[1-l.preferred]
	}
	previous := l.active.Swap(active)
	l.mutex.Unlock()

	switch {
	case l.transport.ctx.Err() != nil || l.purpose == purposeControl:
	case active == nil && previous != nil:
		l.logger.Info("peer disconnected", "peer", changed.remote.Name, "error", context.Cause(changed.ctx))
		select {
		case l.disconnected <- struct{}{}:
		default:
		}
	case active != previous:
		if previous == nil {
			l.logger.Info("peer connected", "peer", changed.remote.Name)
		}
		l.transport.handler.ReportPeerConnected(l.id)
	}
}
