package main

var (
	speculationSeeds = selectSchedule("SeedsWithSpeculativeReads")
	deposedLeader    = suite{packagePath: "./test/proxysim", testPattern: "DeposedLeader"}
	speculationCodec = suite{packagePath: "./internal/transport/batchrpc", testPattern: "Speculative"}
)

// speculationMutations break the reads that a leader answers without a barrier.
var speculationMutations = []mutation{
	{
		"speculative read needs one voter less", "internal/raft/speculative_reads.go",
		"count >= q.RequiredCount", "count >= q.RequiredCount-1",
		exhaustiveSearch,
	},
	{
		"speculative read is never refused", "internal/raft/speculative_reads.go",
		"count >= q.RequiredCount", "count >= 0",
		speculationSeeds,
	},
	{
		"speculative read precedes the term's first commit", "internal/raft/speculative_reads.go",
		" || n.commitIndex < n.log.getMembershipIndex()", "",
		exhaustiveSearch,
	},
	{
		"speculative read counts a learner", "internal/raft/speculative_reads.go",
		"peer.isVerified && membership.IsVoter(peer.id)", "peer.isVerified",
		exhaustiveSearch,
	},
	{
		"speculative read counts an unverified process", "internal/raft/speculative_reads.go",
		"peer.isVerified && membership.IsVoter(peer.id)", "membership.IsVoter(peer.id)",
		selectRaftTest("ReadQuorumHoldsOnlyVerifiedProcesses"),
	},
	{
		"speculative read counts a revoked process", "internal/raft/speculative_reads.go",
		"if n.isVerified {", "if true {",
		selectRaftTest("ReadQuorumHoldsOnlyVerifiedProcesses"),
	},
	{
		"speculative read does not wait for apply", "internal/replica/speculative_reads.go",
		"if s.commitIndex.Load() <= r.appliedIndex.Load() {", "if true {",
		speculationSeeds,
	},
	{
		"speculative read's state is published after the messages", "internal/replica/consensus.go",
		"c.publishSpeculation()\n\tc.publishMembership()\n\tc.sendMessages()", "c.publishMembership()\n\tc.sendMessages()\n\tc.publishSpeculation()",
		suite{packagePath: "./internal/replica", testPattern: "PublishedBeforeMessagesLeave"},
	},
	{
		"speculative read fails without a condition", "internal/service/executor/batch_stream.go",
		"s.sendResponse(flushQueue, r, batchrpc.NewErrorResponse(err))",
		"s.stream.Respond(flushQueue, r.id, batchrpc.NewErrorResponse(err))",
		suite{packagePath: "./test/proxy", testPattern: "QuorumOfEachSpeculativeResponse"},
	},
	{
		"speculative read of a key has no condition", "internal/service/executor/batch_reads.go",
		"results, first.quorum)", "results, nil)",
		suite{packagePath: "./test/proxy", testPattern: "QuorumOfEachSpeculativeResponse"},
	},
	{
		"batched read of a key needs no permission", "internal/state/fsm/query.go",
		"if !user.CanRead(key, nil) {", "if user == nil {",
		suite{packagePath: "./test/proxy", testPattern: "BatchedReadOfKeyNeeds"},
	},
	{
		"batched read of a key ignores its message's limit", "internal/service/executor/batch_reads.go",
		"b.allowance.usedResponseBytes += byteCount", "",
		suite{packagePath: "./test/proxy", testPattern: "MessagesOfOneBarrier"},
	},
	{
		"speculative read accepts any term", "internal/transport/batchrpc/speculation.go",
		"a.report == report &&", "a.report.Incarnation == report.Incarnation &&",
		deposedLeader,
	},
	{
		"speculative read accepts an earlier answer", "internal/transport/batchrpc/speculation.go",
		" && a.endID >= endID", "",
		speculationCodec,
	},
	{
		"speculative read accepts any process", "internal/transport/batchrpc/speculation.go",
		"a.report == report &&", "a.report.Term == report.Term &&",
		speculationCodec,
	},
}
