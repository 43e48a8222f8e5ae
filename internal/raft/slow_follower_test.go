package raft

import (
	"testing"
	"time"
)

func newVersion2Cluster(t *testing.T) (c *testCluster, follower *testNode, inflightBytes int64) {
	c = newTestCluster(t, 3, false)
	follower = c.listFollowers()[0]
	c.proposeBytes(follower.config.MaxInflightBytes)
	return c, follower, follower.config.MaxInflightBytes
}

func (c *testCluster) requireThrottling(isExpected bool) {
	c.t.Helper()
	for _, node := range c.nodes {
		if !node.isPaused && node.ShouldDelayLargeProposals() != isExpected {
			c.t.Fatalf("ShouldDelayLargeProposals of node %d is %t, expected %t", node.config.ID, !isExpected, isExpected)
		}
	}
}

func TestSlowDiskDelaysLargeProposalsInsteadOfReads(t *testing.T) {
	c, follower, inflightBytes := newVersion2Cluster(t)
	follower.isDiskStuck = true
	c.proposeBytes(2 * inflightBytes)
	c.requireThrottling(false)
	c.proposeBytes(4 * inflightBytes)
	if expectedIndex := c.getLeader().commitIndex; follower.appliedIndex != expectedIndex {
		t.Fatalf("applied index of the follower is %d, expected %d", follower.appliedIndex, expectedIndex)
	}
	for range 3 {
		c.requireThrottling(true)
		if writeBytes := follower.log.countBytes(follower.storage.savedIndex, follower.storage.writeIndex); writeBytes > 2*inflightBytes {
			t.Fatalf("a write has %d bytes, expected at most %d", writeBytes, 2*inflightBytes)
		}
		follower.ReportSaved()
		c.deliverMessages()
	}
	c.requireThrottling(false)
}

func TestReceiveLagDelaysLargeProposals(t *testing.T) {
	c, follower, inflightBytes := newVersion2Cluster(t)
	c.advanceTime(time.Millisecond)
	c.proposeBytes(inflightBytes)
	follower.isPaused = true
	c.proposeBytes(3 * inflightBytes)
	c.requireThrottling(true)
	// A follower that stays silent for half a heartbeat interval counts as frozen.
	c.advanceTime(testElectionTimeout/20 + time.Millisecond)
	c.requireThrottling(false)
}

func TestApplyLagDelaysLargeProposals(t *testing.T) {
	c, follower, inflightBytes := newVersion2Cluster(t)
	follower.isApplyStuck = true
	c.proposeBytes(3 * inflightBytes)
	c.requireThrottling(true)
	follower.isApplyStuck = false
	c.advanceTime(10 * time.Millisecond)
	c.requireThrottling(false)
}

func TestStalledDiskHasBoundedBacklogAndEndsThrottling(t *testing.T) {
	c, follower, inflightBytes := newVersion2Cluster(t)
	follower.isDiskStuck = true
	c.proposeBytes(4 * inflightBytes)
	c.advanceTime(testElectionTimeout / 2)
	c.requireThrottling(false)
	c.proposeBytes(3 * follower.config.RetainedLogBytes)
	maxBytes := (backlogFactor + 2) * inflightBytes
	if unsavedBytes := follower.log.countBytes(follower.storage.savedIndex, follower.log.lastIndex); unsavedBytes > maxBytes {
		t.Fatalf("follower holds %d unsaved bytes, expected at most %d", unsavedBytes, maxBytes)
	}
	follower.isDiskStuck = false
	follower.ReportSaved()
	c.requireCatchUpWithoutSnapshot(follower)
}

func TestFrozenOrRecoveringFollowerCausesNoThrottling(t *testing.T) {
	c, follower, _ := newVersion2Cluster(t)
	c.isDropped = func(*Message) bool {
		c.requireThrottling(false)
		return false
	}
	follower.isPaused = true
	c.advanceTime(testElectionTimeout / 10)
	c.proposeBytes(3 * follower.config.RetainedLogBytes)
	c.advanceTime(testElectionTimeout / 2)
	follower.isPaused, follower.isDiskStuck = false, true
	c.advanceTime(testElectionTimeout / 5)
	follower.isDiskStuck = false
	follower.ReportSaved()
	c.requireCatchUpWithoutSnapshot(follower)
}

func TestFaultyFollowerDoesNotDelayLargeProposals(t *testing.T) {
	c := newProbingCluster(t, 3, false)
	follower := c.listFollowers()[0]
	follower.ReportPeerLoss(follower.leaderID, 0.03)
	c.advanceTime(2 * testElectionTimeout)
	follower.isApplyStuck = true
	c.proposeBytes(3 * follower.config.MaxInflightBytes)
	c.requireThrottling(false)
}
