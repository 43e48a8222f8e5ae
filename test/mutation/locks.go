package main

var coordinationSeeds = suite{"./test/sim", "^TestSeedsWithCoordination$", "-max-failures 1"}

var shareModel = suite{packagePath: "./test/lockmodel", testPattern: "^TestNoScheduleViolatesSharesOrGroups$"}

var lockMutations = []mutation{
	{
		"semaphore ignores the weight of a waiter", "internal/state/coord/queue.go",
		"share.Weight <= share.Capacity", "1 <= share.Capacity",
		shareModel,
	},
	{
		"share overtakes a waiter", "internal/state/fsm/lock_shares.go",
		" && m.findFirstUnadmitted(first) == nil", "",
		shareModel,
	},
	{
		"group is granted at its first admission", "internal/state/fsm/lock_groups.go",
		"waiter.Group.LacksOneAdmission()", "true",
		shareModel,
	},
	{
		"group outlives a member", "internal/state/fsm/lock_groups.go",
		"\t\t\tm.deleteKey(transaction, member.Key)\n", "\t\t\t_ = member\n",
		shareModel,
	},
	{
		"name of a set is granted beside a try-lock", "internal/state/fsm/lock_any.go",
		" && m.store.GetUncommitted(name).Lease == 0", "",
		shareModel,
	},
	{
		"lock is granted beside a try-lock", "internal/state/fsm/lock_grants.go",
		"m.store.GetUncommitted(name).Lease != 0", "false",
		coordinationSeeds,
	},
	{
		"lock is taken by a put of its name", "internal/state/fsm/lock_guard.go",
		"\t\treturn ErrLockInUse\n", "",
		coordinationSeeds,
	},
	{
		"lock is not granted when a try-lock expires", "internal/state/fsm/lock_index.go",
		"m.touchIfProtected(m.store.GetKey(m.keyIDs[index]))", "",
		coordinationSeeds,
	},
	{
		"lock's guard outlives its holder", "internal/state/fsm/lock_index.go",
		"m.deletedHolderKeys = append(m.deletedHolderKeys, contender.Key)", "",
		coordinationSeeds,
	},
	{
		"lock is broken after half of its notice", "internal/state/fsm/lock_break.go",
		"m.leases.Find(contender.Lease).GetRenewedDeadline(m.GetLogTime())", "m.GetLogTime() + time.Second",
		coordinationSeeds,
	},
	{
		"lock's deletion raises no loss revision", "internal/state/fsm/lock_index.go",
		"m.recordLoss(record.Lease)", "",
		coordinationSeeds,
	},
	{
		"lock command with a stale epoch is executed", "internal/state/fsm/lock_commands.go",
		"epoch < current {", "false {",
		coordinationSeeds,
	},
	{
		"lock listing omits the try-lock", "internal/state/fsm/lock_query.go",
		"\t\tpage.addContender(tryLock)\n", "",
		coordinationSeeds,
	},
	{
		"lock's mark has no deadline after a snapshot", "internal/state/coord/snapshot.go",
		"BreakDeadline: time.Duration(scanner.ReadVarint()),", "BreakDeadline: 0 * time.Duration(scanner.ReadVarint()),",
		coordinationSeeds,
	},
}
