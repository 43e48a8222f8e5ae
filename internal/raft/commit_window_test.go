package raft

import (
	"testing"
	"time"
)

// saveBacklog returns a leader that has just saved entryCount entries of 2 KiB, which were proposed at the given interval.
func saveBacklog(t *testing.T, entryCount int, interval time.Duration) *testNode {
	c := newTestCluster(t, 1, false)
	leader := c.getLeader()
	leader.config.MaxInflightBytes = 1 << 20
	for index := range 1 + entryCount {
		c.now += interval
		leader.SetTime(Time{Boot: c.now, Raw: c.now})
		leader.Propose(EntryCommands, make([]byte, 2<<10))
		if leader.Flush(); index == 0 {
			c.deliverMessages()
		}
	}
	leader.TakeWrite(nil)
	leader.ReportSaved()
	return leader
}

func TestReadDoesNotWaitForBacklogOfSlowSync(t *testing.T) {
	leader := saveBacklog(t, 150, time.Millisecond)
	for leader.appliedIndex < leader.log.lastIndex {
		sequence := leader.RequestReadIndex()
		leader.Flush()
		confirmedSequence, readIndex := leader.GetConfirmedRead()
		if confirmedSequence != sequence || readIndex != leader.commitIndex {
			t.Fatalf("read %d is confirmed at index %d, expected read %d at the commit index %d", confirmedSequence, readIndex, sequence, leader.commitIndex)
		}
		if byteCount := leader.log.countBytes(leader.appliedIndex, readIndex); byteCount == 0 || byteCount > commitWindowBytes {
			t.Fatalf("the read waits for %d bytes, expected 1 to %d", byteCount, commitWindowBytes)
		}
		if readIndex < leader.log.lastIndex && leader.GetFlushDelay() == 0 {
			t.Fatal("the leader withholds entries without a flush delay")
		}
		leader.ReportApplied(readIndex)
	}
}

func TestCommitWindowExemptsShortAndLongBacklogs(t *testing.T) {
	for _, span := range []time.Duration{commitWindowSpan, 2 * maxWithheldSpan} {
		leader := saveBacklog(t, 150, span/150)
		if leader.Flush(); leader.commitIndex != leader.log.lastIndex {
			t.Errorf("a backlog of %v is committed through index %d, expected %d", span, leader.commitIndex, leader.log.lastIndex)
		}
	}
}

func TestIdleLeaderWithStalledApplyCommitsWithheldEntries(t *testing.T) {
	leader := saveBacklog(t, 150, time.Millisecond)
	leader.Flush()
	now := leader.now.Boot + maxWithheldSpan
	leader.SetTime(Time{Boot: now, Raw: now})
	if leader.Flush(); leader.commitIndex != leader.log.lastIndex {
		t.Errorf("commitIndex is %d after %v, expected %d", leader.commitIndex, maxWithheldSpan, leader.log.lastIndex)
	}
}
