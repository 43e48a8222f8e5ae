package sim

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"quorate/internal/raft"
	"quorate/internal/storage/snapshot"
)

var errTransferFailed = errors.New("simulated snapshot transfer failure")

// linkAction is what the network does with a message.
type linkAction int

const (
	actionDeliver linkAction = iota
	actionDrop
	// actionHold keeps a message until releaseHeld, as a retransmitting connection does.
	actionHold
)

// lane is one of the two connections between a pair of nodes.
type lane int

const (
	laneEntries lane = iota
	laneControl
	laneCount
)

// envelope is a message in flight.
type envelope struct {
	from, to *node
	frame    []byte
	// stream is the encoded snapshot if frame is its header.
	stream       []byte
	lane         lane
	contactTimes [maxNodeCount]time.Duration
}

// network delivers messages out of order, also to later incarnations of their recipient.
type network struct {
	cluster *cluster
	// A message takes minDelay plus up to maxDelay.
	minDelay, maxDelay time.Duration
	// A long delay is up to four election timeouts.
	lossRate, duplicationRate, longDelayRate float64
	// isOrdered keeps the order of a lane's messages, except for those with a long delay.
	isOrdered bool
	// links holds the action for each sender and recipient index.
	links [maxNodeCount][maxNodeCount]linkAction
	// reportsUnreachable lets senders detect the links that do not deliver.
	reportsUnreachable bool
	// intercept, if set, sees each message, whose From and To are set, and can overrule a delivery.
	intercept func(*raft.Message) linkAction
	// omitsCommitBound, if set, selects the messages whose sender or recipient acts as release 0.1, which has no commit bound.
	omitsCommitBound func(*raft.Message) bool

	held          []*envelope
	deliveryTimes [laneCount][maxNodeCount][maxNodeCount]time.Duration
	message       raft.Message
}

// transport implements replica.Transport.
type transport struct{ node *node }

func (t transport) SetMembership(raft.Membership) {}

func (t transport) ResetConnection(to raft.MemberID) {
	w := &t.node.cluster.network
	w.held = slices.DeleteFunc(w.held, func(e *envelope) bool {
		return e.from == t.node && e.to.id == to && e.lane == laneEntries && e.stream == nil
	})
}

func (t transport) IsUnreachable(id raft.MemberID) bool {
	w := &t.node.cluster.network
	return w.reportsUnreachable && w.links[t.node.id-1][id-1] != actionDeliver
}

func (t transport) Send(to raft.MemberID, frame []byte) { t.sendFrame(laneEntries, to, frame) }

func (t transport) SendControl(to raft.MemberID, frame []byte) { t.sendFrame(laneControl, to, frame) }

func (t transport) sendFrame(lane lane, to raft.MemberID, frame []byte) {
	c := t.node.cluster
	c.network.sendEnvelope(&envelope{from: t.node, to: c.findRecipient(t.node, to), frame: bytes.Clone(frame), lane: lane})
}

func (t transport) SendInBackground(to raft.MemberID, _ int, _ bool, encodeParts func([]byte) [][]byte) {
	t.Send(to, slices.Concat(encodeParts(nil)...))
}

func (t transport) SendSnapshot(to raft.MemberID, header []byte, s *snapshot.Outgoing, done func(error)) {
	c := t.node.cluster
	var stream bytes.Buffer
	err := s.WriteStream(&stream, snapshot.FormatPeer)
	if !c.network.sendEnvelope(&envelope{from: t.node, to: c.findRecipient(t.node, to), frame: header, stream: stream.Bytes()}) {
		err = errTransferFailed
	}
	t.node.scheduleInProcess(c.drawDuration(20*c.network.maxDelay), func() { done(err) })
}

// sendEnvelope reports whether e is on its way.
func (w *network) sendEnvelope(e *envelope) bool {
	c, m := w.cluster, &w.message
	if err := m.Decode(e.frame); err != nil {
		panic(fmt.Sprintf("n%d sent an undecodable frame: %v", e.from.id, err))
	}
	m.From, m.To, m.MayOvertake = e.from.id, e.to.id, e.lane == laneControl
	c.checker.observeMessage(m)
	if w.omitsCommitBound != nil && w.omitsCommitBound(m) {
		m.CommitBound = raft.CommitBound{}
		e.frame = m.AppendEncoded(nil)
	}
	e.from.contactTimes[m.From-1] = c.now
	e.contactTimes = e.from.contactTimes

	action := w.links[m.From-1][m.To-1]
	if w.intercept != nil {
		if intercepted := w.intercept(m); action == actionDeliver {
			action = intercepted
		}
	}
	if c.drawChance(w.lossRate) {
		action = actionDrop
	}
	if c.trace != nil {
		c.tracef("%s%s", formatMessage(m), []string{"", " DROPPED", " HELD"}[action])
	}
	switch action {
	case actionHold:
		w.held = append(w.held, e)
	case actionDeliver:
		w.scheduleDelivery(e)
		if c.drawChance(w.duplicationRate) {
			w.scheduleDelivery(e)
		}
	case actionDrop:
	}
	return action == actionDeliver
}

func (w *network) scheduleDelivery(e *envelope) {
	c := w.cluster
	delay := w.minDelay + c.drawDuration(w.maxDelay) + e.from.drawSendDelay(e)
	switch deliveryTime := &w.deliveryTimes[e.lane][e.from.id-1][e.to.id-1]; {
	case c.drawChance(w.longDelayRate):
		delay = c.drawDuration(4 * c.config.electionTimeout)
	case e.stream != nil:
		delay += c.drawDuration(20 * w.maxDelay)
	case w.isOrdered:
		*deliveryTime = max(*deliveryTime, c.now+delay)
		delay = *deliveryTime - c.now
	}
	c.scheduleAfter(delay, func() { w.deliverEnvelope(e) })
}

func (w *network) deliverEnvelope(e *envelope) {
	c, recipient := w.cluster, e.to
	if !recipient.isRunning() {
		return
	}
	if c.now < recipient.pausedUntil {
		recipient.scheduleInProcess(0, func() { w.deliverEnvelope(e) })
		return
	}
	for index, contactTime := range e.contactTimes {
		recipient.contactTimes[index] = max(recipient.contactTimes[index], contactTime)
	}
	if e.stream == nil {
		recipient.replica.ReceiveFrame(e.from.id, e.frame)
	} else {
		c.counters["snapshot transfer"]++
		if err := recipient.replica.ReceiveSnapshot(e.from.id, e.frame, bytes.NewReader(e.stream)); err != nil {
			panic(fmt.Sprintf("n%d sent an unreadable snapshot: %v", e.from.id, err))
		}
		recipient.hasReceivedSnapshot = true
		if recipient.isDying {
			c.counters["death during a snapshot transfer"]++
			recipient.killProcess()
		}
	}
	recipient.scheduleSignaledStages()
}

// releaseHeld delivers the held messages, whatever the state of their links.
func (w *network) releaseHeld() {
	w.cluster.tracef("releasing %d held messages", len(w.held))
	for _, e := range w.held {
		w.scheduleDelivery(e)
	}
	w.held = nil
}

// cutLinks applies action to the messages from senders to recipients.
func (w *network) cutLinks(senders, recipients []*node, action linkAction) {
	for _, sender := range senders {
		for _, recipient := range recipients {
			w.links[sender.id-1][recipient.id-1] = action
		}
	}
}

// isolateNodes applies action in both directions between side and all other nodes.
func (w *network) isolateNodes(action linkAction, side ...*node) {
	others := w.cluster.listNodesExcept(side...)
	w.cutLinks(side, others, action)
	w.cutLinks(others, side, action)
}

func (c *cluster) listNodesExcept(excluded ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return slices.Contains(excluded, n) })
}

func (w *network) healLinks() {
	w.cluster.tracef("links heal")
	w.links = [maxNodeCount][maxNodeCount]linkAction{}
}

func (w *network) reportConnections(started *node) {
	for _, peer := range w.cluster.listNodesExcept(started) {
		peer.scheduleInProcess(w.cluster.drawDuration(w.maxDelay), func() { peer.replica.ReportPeerConnected(started.id) })
	}
}

func (w *network) reportPeerDown(stopped *node) {
	for _, peer := range w.cluster.listNodesExcept(stopped) {
		peer.scheduleInProcess(w.cluster.drawDuration(w.maxDelay), func() { peer.replica.ReportPeerDown(stopped.id) })
	}
}

var messageTypeNames = map[raft.MessageType]string{
	raft.MessageAppend: "append", raft.MessageAppendResponse: "append-response", raft.MessagePreVote: "pre-vote",
	raft.MessagePreVoteResponse: "pre-vote-response", raft.MessageVote: "vote", raft.MessageVoteResponse: "vote-response",
	raft.MessageSnapshot: "snapshot", raft.MessageTimeoutNow: "timeout-now", raft.MessageResign: "resign",
	raft.MessageCommitBound: "commit-bound", raft.MessageTermQuery: "term-query", raft.MessageTermAnswer: "term-answer",
	raft.MessageProbe: "probe", raft.MessageHeartbeat: "heartbeat",
}

func formatMessage(m *raft.Message) string {
	return fmt.Sprintf("n%d>n%d %s term=%d incarnation=%x target=%x verified=%t rejected=%t position=%d/%d entries=%d commit=%d "+
		"match=%d epoch=%d round=%d read=%d@%d verification=%d proposals=%d accepted=%d offer=%d@%d bound=%d",
		m.From, m.To, messageTypeNames[m.Type], m.Term, m.Incarnation[:2], m.Target[:2], m.IsVerified, m.IsRejected, m.Index, m.LogTerm,
		len(m.Entries), m.Commit, m.MatchIndex, m.Epoch, m.Round, m.ReadSequence, m.ReadIndex, m.VerificationIndex, len(m.Proposals), m.AcceptedSequence,
		m.OfferedSequence, m.OfferedIndex, m.CommitBound.Index)
}
