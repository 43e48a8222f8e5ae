# The audit

A model that wrote none of the product listed the promises, read the changes since `f455ba1`, recorded clients under random
faults, and checked the records. No run showed a wrong answer, a lost acknowledged write or a lost live lease.
One wrong answer was reproduced across two builds; see [findings](#findings).
A later hour of random faults executed one write twice; see [the repeat after its fix](#repeat-on-a272114).
Later audits cover [buffer reuse](#buffer-reuse-73a65fb-to-8101072) and [incremental reclamation](#incremental-reclamation-7974e63).
The latest audit covers [the changes after `5c152d4`](#changes-after-5c152d4).

## Promises and their checks

| Promise | Checked on every history | Not checked by these runs |
|---|---|---|
| Durability | `durability`, `value-history` | Writes that reached the device without a sync (simulator) |
| Linearizability; no write twice | `linearizability`, `value-order`, `value-history` | |
| Revisions; a transaction is one change | `revisions`, `range-model` | |
| Watches | `watch-completeness`, `value-watch`, `idle-watch` | The memory bound of slow watchers |
| No early expiry | `early-expiry`, `mass-expiry` | Wall-clock jumps (simulator) |
| Abandoned leases expire; live ones survive | `late-expiry`, `live-leases`, the fleet's count | |
| Locks and fencing | `lock-exclusion`, `fencing` | `quorate lock`'s signals |
| Minority | `minority-refusal` | |
| A refused write is not executed | `value-history` | |
| Membership changes; the same command restarts any disk; no divergence | The faults themselves, and the replicas' state hashes | |
| JSON and the proxy answer like gRPC | `value-bytes`, `json` | |

Backup, restore, import, auth, quota, descriptor limits and third-party clients have only the tests that
[guarantees](../docs/guarantees.md) names. No history was recorded with auth enabled; [later ones](auth-tokens.md#histories-with-auth) were. Performance targets were not audited.

## What the fault suite could not see

- It gives each replica two processors, so no thread is bound, and its load is far below the rates at which loops are paced.
- It checks no large value and no JSON response.
- Its raw watchers send a progress request every 200 ms. The response would carry an event whose delayed flush was lost.
- It treats every error as an unknown outcome, also a refusal.
- The simulator's `SendInBackground` is synchronous.

`TestExtendedAudit` adds workloads for these to the random faults, with checkers that share no code with `test/fault/audit`.
Each was tried on a deliberate bug, for 15 s or less without faults:

| Deliberate bug | Violations |
|---|---|
| A write of the connection makes it skip later delayed flushes | 28 `idle-watch`; none from the suite's own checkers |
| The last two bytes of a vectored value are swapped | 57 `value-bytes`; none from the suite's |
| A partial vectored write queues the wrong remainder | 1 `value-bytes`; none from the suite's |
| A range compare reads the history from R+1 | 4 `range-compare`; none from the suite's |
| Revoking scattered keys deletes their neighbors in some leaves | 2 `range-model`; none from the suite's |
| `Range` takes no read barrier | 29 `value-order`, and the suite's `linearizability` and `revisions` |

`mass-expiry`, `value-watch`, `value-history` and `json` had no deliberate bug of their own.

## Runs on `9a23e63`

Each has five replicas with bound threads and a proxy on one machine, with clients on every endpoint. All passed.

| Read mode | TLS | Seed | Minutes | Faults | Fleet requests | Recorded reads, writes | Values of 48 KiB or more compared | Idle events |
|---|---|---|---|---|---|---|---|---|
| read-index | no | 31 | 15 | 59 | 160 million | 185,000, 107,000 | 149,000 | 152,000 |
| lease | no | 32 | 15 | 39 | 145 million | 176,000, 103,000 | 138,000 | 125,000 |
| read-index | yes | 42 | 16 | 117 | 9.4 million | 183,000, 100,000 | 157,000 | 239,000 |
| lease | yes | 41 | 16 | 122 | 9.4 million | 186,000, 105,000 | 162,000 | 232,000 |

The first two offered 190,000 requests/s on 16 cores each, with the disk images on tmpfs:

```sh
taskset -c 0-15 go test ./test/fault -v -timeout 0 -extended -run Extended/read-index -duration 905s -seed 31 \
  -replica-processors 3 -replica-cores 5-7/7-9/9-11/11-13/13-15 -proxy-processors 3 \
  -serve-flags '--snapshot-log-size 64MiB --history-size 1GiB' -scale 0.1 -fleet-flags '--rate 5.5 --shards 5'
```

They served 170,000/s or more in 64% and 43% of their seconds; in most others a fault was active or the proxy was saturated.
Lock acquisitions averaged 1,500/s and 500/s instead of 5,000/s, so the write rate was probably often below the 20,000/s that
paces consensus. The other two ran at `-scale 0.03` on 8-core VMs. Every scenario of the fault suite also passed once with
`-tls` and once without.

The mass-expiry workload was added after those runs had begun. With it, 8 minutes in each read mode and 5.5 minutes at 50,000
requests/s passed: 198 faults and 226,000 expired keys. So did 5.5 minutes under `-race`, with the seed of the full-disk failure below.

Before the last change, these passed on `695755c`: 17 minutes in lease mode, 17 in read-index mode with TLS, 150 s and 90 s (TLS) at 190,000 requests/s,
and every scenario with `-tls`.

## Findings

1. **`9a23e63` changes what an existing log means, and no format version changed.** One replica of the previous build expired 2,000
   leases under puts and restarted on the new build. In two trials, 31 and 28 acknowledged puts came back with another
   `mod_revision`; with one build on both sides, none did. It stays, because no format has been released. After a release, a
   change to `timePerExpiry` or `MaxExpiriesPerEntry` needs a new WAL and peer version.
2. **A saturated proxy blames its replica.** Its probe waits behind its own backlog. With a sixth of 190,000 requests/s and no
   fault, it switched 22 times in a minute, and each switch failed the writes in flight. `GOMAXPROCS=3` did not prevent that: the two
   long runs had 359 and 629 switches. The answers stayed right. It was [fixed later](proxy-fan-out.md#saturation).
3. `docs/guarantees.md` omitted the cancellation of a watch by a revoked permission, and named no test for refusals or for
   identity adoption. Both are corrected.

## Failed runs

| Failure | Cause | Action |
|---|---|---|
| `idle-watch` without faults: one event took over 1.5 s | It was on the proxy, during the switches of finding 2. The check stopped waiting, so delivery is not proven for that event | The limit is unchanged, but the check now keeps waiting. At 80,000 requests/s, with no switch, none of 70,000 events took 1 s. In the four long runs 36 took 1 to 6 s, all through the proxy, and all arrived |
| The deliberate flush bug passed at first | Some later write carried the events after about 3 s, within the 30 s that partitions need | Without faults the limit is 1.5 s; with faults, delays from 1 s are logged |
| A data race under `-race` | The audit printed its counters without their mutex. The replicas and the proxy reported none | Fixed |
| "n4 is not running" after a full disk, under `-race` | The replica printed its fatal error, and had not yet exited when the harness looked for replicas to restart | `fillDisks` waits for that exit |

## Changed tests

No safety check under `test/fault`, `test/sim`, `test/e2e`, `test/watch`, `test/compat`, `internal/bench/fleet` or
`internal/bench/report` became weaker since `f455ba1`. A lease that the generator lost still fails the suite. These became more tolerant:

- The fleet's late-expiry check credits write outages since the last renewal, not only since the lease was abandoned. That is what the guarantee says.
- The divergence and TLS reload tests wait for readiness instead of checking it once, so a brief outage passes.
- Kubernetes' suite runs alone and on tmpfs.

## Repeat on `a272114`

Another model that wrote none of the product repeated the extended audit after `e6df72c`, which counts a call's deadline from its arrival.
Each run had an 8-core VM, TLS and `-scale 0.03`. Both passed, with no lost lease. They are too short to show the absence of a bug that took an hour to appear.

| Read mode | Seed | Minutes | Faults | Fleet requests | Recorded reads, writes | Values of 48 KiB or more compared | Idle events |
|---|---|---|---|---|---|---|---|
| read-index | 51 | 6 | 45 | 3.3 million | 62,000, 32,000 | 54,000 | 94,000 |
| lease | 52 | 6 | 49 | 3.5 million | 70,000, 38,000 | 61,000 | 98,000 |

`TestPauseLongerThanDeadlineExecutesNoWriteTwice` and three variants, which are not in the repository, tested the fix itself:

| Variant | Runs that repeated a write, with the fix reverted | With the fix |
|---|---|---|
| The replica is paused | 6 of 6 | 0 of 6 |
| The proxy is paused | 6 of 6 | 0 of 6 |
| The replica behind a proxy is paused | 0 of 6 | 0 of 6 |
| Both followers of three replicas are paused, and each attempt sends half of its remaining time as `grpc-timeout` | not run | **4 of 4** |

- **The fix covers pauses, also in the proxy**, which uses the same server and forwards no deadline. The JSON gateway was only read:
  its deadlines come from `context`, not from the poller's clock, and it repeats no call.
- **A write can still be repeated if the server's deadline passes before the client's.** The server answers `DeadlineExceeded` for a write that it
  has proposed, and etcd's Go client sends it again. The last variant simulates a client clock at half speed, and executed a put three times.
  A real cause would be a client whose monotonic clock stops during host suspension, or is slewed; neither was tried.
  A first version of that variant passed, because its fixed early deadline also kept the client from sending the repeat.
- **`d7ceddc` makes the fleet's late-expiry check more tolerant, within the guarantee.** It also credits write outages between the last acknowledged
  renewal and the abandonment. Without an outage the limit is unchanged. A lost lease still fails the suite, also if the generator was late.

After this audit, the server stopped answering `DeadlineExceeded` for an executing unary call: it waits a second for the client's cancellation, and then
answers `Unavailable`. `TestWriteIsNotRepeatedAfterServerDeadline` covers it. The fault suite ran on that change; the independent audit was not repeated.

## Buffer reuse: `73a65fb` to `8101072`

Another model that wrote none of the product read these changes and recorded 44 minutes with 190 faults. No run showed a wrong answer,
a lost acknowledged write, a lost live lease or a differing state hash, and none was repeated.

The reading covered the reused peer frames and inbox, the log's arena and spare blocks, recycled slabs, appends that are sent from the entries' memory,
the wider leaves, the low-priority batch, the restore, snapshot pacing and the proxy's overload handling. It found no bug. No fault test or checker became weaker.
All 63 references to tests in `docs/guarantees.md` name a test that exists in the stated directory.

### Runs

Each had five replicas with bound threads and a proxy on 16 cores of a 32-vCPU VM, two runs at a time, with the disk images on tmpfs:

```sh
taskset -c 0-15 go test ./test/fault -v -timeout 0 -extended -run Extended/read-index -duration 750s -seed 63 -auth -churn-writers 4 \
  -fault-interval 4s -replica-processors 3 -replica-cores 5-7/7-9/9-11/11-13/13-15 -proxy-processors 3 \
  -serve-flags '--snapshot-log-size 64MiB --history-size 512MiB' -scale 0.1 -fleet-flags '--rate 5.5 --shards 5'
```

| Commit | Variant | Read mode | Seed | Seconds | Faults | Fleet requests | Seconds with 180,000/s or more | Recorded reads, writes | Values of 48 KiB or more compared | Snapshots saved, installed |
|---|---|---|---|---|---|---|---|---|---|---|
| `de58cf8` | Poisoned, `--rate 6` | read-index | 61 | 624 | 52 | 118 million | 490 | 122,000, 67,000 | 103,000 | 301, 19 |
| `de58cf8` | `-other-build` of `73a65fb`, `--rate 6` | lease | 62 | 424 | 35 | 81 million | 352 | 77,000, 43,000 | 65,000 | 176, 14 |
| `8101072` | Auth and TLS, 4 churn writers | read-index | 63 | 801 | 53 | 129 million | 464 | 150,000, 85,000 | 130,000 | 181, 30 |
| `8101072` | Poisoned, 8 churn writers | lease | 64 | 390 | 17 | 69 million | 258 | 74,000, 43,000 | 74,000 | 74, 12 |
| `8101072` | 8 churn writers | lease | 65 | 399 | 33 | 69 million | 289 | 84,000, 50,000 | 86,000 | 71, 16 |

A *poisoned* build, which is not in the repository, overwrites each slab, short frame, inbox buffer and spare log block when it is released, and counts the reuse.
Its pollers were paced for 48% and 45% of the time, and carried low-priority writes into a later iteration 4.4 and 1.6 million times.
Each run recycled at least 35,000 log blocks. The first reused only about 1,000 slabs, so `-churn-writers` was added; the second reused 6,000.
The other runs have no such counters. The generator was often hundreds of milliseconds late, so these runs say nothing about latency.

Not covered: TLS without auth, auth in lease mode, `-race`, a proxy of the other build, and a bug that needs more than 13 minutes to appear.

### Data of the other build

- In the mixed run, 43 starts ran `73a65fb` and 33 ran `de58cf8`, on the same disks.
- Three replicas of `73a65fb` wrote 1.6 million keys (391 MB; 158 snapshot files and 24 WAL files on the first) and were killed. On `de58cf8`, each returned the same
  SHA-256 over all keys, values, revisions, versions and leases, and over 271,000 events. After more writes, the same held in the other direction.

### Deliberate bugs

Each ran on `3634f92` for 15 s or less without faults, and failed the test.

| Deliberate bug | Detected as |
|---|---|
| The log does not copy short entries | Followers panic |
| A slab is recycled after 3 s, while it is reachable | Replicas panic, and `idle-read` |
| A leaf's split drops its last key | 8 `mass-expiry` |
| Reads take no barrier | 13 `value-order`, and the suite's `linearizability` and `revisions` |
| A paced poller drops some low-priority flushes | 30 `idle-read` |

`idle-read` is new: the other checkers count an unanswered read as an unknown outcome. With `de58cf8` unchanged, at 200,000 requests/s without faults,
all 3,666 reads on silent connections were answered in time.

### Finding

**A saturated proxy's watch delay has no bound.** In the run with auth, overlapping faults left all 300 of the fleet's connections on the proxy.
It served about 85,000 of 190,000 requests/s, and the rest were refused. The p99 from a write to its watcher grew by almost a second per second, to 68 s, until the next
fault spread the connections. No event was skipped and no lease was lost. It was not determined whether the events waited in the proxy or in its replica.
`docs/proxy.md` showed only 4.8 s, from runs of 8 s; it and `docs/guarantees.md` now state the limit.

## Incremental reclamation: `7974e63`

Another model that wrote none of the product read this change and recorded 35 minutes with 143 faults. No run showed a wrong answer,
a lost acknowledged write, a lost live lease or a differing state hash, and none was repeated. The reading found no safety bug: the change alters only when
maintenance runs, which already differed between replicas. If the load ends, housekeeping runs apply within 100 ms.
The [promises](#promises-and-their-checks) are unchanged. Each row of `docs/guarantees.md` names a test, and all 63 references exist in the stated directory.

### Runs

Each had five replicas, a proxy, clients on all six endpoints, and two additions that are not in the repository:

- `quorate-bench put --requests-per-second 26000 --value-size 16 --connections 24 --shards 1`, to pace consensus.
- A client that deletes ranges of 1,050 to 40,000 keys, half of them leased, and at once may recreate 100 keys and revoke the lease. It compares every endpoint's keys,
  a read at the previous revision and a watch's events with a model. In 12 s it reported 8 violations for a build whose range reads ignore a pending deletion.

```sh
# One 8-core VM for each read mode.
go test ./test/fault -v -timeout 0 -extended -run Extended/read-index -duration 600s -seed 71 -fault-interval 4s \
  -serve-flags '--snapshot-log-size 64MiB --history-size 192MiB' -scale 0.01
# Five 4-core VMs with --history-size 96MiB --snapshot-log-size 32MiB, and an 8-core VM for the proxy and the clients.
quorate-audit -endpoints ... -proxies ... -duration 440s
quorate-bench fleet --endpoints ... --scale 0.1 --data-scale 0.02 --shards 2 --warmup 0s --duration 440s --drain-timeout 60s
```

The separate machines had three kills of one replica, two of them with an emptied disk; a kill of all five; a SIGTERM; three pauses of 12 s, two of them of the leader;
five 2/3 partitions, two of them one-way; and three power losses, two of them on all five.

| Machines | Read mode | Seconds | Faults | Fleet requests, further puts | Recorded reads, writes | Checked range deletes | Seconds with incremental calls | Expired incrementally | Deletions ended incrementally |
|---|---|---|---|---|---|---|---|---|---|
| One, seed 71 | read-index | 615 | 58 | 2.0, 14.6 million | 115,000, 59,000 | 342 | 89% | 107 million events, 56% | 2,830 |
| One, seed 72 | lease | 619 | 53 | 1.9, 13.4 million | 98,000, 44,000 | 277 | 84% | 81 million, 44% | 2,003 |
| Separate | read-index | 440 | 16 | 14.5, 10.8 million | 149,000, 57,000 | 317 | 93% | 36 million, 93% | 716 |
| Separate | lease | 440 | 16 | 14.5, 10.7 million | 154,000, 61,000 | 332 | 93% | 40 million, 91% | 852 |

The last three columns are sums over the replicas that had counters in `MaintainIncrementally`: all five on one machine, and two of the separate five, whose others ran the unchanged build.
They include the deletes that clean up. Its fallback to `Maintain` ran 21,000 times, all on one machine. Each run on separate machines compacted about 200 times or more.
Three trial runs of 35 s also passed, and so did the unchanged fault suite and the tests of `mvcc` and `fsm`.

Not covered: TLS, auth, `-race`, mixed builds, the full 2 GB, memory over time, performance targets, and a bug that needs more than ten minutes to appear.
`minority-refusal` had input only on one machine. Of the range client's 1,268 watches, 18 ended incomplete, by its timeout or a cancellation;
it did not record which. The events that they had received were right.

### Findings

1. **A large delete's remaining work takes about five times as long while consensus is paced.** For a million keys on one replica under 40,000 puts/s, the key count settled after
   1.40, 1.42 and 1.54 s, against 0.27, 0.25 and 0.27 s with the change to `apply.go` reverted, in alternating runs. The slowest put took 10-15 ms against 8-52 ms.
   The quota is released later, and the operations that [wait for that work](../docs/limits.md) are more likely to meet it.
2. **A replica skips a hash checkpoint while a deletion is pending**, so divergence is not always detected "within 5 s". That predates this change, which lengthens the interval. `docs/guarantees.md` is corrected.
3. **No default test is designed to reach the new branch of `stepApply`.** The simulator never paces consensus, and the fault suite's default load is far below 20,000 commands/s.
   The tests of `mvcc` cover `MaintainIncrementally` itself.

## The rewrite since `237f258`

Random faults had missed the worst bugs, so this audit read the new code at `a13896c` against the promises of
`docs/guarantees.md`, `proxy.md`, `locks.md` and `load-limits.md`, and wrote a request or a schedule for each suspicion.
It read the batch protocol, sessions, the proxy, the watch engine and feed, large reads, the cost model, the Lock service, and Raft's floor,
log time and overlapped reads. Every finding came from reading. The random run on the same commit passed.

### Findings

| Promise | Input | Result | Fix |
|---|---|---|---|
| Durability | A member runs on a second machine, and returns to the first with its old files | An acknowledged write is lost | [Below](#the-second-machine) |
| No orphaned locks | New proxies on an upgrade that is not finalized, under random faults | 12 orphans in 4 runs | An upstream drops the unnumbered writes of a proxy that has moved: 1 orphan |
| Isolation | 100,000 overlapping watches with a filter, and one transaction of 1,600 puts | A poller stops for 12 s | Groups move to catch-up: 23 ms with 60,000 |
| | One read of 4 MiB on a batch stream | Merged, it exceeds the replica's message limit. The proxy reconnected 192 times in 10 s | Refused by the proxy |
| | One worker leaves 16 lists unread | The rack proxy holds all separate calls of that host | The limit follows the worker |
| | 65,536 idle relayed streams | Others' separate calls fail | 256 per worker |
| | 10,000 unauthenticated writes at a proxy without a session | A valid write waits 7 s | Clients register in turn: 0.1 s |
| | 5,000 concurrent writes with large ranges | 34 of 93 writes of another proxy lose their response | Accounted by client: 0 of 100 |
| | 15,000 concurrent scans of 400 keys through a proxy | Its other workers wait 0.5 s for each request | A cost limit per message: about 15 ms, at worst 0.3 s |
| Bounded memory | A downstream proxy does not read | 1.8 GB in the rack proxy | Large responses travel separately |
| | 600 full watch streams with a request of 3 MiB each | 3.1 GB | A limit per poller: 0.6 GB |
| | 40 `Observe` or `Leader` calls with 64 MiB of data under `NAME/` | 4.4 and 4.6 GB | Filtered as it arrives: 0.9 and 1.6 GB, and 2.1 GB for 300 `Leader` calls |
| | 1,500 waiting `Campaign` calls of one lease, with 1 MiB each | 3.0 GB | A limit of 64 MiB: 1.8 GB |
| | 600 `Observe` calls with a second request of 3 MiB | 2.7 GB | The call ends |

Each figure is one run in plaintext on a busy machine, and memory is the peak resident size. One more bug was found only by reading:
responses of two links could lower the revision that a proxy's serializable reads must reach.

These remain:

- Without a session, a write that an isolated replica has already proposed commits when the replica returns, 12 s late in the one orphan.
  The audit concluded that only apply could refuse it. It was [fixed in the proposer](orphaned-locks.md#without-a-session).
- Through a proxy, the 60,000 overlapping watches still delay another watch by 1.2 s, and other requests by 0.3 s.
- An observer or a lock's tracker receives each revision of `NAME/` as one message, outside any budget. This was not measured.

Wrong guesses: sorted and streamed responses stayed right through both tiers under overwrites and compaction (125 lists, every byte checked).
No replica's error settles a numbered write without using its number. Reading found no cost of a write that depends on a replica's progress with a
large delete, no gap in the feed, and no stale overlapped read.

### The second machine

The case had been called undetectable, because a replica that was down throughout cannot know of the second run. But such replicas are too few for a majority:
the second run has no witness, so it counts only after a majority *without it* has saved its admission, or after a unanimous vote.
Any later majority with the old files includes one of those members. The admission only failed to name the member.

The first fix covered elections and commits, but a deposed leader's heartbeat carried no admission, so the old files still confirmed a stale read.
10,000 seeds with the new fault had not shown that; the schedule of `TestStaleWitnessConfirmsNoRead` did on its first.

### Runs

All have mutual TLS and both proxy tiers. The counts are for one read mode each.

| Commit | Flags | Faults | Result |
|---|---|---|---|
| `a13896c` | `-extended -auth -run Extended -duration 8m -seed 101` | 53, 49 | Passed |
| `a25dfa8` | `-auth -run 'Random\|RackProxy' -duration 4m -seed 102 -founding-build` of `237f258` | 42, 41 | Only `orphaned-locks` failed, in 3 of 4 |
| `11423b3` | The same | 39, 39 | The same, in 1 of 4 |
| `0777d48`, with `-race` | `-extended -auth -proxy-processors 3 -run Extended/read-index -duration 2m -seed 103` | | No race. Failed before the checkers: a watcher of large values was still behind after a minute. Password changes timed out too, so the likely cause is the slow build |
| `11423b3`, with `-race` | `-tls -run Random/read-index -duration 90s -seed 104 -request-interval 60ms` | 19 | Passed, no race |
| `5f538f7` | `-extended -auth -proxy-processors 3 -run Extended -duration 3m -seed 103` | 26, 23 | Passed |
| `8b061ef` | `-tls`, every scenario | | Passed |
| `b7dbc42` | `-extended -auth -proxy-processors 3 -run Extended -duration 8m -seed 201` | 31, 28 | Passed: 102,000 reads, 26,500 writes and 1.4 million deliveries recorded; 76,700 large values compared |
| `b7dbc42` | `-auth -run 'RandomFaults\|RackProxy' -duration 4m -seed 102 -founding-build` of `237f258` | 26, 26 | One orphaned lock, in 1 of 4: a `Campaign` committed 0.4 s after an isolation ended, and 6 s after its release |
| `b7dbc42` | `-tls`, every scenario | | 47 of 48 passed. `ConstantLeaderTransfers` [failed in its setup](#the-repeat-on-b7dbc42) |
| `94230d9` | The same | | 47 of 48 passed. `StalledWatchersAreCutOffAndResume` [found a bug](#the-repeat-on-b7dbc42) |
| `ceb38a8` | The same, three clusters at a time | | All 48 passed |

### Changed tests

The fault suite's checkers are as strict as before or stricter. The simulator now injects the loss of an earlier membership's disks, which it had
excluded, and gives each such start a current member's floor. Its log time checker rightly demands none for a leader's downtime. These tests are less strict:

| Test | Change |
|---|---|
| clients: `Examples` | It no longer requires that the watch was cut off, only that the final state is right |
| sim: `RandomSeeds` | A third of the workers stop early, so that faults also hit an idle cluster |
| peer: `FlushAfterQueueWasDrainedKeepsConnection` | Deleted when the peers moved to the reactor's stream |

## The repeat on `b7dbc42`

Another model that wrote none of the product recorded the runs above from `b7dbc42` on. Other test suites shared the 32 cores, at load averages up to 450.
Every completed history passed the checkers of durability, linearizability, revisions, watches, expiry, live leases, lock exclusion, fencing, minority and access.
The orphaned lock of an unfinalized upgrade remains. Wall-clock jumps, memory bounds and performance targets were not audited.
All 79 tests that `docs/guarantees.md` names exist.

It read the changes since `8b061ef`: apply's prefetching, offloaded socket writes, the proxy's pooled response buffers, and also Raft's admissions.
That found no crash, wrong answer or use of a released buffer.

### Findings

Each fix has a test that failed before it. The auditor wrote both. The eight-minute run was not repeated after them.

| Promise | Input | Result | Fix |
|---|---|---|---|
| Isolation | One worker leaves 105 `RangeStream` calls unread, most with requests of 1.5 MiB | They hold the limit of pending reads without a timeout. Reads of the proxy's other workers are refused | `94230d9`: a stream releases that limit after its barrier, and at most 16 have a large request |
| A watch that is cut off can resume | A watcher resumes through both tiers on a slow machine, with 24 MiB of events in the older half of its revisions | It is cut off again, explicitly and without a gap, although its lag shrinks | `ceb38a8`: each new minimum of the lag restarts the timeout |

The first was found in a test: `ReplicaWithoutQuorumLimitsReads` had been changed to use unread streams to fill that limit.
A wrong guess: the second seemed fixed by `660b4b5`, because its scenario passed on `b7dbc42`.

One direct client can still open all 1,024 `RangeStream` calls of a replica, so that others' `RangeStream` calls are refused. This follows from the code and was not run.

### Changed tests

No checker of the fault suite became weaker since `c1108dd`. These tests did:

| Test | Change | Assessment |
|---|---|---|
| fault: `ConstantLeaderTransfers` | A minute for each transfer, instead of for all | Restored. At a load average of 300 or more, 120 transfers took 13 s |
| admission: `OnlyHeavyClientsAreRefused` | Two thirds must be refused, instead of 80% | Follows the largest refused share, now 75% instead of 90%. No light client may be refused |
| sim: `checkWitness` | Exempts a member that has moved to another machine | Applies only to the new fault, whose members start with a stale witness |
| e2e: `putConcurrently` | Retries a refused put | Its tests are about disk space. They no longer notice needless refusals |

`ConstantLeaderTransfers` also failed once before its first transfer. Its setup allowed 1 s for a TLS handshake and a `Status` call. The replicas logged no fault,
and a proxy needed 0.5 s to connect, so the likely cause is the load. The setup now has the timeout of the other calls.

### The fleet through an upgrade

[The rolling upgrade](cluster-version.md#the-fleet-through-an-upgrade) from `237f258` to `ceb38a8` and its finalization ran once under `fleet --scale 1`:
direct, with mutual TLS, auth and 2.4 GiB of data. The generator shared the machine with other test suites and fell 11 s behind, so the run says nothing about latency.

| Seconds | Requests/s | Stop to ready | Longest write gap | Violations | Lost leases | Refused | Unprocessed at a closing connection |
|---|---|---|---|---|---|---|---|
| 55 | 296,000 | 3-6 s | 78 ms | 0 | 0 | 0 | 16,915 |

No replica reported a differing state hash.

## Consensus, storage and apply after `44dcf37`

The audit read every change to the production code of `raft`, `replica`, `storage`, `state`, `server`, `platform` and `transport/peer` through `fdc05f6`. It found no way to lose data.
All four findings came from reading. Each has a test that failed before its fix.

| Finding | Effect | Test |
|---|---|---|
| Flattened permissions assumed ascending bounds, but an import does not validate ranges | An inverted range denied keys that another permission granted, so a version 1 entry could apply differently from `237f258`. It granted nothing extra | auth: `EmptyRangeAffectsNoOtherPermission` |
| Catch-up returned a whole WAL batch, and recovery from damage rewrites the log as one batch | By reading, a batch above 64 MiB overflows the peer's send queue at each attempt. One above 32 MiB now causes a snapshot | wal: `ReadEntriesOmitsBatchThatNoPeerConnectionCouldQueue` |
| The commit window's limit of 200 ms was in log time, which advances only with entries | An idle leader without leases withheld commits for as long as its apply stage stalled | None now: the window was removed later |
| The short form of a conditional write dropped its read's selection of contenders | The response differed from the transaction's. The state did not | fsm: `ConditionalWriteAppliesLikeItsTransaction` |

The simulator had two gaps. No value was large enough for a snapshot to link a WAL segment, and no checker looked for files that a replica had damaged itself, which its peers repair.
Seeds from 1,000,000,000 on now write large values, and every start checks for damage that no fault caused. They catch a WAL that recycles a linked segment.

Suspicions that were wrong:

- Apply's read-ahead could decompress 64 large entries at once. Large commands are never compressed.
- A delayed proposal could commit after its predecessor's empty copy. All empty copies travel in one message.
- Release stores could let the writer free a slab too early. The epoch changes by a full atomic store, and arm64 uses `sync/atomic` throughout. Nothing was run on arm64.

Changed tests are as strict as before, or their mechanism is gone (the token bucket, `Budget.Reserve`, pacing by replay time). The exception was `CanceledWaiterUnblocksSuccessor` in `budget`, which is restored. The test of log retention during a transfer has a replacement that reads the WAL.
`ReleasedSegmentsAreRecycled` now sets a retention, as the server does. The version 2 digests changed with the lease limit and conditional writes; those of version 1 did not.

| Run at `b11da1f` | Result |
|---|---|
| 4,000 usual seeds, 1,200 with large values, and the scripted schedules | No violation |
| Three processes on loopback, 7 GB of conditional writes of up to 700 KB, and 51 faults: pauses, kills of one or all, empty disks, lost witnesses. Then a restore from a copied data directory | 593 snapshots, no damage, every acknowledged value present, equal hashes |

## Proxies, services and transport after `44dcf37`

Another model that wrote none of the code read the changes to `proxy`, `service`, `transport`, `platform/budget` and the generator's checks through `4fc7c5d`,
against [the promises](#promises-and-their-checks) and those of `docs/guarantees.md`, `proxy.md` and `load-limits.md`. It wrote the fixes below. Each has a test that failed before it.

| Promise | Input | Result | Test |
|---|---|---|---|
| Permissions | A client opens a feed and resumes from an old revision | The gaps named keys outside its ranges: the bounds of large deletes and, on a proxy, the keys of large values. No value leaked | watchsim: `ReplayNamesNoKeyOutsideItsSubscriptions` |
| JSON answers like gRPC; isolation | A JSON range of over 248 KiB through a proxy | The response never ended, and its goroutine looped forever. Other calls took up to 1 s | test/proxy: `LargeJSONResponsePassesThroughProxy` |
| Watchers delay no others | 200 feeds replay at once | A live watcher's event took 147 turns; now at most 4 | watch: `ReplaysDelayNoLiveWatcher` |
| Bounded memory | Reads with requests of 1 MiB beside small ones | Small reads kept the pooled buffers, outside the call budget | proxy: `RecycledReadKeepsNoLargeBuffer` |
| | A large Txn's keys change during a failover | It was repeated four times, and three of the streams were not canceled | test/proxy: `LargeTxnWhoseKeysHaveChangedIsRepeatedOnce` |
| Stated limits | A watch is acknowledged early and then refused | It counted toward the process's limit for good | watchsim: `RefusedEarlyCreateReleasesWatchLimit` |

Five came from reading. The JSON bug had passed the reading and four extended runs. With auth, the audit's JSON requests to the proxy had no identity and were all refused;
without auth, their timeouts counted as unknown outcomes. Once those requests had a token, 3 of 20 short runs failed because a watcher of large values stayed behind.
The wrong guess was CPU contention. A profile of the proxy showed the loop.

Reading found no way to forge a withdrawal's receipt or to use it on a later version of the key, no mixed response after a resumed Range, no padded response that ends with OK,
no write that the backlog reorders, and no gap after a replay or a move. The generator's checks of answers and deliveries did not change.

These remain, and follow from the code:

- The metadata that tells a proxy's clients apart is not authenticated. One connection can therefore claim as many shares of the output budget as many connections can.
- A gap names the bounds of a large delete to a feed whose range overlaps only a part of it.

### Changed tests after `44dcf37`

No checker of the fault suite became weaker.

| Test | Change | Assessment |
|---|---|---|
| test/proxy: `LargeResponsesStreamThroughBothTiers` | Its proxies have `GOGC=100` | With the defaults, the rack proxy's peak was 253, 276 and 277 MiB after 6, 24 and 64 concurrent lists of 96 MiB, and the host proxy's 73 MiB |
| test/proxy: `ObserversOfLargeValuesAreRefusedAtTheLimit` | Checked only the code of the refusal | Again requires the text of a limit |
| test/watch: overload | Counts the client's own refusal at a lowered stream limit | That call was never sent. Writes of the stock client still need a response or etcd's refusal |
| watchsim: authorization | Allows an early `created` after a revocation | Any event or progress for that watch is now a violation |
| Many | A whole test has 5 minutes instead of 1 | The leases of package `client`'s tests still outlast it |
| compat: Kubernetes' `TestCompact` | 3 s instead of 100 ms | It no longer bounds that latency |

## Recorded runs after `44dcf37`

All have five replicas, mutual TLS and both proxy tiers on one machine of 32 cores, which other test suites shared. *Extended* is `-extended -auth -proxy-processors 3 -run Extended`.
*Upgrade* is `-auth -run 'RandomFaults|RackProxy' -duration 4m -seed 102 -founding-build` of `237f258`. Two counts are for the two read modes.

| Commit | Run | Faults | Result |
|---|---|---|---|
| `601ec58` | Extended, read-index, 150 s, seed 301 | 17 | Passed |
| `f1b0431`, with `-race` | The same with `-tls` instead of `-auth`, 120 s, seed 304 | 7 | Passed, no race |
| `f1b0431` | Upgrade, `RandomFaults` only; two trials of 25 s with 2 GB | 29, 29; 3 | Passed |
| `0f3833e` | Extended with one proxy core, lease mode, 15 s, 20 times | 2 or 3 each | **3 failed**: the JSON bug above |
| `0666286` | Extended, 8 minutes, seed 311 | 54, 53 | Passed: 177,000 reads, 84,000 writes and 3.8 million deliveries recorded; 133,000 large values compared |
| `0666286` | Upgrade | 32, 32 | Passed, with no orphaned lock |
| `0666286` | `-tls`, every scenario | | All 48 passed |
| `4fc7c5d` | Extended, 4 minutes, seed 314 | 28, 28 | Passed |
| `4fc7c5d` | Upgrade | 33, 33 | Passed, with no orphaned lock |
| `4fc7c5d` | `-tls`, every scenario | | All 48 passed |

### At the fleet's full size

These extended runs add `-scale 1 -serve-flags '--history-size 1GiB' -replica-processors 3`: 60,000 workers and 2 GB, with the disk images on tmpfs. The first two also have `-fault-interval 5s`.
The 3,000 hosts are spread over the replicas, a rack proxy and a host proxy, so about a seventh start behind both tiers.

| Commit | Mode, seed | `-fleet-flags` | Seconds | Faults | Mean requests/s served | Send lag p99 | Lost leases | Other violations |
|---|---|---|---|---|---|---|---|---|
| `0666286` | read-index, 312 | `--shards 8` | 453 | 12 | 203,000 | 107 s | **10** | 0 |
| `0666286` | read-index, 312 | `--shards 14` | 407 | 11 | 233,000 | 5.5 s | 0 | 0 |
| `4fc7c5d` | lease, 313 | `--shards 8 --rate 0.4` | 329 | 20 | 103,000 | 1.6 s | 0 | 0 |

The machine could not sustain the full rate of about 340,000 requests/s: the first two runs served 300,000 or more in 20% and 30% of their seconds. They say nothing about latency.

**The first run failed.** The generator described eight of its ten lost leases. For each, the next renewal was first due 10 to 18 s after the last acknowledged grant or renewal
was sent, which is after the TTL. So a response had taken most of the TTL to reach the worker. At least four were seen to end over a minute after the last fault, while the send lag was 7 s and growing.
The second run changed the generator, so it does not show that the first would pass.

Renewals follow a fixed schedule of 3 s that does not wait for responses. Only the *first* is scheduled by a response, the grant's. So all eight were new leases
that were never renewed, and their grants had taken at least 7 s. The audit blamed the saturated generator. Later runs of `0666286` without faults contradict that:

| Saturated part; three replicas, plaintext, one run each | Send lag p99 | Slowest renewal | Leases lost | Of those, never renewed after a grant of over 7 s |
|---|---|---|---|---|
| The generator: scale 0.5 on half a core; on 30% | 65 s; 69 s | 2.8 s; 3.2 s | 0; 0 | |
| A rack and a host proxy: scale 0.3 on 45% of a core each; on 30% | 2 s; 2 s | 13 s; 17 s | 18,837; 36,663 | 18; 12,367 |

A generator with a minute of send lag still reads each response within about 3 s. An overloaded proxy does delay grants that long. In the audit's run, one rack proxy with one core on a
saturated machine served at least a seventh of the fleet, and hosts that leave a failed replica may join it and never move back.
So the probable cause is the product's [collapse under overload](overload-benchmark.md), for a few seconds. That is an inference: the run kept no endpoint of a lost lease,
and these runs also lost older leases, which the audit's eight do not include. With 45% of a core, `9368448` lost 60 leases and `2b3d5d4` none.

Not audited: wall-clock jumps, memory over time, performance targets, and a finalization under faults.

## Changes after `5c152d4`

A model that wrote none of them read the proxy, flow control, the batch protocol, both new encodings, leader replacement, revocation, quotas and both client packages, as of `71c358e`.
It confirmed each finding on running processes. Each fix has a test. Random faults found only the last but one.

| Finding | Cause | Why the tests missed it |
|---|---|---|
| No backup could be restored once a proxy had written | It omitted the sessions but kept their runs | The backup tests had no proxy |
| A proxy with one endpoint moved for good to another cluster at that address | 2 s without a quorum counted as the end of its own cluster | They configured all replicas |
| After a proxy's pause, a JSON put that had timed out replaced a later value in 23 of 24 trials | net/http notices a closed connection after the handler has started | They used gRPC |
| After a pause, a read missed a canceled put that then took effect, in 2 of 5 trials | One poll reads 64 sockets | They had four connections |
| `revoke tokens` left a failed `Lock` call queued | The new signing key invalidated its receipt too | Stock clients repeat the call |
| `quorate lock x -- job > >(sort)` lost the output and exited with 0 | The search for orphans killed a child that the shell had started | No such child |
| In a mixed cluster, a new proxy's keepalive streams ended with `invalid auth token` | Renewal tokens did not wait for version 3 | The upgrade test has no auth |
| A rounded negative lease ID was accepted | The check skipped no sign | |

Directed schedules found nothing in: irregular keys, values and lease IDs through both tiers during pauses, under the race detector, with the events compared to a replica's;
120 contenders, `Observe` and large responses during kills; twelve replaced clusters under running proxies; packed entries, quotas and revocations through an upgrade, wipes,
restarts, a restore and an export, with proxies of both releases. Eight kinds of expensive requests, 300 at a time, failed no request of another worker.
With requests of 1 MiB they took a proxy to 650-900 MiB, as they do on `5c152d4`.

| Recorded run: TLS, auth, both tiers, both read modes | Build | Result |
|---|---|---|
| `TestExtendedAudit`, 150 s, seed 4711 | `8e56e11` | No violation |
| 17 scenarios: slow machines, overload, freezes, partitions | about `3fe1256` | No violation |
| `TestRandomFaults`, 120 s, seed 99, race detector | about `dfaa7ec` | No violation |
| The same without it, seed 815, mixed with replicas of `5c152d4` | about `dfaa7ec`; `153d395` | The renewal tokens; no violation |
| `TestExtendedAudit`, 150 s, seed 20270108, and `TestPythonWorkers` | `301052b` | No violation |
| The same, seed 1 | `28b8353` | No violation |

3,000 new seeds of `test/sim` passed. Two of 1,000 new seeds of `test/proxysim` failed: 700104 refused a put after the load had ended, which a later commit cured, and in 700294 a put took 3.7 s.

### Changed tests after `5c152d4`

Those that are not listed follow renames, add cases, or left with the mechanism that they tested.

| Test | Verdict |
|---|---|
| The authorization checker, `GOGC` in the proxy's memory test, Kubernetes' 100 ms, `countWrites`, `ErrTooManyCalls` | Restored. `test/watch` now passes without its `GOGC=100` too |
| `test/watch`: the replica advertises the throttled relay | As strict about reconnecting. It no longer requires the proxy to ignore a faster address, which it now should use |
| `rpc/refusal_test.go`, `batchrpc/pacer_test.go` | New expected values for new rules, with the same tolerance |
| `batchrpc/channel_test.go` | Stricter about moves. The window's tests are now those of `flow`, and the order of a backlog is checked only by `test/proxysim` |
| `replica/propose_test.go`: another key for the light client | As strict. The former key now names a heavy client's connection |
| `test/proxysim` for `test/sessionsim` | It runs the real call path. Its allowances of 50 ms between cores and of 1 MiB of outcomes are documented limits, and none excuses a second execution. It does not model the limit of a poll |
| `SlowRackProxy` stopped requiring writes of the clients that cannot leave the slow proxy | Too broad, and restored. Only the link of 256 kbit/s fails them: their own watches keep 40 KB in their socket, ahead of the responses. A client without watches had its puts answered there in 0.5 to 1.3 s, after one timeout. It is now required in all four cases, and the recording clients in the other three |
| The CPU limiter refunded the time of its signals | Both forms were wrong, and a cgroup replaces them. See below |

The fault suite's overload scenarios under each limiter, in read-index mode, one run each. All passed, and about 96,600 requests were offered.

| Limiter | Replicas at 3%: CPU used; served; timeouts | Rack proxies at 1.5%: CPU used; served |
|---|---|---|
| A cgroup | 3.0%; 80,254; 21,800 | 1.4-1.5%; 77,673 |
| Signals | 3.0-3.1%; 83,323; 9,108 | 1.3-1.5%; 38,501 |
| Signals, refunded | 4.6-5.4%; 91,586; 98 | 2.2-2.4%; 91,548 |

So the refund gave a process up to 1.8 times its limit, and it was first simply reverted. That was wrong too. The direct overload test, at 3.5%, then lost 32 to 201 sessions in four runs of `12de06f`,
and 0, 0, 0 and 1 under a cgroup. Stopping and resuming an idle replica's 16 threads every 50 ms took it from 2.1 to 5.0 ms per period, and the quota was 1.75 ms.
The tests now use cgroups, with their original rates and limits. Rack proxies get 1%, because the signals had taken about half of their 1.5 or 2%. Only the files of cgroup version 1 were run.

### A proxy's memory under large writes

The 900 MiB above were a fault. 300 connections that put 1 MiB for 5 s took a proxy of one core to 1,580 MiB, and the kernel killed it in a cgroup of 512 or 256 MiB.
Its queues held up to 256 MiB whatever the limit, and only a proxy with several cores gave the collector a limit. Now both follow the cgroup:

| Limit of the cgroup | 128 MiB | 256 MiB | 512 MiB | 1 GiB | 16 GiB |
|---|---|---|---|---|---|
| Peak resident MiB, with the shared pages of the program; one run, none killed | 141 | 241 | 425 | 780 | 1,870 |

## Changes after `056aac3`

A model that wrote none of them read the product's changes, except `478423a`, `6056b60` and most of `4c326f3`. `-auth` now applies to every scenario of the fault suite.

| Finding | Cause | Why the tests missed it |
|---|---|---|
| After a restart, two replicas replayed their log to another hash and exited. Fixed in `a87785d` | Applying a command above 4 KiB cleared the name and key that the next packed command refers to, if that was in the next batch | The unit tests applied each packed entry in one batch. Reading missed it too: `test/isolation` with a million keys found it |
| A replica that had just restarted refused a certificate's put with `user name is empty`. Fixed in `36806a8` | It had not replayed the command that enabled auth, so it proposed the write without an identity | `KillAnyTwo` ran without auth |
| A direct client with a round trip above 300 ms was held at two calls. Fixed in `9c3c0c4` | The call window ignored the path's own delay | No test had such a path. Reading found it |

| Recorded run: TLS, auth, both tiers, both read modes unless named | Build | Result |
|---|---|---|
| 31 tests, five at a time, at a load average of up to 190 on 32 cores | `a87785d` | 29 passed. `KillAnyTwo` found the second fault. `OverloadedReplicas/lease` lost 21 leases while its generator was 5.8 s late |
| Both overload scenarios, on cores of their own | `9c3c0c4` | No violation |
| `KillAnyTwo`, `KillAllFive`, `LeaderFrozenBriefly`, `ConstantLeaderTransfers`, `RackProxyFailuresWithAuth`, with `-delay 2ms -rack-cores 4` | `36806a8` | No violation |
| `TestRandomFaults`, 40 s, seed 1536, founded by and mixed with `237f258`, and the same with `5c152d4` | `36806a8` | No violation |
| `TestExtendedAudit`, 120 s, seed 1546, `-rack-cores 4`: 23 faults | `36806a8` | No violation |
| [At full size](#at-the-fleets-full-size): `TestRandomFaults/lease`, 60 s, seed 1537, 4 faults; `KillAllFive/read-index` | `36806a8` | No violation, no lost lease. 10.6 and 9.5 million requests were served, and the generator dropped 10.2 and 17.1 million |

1,500 new seeds of `test/sim` and 2,000 of `test/watchsim` passed on `d269a29`. These remain open:

- `TestBurstOfDirectClientsLosesNoLease` depends on the machine's speed, because its CPU quota and its 9,000 requests/s are fixed. From `9c3c0c4` on it passed four runs that served 340 to 900 requests/s,
  and lost 9, 91 and 177 sessions in three that served 150 to 330. Without that commit it lost 4 in one of three runs, at 750.
- One of 600 new seeds of `test/proxysim` fails. In 910053 a read takes 3.06 s, and the bound is 3 s.
- A replica exited in one of 23 runs of `ExpensiveRequests/random`, in an instrumented build before `a87785d`. Its log was lost. It did not recur in 26 runs with the fix. Four under the race detector showed no race or panic, but had timeouts.
