package raft

import "testing"

// The follower holds three entries of the first term. A leader of the next term lacks them, and a later one has committed them.
func TestAppendThatContradictsCommitBoundIsIgnored(t *testing.T) {
	for skippedCount := range uint64(4) {
		for entryCount := range uint64(5) {
			c := newTestCluster(t, 5, false)
			leader, followers := c.getLeader(), c.listFollowers()
			follower, term, commonIndex := followers[0], leader.term, leader.log.lastIndex
			buildAppend := func(sender *testNode, senderTerm, skippedCount, entryCount uint64) *Message {
				m := &Message{Type: MessageAppend, From: sender.config.ID, Term: senderTerm, Index: commonIndex + skippedCount, LogTerm: senderTerm, Round: 1}
				if skippedCount == 0 {
					m.LogTerm = term
				}
				for offset := range entryCount {
					m.Entries = append(m.Entries, Entry{Index: m.Index + offset + 1, Term: senderTerm, Type: EntryTick})
				}
				return m
			}
			follower.HandleMessage(buildAppend(leader, term, 0, 3))
			follower.HandleMessage(&Message{Type: MessageCommitBound, From: leader.config.ID, CommitBound: CommitBound{Index: commonIndex + 3, Term: term}})
			follower.HandleMessage(buildAppend(followers[1], term+1, skippedCount, entryCount))
			if last := follower.log.getLastEntry(); last.Index != commonIndex+3 || last.Term != term || follower.follower.matchIndex > commonIndex {
				t.Errorf("skippedCount %d, entryCount %d: log ends at index %d of term %d with matchIndex %d, expected index %d of term %d and at most %d",
					skippedCount, entryCount, last.Index, last.Term, follower.follower.matchIndex, commonIndex+3, term, commonIndex)
			}
		}
	}
}
