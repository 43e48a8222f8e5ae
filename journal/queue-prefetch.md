# Shortening a job in apply

**Problem.** A job (`Submit`, the grant, `Complete` with `claim_next`) took about 19 µs of the apply loop, which limited a queue to about 40,000 jobs a second ([lock-benchmark.md](lock-benchmark.md)).
The profile is flat, and these commands had no prefetch, because apply decodes them itself.

## Method

The machine was busy with other tests and has no instruction counter, so two runs of one build differed by 40%. A temporary build therefore switched a change on and off every 50 ms within one run,
and summed the time in `entryReader.applyCommands` for each half. The runs had one replica on three cores and 200 clients. Each figure covers 2 s.

## The prefetch

`fsm/queue_prefetch.go` loads, for a series of commands: the submitted keys, the completed workers and their items, with their paths in the store's tree; their leases and contenders; and the workers and items at the head of the queue.
The descent of the tree also sets the path hints. Those had always been wrong here: an item's key is deleted only once, and 60,000 workers exceed the 32,768 hints.

| Microseconds per two commands, off → on | 60,000 waiting workers, 25,000 jobs/s | 1,000,000 items at the start, which the workers drain |
|---|---|---|
| `Complete` only | 21.9 → 20.0, 19.8 → 18.7, 19.6 → 17.3 | 28.5 → 25.5, 22.2 → 18.8, 23.0 → 20.3, 23.1 → 19.2 |
| Both commands | 14.6 → 12.8, 15.6 → 13.0, 16.1 → 13.3, 13.5 → 11.2 | 21.0 → 19.2, 17.1 → 14.0, 17.4 → 13.5, 19.0 → 14.8 |

Compare only within a pair: the load of the machine fell between the rows.

The first row was a mistake. The code expected the items right after the name, and the generator encodes `since_revision` between them.
`BenchmarkJob`, which now applies series of 32 commands, showed a gain of only 1 to 8% in one run of each shape: its caches are warmer than a replica's.
