package main

// livenessMutations keep a healthy majority from committing, or cause needless elections.
var livenessMutations = []mutation{
	{
		"preferred member needs no majority", "internal/raft/transfer.go",
		" && n.probes.quorumDelay < n.getTimeScale()", "",
		selectSchedule("PreferredMemberWithoutMajorityGetsNoLeadership"),
	},
	{
		"failed transfer has no penalty", "internal/raft/transfer.go",
		"link.id != leaderID", "false",
		selectSchedule("FailedTransferToPreferredMemberIsNotRepeatedAtOnce"),
	},
	{
		"leadership returns during a shutdown", "internal/raft/transfer.go",
		" && !n.isShuttingDown", "",
		selectSchedule("LeadershipDoesNotReturnToMemberThatShutsDown"),
	},
	{
		"stalled disk keeps a leader in office", "internal/raft/leader.go",
		" || n.isBlockingHealthyMajority()", "",
		selectSchedule("LeaderThatNeedsStalledDiskResigns"),
	},
	{
		"leader resigns for a majority that is down", "internal/raft/disk_stall.go",
		"link.probe.HasSavingMajority && ", "",
		selectSchedule("LeaderWithoutOtherMajorityOutlastsSlowDisk"),
	},
	{
		"stalled disk is not reported", "internal/raft/leader.go",
		" && !peer.isDiskStalled", "",
		selectSchedule("StalledDisksAreReportedAndKeepOnlyPossibleLeader"),
	},
	{
		"election timers ignore the duration of a save", "internal/raft/storage.go",
		"min(n.now.Boot-s.writeStartTime, n.config.ElectionTimeout)", "0",
		selectSchedule("ElectionWithSlowSyncsEndsAfterFewSyncs"),
	},
	{
		"long stalls are forgotten between them", "internal/raft/probes.go",
		", n.probes.longStallDelay", "",
		selectSchedule("LeaderWithLongStallsIsReplaced"),
	},
	{
		"follower abandons its leader for good", "internal/raft/suspicion.go",
		" && n.mayAbandonLeader()", "",
		selectSchedule("FollowerReturnsToLeaderThatItCannotReplace"),
	},
	{
		"pause exceeds a short election timeout", "internal/raft/node.go",
		"elapsed - n.config.ElectionTimeout/5", "elapsed - n.getTimeScale()/5",
		suite{packagePath: "./internal/raft", testPattern: "^TestPauseOfAllNodesKeepsLeaderWithShortElectionTimeout$"},
	},
}
