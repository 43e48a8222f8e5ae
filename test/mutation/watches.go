package main

var watchSeeds = suite{packagePath: "./test/watchsim"}

// watchMutations break the rules of the watch engine and of a proxy's feed.
const isWaitingCondition = "isWaiting[string(first.Key)] || layout.GetState(first) == kv.ContenderWaiting"

var watchMutations = []mutation{
	{
		"catch-up response has the current revision", "internal/service/watch/catch_up.go",
		"revision := prefix.next.Revision - 1", "revision := s.shard.position - 1",
		watchSeeds,
	},
	{
		"congested feed omits events without a gap", "internal/service/watch/feed_events.go",
		"f.addGap([]byte(g.Key), []byte(g.End))", "f.markDirty()",
		suite{packagePath: "./test/watchsim", testPattern: "RandomSchedules"},
	},
	{
		"congested feed sends each event twice", "internal/service/watch/feed_output.go",
		"subscription.watcher.group, fetch.AllowsGaps", "subscription.watcher.group, false",
		suite{packagePath: "./test/watchsim", testPattern: "CatchesUpOverLink"},
	},
	{
		"congested feed compresses no page", "internal/service/watch/feed_output.go",
		"f.compressEvents(page.Events[:byteCount], false)", "false",
		suite{packagePath: "./test/watchsim", testPattern: "CatchesUpOverLink"},
	},
	{
		"previous feed continues after a revocation", "internal/proxy/feed/resume.go",
		"len(response.RevokedIDs) > 0 || ", "",
		watchSeeds,
	},
	{
		"previous feed continues beside new ranges", "internal/proxy/feed/resume.go",
		"\tc.closePrevious(flushQueue)\n\tresume :=", "\tresume :=",
		watchSeeds,
	},
	{
		"observer lists the queue after an interruption", "internal/service/lock/election.go",
		"if o.queue != nil && !o.isContinuedBy(current) {", "if false {",
		suite{packagePath: "./internal/service/lock", testPattern: "InterruptedObserve"},
	},
	{
		"observer does not resume its watch", "internal/service/lock/queue.go",
		"err != nil || header.ClusterId != current.header.ClusterId", "err != nil || header != nil",
		suite{packagePath: "./test/watch", testPattern: "ObserverOnIsolatedReplica"},
	},
	{
		"listing infers a waiter from its value", "internal/service/lock/listing.go",
		isWaitingCondition, "singleKeys[name] != nil && len(first.Value) > 0",
		suite{packagePath: "./test/clients", testPattern: "LocksCommand"},
	},
	{
		"listing names each first contender as a holder", "internal/service/lock/listing.go",
		isWaitingCondition, "false",
		suite{packagePath: "./test/clients", testPattern: "LocksCommand"},
	},
	{
		"gap names the bounds of a delete", "internal/service/watch/scan.go",
		"== unboundedEnd, len(end) == 0:", "== unboundedEnd, true:",
		suite{packagePath: "./internal/service/watch", testPattern: "GapNamesNoKey"},
	},
	{
		"churn removes watches in one quantum", "internal/service/watch/stream.go",
		"const stepsPerQuantum = 32", "const stepsPerQuantum = 1",
		suite{packagePath: "./internal/service/watch", testPattern: "ClosedStreams"},
	},
	{
		"churn creates watches at any rate", "internal/service/watch/stream.go",
		"r.kind == createRequest && !s.admitCreation()", "false",
		suite{packagePath: "./internal/service/watch", testPattern: "CreationRate"},
	},
	{
		"stopped scan skips a revision", "internal/service/watch/scan.go",
		"return s.scanRevision\n", "return s.scanRevision + 1\n",
		watchSeeds,
	},
	{
		"scan ignores a revocation", "internal/service/watch/round.go",
		"\ts.checkPermissions()\n", "",
		watchSeeds,
	},
	{
		"scan extends past its permission check", "internal/service/watch/round.go",
		"\ts.checkPermissions()\n", "\ts.checkPermissions()\n\trevision, _ = s.reader.GetRevisions()\n\ts.endPosition = revision + 1\n",
		watchSeeds,
	},
	{
		"feed omits a previous value that one range needs", "internal/service/watch/scan.go",
		"[...]bool{true, false}", "[...]bool{false, true}",
		watchSeeds,
	},
	{
		"progress overtakes pending events", "internal/service/watch/progress.go",
		"if w.sendPendingEvents(); w.catchUp != nil", "if w.catchUp != nil",
		watchSeeds,
	},
	{
		"page ends inside a later revision", "internal/service/watch/store_reader.go",
		"next == complete.next {", "false {",
		watchSeeds,
	},
	{
		"response interrupts a transfer", "internal/service/watch/stream.go",
		"if s.getTransfer() != nil {", "if false {",
		watchSeeds,
	},
	{
		"catch-up keeps omitting previous values", "internal/service/watch/catch_up.go",
		"w.nextRevision, r.omitsPrevious = nextRevision, false;", "w.nextRevision = nextRevision;",
		watchSeeds,
	},
	{
		"feed drops an event without a gap", "internal/service/watch/feed_events.go",
		"f.addGap(event.Key, nil)", "f.markDirty()",
		watchSeeds,
	},
	{
		"feed reports no gap for a private interval", "internal/service/watch/scan.go",
		"[...]bool{false, true}", "[...]bool{true}",
		watchSeeds,
	},
	{
		"feed accepts an expired token for a new stream", "internal/service/watch/feed.go",
		"isKnown && r.isKnownCaller", "isKnown",
		watchSeeds,
	},
	{
		"proxy resumes after the first revision that it lacks", "internal/proxy/feed/resume.go",
		"c.log.revision + 1", "c.log.revision + 2",
		watchSeeds,
	},
	{
		"rack proxy replays its log before the subscription", "internal/service/watch/feed_replay.go",
		"max(f.firstScanRevision, 1)", "1",
		watchSeeds,
	},
	{
		"replay reports the position of the shard", "internal/service/watch/feed_output.go",
		"cmp.Or(f.replayRevision, owner.position)", "cmp.Or(owner.position)",
		watchSeeds,
	},
	{
		"proxy copies a block with a previous value that was not requested", "internal/proxy/feed/block.go",
		" || (s.hasPrevious && !selector.HasPrevious)", "",
		watchSeeds,
	},
	{
		"proxy keeps a watch that its new replica refuses", "internal/proxy/feed/grant.go",
		"if reply.Refusal != \"\" {", "if false {",
		watchSeeds,
	},
	{
		"watcher is live before the feed covers its range", "internal/proxy/feed/grant.go",
		"FirstScanRevision: g.watchedRange.firstRevision", "FirstScanRevision: 0",
		watchSeeds,
	},
	{
		"proxy reads its log before the subscription", "internal/proxy/feed/log.go",
		" && query.From.Revision >= watched.firstRevision", "",
		watchSeeds,
	},
	{
		"proxy reads its log across a gap", "internal/proxy/feed/block.go",
		"return selector.OverlapsRange(gap.Key, gap.End)", "return selector.ContainsKey(gap.Key)",
		watchSeeds,
	},
}
