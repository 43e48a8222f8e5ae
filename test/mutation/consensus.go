package main

var exhaustiveSearch = suite{packagePath: "./internal/raft", testPattern: "^TestExhaustiveSearch$"}

// consensusMutations break the commit bound, the restart hold, log time and overlapped reads.
var consensusMutations = []mutation{
	{
		"earlier membership decides an election", "internal/raft/commit_bound.go",
		"return lastIndex < max(f.Index, f.CommitIndex) || lastTerm < f.Term", "return false",
		exhaustiveSearch,
	},
	{
		"commit bound is not saved", "internal/raft/storage.go",
		"HasCommitBound: s.isCommitBoundDirty,", "",
		selectSchedule("WipedVotersDoNotReviveEarlierMembership"),
	},
	{
		"commit bound is not sent to a new connection", "internal/raft/replication.go",
		"n.queueMessage(Message{Type: MessageCommitBound, To: id})", "",
		selectSchedule("OldDisksLearnCommitBoundFromAnyCurrentMember"),
	},
	{
		"candidate below the commit bound receives a vote", "internal/raft/election.go",
		"isLogCurrent = isLogCurrent && !n.commitBound.IsAbove(m.Index, m.LogTerm)", "",
		suite{packagePath: "./internal/raft", testPattern: "^TestPreVoteNeedsLaterTermAndCommitBound$"},
	},
	{
		"trusted disk is not announced", "internal/raft/verification.go",
		"verification.VerificationCount++", "",
		selectSchedule("WitnessThatMissedTrustedRunIsRevoked"),
	},
	{
		"isolated follower retransmits a write however late", "internal/raft/proposals.go",
		"	}\n	n.withdrawOldProposals()", "	}",
		selectSchedule("IsolatedFollowerWithdrawsWriteAfterElectionTimeout"),
	},
	{
		"write that has timed out is not withdrawn", "internal/replica/proposer.go",
		"node.WithdrawProposal(pending.id)", "raft.MemberID(0)",
		selectSchedule("WriteThatTimedOutJustAfterItsProposalNeverCommits"),
	},
	{
		"write that has timed out stays in its connection", "internal/replica/proposer.go",
		"transport.ResetConnection(leaderID)", "",
		selectSchedule("WriteThatTimedOutInOpenConnectionNeverCommits"),
	},
	{
		"large proposal is sent again and again", "internal/raft/proposals.go",
		"p.countForwardedBytes() > maxRetransmittedBytes", "false",
		suite{packagePath: "./internal/raft", testPattern: "^TestLargeProposalIsSentOnce$"},
	},
	{
		"closed peer connection delivers its frames", "internal/transport/peer/socket.go",
		"s.stream.DiscardOnClose()", "",
		suite{packagePath: "./internal/transport/peer", testPattern: "^TestClosedConnectionDiscardsUnsentFrames$"},
	},
	{
		"earlier process's response costs a verification", "internal/raft/replication.go",
		"if m.SendTime < peer.contactTime {", "if false {",
		suite{packagePath: "./internal/raft", testPattern: "^TestLateResponseOfEarlierProcessIsIgnored$"},
	},
	{
		"witness outlives a run elsewhere", "internal/raft/replacement.go",
		"n.isVerified && (n.reliesOnWitness || ", "n.isVerified && !n.reliesOnWitness && (",
		selectSchedule("WitnessThatMissedCatchUpElsewhereIsRevoked"),
	},
	{
		"former process stays verified in the search", "internal/raft/replacement.go",
		" || latest.isAfter(n.verifiedGeneration)", "",
		exhaustiveSearch,
	},
	{
		"former process stays verified in a schedule", "internal/raft/replacement.go",
		" || latest.isAfter(n.verifiedGeneration)", "",
		selectSchedule("FormerProcessCountsTowardNoMajority"),
	},
	{
		"former process is verified again", "internal/raft/replacement.go",
		"n.isReplaced = true", "",
		selectSchedule("FormerProcessIsNotVerifiedAgain"),
	},
	{
		"leader does not record a completed verification", "internal/raft/replication.go",
		"min(m.VerificationIndex, m.Commit)", "0",
		selectSchedule("FormerProcessIsNotVerifiedAgainRightAfterItsReplacement"),
	},
	{
		"leader counts a verification that was not echoed", "internal/raft/replication.go",
		"min(m.VerificationIndex, m.Commit)", "min(peer.verificationIndex, m.Commit)",
		suite{packagePath: "./internal/raft", testPattern: "^TestLeaderRecordsNoCountWithoutEcho$"},
	},
	{
		"former process ignores a trusted copy", "internal/raft/replacement.go",
		"hasCountIncreased && n.isVerified", "false",
		selectSchedule("ProcessThatHearsOfTrustedCopyStopsCounting"),
	},
	{
		"superseded verification is accepted", "internal/raft/node.go",
		" && !n.findLatestGeneration().isAfter(verified)", "",
		suite{packagePath: "./internal/raft", testPattern: "^TestSupersededVerificationIsIgnored$"},
	},
	{
		"two processes of a member get one voter's vote", "internal/raft/election.go",
		"&& n.vote == 0", "&& (n.vote == 0 || n.vote == m.From)",
		suite{packagePath: "./internal/raft", testPattern: "^TestVoterGrantsOneProcessOfMemberPerTerm$"},
	},
	{
		"voters do not save an election's verifications", "internal/raft/node.go",
		"MessageVote, MessageVoteResponse, MessageSnapshot", "MessageVoteResponse, MessageSnapshot",
		selectSchedule("WitnessThatMissedUnanimousElectionIsRevoked"),
	},
	{
		"stale witness confirms a leader's round", "internal/raft/replication.go",
		" && m.Round >= peer.minVerifiedRound", "",
		selectSchedule("StaleWitnessConfirmsNoRead"),
	},
	{
		"stale witness answers a term query", "internal/raft/overlapped_reads.go",
		"LogTerm: verification.Term, Index: verification.Index, Epoch: verification.CampaignTerm, Nonce: verification.VerificationCount,", "",
		selectSchedule("StaleWitnessConfirmsNoRead"),
	},
	{
		"revoked witness is kept", "internal/replica/storage.go",
		"if write.IsWitnessStale {", "if false {",
		selectSchedule("RevokedWitnessDoesNotSurviveRestart"),
	},
	{
		"removal is believed on old evidence", "internal/transport/peer/handshake.go",
		"remote.AppliedIndex <= local.AppliedIndex || ", "",
		suite{packagePath: "./internal/transport/peer", testPattern: "^TestRemovalIsBelievedOnlyOnNewerEvidence$"},
	},
	{
		"restart forgets that a promotion committed", "internal/raft/commit_bound.go",
		"n.storage.markDirty()", "",
		exhaustiveSearch,
	},
	{
		"voter's commit bound does not commit a promotion", "internal/raft/commit_bound.go",
		"n.commitIndex = n.commitBound.Index", "",
		selectSchedule("PromotedVoterCountsAfterIdleClusterRestarts"),
	},
	{
		"deposed leader's append contradicts the commit bound", "internal/raft/follower.go",
		"n.contradictsCommitBound(m) || ", "",
		exhaustiveSearch,
	},
	{
		"sole voter skips the restart hold", "internal/raft/election.go",
		"committed := n.log.getMembershipAt(n.commitIndex);", "committed := n.log.getMembership();",
		exhaustiveSearch,
	},
	{
		"rebooted voter skips the restart hold", "internal/raft/election.go",
		"&& candidateLastIndex > 0", "&& n.isVerified",
		exhaustiveSearch,
	},
	{
		"log time stops on a slow network", "internal/raft/log_time.go",
		"peer.isApplyStalled && n.isResponsive(peer)", "n.now.Boot-peer.contactTime > n.config.ElectionTimeout/2",
		selectSchedule("SlowNetworkElectsExpiresAndRepairs"),
	},
	{
		"distant follower gets no snapshot", "internal/raft/leader.go",
		"n.now.Boot-peer.responseTime <", "n.now.Boot-peer.contactTime <",
		selectSchedule("SlowNetworkElectsExpiresAndRepairs"),
	},
	{
		"pre-vote retry discards slow responses", "internal/raft/election.go",
		"if !isRepetition {", "if true || !isRepetition {",
		selectSchedule("SlowNetworkElectsExpiresAndRepairs"),
	},
	{
		"log time restarts with each term", "internal/raft/leader.go",
		"n.markVerified(generation{term: n.term})", "n.markVerified(generation{term: n.term}); n.lastEntryTime = n.now.Raw",
		selectSchedule("LeaseExpiresThroughConstantTransfers"),
	},
	{
		"new leader charges time that was charged", "internal/raft/follower.go",
		"n.log.appendEntry(entry)\n\tn.lastEntryTime = n.now.Raw", "n.log.appendEntry(entry)",
		selectSchedule("LeaseExpiresThroughConstantTransfers"),
	},
	{
		"stalled apply is charged to leases", "internal/raft/log_time.go",
		"n.getLogTimeSpan(n.appliedIndex, index)", "n.getLogTimeSpan(min(n.commitIndex, index), index)",
		selectSchedule("StalledApplyIsNotChargedToLeases"),
	},
	{
		"offered read needs no majority", "internal/raft/overlapped_reads.go",
		"id == n.leaderID || (answer", "true || (answer",
		selectSchedule("UnverifiedTermAnswerDoesNotConfirmRead"),
	},
	{
		"term answer confirms a later read", "internal/raft/overlapped_reads.go",
		" && answer.sequence >= offer.sequence", "",
		selectSchedule("DelayedTermAnswerDoesNotConfirmLaterRead"),
	},
	{
		"term answer confirms another incarnation's read", "internal/raft/overlapped_reads.go",
		" || m.Target != n.config.Incarnation", "",
		selectSchedule("DelayedTermAnswerDoesNotConfirmLaterRead"),
	},
	{
		"unverified voter confirms a read", "internal/raft/overlapped_reads.go",
		"!m.IsVerified || ", "",
		selectSchedule("UnverifiedTermAnswerDoesNotConfirmRead"),
	},
	{
		"read is offered under other voters", "internal/raft/overlapped_reads.go",
		"n.commitIndex) < n.log.getMembershipIndex()", "n.commitIndex) < 0",
		suite{packagePath: "./internal/raft", testPattern: "^TestOfferedReadCountsOnlyLeadersVoters$"},
	},
	{
		"offered read is confirmed by later voters", "internal/raft/overlapped_reads.go",
		"n.log.getMembershipIndex() <= offer.index && ", "",
		suite{packagePath: "./internal/raft", testPattern: "^TestOfferedReadCountsOnlyLeadersVoters$"},
	},
	{
		"follower keeps asking a silent voter", "internal/raft/overlapped_reads.go",
		"o.rotation+1,", "o.rotation+0,",
		selectSchedule("FollowerAsksOtherVotersAfterLostTermAnswers"),
	},
	{
		"upgrade from release 0.1 costs the witness", "internal/raft/node.go",
		"state.IsVerified && position == len(n.verifications)", "position < 0",
		suite{packagePath: "./internal/raft", testPattern: "^TestWitnessOfFirstReleaseHoldsOnlyIfLogCoversVerification$"},
	},
	{
		"applied promotion is reported as refused", "internal/replica/membership.go",
		"isPromoted = true", "isPromoted = false",
		suite{packagePath: "./internal/replica", testPattern: "^TestAppliedPromotionIsNotReportedAsRefused$"},
	},
	{
		"peer handshakes are unbounded", "internal/transport/peer/transport.go",
		"Limiter(handshakeCoreCount)", "Limiter(1000)",
		suite{packagePath: "./internal/transport/peer", testPattern: "^TestIncomingTLSHandshakesRunOnBoundedCores$"},
	},
}
