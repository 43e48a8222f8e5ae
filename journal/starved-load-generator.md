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

**Unexplained.** `TestSmallPutsOvertakeLargePutsOfAnotherWorker` failed once in a run of the whole package on six cores of a busy machine: a small put waited for 11 large ones, against a limit of 8.
By itself it passed 80 of 80 runs, 32 of them beside 18 busy loops.
