package main

import (
	"fmt"
	"slices"
)

var randomSeeds = selectSeeds(2000)

func selectSeeds(seedCount int) suite {
	return suite{"./test/sim", "^TestRandomSeeds$", fmt.Sprint("-max-failures 1 -seeds ", seedCount)}
}

func selectSchedule(name string) suite {
	return suite{packagePath: "./test/sim", testPattern: "^Test" + name + "$"}
}

var mutations = slices.Concat(speculationMutations, replicaMutations, writePathMutations, consensusMutations, livenessMutations,
	slowMachineMutations, sessionMutations, watchMutations, lockMutations, queueMutations, primitiveMutations, spareMutations)

var replicaMutations = []mutation{
	// Durability
	{
		"WAL acknowledges before fsync", "internal/storage/wal/log.go",
		"\t\terr = l.current.Sync()\n", "",
		randomSeeds,
	},
	{
		"streamed replay keeps the snapshot's membership", "internal/replica/streamed_replay.go",
		"*r.appliedMembership.Load()", "state.Membership",
		selectSchedule("SeedsWithStreamedReplay"),
	},
	{
		"streamed replay omits uncommitted commands", "internal/replica/streamed_replay.go",
		"copy(remaining, entries)", "len(entries)",
		selectSchedule("SeedsWithStreamedReplay"),
	},
	{
		"follower acknowledges before its write", "internal/raft/follower.go",
		"min(f.matchIndex, n.storage.savedIndex)", "f.matchIndex",
		randomSeeds,
	},
	{
		"leader counts itself before its write", "internal/raft/leader.go",
		"getQuorumValue(n, n.storage.savedIndex,", "getQuorumValue(n, n.log.lastIndex,",
		randomSeeds,
	},
	{
		"vote is sent before it is saved", "internal/raft/election.go",
		"n.sendAfterSave(response)", "n.queueMessage(response)",
		selectSchedule("VoteIsDurableBeforeItCounts"),
	},
	{
		"voter ignores the candidate's log", "internal/raft/election.go",
		"isLogCurrent := m.LogTerm > last.Term ||", "isLogCurrent := true ||",
		randomSeeds,
	},
	{
		"earlier term's entry commits by counting", "internal/raft/leader.go",
		"if index >= n.leader.termStartIndex {", "if index > 0 {",
		selectSchedule("EntryOfEarlierTermDoesNotCommitByCounting"),
	},
	{
		"snapshot manifest precedes its chunks' sync", "internal/storage/snapshot/blob_writer.go",
		"return w.file.Sync()", "return nil",
		randomSeeds,
	},
	{
		"WAL recycles a segment that a snapshot links", "internal/storage/wal/segment_pool.go",
		"linkCount > 1 ||", "linkCount < 0 ||",
		suite{packagePath: "./internal/replica"},
	},
	{
		"WAL damage passes as a torn tail", "internal/storage/wal/recovery.go",
		"newest != nil && newest.sequence >", "newest != nil && false && newest.sequence >",
		suite{packagePath: "./internal/storage/wal"},
	},
	{
		"proposal is repeated within its term", "internal/replica/consensus.go",
		"c.proposer.requeueLost(entries[index].Term)", "c.proposer.requeueLost(entries[index].Term + 1)",
		randomSeeds,
	},

	// Old and empty disks
	{
		"empty disk votes", "internal/raft/election.go",
		"ballots[id].isGranted && ballots[id].isVerified", "ballots[id].isGranted",
		randomSeeds,
	},
	{
		"old disk is trusted", "internal/replica/recovery.go",
		" && sequence <= disk.log.GetSequence()", "",
		selectSchedule("OldDiskFormsNoQuorumWithTwoLaggingNodes"),
	},
	{
		"start erases the evidence of data loss", "internal/replica/recovery.go",
		"if state.DataLoss != record.DataLoss {", "if false {",
		selectSchedule("EvidenceOfDataLossOutlastsCrashesUntilVerification"),
	},
	{
		"verification is announced before the evidence is cleared", "internal/raft/follower.go",
		" && n.clearDataLoss() {", " {",
		selectSchedule("EvidenceOfDataLossOutlastsCrashesUntilVerification"),
	},
	{
		"copy of a deposed leader's log is not empty", "internal/raft/data_loss.go",
		" || n.dataLoss.IsEmpty }", " }",
		selectSchedule("EmptyMajorityWaitsAfterCopyingLogOfDeposedLeader"),
	},
	{
		"witness is written during catch-up", "internal/replica/storage.go",
		"if write.IsVerified {", "if true {",
		selectSchedule("WipedReplicaSavesPrefixAndRestarts"),
	},
	{
		"stale witness stays valid", "internal/replica/recovery.go",
		"if !state.IsVerified {\n\t\tconfig.Logger", "if false {\n\t\tconfig.Logger",
		selectSchedule("StaleWitnessIsOvertakenDuringCatchUp"),
	},
	{
		"witness stays behind the recovered WAL", "internal/replica/recovery.go",
		"if state.IsVerified {", "if false {",
		selectSchedule("WitnessCoversBatchOfDeadProcess"),
	},
	{
		"rolled-back disk keeps its ID", "internal/replica/recovery.go",
		"disk.log.RenewDiskID()", "",
		selectSchedule("SecondRollbackReturnsToHigherSequence"),
	},
	{
		"sequence follows the log length", "internal/storage/wal/log.go",
		"func (l *Log) GetSequence() uint64 { return l.sequence.Load() }", "func (l *Log) GetSequence() uint64 { return l.index.lastIndex }",
		selectSchedule("OldDiskHoldsLongerLogThatWasTruncated"),
	},
	{
		"wiped voter grants a delayed request", "internal/raft/election.go",
		"n.isVerified || m.Target == n.config.Incarnation", "true",
		selectSchedule("WipedVoterIgnoresDelayedVoteRequest"),
	},
	{
		"pre-vote is granted for the voter's own term", "internal/raft/election.go",
		"|| m.Term <= n.term", "|| m.Term < n.term",
		suite{packagePath: "./internal/raft", testPattern: "^TestPreVoteNeedsLaterTermAndCommitBound$"},
	},
	{
		"voter is verified before it has the log", "internal/raft/follower.go",
		" && savedMatchIndex >= f.verificationIndex", "",
		selectSchedule("EmptyVoterIsNotVerifiedBeforeItHasLog"),
	},
	{
		"unverified candidate wins a majority", "internal/raft/election.go",
		"return n.isVerified && n.hasQuorumWhere", "return n.hasQuorumWhere",
		selectSchedule("UnverifiedCandidateNeedsEveryVote"),
	},
	{
		"verification entry need not commit", "internal/raft/follower.go",
		" && (f.isUnanimous || n.commitIndex >= f.verificationIndex)", "",
		selectSchedule("DeposedLeaderCannotVerifyWipedReplica"),
	},
	{
		"rebooted followers keep a leader in office", "internal/raft/leader.go",
		"(peer.isVerified || peer.isUnanimous) && ", "",
		selectSchedule("LeaderResignsWhenMajorityReboots"),
	},
	{
		"unanimous leader resigns during catch-up", "internal/raft/leader.go",
		"(peer.isVerified || peer.isUnanimous)", "peer.isVerified",
		selectSchedule("UnanimousLeaderOutlastsSlowSnapshotTransfer"),
	},
	{
		"voter is added before it has started", "internal/raft/membership_change.go",
		"member.IsLearner, member.IsPromotionPending = true, !member.IsLearner", "",
		selectSchedule("AddedVoterThatNeverStartedDoesNotBlockRecovery"),
	},
	{
		"new voter counts before its promotion commits", "internal/raft/log.go",
		"current.CountVoters()%2 == 1", "false",
		selectSchedule("PromotionNeedsMajorityOfFormerVoters"),
	},
	{
		"cluster grows past a stale voter", "internal/raft/membership_change.go",
		"changed.CountVoters()%2 == 1", "false",
		selectSchedule("StaleVoterBlocksGrowthToFive"),
	},

	// Reads
	{
		"read joins a round that was sent", "internal/raft/reads.go",
		"round: n.leader.round + 1", "round: n.leader.round",
		selectSchedule("DelayedAcknowledgementsDoNotConfirmLaterRead"),
	},
	{
		"read joins a follower's sent request", "internal/replica/reads.go",
		"pendingRead{waiter, deadline, reads.lastSequence + 1}", "pendingRead{waiter, deadline, reads.lastSequence + 1 - min(uint64(len(reads.pending)), 1)}",
		randomSeeds,
	},
	{
		"read precedes the term's first commit", "internal/raft/reads.go",
		"max(n.commitIndex, n.leader.termStartIndex)", "n.commitIndex",
		selectSchedule("NewLeaderReadsOnlyAfterItsFirstCommit"),
	},
	{
		"read does not wait for apply", "internal/replica/reads.go",
		"appliedIndex := p.appliedIndex.Load()", "appliedIndex := p.appliedIndex.Load() + 1",
		randomSeeds,
	},
	{
		"leader lease is counted in ticks", "internal/raft/node.go",
		"n.now = now\n", "n.now = Time{min(now.Boot, n.now.Boot+n.getHeartbeatInterval()), now.Raw}\n",
		selectSchedule("LeaderServesNoStaleReadAfterPause"),
	},
	{
		"leader lease ignores clock drift", "internal/raft/reads.go",
		"promise * 8 / 10", "promise",
		selectSchedule("LeaderLeaseEndsBeforePromisesUnderClockDrift"),
	},
	{
		"leader lease survives a transfer", "internal/raft/transfer.go",
		"l.isLeaseDisabled = true, true", "l.isLeaseDisabled = true, false",
		selectSchedule("DelayedAcknowledgementsDoNotConfirmLaterRead"),
	},
	{
		"restarted voter forgets its promise", "internal/raft/election.go",
		"n.election.restartHoldUntil = n.now.Boot + maxPromise", "",
		selectSchedule("RestartedVoterKeepsItsPromise"),
	},

	// Leases and locks
	{
		"leases expire by wall time", "internal/raft/log_time.go",
		"return n.log.getLastEntry().LogTime + step*999/1000", "_ = step; return time.Duration(time.Now().UnixNano())",
		selectSchedule("WallClockJumpChangesNoExpiry"),
	},
	{
		"log time ignores clock drift", "internal/raft/log_time.go",
		"LogTime + step*999/1000", "LogTime + step*1010/1000",
		randomSeeds,
	},
	{
		"renewal is acknowledged without effect", "internal/state/fsm/leases.go",
		"m.leases.Renew(target, m.GetLogTime())", "",
		randomSeeds,
	},
	{
		"restore drops a lease's keys", "internal/state/fsm/image.go",
		"m.attachRestoredKeys(target, keys)", "",
		randomSeeds,
	},
}
