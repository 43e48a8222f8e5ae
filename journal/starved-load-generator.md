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

**No change** was made to the product or the tests. `make test` runs no other package beside them.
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
