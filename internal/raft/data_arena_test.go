package raft

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"testing"
)

func cloneEntries(entries []Entry) []Entry {
	entries = slices.Clone(entries)
	for index := range entries {
		entries[index].Data = bytes.Clone(entries[index].Data)
	}
	return entries
}

func proposeDistinctEntries(node *testNode, count int) {
	for range count {
		node.Propose(EntryCommands, fmt.Appendf(nil, "%01000d", node.proposals.lastSequence))
	}
}

// overwriteLog passes several times Config.RetainedLogBytes through the log and the proposals of proposer.
func (c *testCluster) overwriteLog(proposer *testNode) {
	for range 200 {
		proposeDistinctEntries(proposer, 16)
		c.deliverMessages()
	}
}

// retainFirstMessage drops the messages of one step of node, and waits for their retransmission.
func (c *testCluster) retainFirstMessage(node *testNode) *Message {
	c.t.Helper()
	defer c.advanceTime(testElectionTimeout / 2)
	node.Flush()
	messages := node.TakeMessages()
	index := slices.IndexFunc(messages, func(m Message) bool { return m.CountDataBytes() > 0 })
	if index < 0 {
		c.t.Fatal("no message has data")
	}
	return node.RetainMessage(&messages[index])
}

func TestHeldEntryDataIsNotReused(t *testing.T) {
	for name, holdEntries := range map[string]func(c *testCluster, leader, follower *testNode) []Entry{
		"outstanding write": func(c *testCluster, leader, _ *testNode) []Entry {
			stalled := c.listFollowers()[1]
			stalled.config.RetainedLogBytes = 1
			c.overwriteLog(leader)
			stalled.isDiskStuck = true
			proposeDistinctEntries(leader, 50)
			c.deliverMessages()
			return stalled.latestWrite.Entries
		},
		"retained append": func(c *testCluster, leader, _ *testNode) []Entry {
			proposeDistinctEntries(leader, 30)
			return c.retainFirstMessage(leader).Entries
		},
		"retained proposals": func(c *testCluster, _, follower *testNode) []Entry {
			proposeDistinctEntries(follower, 10)
			return c.retainFirstMessage(follower).Proposals
		},
		"copied committed entries": func(_ *testCluster, leader, _ *testNode) []Entry {
			entries, _ := leader.CopyCommittedEntries(leader.commitIndex-100, leader.commitIndex, 1<<20)
			return entries
		},
		"unapplied entries": func(c *testCluster, leader, _ *testNode) []Entry {
			leader.isApplyStuck = true
			proposeDistinctEntries(leader, 30)
			c.deliverMessages()
			return leader.log.copyEntries(nil, leader.appliedIndex, leader.commitIndex)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 3, false)
			leader, follower := c.getLeader(), c.listFollowers()[0]
			c.overwriteLog(follower)
			held := holdEntries(c, leader, follower)
			expected, commitIndex := cloneEntries(held), leader.commitIndex
			if c.overwriteLog(follower); len(held) == 0 || leader.commitIndex < commitIndex+2000 {
				t.Fatalf("%d entries are held and %d were committed since, expected some and at least 2000", len(held), leader.commitIndex-commitIndex)
			}
			if !reflect.DeepEqual(held, expected) {
				t.Error("the data of the held entries has changed")
			}
		})
	}
}

func TestLogAndProposalsReuseTheirMemory(t *testing.T) {
	c := newTestCluster(t, 1, false)
	node := c.getLeader()
	c.overwriteLog(node)
	payload := make([]byte, 1000)
	var entries []Entry
	allocationCount := testing.AllocsPerRun(1, func() {
		for range 3000 {
			node.Propose(EntryCommands, payload)
			node.Flush()
			write, _ := node.TakeWrite(entries)
			node.ReportSaved()
			entries = node.TakeCommittedEntries(write.Entries[:0])
			node.ReportApplied(node.commitIndex)
		}
	})
	// Without reuse, the log alone allocates 375 chunks.
	if allocationCount > 100 {
		t.Errorf("3000 entries caused %v allocations, expected at most 100", allocationCount)
	}
}
