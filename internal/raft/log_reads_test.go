package raft

import (
	"reflect"
	"testing"
	"time"
)

func (c *testCluster) proposeBytes(byteCount int64) {
	payload := make([]byte, 1<<14)
	for range byteCount / int64(len(payload)) {
		c.getLeader().Propose(EntryCommands, payload)
		c.deliverMessages()
	}
}

func (c *testCluster) requireCatchUpWithoutSnapshot(follower *testNode) {
	c.t.Helper()
	c.advanceTime(testElectionTimeout)
	leader := c.getLeader()
	if _, isRequested := leader.TakeSnapshotRequest(); isRequested || !reflect.DeepEqual(follower.listAppliedPayloads(), leader.listAppliedPayloads()) {
		c.t.Fatalf("follower applied %d entries, expected the leader's %d; snapshot requested: %t", len(follower.applied), len(leader.applied), isRequested)
	}
}

func TestFormerLeaderWithUncommittedEntriesCatchesUpFromSavedLog(t *testing.T) {
	c := newTestCluster(t, 3, false)
	formerLeader := c.getLeader()
	c.isolateNode(formerLeader)
	for range 5 {
		formerLeader.Propose(EntryCommands, []byte("lost"))
	}
	c.advanceTime(3 * testElectionTimeout)
	c.proposeBytes(3 * formerLeader.config.RetainedLogBytes)
	c.isDropped = nil
	c.requireCatchUpWithoutSnapshot(formerLeader)
}

func TestSavedEntriesObeyFlowControlAndAreSentAgainAfterLoss(t *testing.T) {
	c := newTestCluster(t, 3, false)
	follower := c.listFollowers()[0]
	follower.isPaused = true
	c.proposeBytes(3 * follower.config.RetainedLogBytes)
	follower.isPaused = false
	var sentBytes int64
	c.isDropped = func(m *Message) bool {
		for index := 0; m.To == follower.config.ID && index < len(m.Entries); index++ {
			sentBytes += countEntryBytes(&m.Entries[index])
		}
		return m.To == follower.config.ID && sentBytes > 0
	}
	if c.advanceTime(testElectionTimeout / 2); sentBytes == 0 || sentBytes > follower.config.MaxInflightBytes {
		t.Fatalf("leader sent %d unacknowledged bytes, expected 1 to %d", sentBytes, follower.config.MaxInflightBytes)
	}
	c.isDropped = nil
	c.requireCatchUpWithoutSnapshot(follower)
}

func TestFollowerNeedsOneSnapshotAlthoughItsTransferOutlastsLogInMemory(t *testing.T) {
	c := newTestCluster(t, 3, false)
	leader := c.getLeader()
	retainedBytes := leader.config.RetainedLogBytes
	follower, header := c.startSnapshotTransfer()
	position := Position{Index: leader.commitIndex, Term: leader.term}
	c.proposeBytes(8 * retainedBytes)

	follower.isPaused = true
	leader.ReportSnapshotSent(&header)
	c.advanceTime(testElectionTimeout * 7 / 10)
	follower.HandleSnapshot(&header, position, leader.log.getMembership())
	follower.isPaused = false
	c.advanceTime(2 * testElectionTimeout)
	if follower.commitIndex != leader.commitIndex {
		t.Fatalf("follower has commit index %d after one snapshot, expected %d", follower.commitIndex, leader.commitIndex)
	}
	if actualBytes := leader.log.countBytes(0, leader.log.lastIndex); actualBytes > retainedBytes*11/10 {
		t.Errorf("leader retains %d bytes after the catch-up, expected about %d", actualBytes, retainedBytes)
	}
}

// startSnapshotTransfer returns a follower that is behind the leader's saved log, and the header of its snapshot.
func (c *testCluster) startSnapshotTransfer() (follower *testNode, header Message) {
	c.t.Helper()
	leader, follower := c.getLeader(), c.listFollowers()[0]
	follower.isPaused = true
	c.proposeBytes(2 * leader.config.RetainedLogBytes)
	follower.isPaused, leader.releasedIndex = false, leader.commitIndex-1
	c.advanceTime(testElectionTimeout / 5)
	header, isRequested := leader.TakeSnapshotRequest()
	if !isRequested {
		c.t.Fatal("leader requested no snapshot for a follower that is behind its log")
	}
	return follower, header
}

func TestSnapshotIndexIsPinnedUntilFollowerNoLongerNeedsIt(t *testing.T) {
	for _, endCause := range []string{"catch-up", "response timeout", "resignation"} {
		c := newTestCluster(t, 3, false)
		leader := c.getLeader()
		follower, header := c.startSnapshotTransfer()
		position := Position{Index: leader.commitIndex, Term: leader.term}
		c.proposeBytes(2 * leader.config.RetainedLogBytes)
		leader.ReportSnapshotSent(&header)
		follower.isPaused = true
		if c.advanceTime((pinTimeoutFactor - 1) * testElectionTimeout); leader.GetPinnedIndex() != position.Index {
			t.Fatalf("pinned index is %d before the %s, expected %d", leader.GetPinnedIndex(), endCause, position.Index)
		}
		switch endCause {
		case "catch-up":
			follower.HandleSnapshot(&header, position, leader.log.getMembership())
			follower.isPaused = false
		case "resignation":
			leader.resignLeadership()
		}
		if c.advanceTime(testElectionTimeout); leader.GetPinnedIndex() != 0 {
			t.Errorf("pinned index is %d after the %s, expected 0", leader.GetPinnedIndex(), endCause)
		}
	}
}

func TestWindowOfSavedEntriesAdmitsPeakWriteRateAt10msRoundTrip(t *testing.T) {
	const lagBytes, minBytesPerSecond = 32 << 20, 100e6
	c := newTestCluster(t, 3, false)
	leader, follower := c.getLeader(), c.listFollowers()[0]
	follower.isPaused = true
	c.proposeBytes(lagBytes)
	follower.isPaused, leader.config.MaxInflightBytes, follower.config.MaxInflightBytes = false, 8<<20, 8<<20
	var delayedMessages []*Message
	c.isDropped = func(m *Message) bool {
		delayedMessages = append(delayedMessages, m)
		return true
	}
	deadline := c.now + lagBytes*time.Second/minBytesPerSecond
	for follower.commitIndex < leader.commitIndex {
		if c.now > deadline {
			t.Fatalf("follower has commit index %d at the deadline, expected %d", follower.commitIndex, leader.commitIndex)
		}
		for _, m := range delayedMessages {
			c.nodes[m.To-1].HandleMessage(m)
		}
		delayedMessages = nil
		c.advanceTime(5 * time.Millisecond)
	}
}
