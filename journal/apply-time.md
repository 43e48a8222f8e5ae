# Apply's time per write, and its pauses

At `fleet --rate 10` on separate machines the apply thread took 0.89 of a core, and every linearizable read waits for it.

## Roofline

| Command | Cache lines that are not in L2 |
|---|---|
| Renewal | 4: the index slot and the entry of its user and of its lease. The user's name was a fifth |
| Lock change | About 14: those 4, the session 2, the hash slot, the key's entry, the old record 2, an earlier event, the tree 1, the new record and event 2. Permissions and hash segments added 8 |
| Its reclamation | About 6: the event, the old record 2, its bit, and for a tombstone the hash slot and the entry |

That is about 11 lines per fleet write. A dependent miss takes 300 ns on this VM, and an overlapped one about 35, which gives 0.4 µs. The rest is instructions.
The VM has no performance counters, so these counts come from the code.

## Method

    go test ./internal/state/fsm -run '^$' -bench WriteMix -benchtime 3000x

| Mix | Content |
|---|---|
| `fleet` | The fleet's writes: 3,000 users with one role, 40 sessions, 60,000 leases, 4 million keys with Zipf rewrites |
| `large` | 87 B keys, uniform 1 KiB puts, a role and a session per user, 600,000 leases |
| `swaps` | Conditional 16 B puts of 100,000 uniform keys |

The history is full, so compaction and reclamation run. The variants ran alternately on one core of a saturated machine, 100 steps of 256 commands at a time.
Only the figures within one cell are comparable, and differences under 3% are noise. Reclamation is a mean, which preemptions inflate, most of all in `large`.

## Each change

ns per command, before → after. Two pairs are two runs.

| Apply | `fleet` | `large` | `swaps` |
|---|---|---|---|
| Decode once; flat, interned permissions; an index of sessions; one lease mutex acquisition per batch (measured only together) | 1774 → 1406 | 3550 → 2651 | 1454 → 1310 |
| Look up a command's key once | 1246 → 1204, 1354 → 1250 | 2372 → 2424 | 1256 → 1209 |
| The hash directory points at the slots, not at a segment | 1220 → 1204, 1297 → 1250 | 2420 → 2424 | 1287 → 1209 |
| A record's reference has its line count, instead of prefetching six | 1201 → 1204, 1289 → 1250 | 2553 → 2424 | 1279 → 1209 |
| Release stores instead of 15 `XCHG` per lock change (the benchmark has no readers to contend with) | 1194 → 1204, 1278 → 1250 | 2549 → 2424 | 1251 → 1209 |
| A caller fills one cache line | 1243 → 1186, 1167 → 1120 | 2608 → 2622 | 1283 → 1275 |
| The proposer logs a single-key transaction as `KindConditionalWrite` | 1171 → 1146, 1192 → 1213 | 2782 → 2761 | 1331 → 1215 |
| Apply executes that kind without rebuilding the transaction | 1109 → 1051, 1285 → 1126 | | 1035 → 956, 1059 → 950 |
| A permission that is a prefix takes one comparison | 1195 → 1136, 1310 → 1310 | | 1216 → 1103, 1187 → 1134 |
| Records are decoded in registers | 1136 → 1106, 1310 → 1253 | | 1103 → 1069, 1134 → 1086 |
| **All** | 1784 → 1076, 1838 → 1149, 1821 → 1145 | 4719 → 2829 | 1667 → 1058 |

| Reclamation, mean / p99 of the steps | `fleet` | `swaps` |
|---|---|---|
| A budget that follows the backlog, and fewer searches for a slab | 466 / 5108 → 322 / 1066 | 1880 / 18418 → 747 / 2323 |
| Expiry and cleaning prefetch in groups | 322 / 1066 → 186 / 776 | 747 / 2323 → 439 / 1455 |
| Expiry prefetches the bitmap | 167 → 164, 176 → 180 | 523 → 439 |
| **All** | 503 / 5622 → 182 / 672, 562 / 5749 → 200 / 651, 519 / 5451 → 200 / 743 | 2211 → 452, 2629 → 452 |

A fleet write takes 55 to 57% of its earlier time. The goal was half.

## Pauses

**Compaction.** Each write paid for up to 4 µs of reclamation, eight times what it causes. At 200,000 events/s that is 0.8 core on top of the writes, after every compaction.
The budget now grows with the square of the reclaimable bytes, so it settles where it matches the work. The first version starved the paced cleaning at low rates,
which the test of flat memory caught; elapsed time now pays for that.

**Bursts.** With all that, reads on separate machines still waited 30 ms for apply at the 99th percentile on the leader. Page faults, the collector and snapshot captures were the suspects.
A [trace](experiments/apply-trace.patch) of one local replica at rate 10 showed otherwise. Slab allocation took 2 to 7 ms per second, and a capture about 1 ms.
Most seconds' longest step, 15 to 50 ms, applied 10,000 to 28,000 commands that had committed at once. Every read then waited for all of them, although none had been answered.

With [a commit window](experiments/commit-window.patch), the leader committed only 5 ms of log time or 64 KiB beyond its applied index. Delaying a commit is always safe, and the writes wait for apply either way.
A window in bytes or entries alone was rejected by arithmetic: it would limit puts of 1 KiB to one window per cycle.
On a busy disk at rate 7, the median of each second's longest step fell from 3,000 to 1,250 commands (one run each). On an idle machine it changes nothing measurable (below).
Between machines, the leader's reads' p99 wait for apply fell from 17 and 37 ms to 0.7 and 0.3 ms, in windows of 4 s. Followers still wait 6 to 24 ms:
their longest steps hold several windows, and on one of them another thread took a quarter of apply's time.
The window does not help if the commands also *arrive* within 5 ms.

The window was then removed. At the full rate 10, writes queued for 65 ms in a leader whose apply was 55% busy, which suggested that apply waited for consensus after each window.
That is not proven: on other machines, writes had a p50 of 20 ms with the window, 20 without it, and 41-45 without it on a leader with 1.8 cores of steal.
No run showed a gain for clients, and proxies send few reads to the leader, so the simpler code stayed.

In those steps apply also spent up to a fifth of its time completing groups, for which it took the pollers' admission mutex. The pollers now refund their clients' charges themselves.

Not changed: the first renewals after a capture copy the lease table's pages, 4 MB for 60,000 leases.

## Result

Three alternating runs on a machine that ran nothing else, direct with mutual TLS and auth. The first run of each earlier build had a busy host.

| `fleet --client batch --rate 10 --read-factor 0.1 --data-scale 0.25`, three replicas of 6 cores, 96 MiB of history | `44dcf37` | Without the window | `53249c4` |
|---|---|---|---|
| CPU seconds of the three apply threads in their profiles | 18.9, 18.8, 18.7 | 14.3, 14.1, 13.6 | 13.7, 13.3, 13.5 |
| Read p50, ms | 15.8, 7.0, 7.6 | 4.1, 3.1, 2.2 | 2.7, 2.4, 2.3 |
| Read p99 | 62, 33, 41 | 30, 29, 18 | 26, 17, 22 |
| The generator's send lag, p99 | 24, 13, 13 | 18, 20, 6 | 17, 7, 8 |

The thread takes 72% of its earlier time, not the benchmark's 56%. It also decompresses, wakes pollers and writes their results. It now waits less, so its batches are probably shorter too.

| Five replicas on 15 cores: thousands a second / p99 in ms | `237f258` | `53249c4` |
|---|---|---|
| `txn --value-size 16 --clients 8000`; 7% of the compares fail | 384 / 101, 458 / 139, 475 / 90 (another series) | 956 / 32, 933 / 24, 1,025 / 61 |
| `txn --keys 20000` | 182 / 16.9, 199 / 11.8, 201 / 7.9 | 237 / 6.8, 234 / 6.7, 260 / 6.0 |
| `put --keys 20000` | 178 / 50, 272 / 6.3, 274 / 5.5 | 249 / 6.7, 252 / 6.7, 266 / 6.0 |

The first row was 675 to 754 before the last four changes of the first table, and 841 to 923 without the window, in a build with the trace. Its 3 s do not fill the history.

## Saturating puts

Two earlier changes had slowed puts of 256 B: compressing payloads that shrink little, and moving consensus onto the pollers' cores from 160,000 commands/s.
Thousands a second, on three replicas of three cores beside other load. The second series was noisier, and does not confirm the gain of the threshold alone. The p99s, 8 to 46 ms, were noise.

| Variant | Five alternating runs | Four more |
|---|---|---|
| `237f258` | 214, 213, 210, 215, 207 | 184, 205, 207, 189 |
| Neither change | 203, 224, 197, 208, 199 | 189, 191, 174, 211 |
| No compression | 237, 228, 249, 222, 215 | |
| Apply's own core from 400,000; in the second series from 320,000 | 229, 239, 231, 226, 236 | 198, 191, 172, 109 |
| **From 320,000, and compression must save a quarter or pauses for 8 proposals** | | 225, 214, 211, 127 |

## What gained nothing

| Design | `fleet`, ns per command |
|---|---|
| One permission check for a single-key transaction, found by comparing its keys ([patch](experiments/apply-single-key-check.patch)) | 1186 → 1180, 1120 → 1120 |
| A 512 KiB cache of recently written keys before the hash index ([patch](experiments/apply-recent-keys.patch)) | Apply 1145 → 1082, but reclamation 200 → 264 |
| A tree search without branches ([patch](experiments/apply-branchless-search.patch)) | 1076 → 1120, 1149 → 1182, 1145 → 1246 |
| 128 commands per batch | 1076 → 1088, 1149 → 1160, 1145 → 1176 |
| Keeping the record that a compare has decoded | 1106 → 1109, 1253 → 1285 |
| Profile-guided optimization, mostly from profiles of earlier builds | 1276 → 1277, 1346 → 1363 |

A decoding stage on another core was not built. Decompression and decoding are now 11% of the thread, and a decoded command is five lines that apply would fetch from that core.
A lock's key stays in the ordered index while its tombstone is retained, so only the counts change, which is 7%.

## At twenty times the fleet

880,000 writes a second leave 1.14 µs each. On an idle machine the `fleet` mix takes 0.67 µs, and 0.08 for reclamation. Between machines at rate 10, the loop of a follower without readers
took 0.67 µs, and that of one with readers 1.16. The leader's took 1.13, and 0.99 at rate 14, where batches are longer. Its profile at rate 10:

| Part | ns | Least needed |
|---|---|---|
| Prefetching, which takes most cache misses | 260 | About 200: six lines at 35 ns |
| The store: lookup, record, event and tree counts | 280 | About 150 |
| Permissions, leases, sessions and responses | 320 | About 150 |
| Expanding and decoding | 145 | 50. They are [one step](log-bytes.md) now |
| Waking pollers | 70 | One wake-up per step |

The last column is an estimate. Apply allocates only slabs and event chunks, and a lease with up to six keys has no pointer.
Passing each lease's slot from the prefetch to the command, and starting its index's prefetch earlier ([patch](experiments/apply-lease-hints.patch)), gave 659-687 ns against 660-682, and was dropped.

`fleet --client batch --rate 20 --read-factor 0.2 --data-scale 0.25` on one replica of 14 cores, direct with mutual TLS and auth. That replica also answers 1.2 million reads a second.
Three alternating runs, each build with its own generator. The host was busy in the first.

| | `5c152d4` | `0ccf24a` |
|---|---|---|
| Thousand writes a second | 766, 805, 827 | 774, 831, 828 |
| Apply's CPU time per write, µs | 1.15, 1.18, 1.13 | 1.18, 1.09, 1.11 |
| Read p50, ms | 58, 31, 16 | 39, 13, 15 |
| Read p99 | 342, 103, 60 | 954, 130, 98 |
| The generator's send lag, p99 | 162, 69, 34 | 167, 69, 56 |
| `txn --value-size 16 --clients 8000` on five replicas, thousands a second | 878, 891, 1,161 | 927, 1,030, 1,152 |

Apply keeps up, at over 90% of its core. Fewer locks are won at that latency, so there are fewer releases than the 880,000 writes assume. The cause of the worse p99 is unknown.

### After bursts

The changes are in [apply-prefetch.md](apply-prefetch.md#bursts). Four alternating runs on a machine that ran nothing else, direct with mutual TLS and auth. The first run of `056aac3` had 3.9 cores of steal. `95dcd45` has other changes too.

| `fleet --client batch --rate 10 --read-factor 0.1 --data-scale 0.2`, three replicas of 6 cores, 96 MiB of history | `056aac3` | `95dcd45` |
|---|---|---|
| Apply, µs per write | 1.72, 1.50, 1.42, 1.39 | 1.28, 1.22, 1.17, 1.20 |
| Pollers: µs to start and complete a write | 2.16, 1.82, 1.64, 1.65 | 1.46, 1.40, 1.42, 1.43 |
| Write p99, ms | 54, 19, 16, 15 | 18, 14, 12, 14 |
| `txn --value-size 16 --clients 8000` on five replicas, thousands a second | 643, 938, 816, 953 | 1,071, 982, 1,088, 1,073 |

Between machines, aggregated, one profile each; the hosts differed:

| µs per write | Rate 14, `127b4e1` | Rate 10, `49e6138` | Rate 20, `49e6138`; 738,000 writes/s |
|---|---|---|---|
| The leader's apply | 1.3 | 1.08 | 0.93 |
| The followers' apply | 0.9-1.4 | 1.01-1.33 | 0.92-1.08 |
| The leader's pollers | 2.8 | 0.98 | 0.86 |

**The goal of 0.5 µs is missed.** Apply is 68 to 80% busy at rate 20, and would be about 90% busy if all locks were won. Single-stepping counted roughly 3,300 instructions per write, and no function has over 6% of the time.
Where pollers sleep between results, waking them is another 20% of apply; between machines at rate 20 it was 3%.

[A decoding thread](experiments/apply-decoding-thread.patch) unpacked the commands, hashed their keys and found their callers. It spun, so no wake-up is counted. Apply then took 568, 636, 458, 523 and 402 ns, against 955, 454, 654, 381 and 425 alone.
That shows no gain within the noise. It removes about a fifth of the instructions, but apply fetches each decoded command from another core. Renewals were not applied in bulk either: each needs its own user and permission check, and their execution is 4% of apply.
