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

