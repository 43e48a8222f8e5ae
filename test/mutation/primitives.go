package main

// primitiveSeeds is a part of TestSeedsWithPrimitives without its coverage check, so only a checker can fail it.
var primitiveSeeds = suite{"./test/sim", "^TestRandomSeeds$", "-max-failures 1 -first-seed 200000000 -seeds 40"}

var primitiveMutations = []mutation{
	{
		"waiter of a set takes the name of an older one", "internal/state/fsm/lock_grants.go",
		"m.findDueAnyWaiter(m.findLongestAnyWaiter(name))", "m.findLongestAnyWaiter(name)",
		suite{packagePath: "./internal/state/fsm", testPattern: "^TestWaiterTakesNoNameOfAnOlderWaiter"},
	},
	{
		"freed share admits only one waiter", "internal/state/fsm/lock_grants.go",
		"waiter.Set != nil || !waiter.Share.IsExclusive()", "waiter.Set != nil",
		primitiveSeeds,
	},
	{
		"returned item keeps its attempt", "internal/state/fsm/queue_index.go",
		"entry.NewReturn(isUnused)", "entry.NewReturn(true)",
		primitiveSeeds,
	},
}
