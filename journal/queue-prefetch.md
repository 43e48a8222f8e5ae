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

With 1,000 waiting workers and no items at 25,000 jobs a second, the prefetch also gains: 16.6 → 13.8, 14.0 → 13.0, 16.3 → 14.5 and 17.0 → 15.0.

## One lookup less

`Complete` removed the item's entry, and `deleteKey` then searched for it again, in vain and among all ready items. With 1,000,000 items that was 3.8% of apply in a profile.
Without it, in a closed loop: 17.6 → 16.3, 17.3 → 16.2, 13.3 → 12.8 and 21.7 → 21.8 µs per job.

## What is left

In a profile with 60,000 waiting workers, the prefetch is 20% of apply, the store's puts 14% and its deletes 6%, the table of queues about 13%, the contender index 8% and allocation 6% (9 objects per job).
No protobuf reflection was in it. These were not built, because the profile gives each 1 to 4%: a hash stored in each entry, the reuse of a lease's empty list of contenders, and a grant that skips the ready state.

## IDs that start with the time

On 32 quiet cores, the build with the prefetch kept apply busy for 88% of the time at 48,800 jobs a second, or 18 µs per job. Four more changes followed.
The machine for `BenchmarkJob` (60,000 workers) was too noisy to time each, so the table has their shares of apply in one profile before and one after all of them. The job took 20.6 and 14.5 µs in those runs.

| Change | Functions | Before | After |
|---|---|---|---|
| The packages' item IDs start with the time in ms, so new items are neighbors in the store's tree | `PrefetchWritePaths`, `insertTreeKey` | 15.0% | 10.6% |
| An entry keeps its hash for its removal | `insertEntry`, `removeEntry` | 11.3% | 11.5% |
| A search of a queue doubles its range from the head | `list.findIndex` | 2.9% | 3.1% |
| A lease's emptied list of contenders is reused | Allocations per job | 9 | 8 |

An unchanged share fell with the total, but only the first change stands out from the noise. A caller's own random IDs do not get it.

| 32 cores, three runs | Before | After |
|---|---|---|
| 60,000 workers, 50,000 jobs/s offered, direct: jobs/s | 50,000, 50,300, 51,800 | 49,300, 50,800, 50,300 |
| Claim p99, ms | 123, 477, 82 | 272, 89, 21 |
| The same through three rack proxies: jobs/s; p99 | | 50,400, 51,600, 51,000; 53, 194, 40 |
| 1,000,000 items, direct: jobs/s | 44,700 (one run, with the profiler) | 49,700, 58,400, 57,400 |

The rate is reached, and **the p99 of 20 ms is missed.** Apply's capacity of about 57,000 is only 14% above the load, so a backlog takes seven times as long to drain as the stall that caused it.
In one run, servers that sent workers only their grants ([the patch](experiments/grants-only-watch.patch)) had a p99 of 134 ms instead of 145, so the watches are not the cause.

## The barrier

With 100,000 participants on one replica, apply took about 3.9 µs per arrival, which is most of a generation. Of that, 27% is the insertion of the arrival's key in the tree, 13% hash lookups,
11% the lazy deletion of the previous generation and 9% `linkEvent`.

The same prefetch for the arrival's key gained nothing beyond the noise, and is not kept. Microseconds per arrival, off → on, switched every 10 ms:
3.5 → 3.8, 3.2 → 3.1, 3.3 → 3.3, 4.6 → 4.3, 4.0 → 4.1, 3.9 → 3.7, 3.9 → 3.9 and 4.6 → 3.9. An arrival also puts the tally. Avoiding that second put would change the barrier's keys, and was not tried.

With unchanged code for arrivals, three later runs on 32 quiet cores had median generations of 274, 255 and 250 ms, against the target of 300. The 356 ms of [lock-benchmark](lock-benchmark.md) were from an earlier build.

## Fewer searches

At 50,000 jobs a second apply is busy for 85 to 90% of the time, so each percent shortens the claims' tail. A profile of 13,000 samples had no function with over 4% of its own.

Runs of one benchmark on a busy machine differed by 50%. So all builds ran **at the same time on one core**, and their user CPU time was compared, on each of four cores.
Two copies of one build then differ by under 1%. The figures are sums in seconds. They include the set-up and the reclamation, which no change shortens.

| Change | `BenchmarkJob`, 60,000 workers | Gain |
|---|---|---|
| Together: both tables remember the last changed queue, a list's search makes no calls, and a `Complete` without operations looks up its item and worker once | 27.97, 27.75 → 26.92 | 3.4% |
| A single submitted item goes to an idle worker without entering the ready items | 15.78 → 15.26 | 3.3% |
| A lease's emptied list stays in the map for the worker's next claim, and the response for a waiting worker decodes no job | 15.26 → 14.88 | 2.5% |
| Not kept: varints of nine bytes in a record are decoded as one word | 14.88 → 15.06 | None |
| Not kept: profile-guided optimization, from a profile of this benchmark | 22.15 → 21.44 | 3.2%, for a slower build of everything |

An `Access` now also decides a range by its short prefixes. That check was 2% of a replica's apply. The benchmark has no auth, so its gain was not measured alone.
No change alters a result: the digests of `test/upgrade` are the same.

| Change | `BenchmarkArrive`, 100,000 participants in series of 64 | Gain |
|---|---|---|
| The tally is read directly before its put, and numbers are parsed by `Atoi` | 20.57 → 20.02, 18.44 → 18.07 | 2.4% |
| A prefetch of the arrival's hash slot | 21.43 → 20.86, 18.07 → 17.64 | 2.5% |
| Not kept: also of its path in the tree, like the attempt above | 21.43 → 21.39 | It costs what the slot gains |

Writing the tally only once would need a count of the range whenever another write has come between two arrivals, which [doubles their cost](barriers-and-counters.md). It was not built.

These alternating runs had 32 cores, three rack proxies if deployed, and 4 s after a warm-up of 2 s. The host withheld 1.0 and 1.5 cores in the first two runs of the former build, and under 0.2 in all others.

| | Before | After |
|---|---|---|
| 60,000 workers at 50,000 jobs/s, direct: claim p99, ms | 142, 32, 87 | 22, 17, 18 |
| Deployed | 1,130, 131, 142 | 140, 21, 24 |
| 1,000,000 items, deployed: jobs/s (earlier runs of 5 s with a profiler, without the second and third change) | 51,200, 54,600, 63,400 | 72,900, 60,000, 60,400 |
| Barrier of 100,000, deployed: median generation, ms | 379, 328, 346 | 328, 309, 360 |
| 8,000 locks of 7 waiters, direct: µs per grant | 95, 98, 92 | 93, 88, 98 |

The p99 of 20 ms is about reached directly, and **missed through proxies**. The barrier and the locks changed by less than the noise, and **miss their 300 ms and 60 µs**.
The host matters more than these changes: in runs of 2 s with up to 2.4 cores withheld, the former build had 40,400 to 48,800 jobs a second with 1,000,000 items.
