# Under a CPU quota, one computation delayed all calls

**Found by** a tester (a model) that wrote none of the code. It was a regression of the [quota fix](cpu-quota.md), in no release.

**Symptom.** At a quota of one core, the median read took 44 ms instead of 1.1 beside one client with wrong passwords, and 31 to 119 ms beside large reads. The leader was replaced in 3 of 3 runs.

**Cause.** `GOMAXPROCS` was the quota, rounded up. While all processors compute, the runtime polls the network and preempts only every 10 ms, and a call waited for that at each step.

**Fix.** Three more processors, because large reads, JSON transcoding and bcrypt each have a slot under any quota. One more does not suffice for two kinds of work at once.

The median read of a light client in ms, with 1 / 2 / **4** processors (one run each on a busy machine):

| Quota in cores | Beside 1 client's logins | 16 sorted ranges | 16 JSON ranges | 8 sorted and 8 JSON ranges |
|---|---|---|---|---|
| 1 | 49 / 1.3 / **0.9** | 32 / 1.4 / **1.0** | 110 / 5.3 / **2.4** | 114 / 29 / **2.4** |
| 0.5 | 82 / 3.9 / **1.9** | 77 / 1.7 / **1.1** | 108 / 4.0 / **1.5** | 160 / 61 / **3.9** |
| 0.25 | 101 / 2.7 / **2.1** | 111 / 13 / **3.6** | 291 / 65 / **8.9** | 209 / 95 / **66** |
| 0.1 | 285 / 54 / **68** | 290 / 86 / **79** | 391 / 190 / **90** | 295 / 187 / **79** |

**Cost.** Against one processor, 200 writers completed 24% fewer puts at 0.1 core and 17% fewer at 0.25, but 10 to 16% more at 0.5 and 1.
The longest renewal in a burst of `Lock` calls took 1.0 s instead of 0.3.

**Tests.** `TestPasswordHashesUnderCPUQuotaDoNotDelayReads` failed before. `TestProcessorCountFollowsQuota` checks the count.

## Large reads replaced the leader

**Symptom.** Beside large reads, the leader was still replaced once per run: at one core only with both kinds of range at once. Commit 0f4185e kept its leader at 0.5 and 1 core.

**Cause.** One slot can exhaust a small quota. The leader then pauses for the rest of each period, and its idle followers find it slow.

**Fix.** Below two cores, the slots of large reads and of JSON transcoding stay unused for 10 to 100 ms while the process uses over 80% of its quota.
Each keeps a third of the quota whatever else runs, and one period's share is available at once, so a single short read does not wait.

Three replicas with 20,000 keys, before / **after** (one run of 8 s each on a busy machine):

| Quota in cores | Load on the leader | Elections | Median read of a light client, ms | Completed |
|---|---|---|---|---|
| 0.1 | 16 sorted ranges | 1 / **0** | 62 / **0.9** | 474 / **222** |
| 0.25 | 16 sorted ranges | 1 / **0** | 15 / **1.4** | 1,242 / **793** |
| 0.5 | 8 sorted and 8 JSON ranges | 1 / **0** | 12 / **1.3** | 847 and 137 / **437 and 102** |
| 1 | 16 sorted ranges | 0 / **0** | 1.0 / **1.2** | 3,621 / **3,065** |
| 0.25 | 4 sorted ranges and 100 writers | 1 / **1** | 15 / **13** | 776 and 39,700 / **265 and 58,300** |

**Cost.** Continuous large reads under such a quota lose up to half of their throughput, and two thirds beside saturating writes, which gain it.
With a pause after each time slice, the second row completed 610 ranges.

**What remains.** Small calls are not paced. A leader whose quota they exhaust is [replaced once](slow-leader.md#false-alarms), as in the last row.

**Tests.** `TestLargeReadsUnderCPUQuotaKeepLeader` failed before. `TestPacerLimitsWorkToShareOfQuota` checks the shares.
