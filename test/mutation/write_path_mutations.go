package main

func selectReplicaTest(name string) suite {
	return suite{packagePath: "./internal/replica", testPattern: "^Test" + name + "$"}
}

var writePathMutations = []mutation{
	{
		"lease query reads the key of a released ID", "internal/state/mvcc/view.go",
		"v.readEntry(v.state.getPendingDeletions(), v.state.getEntry(id), &kv)", "kv, _ = v.reader.Get(v.state.getKey(id))",
		randomSeeds,
	},
	{
		"lease query sees later changes of a lease's keys", "internal/state/lease/table.go",
		"t.snapshotCount++", "",
		randomSeeds,
	},
	{
		"conditional write ignores its number", "internal/state/fsm/conditional.go",
		"Number: c.Condition.Number}", "Number: 0}",
		randomSeeds,
	},
	{
		"large command clears the previous packed key", "internal/state/command/command.go",
		", keyBuffer: c.keyBuffer}", "}",
		suite{packagePath: "./internal/state/fsm", testPattern: "^TestPackedCommandsApplyAlike"},
	},
	{
		"WAL keeps waiting after a save", "internal/replica/replica.go",
		"p.signals[StageStorage].Notify", "func() {}",
		randomSeeds,
	},
	{
		"periodic save resumes before a received snapshot", "internal/replica/periodic_save.go",
		"s.receivedIndex.Store(index)", "",
		selectReplicaTest("ReceivedSnapshotEndsPeriodicSave"),
	},
	{
		"replay reclaims by command size", "internal/replica/apply.go",
		"max(payloadBytes, store", "min(payloadBytes, store",
		selectReplicaTest("ReplayNeedsNoMoreMemoryThanServing"),
	},
	{
		"admission treats all clients alike", "internal/replica/admission.go",
		"cmp.Or(uint64(k)>>32, uint64(k)), uint64(uint32(k))", "cmp.Or(0 * uint64(k))",
		selectReplicaTest("HeavyClientsDoNotDisplaceLightClient"),
	},
}
