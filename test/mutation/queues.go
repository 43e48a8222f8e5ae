package main

var (
	queueLogs   = suite{packagePath: "./internal/state/fsm", testPattern: "^TestRandomQueueLogsMatchTheReference$"}
	barrierLogs = suite{
		packagePath: "./internal/state/fsm", testPattern: "^TestRandomArrivalsAndAdditionsMatchTheReference$",
	}
)

var queueMutations = []mutation{
	{
		"queue completes an overwritten item", "internal/state/fsm/queue_index.go",
		"\t\tchanged.IsOverwritten = true\n\t\tm.preemptWorker(name, entry)\n", "",
		queueLogs,
	},
	{
		"queue loses the item of a deleted worker", "internal/state/fsm/queue_index.go",
		"m.queues.Replace(name, entry, entry.NewReturn(isUnused))", "m.queues.Remove(name, entry)",
		queueLogs,
	},
	{
		"queue gives one item to two workers", "internal/state/fsm/queue_dispatch.go",
		"m.queues.Replace(name, item, item.NewClaim(waiting))", "m.queues.Insert(name, item.NewClaim(waiting))",
		queueLogs,
	},
	{
		"queue accepts a completed item again", "internal/state/fsm/queue_submit.go",
		"if sinceRevision == 0 {", "if true {",
		queueLogs,
	},
	{
		"queue's snapshot omits the next sweep", "internal/state/workqueue/snapshot.go",
		"&Snapshot{sweep: t.sweep}", "&Snapshot{sweep: sweep{current: t.sweep.current, cursor: t.sweep.cursor}}",
		queueLogs,
	},
	{
		"barrier counts a repeated arrival", "internal/state/fsm/barrier.go",
		"\t_, isRepeated := transaction.Get(keys.arrival.Key)", "\tisRepeated := false",
		barrierLogs,
	},
	{
		"counter ignores its previous value", "internal/state/fsm/counter.go",
		"strconv.AppendInt(put.Value[:0], sum, 10)", "strconv.AppendInt(put.Value[:0], delta, 10)",
		barrierLogs,
	},
}
