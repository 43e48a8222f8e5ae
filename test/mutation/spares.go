package main

var spareMutations = []mutation{
	{
		"spare acts during an upgrade", "internal/raft/spares.go",
		"if n.isUpgrading {", "if false {",
		selectSchedule("SpareWaitsForEndOfUpgrade"),
	},
	{
		"ordinary learner replaces a voter", "internal/raft/spares.go",
		"!spare.IsSpare()", "!spare.IsLearner",
		selectSchedule("OrdinaryLearnerReplacesNoVoter"),
	},
	{
		"silence without a quorum counts toward a replacement", "internal/raft/spares.go",
		"n.leader.electionRunTime, ", "",
		selectSchedule("SpareWaitsForQuorum"),
	},
	{
		"flapping spare is promoted", "internal/raft/spares.go",
		"min(silence, uptime)", "silence",
		selectSchedule("FlappingMemberCausesNoReplacement"),
	},
	{
		"spare ignores the zone", "internal/raft/spares.go",
		"spare.Zone != voter.Zone", "false",
		selectSchedule("SparesReplaceVotersOfTheirZonesInTurn"),
	},
	{
		"replacement counts a frozen voter", "internal/raft/spares.go",
		"(replacement, check.index)", "(replacement, 0)",
		selectSchedule("SpareIgnoresVoterThatHasJustFrozen"),
	},
}
