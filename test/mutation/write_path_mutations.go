package main

func selectReplicaTest(name string) suite {
	return suite{packagePath: "./internal/replica", testPattern: "^Test" + name + "$"}
}

var writePathMutations = []mutation{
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
		"int64(halvingCount)", "int64(0*halvingCount)",
		selectReplicaTest("HeavyClientsDoNotDisplaceLightClient"),
	},
}
