package main

func selectRaftTest(name string) suite {
	return suite{packagePath: "./internal/raft", testPattern: "^Test" + name + "$"}
}

// slowMachineMutations break the probes, the early replacement of a leader and the preferred zone.
var slowMachineMutations = []mutation{
	// Safety
	{
		"suspecting voter advertises a promise", "internal/raft/follower.go",
		"f.sendTime, f.promise", "f.sendTime, maxPromise",
		exhaustiveSearch,
	},
	{
		"suspecting voter breaks its earlier promises", "internal/raft/election.go",
		"|| n.isBoundByPromise(m.Index))", `|| (n.isBoundByPromise(m.Index) && n.follower.suspicion == ""))`,
		selectRaftTest("SuspectingVoterKeepsEarlierPromise"),
	},
	{
		"promise covers an append during a suspicion", "internal/raft/follower.go",
		"f.sendTime, f.promise", "f.sendTime, n.getPromise()",
		selectRaftTest("FollowerAdvertisesOnlyPromisesThatItMade"),
	},
	{
		"suspicion ends all promises", "internal/raft/suspicion.go",
		"f.suspicion = n.evaluateLeader(leader)", `if f.suspicion = n.evaluateLeader(leader); f.suspicion != "" { n.election.promisedUntil, n.election.restartHoldUntil = 0, 0 }`,
		exhaustiveSearch,
	},
	// Detection
	{
		"suspecting voter renews its promise", "internal/raft/follower.go",
		` || n.follower.suspicion != ""`, "",
		selectSchedule("SlowLeaderIsReplacedOnce/delay.*"),
	},
	{
		"packet loss is no delay", "internal/raft/probes.go",
		", l.lossDelay", "",
		selectSchedule("SlowLeaderIsReplacedOnce/loss.*"),
	},
	{
		"queue of appends is no delay", "internal/raft/probes.go",
		"f.appendSendTime != 0", "false",
		selectSchedule("SlowLeaderIsReplacedOnce/fair.*"),
	},
	{
		"leader that receives nothing counts as answering", "internal/raft/probes.go",
		"!n.isOverdue(p.runTime - link.receiveRunTime)", "true",
		selectSchedule("SilentLeaderIsReplacedEarly"),
	},
	{
		"all voters campaign at once", "internal/raft/suspicion.go",
		"earlierCount++", "",
		selectSchedule("SilentLeaderIsReplacedEarly"),
	},
	{
		"voter campaigns during the candidate's sync", "internal/raft/election.go",
		"			n.postponeCampaign(m.From)\n", "",
		selectSchedule("SlowSyncsDoNotSplitVotes"),
	},
	// Stability
	{
		"one follower abandons the leader", "internal/raft/suspicion.go",
		"&& n.isMajorityReadyToReplace()", "&& f.isReadyToReplace",
		selectSchedule("MinorityOfFollowersKeepsLeader"),
	},
	{
		"unverified voter's suspicion counts", "internal/raft/suspicion.go",
		">= n.term && link.isVerified", ">= n.term",
		selectRaftTest("SuspicionNeedsCurrentVerifiedMajority"),
	},
	{
		"own pause counts as the leader's silence", "internal/raft/node.go",
		"min(elapsed, n.getProbeInterval())", "elapsed",
		selectSchedule("StallOfAllProcessesKeepsLeader"),
	},
	{
		"delay is not compared with the majority's", "internal/raft/probes.go",
		"2*n.probes.quorumDelay+", "",
		selectSchedule("SlownessOfAllMachinesKeepsLeader"),
	},
	{
		"short stalls are no delay", "internal/raft/probes.go",
		", n.probes.stallDelay, n.probes.longStallDelay", "",
		selectSchedule("SlowLeaderIsReplacedOnce/short.*"),
	},
	{
		"own pause ends the election timeout", "internal/raft/node.go",
		"n.extendTimeouts(pause)", "",
		selectSchedule("StallOfAllProcessesKeepsLeader"),
	},
	{
		"own stalls raise no threshold", "internal/raft/probes.go",
		"(p.stallDelay - p.noiseDelay) / 64", "0",
		selectSchedule("BusyMachineKeepsLeaderThatStallsMost"),
	},
	{
		"surge of the load counts as a fault", "internal/raft/probes.go",
		"if !isLoadSurging {", "if true || isLoadSurging {",
		selectRaftTest("SurgeOfLoadDelaysSuspicion"),
	},
	{
		"successor of a slow leader has no probation", "internal/raft/suspicion.go",
		"		n.startProbation(leader.id)\n", "",
		selectSchedule("OverloadMovesLeadershipOnlyOnce"),
	},
	{
		"short stalls raise no threshold", "internal/raft/suspicion.go",
		"= 2*stall, id", "= 0, id",
		selectSchedule("ShortStallsMoveLeadershipOnlyOnce"),
	},
	{
		"former leader's stalls keep the threshold high", "internal/raft/suspicion.go",
		"stalled.isSlow", "false",
		selectSchedule("StallsOfFaultyLeaderDoNotDelayNextFailover"),
	},
	{
		"change that helped keeps the threshold high", "internal/raft/suspicion.go",
		"<= 0 && !s.hasFailedProbation", "<= 0 && false",
		selectSchedule("StallsOfFaultyLeaderDoNotDelayNextFailover"),
	},
	{
		"slow preferred leader returns at once", "internal/raft/suspicion.go",
		"n.delayReturn(leader)", "",
		selectSchedule("LeadershipReturnsToPreferredZone"),
	},
	{
		"automatic transfer takes an election timeout", "internal/raft/transfer.go",
		"n.getHeartbeatInterval() + 4*n.getDelay(link)", "n.config.ElectionTimeout",
		selectRaftTest("FailedAutomaticTransferIsShortAndRare"),
	},
	// Queues
	{
		"heartbeats queue behind entries", "internal/raft/replication.go",
		"n.queueMessage(n.buildHeartbeat(peer))", "",
		selectSchedule("ReadsDoNotWaitForQueuedEntries"),
	},
	{
		"responses queue behind proposals", "internal/raft/proposals.go",
		"n.isLongQueue(byteCount)", "false",
		selectSchedule("ReadsDoNotWaitForQueuedEntries"),
	},
	{
		"responses wait for a stalled connection", "internal/raft/proposals.go",
		"byteCount > 0", "false",
		selectSchedule("StalledProposalsKeepLeaderAndCommits"),
	},
	{
		"catch-up window ignores the distance", "internal/raft/log_reads.go",
		"min(factor, maxCatchUpFactor)", "min(factor, 1)",
		selectSchedule("DistantFollowerCatchesUpInFewRoundTrips"),
	},
	{
		"large proposals wait for a faulty follower", "internal/raft/slow_follower.go",
		"link != nil && link.isSlow", "link != nil && false",
		selectRaftTest("FaultyFollowerDoesNotDelayLargeProposals"),
	},
	{
		"follower queries a delayed voter", "internal/raft/overlapped_reads.go",
		" && !n.isPeerDelayed(member.ID)", "",
		selectRaftTest("FollowerQueriesNoDelayedVoter"),
	},
}
