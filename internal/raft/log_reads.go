package raft

import "time"

// pinTimeoutFactor times Config.ElectionTimeout without a response ends a peer's effect on GetPinnedIndex.
// It covers a delay on a saturated link, and a peer that is silent while it loads a large snapshot from its disk.
const pinTimeoutFactor = 120

const (
	// catchUpRoundTripTime is the longest for which the smallest catch-up window fills a link.
	catchUpRoundTripTime = 10 * time.Millisecond
	// maxCatchUpFactor keeps that window within half of what the follower accepts as a backlog.
	maxCatchUpFactor = 2 * backlogFactor
)

// LogRead asks the driver for saved entries that a peer needs and that have left the leader's memory.
type LogRead struct {
	To MemberID
	// The entries up to MaxIndex are committed and saved, so no Write replaces them.
	FirstIndex, MaxIndex uint64
}

// logReadState is the part of a peer's progress that applies while it is behind the log in memory.
type logReadState struct {
	isNeeded, isPending bool
	// inflightBytes were sent since the peer last acknowledged everything.
	inflightBytes int64
	// missingIndex is the latest sentIndex that the saved log did not continue. A peer at or below it needs a snapshot,
	// and so does an empty one.
	missingIndex uint64
}

// getFirstReadIndex includes the entry at sentIndex if the next append needs its term.
func (p *progress) getFirstReadIndex() uint64 {
	if p.sentTerm == 0 {
		return p.sentIndex
	}
	return p.sentIndex + 1
}

func (n *Node) getMaxReadIndex() uint64 { return min(n.commitIndex, n.storage.savedIndex) }

// getCatchUpWindow returns the saved entries per round trip. That is a fraction of the usual window, because they share the leader's
// link with the entries that a commit waits for. It grows with the peer's distance, but not with a queue that delays all peers.
func (n *Node) getCatchUpWindow(peer *progress) int64 {
	factor := int64(1)
	if link := n.probes.findLink(peer.id); link != nil {
		factor += int64(max(link.roundTripTime-2*n.probes.quorumDelay, 0) / catchUpRoundTripTime)
	}
	return n.config.MaxInflightBytes / 4 * min(factor, maxCatchUpFactor)
}

// mayReadLogFor reports whether flow control admits more saved entries.
func (n *Node) mayReadLogFor(peer *progress) bool {
	read := &peer.logRead
	if peer.getWindowStart() >= peer.sentIndex {
		read.inflightBytes = 0
	}
	return !read.isPending && !peer.isBacklogged && read.inflightBytes <= n.getCatchUpWindow(peer) &&
		peer.sentIndex > read.missingIndex && peer.sentIndex < n.getMaxReadIndex()
}

// GetPinnedIndex returns the first saved entry that a peer needs to catch up after its snapshot, or zero if none does.
func (n *Node) GetPinnedIndex() (pinnedIndex uint64) {
	for _, peer := range n.leader.peers {
		if peer.snapshot.minIndex == 0 || n.now.Boot-peer.responseTime >= pinTimeoutFactor*n.config.ElectionTimeout {
			continue
		}
		if index := max(peer.snapshot.minIndex, peer.matchIndex); pinnedIndex == 0 || index < pinnedIndex {
			pinnedIndex = index
		}
	}
	return pinnedIndex
}

// TakeLogRead returns a read that the driver performs and then passes to ReportLogRead.
func (n *Node) TakeLogRead() (LogRead, bool) {
	for _, peer := range n.leader.peers {
		if read := &peer.logRead; read.isNeeded {
			read.isNeeded, read.isPending = false, true
			return LogRead{To: peer.id, FirstIndex: peer.getFirstReadIndex(), MaxIndex: n.getMaxReadIndex()}, true
		}
	}
	return LogRead{}, false
}

// ReportLogRead delivers a prefix of the entries that read names. It is empty if the saved log lacks them.
func (n *Node) ReportLogRead(read LogRead, entries []Entry) {
	peer := n.leader.findPeer(read.To)
	if peer == nil {
		return
	}
	peer.logRead.isPending = false
	switch {
	case read.FirstIndex != peer.getFirstReadIndex():
		return
	case len(entries) == 0:
		peer.logRead.missingIndex = peer.sentIndex
	case peer.sentTerm == 0:
		peer.sentTerm, entries = entries[0].Term, entries[1:]
	}
	for len(entries) > 0 {
		count, messageBytes := 1, countEntryBytes(&entries[0])
		for ; count < len(entries) && messageBytes+countEntryBytes(&entries[count]) <= maxMessageBytes; count++ {
			messageBytes += countEntryBytes(&entries[count])
		}
		n.sendAppend(peer, entries[:count])
		peer.logRead.inflightBytes += messageBytes
		entries = entries[count:]
	}
}
