# A read follows only the writes that can change it

**Problem.** Since [a timed-out write took effect after a read](read-after-timed-out-write.md), each read waited in its proxy for the responses to all earlier writes.
A rack proxy always has one in flight, so a read took a write and then a read: 15.5 ms instead of 7 behind a round trip of 2.8 ms.

**Decision.**

1. The session records what each write can change (`write_conflicts.go`). A read looks up the latest conflicting write: a key in a hash table without a lock, a range by comparing up to 256 writes.
2. The read is sent at once, with that write's session and number. The replica runs it when its barrier has passed and that number is applied, so both waits overlap. One number suffices, because apply executes a session's writes in order.
3. After 30 ms the replica answers `FormRetry`, and the read waits for the write's response as before. The same answer replaces that of a 0.4 upstream, which got the read without its number. So a lost write, an ended session and a mixed path share one fallback.
4. While the oldest unanswered write is already late, a read waits in the proxy at once, instead of making that round trip in vain.

| Rejected | Reason |
|---|---|
| Only step 1 | Hot keys always have a write in flight. A prototype restored the p50, but hardly the p99 |
| Only step 2, with the latest write | Every read would wait for a sync, so a slow disk would set the p99 of all reads |
| Sending the read behind the write on its stream | Reads would move to the leader, and a refused copy breaks that order |
| No limit on the replica | The wait would be part of the latency of the reads' window, which [shrank it](proxy-simulation.md#the-remaining-late-calls) without shortening any write |
| Telling contenders from data by the state | The proxy has no state, and a key can become a contender before the write is applied |

**What a write can change.** Apply changes more than the named keys: a delete grants the next contender, ends a group, removes a guard, and returns a queue item.
So a key that has the form of a contender or an item conflicts with every read, as does each coordination command. `jobs/123` has that form, and its writes delay all reads by less than a commit.
One effect was [covered only later](read-after-group-grant.md): a put that takes the lease from a try-lock can grant a group, whose contenders of *other* names a range did not wait for.

A dependent read is late, and hedged, 30 ms later than another. It is not timed by the pacer or the load meter, because its latency is that of the commit.
A snapshot now restores the sessions after the store. Otherwise a number would look applied while the store was still old.

## More simulated calls are late

The simulator allows a call 3 s. Before this change, 2 of the seeds 0 to 1,499 exceeded that. With a wait of 20 ms, about one in 200 did. [The final code](#the-rate-in-3000-seeds) has 7 in 3,000, and **that is not fixed**. No run had a wrong answer.
The late reads are in bursts of large reads on a link that loses 3% of its frames. Each is a call of its own, and a worker has 48 at a time, in a window that takes the retransmissions for a queue. The late puts are those of [the known issue](proxy-simulation.md#the-remaining-late-calls).
Reads that are sent at once make more frames than reads that are released together, which is the probable reason for the difference. In 500 seeds the mean of each seed's worst latency was 435 ms for both builds, and 2 against 5 seeds were above 2 s.

| Variant | Late seeds |
|---|---|
| 20 ms, without decision 4 and without hedging | 221; 8 of 1,500 |
| With decision 4 | 32; 7 of 1,500 |
| With both | 32, of 300 |
| Only hedging | 18, of 300, and a put of 4.7 s in 4101422 |
| With both, and the oldest separate read first after a wait for a slot; not kept | No change |
| With both, and a least window for small responses; not kept | The same seeds |
| With both, and 40 ms | 232, of 300 |
| With both, and 30 ms | None of 300 |

Any change of timing gives each seed another schedule. 30 ms was chosen over 20 and 40 because the suite's seeds pass with it, and nothing shows that it is better.

### The rate in 3,000 seeds

The choice of 30 ms made the suite's seeds useless as evidence, so `TestRandomSeeds` ran seeds 0 to 2,999, 100 at a time, because it skips the rest after ten failures. Each commit ran its own simulator.

| Code | Late seeds of 0 to 1,499 | Of 1,500 to 2,999 | First late call | Worst latency |
|---|---|---|---|---|
| Release 0.4 (`1a5c2a9d`) | 822, 932, 1242 | 1843, 2002, 2077 | 2 reads, 4 puts | 5.5 s, a put in 2077. Of a read, 3.9 s |
| `5c42db91` | None | 1734, 1819, 1985, 2410, 2515, 2536, 2954 | 7 reads | 4.5 s, a range in 1819 |

6 against 7 shows no difference in the rate, and is too few to exclude a factor of two. Late reads may have become more frequent, and late puts rarer.
The first 1,500 seeds alone would have suggested a fix. The checker stops at the first late call, which understates the delay: the worst latencies are from runs in which it only printed each one, up to 924 per seed.

All seven seeds have bursts of reads, four with 3% loss and three with 50 ms of delay. A trace of one late call in each shows that the separate reads' window is not the only cause:

| Seeds | Longest wait |
|---|---|
| 1734, 2954 | 2.1 and 2.5 s for one of the worker's 48 slots |
| 1819 | Up to 1.2 s for the batch and a slot, then 1.1 s in the separate reads' window |
| 1985, 2410, 2536 | 1.9 to 3.0 s in the window of the batched reads |
| 2515 | 3.7 s, of a lease query for the earlier writes |

One attempt was not kept: reads that are predicted to be large try the batch while calls wait for a slot. All seven seeds failed exactly as before.
They are in `TestKnownIssueCallExceedsLatencyBoundUnderSeveralFaults`. Its former seeds, 4100451 and 4100854, pass with the new schedules, although nothing addressed their cause.

Seed 1723 fails for another reason ([fixed since](lost-write-responses.md)). The fetch of a put's response failed with a saturated rack proxy, and by then later outcomes had displaced that of the put.
The error says that the put was applied. The limit is documented, but the checker [no longer allows for it](proxy-simulation.md#the-remaining-late-calls). No seed of 0.4's 3,000 shows it.
Seed 1723 later passed without a fix. The test is now a scenario: one of two rack proxies is saturated while a host sends 2,000 puts a second, most with large values. Seeds 2 and 15 of 16 show it.

### Which limit makes them late

Rare seeds cannot compare variants, so a scenario made the conditions certain: one worker sends two bursts of 2,000 reads just after its host's path has changed.
Each variant ran 15 seeds. The cells have the median of each seed's worst latency, and the share of all calls that failed.

| Variant | Round trip rises to 100 ms | The same, half of the values large | 3% loss | The same, half of the values large |
|---|---|---|---|---|
| Before | 1.3 s, 48% | 1.4 s, 49% | 1.2 s, 3% | 8.3 s, 10% |
| No limit on a worker's separate calls | 1.3 s, 48% | 1.3 s, 49% | 0.9 s, 0% | 1.9 s, 21% |
| No windows | 0.2 s, 0% | 2.2 s, 0% | 1.3 s, 0% | 8.4 s, 0% |
| Neither | 0.2 s, 0% | 0.4 s, 0% | 0.8 s, 0% | 1.0 s, 0% |
| A drain each second instead of every four | 1.3 s, 49% | 1.4 s, 49% | 1.2 s, 4% | 8.3 s, 10% |
| **Small responses have slots of their own** | 1.3 s, 48% | 1.3 s, 49% | 0.9 s, 0% | 8.6 s, 7% |

There are three causes, and **only the first is fixed**:

1. A lease query without keys took one of the worker's 48 slots, each of which stands for 2 MB, and waited behind its scans. Such calls now have 256 slots of 4 KiB (`TestLeaseQueryWaitsForNoScanOfItsWorker`).
2. Large reads are limited to 48 per round trip, and nothing refuses those that wait (`TestKnownIssueBurstOfLargeReadsWaitsForSlotsOnLossyPath`). A fix would take the slot only when the response's length has arrived and exceeds one chunk.
   The simulator overstates this cause: its replicas send responses separately from 1 KiB, and real ones from 128 KiB.
3. A window cannot grow on a path whose latency has just risen to its target, because it cannot tell that from the queue of other proxies. The burst is then mostly refused, and a late call is probably one whose burst was too short for that verdict.
   Wrong guess: that earlier drains would help. [Two later attempts](burst-on-slower-path.md) failed too.

With the first fix, seeds 1819, 2162 and 2954 of 0 to 2,999 are late, and none fails otherwise. Other changes also moved the schedules, and 3 against 7 is too few to show a gain.

## Tests

`TestRandomSeedsWithSeveralKeys` gives each simulated host four keys, ranges, and replicas of 0.4. It catches four deliberate bugs (`go run ./test/mutation -run 'dependent read'`), and `TestReadWaitsForWriteOnlyIfItHasTheSameKey` a fifth in the real replica.
`TestReadConflictsOnlyWithWritesThatCanChangeIt` has the table of conflicts.
