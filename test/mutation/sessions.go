package main

var proxySeeds = suite{packagePath: "./test/proxysim", testPattern: "RandomSeeds", flags: "-seeds 300"}

var severalKeySeeds = suite{packagePath: "./test/proxysim", testPattern: "SeveralKeys"}

// sessionMutations break the rules that order a proxy's calls, and make its writes execute exactly once.
var sessionMutations = []mutation{
	{
		"numbered write is executed again", "internal/state/fsm/sessions.go",
		"case number.Sequence < owner.GetNextSequence():", "case false:",
		proxySeeds,
	},
	{
		"numbered write is executed after a gap", "internal/state/fsm/sessions.go",
		"case number.Sequence > owner.GetNextSequence():", "case false:",
		proxySeeds,
	},
	{
		"repeated write gets a new number", "internal/transport/batchrpc/session.go",
		"write.copyCount == 1 {", "s.id != 0 {",
		proxySeeds,
	},
	{
		"canceled write is sent again", "internal/transport/batchrpc/session.go",
		"c.number; c.write.isCanceled.Load()", "c.number; false",
		proxySeeds,
	},
	{
		"read passes a canceled write", "internal/transport/batchrpc/write_conflicts.go",
		"if !s.HasUnsettledWrite() {", "if true {",
		proxySeeds,
	},
	{
		"dependent read passes the last write of its range", "internal/transport/batchrpc/write_conflicts.go",
		"bytes.Compare(start, key) <= 0 ||", "bytes.Compare(start, key) < 0 || len(start) > len(key) &&",
		severalKeySeeds,
	},
	{
		"dependent read runs one write early", "internal/state/session/table.go",
		"number.Sequence < s.GetNextSequence()", "number.Sequence <= s.GetNextSequence()",
		severalKeySeeds,
	},
	{
		"dependent read accepts the answer of release 0.4", "internal/transport/batchrpc/channel_stream.go",
		"if request.lacksDependency {", "if false {",
		suite{packagePath: "./internal/transport/batchrpc", testPattern: "DependentReadIsRetried"},
	},
	{
		"dependent read is repeated without a wait", "internal/proxy/batched_call.go",
		"if !c.proxy.session.DeferRead(c, c.conflictCount) {", "if true {",
		severalKeySeeds,
	},
	{
		"dependent read ignores apply", "internal/service/executor/dependent_reads.go",
		"r.IsDependentRead() && !sessions.HasApplied(r.Number)", "sessions == nil && r.IsDependentRead()",
		suite{packagePath: "./test/proxy", testPattern: "ReadWaitsForWrite"},
	},
	{
		"write of an ended session starts over", "internal/transport/batchrpc/session.go",
		"FormUnknownSession && write.copyCount > 1", "FormUnknownSession && false",
		proxySeeds,
	},
	{
		"proxy acknowledges unanswered writes", "internal/transport/batchrpc/retained_outcome.go",
		"return oldest.sequence", "return write.sequence",
		proxySeeds,
	},
	{
		"proxy acknowledges a write whose response it has not fetched", "internal/transport/batchrpc/retained_outcome.go",
		"len(retained) > 0", "false",
		proxySeeds,
	},
	{
		"registration keeps the previous session", "internal/state/session/version2.go",
		"\t\tt.removeSession(previous)\n", "",
		suite{packagePath: "./test/upgrade", testPattern: "^TestApplyMatchesRecordedDigests$/version2"},
	},
	{
		"snapshot drops the sessions", "internal/state/fsm/image.go",
		"newBytesEncoder(c.sessions)", "newBytesEncoder(nil)",
		proxySeeds,
	},
	{
		"late reply ends the next session with the same ID", "internal/transport/batchrpc/session.go",
		" || c.number.Secret != write.secret", "",
		proxySeeds,
	},
	{
		"write is numbered before its client is confirmed", "internal/proxy/call_order.go",
		"p.isConfirmed = !c.needsConfirmation() ||", "p.isConfirmed = true ||",
		suite{packagePath: "./test/proxy", testPattern: "CancellationIsDelayed"},
	},
	{
		"confirmation over TCP precedes the input", "internal/transport/reactor/awaited_input.go",
		"if !s.isRegistered {", "if true {",
		suite{packagePath: "./internal/transport/rpc", testPattern: "ConfirmationOverTCP"},
	},
	{
		"confirmation over TCP ignores the kernel's input", "internal/transport/reactor/awaited_input.go",
		"!pollDescriptor(uintptr(s.descriptor), readEvents)", "true",
		suite{packagePath: "./internal/transport/rpc", testPattern: "ConfirmationOverTCP"},
	},
	{
		"unbatched read passes a canceled write", "internal/proxy/call.go",
		"case c.skipsCanceledWrites:", "case c.skipsCanceledWrites || !c.method.isBatched():",
		proxySeeds,
	},
	{
		"serializable read misses a write with a separate response", "internal/transport/batchrpc/write_revision.go",
		"r.bound.Store(unknownRevision + r.unknownCount)", "",
		proxySeeds,
	},
	{
		"read passes a write that waits for its confirmation", "internal/proxy/call_order.go",
		"if !c.needsConfirmation() && !o.hasCalls() {", "if !c.needsConfirmation() {",
		suite{packagePath: "./internal/proxy", testPattern: "ReadWaitsForUnconfirmedWrite"},
	},
	{
		"serializable read without a quorum misses a write", "internal/service/access/access.go",
		"exists && storeRevision >= minRevision", "exists && minRevision >= 0",
		suite{packagePath: "./test/proxy", testPattern: "MissesNoAcknowledgedWrite"},
	},
	{
		"restarted proxy does not fence its previous run", "internal/state/session/group.go",
		"if !s.hasFences {", "if true {",
		proxySeeds,
	},
	{
		"snapshot drops the fences", "internal/state/fsm/image.go",
		"newBytesEncoder(c.sessionRuns)", "newBytesEncoder(nil)",
		proxySeeds,
	},
	{
		"later write starts over before an earlier one", "internal/transport/batchrpc/session.go",
		"if writes[0].sessionID != 0 {", "if false {",
		proxySeeds,
	},
	{
		"unsent call keeps its credit", "internal/proxy/lane.go",
		"l.queue.CancelRequest(request)", "",
		proxySeeds,
	},
	{
		"proxy stays on a frozen upstream", "internal/proxy/route/probes.go",
		"\tr.recordOvertaking(u)\n", "",
		proxySeeds,
	},
}
