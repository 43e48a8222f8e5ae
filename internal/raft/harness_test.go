package raft

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

const testElectionTimeout = time.Second

// testCluster connects nodes through an instant network and instant disks.
type testCluster struct {
	t     *testing.T
	now   time.Duration
	nodes []*testNode
	// isDropped, if set, filters messages.
	isDropped func(*Message) bool
}

type testNode struct {
	*Node
	applied                             []Entry
	isPaused, isDiskStuck, isApplyStuck bool
	// The disk holds the applied entries after releasedIndex.
	releasedIndex uint64
	latestWrite   Write
}

// newTestCluster returns a cluster whose node i has the ID i+1, once all are verified.
func newTestCluster(t *testing.T, nodeCount int, useLeaderLease bool) *testCluster {
	c := &testCluster{t: t, now: time.Hour}
	var membership Membership
	for index := range nodeCount {
		membership = append(membership, Member{ID: MemberID(index + 1), Name: fmt.Sprintf("n%d", index+1), PeerAddress: fmt.Sprint(index)})
	}
	for _, member := range membership {
		c.nodes = append(c.nodes, &testNode{Node: NewNode(Config{
			ID: member.ID, Incarnation: Incarnation{byte(member.ID)}, ElectionTimeout: testElectionTimeout,
			UseLeaderLease: useLeaderLease, RetainedLogBytes: 1 << 20, MaxInflightBytes: 1 << 16,
			Random: rand.New(rand.NewPCG(uint64(member.ID), 0)),
		}, RecoveredState{Membership: membership}, Time{Boot: c.now, Raw: c.now})})
	}
	c.advanceTime(testElectionTimeout)
	for _, node := range c.nodes {
		if !node.CanPropose() {
			t.Fatalf("node %d is not ready: %+v", node.config.ID, node.GetStatus())
		}
	}
	return c
}

func (c *testCluster) advanceTime(duration time.Duration) {
	for endTime := c.now + duration; c.now < endTime; {
		c.now += 5 * time.Millisecond
		c.deliverMessages()
	}
}

// deliverMessages runs the nodes until they are idle, without advancing time.
func (c *testCluster) deliverMessages() {
	for _, node := range c.nodes {
		node.SetTime(Time{Boot: c.now, Raw: c.now})
	}
	for isBusy := true; isBusy; {
		isBusy = false
		for _, node := range c.nodes {
			if !node.isPaused && c.stepNode(node) {
				isBusy = true
			}
		}
	}
}

func (c *testCluster) stepNode(node *testNode) (isBusy bool) {
	node.Flush()
	for _, sent := range node.TakeMessages() {
		isBusy = true
		var received Message
		if err := received.Decode(sent.AppendEncoded(nil)); err != nil {
			c.t.Fatal(err)
		}
		received.From, received.To = sent.From, sent.To
		if int(sent.To) <= len(c.nodes) && !c.nodes[sent.To-1].isPaused && (c.isDropped == nil || !c.isDropped(&received)) {
			c.nodes[sent.To-1].HandleMessage(&received)
		}
	}
	if write, hasWrite := node.TakeWrite(nil); hasWrite {
		if node.latestWrite = write; !node.isDiskStuck {
			node.ReportSaved()
			isBusy = true
		}
	}
	node.applied = append(node.applied, cloneEntries(node.TakeCommittedEntries(nil))...)
	if !node.isApplyStuck {
		node.ReportApplied(node.commitIndex)
	}
	if read, isNeeded := node.TakeLogRead(); isNeeded {
		var entries []Entry
		if read.FirstIndex > node.releasedIndex {
			entries = node.applied[read.FirstIndex-1 : min(read.FirstIndex+2, read.MaxIndex)]
		}
		node.ReportLogRead(read, entries)
		isBusy = true
	}
	return isBusy
}

// getLeader returns the running leader with the highest term.
func (c *testCluster) getLeader() *testNode {
	c.t.Helper()
	var leader *testNode
	for _, node := range c.nodes {
		if node.role == roleLeader && !node.isPaused && (leader == nil || node.term > leader.term) {
			leader = node
		}
	}
	if leader == nil {
		c.t.Fatal("no running node leads")
	}
	return leader
}

func (c *testCluster) listFollowers() []*testNode {
	var followers []*testNode
	for _, node := range c.nodes {
		if node.role != roleLeader {
			followers = append(followers, node)
		}
	}
	return followers
}

func (c *testCluster) isolateNode(node *testNode) {
	c.isDropped = func(m *Message) bool { return m.From == node.config.ID || m.To == node.config.ID }
}

func (n *testNode) listAppliedPayloads() []string {
	var payloads []string
	for _, entry := range n.applied {
		if entry.Type == EntryCommands {
			_, payload := DecodeProposal(&entry)
			payloads = append(payloads, string(payload))
		}
	}
	return payloads
}

func (n *testNode) isReadConfirmed(sequence uint64) bool {
	confirmedSequence, _ := n.GetConfirmedRead()
	return confirmedSequence >= sequence
}
