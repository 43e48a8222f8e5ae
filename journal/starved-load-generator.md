# Two tests of narrow links fail if their own process is starved

**Found by** runs of test/overload on contended cores.

**Symptom.** `TestBurstOfDirectClientsOnNarrowLinkLosesNoLease` once lost 3 of 80 sessions, while its generator sent calls up to 1.9 s late.
`TestLargeReadsThroughProxiesKeepGoodputOnNarrowLink` still failed 2 of 16 runs after [its fix](separate-read-window.md#idle-windows-filled-the-link).

**Cause.** The test process holds both the clients and the relay that limits the link. Either that process or all servers were pinned to one core with busy loops, and the other side to two other cores.

| Test | Starved test process | Starved servers |
|---|---|---|
| Burst; two runs at once, 6 busy loops | Both fail, with 1 and 4 lost sessions. Calls are sent up to 5 s late | Both pass |
| Large reads; four runs at once, 24 busy loops | 8 of 8 fail, with 0 to 6 reads/s | 8 of 8 pass |
| The relay's throughput in four of those runs, of a nominal 2 MB/s | 0.7 to 0.8 MB/s | 1.8 MB/s, with 44 to 47 reads/s |

The relay's token bucket holds one packet, so each delay of the process costs capacity. The reads then offer about eight times the link's capacity instead of three.

**No change** was made to the product or the tests in 0.4. `make test` runs no other package beside them.
The product's margin is small even so: a TCP relay has cost [up to 3 sessions](link-congestion.md) in other runs, which is a known issue.

## Small puts behind large ones

**Symptom.** `TestSmallPutsOvertakeLargePutsOfAnotherWorker` failed twice in runs of the whole package on five or six shared cores: a small put waited for 11 large ones, against a limit of 8.
By itself it passed 80 of 80 runs, 32 of them beside 18 busy loops.

**Cause.** The test counts the responses to large puts that its process handles during a small put. The servers keep committing queued large puts while that process is delayed, and the load generators of the parallel tests ran in it.
After a pause, one small put counted 20 responses in 21 ms, although a large put takes about 12 ms. The two original failures were not instrumented.

| Condition | Large puts per small put |
|---|---|
| Alone; 14 runs | 4 |
| The replicas, the rack proxy or the host proxy are stopped repeatedly, for 100 or 300 ms; 5 runs | 4 |
| The test process is stopped for 100 of every 200 ms | 4 |
| The test process is stopped for 400 of every 700 ms | 12 |
| `-test.cpu 1`, with the 8 other parallel tests | 9, 11 and 14 |
| `-test.cpu 1`, alone; 10 runs | 4 |

**Fix.** The test no longer runs in parallel, which costs about 4 s. Its workload and limit are unchanged. With `maxLargeCost` and `maxLargeBytes` raised 1,024-fold, it fails 3 of 3 runs.

## Release 0.5: one cause in the relay, one in the proxy, and one still open

The test process ran on one core with busy loops, and its servers on two others. `TestShortSessionsLastBehindGRPCProxy` was withdrawn with the packages' support for grpc-proxy.

### Large reads: the relay lost capacity

**Fix.** The relay assigns send times without gaps while a socket has a backlog, so a late relay catches up. An idle link, or one whose peer blocks it, still accumulates one packet of credit.
It therefore never carries more than its rate since it was last idle. Workloads and limits are unchanged.

| Four runs at once beside 24 busy loops | Failed | Reads/s; the limit is 10 |
|---|---|---|
| The token bucket | 2 of 4 | 3.5 to 33 |
| Send times, but one packet per system call | 1 of 2 | 9.4 and 38 |
| Send times, and a late relay copies its overdue bytes at once | 0 of 6 | 29 to 46 |

Unstarved, 45 reads/s succeed, as before. Without the window of separate reads, none does on either relay.
The new relay is less likely to expose the [idle windows](separate-read-window.md#idle-windows-filled-the-link), which needed a slower link. `SlowTransferRemovesIdleCreditOfSeparateReads` covers those.

### Small puts: a paused worker bypasses the window

**Wrong guess.** The explanation above, that a late process only miscounts, is incomplete. A meter that took both ends of a small put from its socket's `TCP_INFO` cannot count too much.
It still showed 12 large puts, with the process stopped for 400 of every 700 ms. The small put's PINGs were answered at once, and its response came 110 to 150 ms later.

**Cause.** The writes of a connection that answers no PING [return their credit](write-order.md) after 100 ms. That admits its next writes, which do the same.
When it answers, they are all numbered together, outside `maxLargeCost`. With `creditTicks` raised from 10 to 200, the delay beside a pausing worker is 4 large puts instead of 12 to 13.

**Open** (`TestKnownIssueLargePutsOfPausedWorkerDelaySmallPuts`). It is one delay for each pause, and no wrong answer. A fix would count those writes toward their own client's `maxLargeCost`, and hold its others.
It was not tried: they would look like an overload unless they are exempt, as held writes are.

**Test.** The ordinary test records its own process's stalls of 30 ms or more, and ignores the small puts from a stall until the large puts outstanding in it have ended.
Without a stall its metric and limit are as before. It is skipped if too few samples remain.

| Condition | Before | After |
|---|---|---|
| Unstarved | 4 | 4 |
| Unstarved, with `maxLargeCost` and `maxLargeBytes` raised 1,024-fold | Fails, with 16 to 17 | Fails 3 of 3, with 20 to 22 |
| 8 busy loops | 3 to 4 | 4 in 6 of 6. **With the raised limits, both runs are skipped** |
| 32 busy loops | Fails 4 of 4, with 14 to 17 | Skipped 3 of 3 |
| Stopped for 400 of every 700 ms | Fails 3 of 3, with 11 to 14 | Passes or is skipped |

### The burst of direct clients: open

With about 0.1 cores for the test process, 1 to 3 of 80 sessions end, 14 to 17 s into the burst. The generator is then saturated, and 2 to 6 s late, against 30 ms unstarved.

| About 0.1 cores | Failed |
|---|---|
| The token bucket | 2 of 8 |
| The new relay | 2 of 8 |
| Also dropping the calls that are 100 ms late, so that the generator does not catch up in bursts; undone | 2 of 8 |

So neither the relay's capacity nor those bursts are the cause. Even unstarved, no call succeeds for 2 s early in the burst, which probably leaves the renewals a small margin. The lost sessions' renewals were not traced.

The test now runs in its own process, which needs root. Beside four other bursts on two cores, its generator was at most 72 and 249 ms late instead of 239 and 819; all four runs passed.
Without the call window, all 80 sessions end on either relay.
