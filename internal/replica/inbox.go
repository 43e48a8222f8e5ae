package replica

import (
	"sync"
	"time"

	"quorate/internal/raft"
	"quorate/internal/storage/snapshot"
)

// maxInboxReads bounds the read barriers that wait for the consensus stage.
const maxInboxReads = 1 << 20

type receivedFrame struct {
	from raft.MemberID
	data []byte
	// snapshot is set if data is its header.
	snapshot *snapshot.Incoming
	// report, if set, replaces the other fields. It is ordered with the frames.
	report func(*raft.Node)
}

// inputs are the arrivals of one consensus step.
type inputs struct {
	frames []receivedFrame
	reads  []ReadWaiter
	// shortData holds the data of the frames that the node does not keep.
	shortData []byte
}

type inbox struct {
	mutex    sync.Mutex
	inputs   inputs
	isClosed bool
}

// swapInputs exchanges the arrivals for the buffers of previous, which the caller has consumed.
func (b *inbox) swapInputs(previous inputs) inputs {
	clear(previous.frames)
	clear(previous.reads)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	arrived := b.inputs
	b.inputs = inputs{previous.frames[:0], previous.reads[:0], previous.shortData[:0]}
	return arrived
}

// Flow control in the consensus protocol bounds the frames.
func (b *inbox) appendFrame(frame receivedFrame) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isClosed {
		return
	}
	if start := len(b.inputs.shortData); len(frame.data) < raft.MinSharedDataBytes {
		b.inputs.shortData = append(b.inputs.shortData, frame.data...)
		frame.data = b.inputs.shortData[start:]
	}
	b.inputs.frames = append(b.inputs.frames, frame)
}

func (p *pipeline) enqueueFrame(frame receivedFrame) {
	p.inbox.appendFrame(frame)
	p.signalStage(StageConsensus)
}

func (p *pipeline) enqueueReport(report func(*raft.Node)) {
	p.enqueueFrame(receivedFrame{report: report})
}

// ReceiveFrame delivers a frame from a peer. The replica keeps frame if it has at least raft.MinSharedDataBytes.
func (r *Replica) ReceiveFrame(from raft.MemberID, frame []byte) {
	r.enqueueFrame(receivedFrame{from: from, data: frame})
}

// ReportPeerDown reports that the connection to id closed and a new one was refused.
func (r *Replica) ReportPeerDown(id raft.MemberID) {
	r.enqueueReport(func(node *raft.Node) { node.ReportPeerDown(id) })
}

// ReportPeerConnected reports a new connection to id; earlier frames may be lost.
func (r *Replica) ReportPeerConnected(id raft.MemberID) {
	r.enqueueReport(func(node *raft.Node) { node.ReportPeerConnected(id) })
}

// ReportPeerLoss reports the share of the recent packets to id that were lost.
func (r *Replica) ReportPeerLoss(id raft.MemberID, lossRatio float64) {
	r.inbox.appendFrame(receivedFrame{report: func(node *raft.Node) { node.ReportPeerLoss(id, lossRatio) }})
}

// ReportStall reports time in which the consensus stage was due to run, and did not.
func (r *Replica) ReportStall(duration time.Duration) {
	r.inbox.appendFrame(receivedFrame{report: func(node *raft.Node) { node.ReportStall(duration) }})
}

// ReportRemoved stops the replica because a peer knows that it is no longer a member.
func (r *Replica) ReportRemoved() { r.stop(ErrRemoved) }
