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

## The barrier

With 100,000 participants on one replica, apply took about 3.9 µs per arrival, which is most of a generation. Of that, 27% is the insertion of the arrival's key in the tree, 13% hash lookups,
11% the lazy deletion of the previous generation and 9% `linkEvent`.

The same prefetch for the arrival's key gained nothing beyond the noise, and is not kept. Microseconds per arrival, off → on, switched every 10 ms:
3.5 → 3.8, 3.2 → 3.1, 3.3 → 3.3, 4.6 → 4.3, 4.0 → 4.1, 3.9 → 3.7, 3.9 → 3.9 and 4.6 → 3.9. An arrival also puts the tally. Avoiding that second put would change the barrier's keys, and was not tried.
