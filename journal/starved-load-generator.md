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

## Release 0.5: causes in the relay, in the proxy, and in the clients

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

**Independent check** (by a model that did not write the relay). The tests are as strict as before, with two differences:

- Unstarved, with 1 or 20 connections at 30 KB/s to 2 MB/s, both relays carry 100 to 102% of the rate in 2 s. Only one connection at 2 MB/s differs: it got 92%, and now gets 100%. So that overload is now the stated one, not up to 9% more.
- After a stall, the credit also serves bytes that arrived later, which a real link would queue. The rate since the link was last idle still cannot exceed the limit.

With the call window, the byte window and the proxy's window all disabled, the same four tests fail on both relays: both bursts, the large puts (37 and 35 sessions) and the goodput of large reads.
`LargeReadsOnNarrowLinkStarveNoWriteOfProxy` passes on both, so that says nothing about it. These were single runs, mostly with a loopback MTU of 1,500. The tests of reconnection, with one connection at 50 KB/s, got no such run.

### Small puts: a paused worker bypasses the window

**Wrong guess.** The explanation above, that a late process only miscounts, is incomplete. A meter that took both ends of a small put from its socket's `TCP_INFO` cannot count too much.
It still showed 12 large puts, with the process stopped for 400 of every 700 ms. The small put's PINGs were answered at once, and its response came 110 to 150 ms later.

**Cause.** The writes of a connection that answers no PING [return their credit](write-order.md) after 100 ms. That admits its next writes, which do the same.
When it answers, they are all numbered together, outside `maxLargeCost`. With `creditTicks` raised from 10 to 200, the delay beside a pausing worker is 4 large puts instead of 12 to 13.

**[Fixed since](resumed-writes.md) in another way. The first attempt was [a patch](experiments/resumed-writes.patch).** The patch changes how a proxy orders writes and has had no independent test, so it is not applied. Its own process test timed out, for an unknown reason.
With it, when the connection answers, its suspended writes take their credit again. The first 4 MiB start at once, and the others return to the head of their client's queue as new calls.
They then take a new position and a new confirmation, so the [order of writes](write-order.md) holds as for any call. The delay is 4 large puts instead of 13 to 14 (`TestSmallPutsOvertakeLargePutsOfPausedWorker`).

Two designs were rejected without a run. Holding a silent client's other writes in the lane would subject them to its refusals, although a write over TCP is meant to wait.
If all resumed writes waited for the window, a slow client's many small writes would take positions a few at a time, and delay all others for its round trips each time.

**Cost.** A slow client needs further confirmations for each 4 MiB. Its resumed writes hold credit while they have a position, and those that wait can be refused as any waiting write.

**The fix did not make the test pass on starved cores.** The light workers are in the starved process too, and a small put needs two PING answers from it.
The test now raises the priority of its process once the servers run. Its workload, metric and limit are those of 0.4.
An interim version ignored the samples around stalls and skipped itself if few remained. It was removed, because beside 8 busy loops it also skipped with `maxLargeCost` raised 1,024-fold.

| Large puts per small put; the limit is 8 | Without the fix | With it |
|---|---|---|
| 8 busy loops; alternating runs | 11, 8, 5, 12 | 7, 9, 7, 8; other runs had 7 to 12 |
| 32 busy loops | 14 to 17 | 13, 16 |
| 32 busy loops, with the priority | Not run | 4 in 3 of 3 |
| The pausing worker, with the priority | 13, 14 beside 8 loops | 4 in 3 of 3 beside 32 |

### The burst of direct clients: late responses postpone the next renewal

With about 0.1 cores for the test process, 1 to 3 of 80 sessions end, 14 to 17 s into the burst. The generator is then saturated, and 2 to 6 s late, against 30 ms unstarved.

| About 0.1 cores | Failed |
|---|---|
| The token bucket | 2 of 8 |
| The new relay | 2 of 8 |
| Also dropping the calls that are 100 ms late, so that the generator does not catch up in bursts; undone | 2 of 8 |

So neither the relay's capacity nor those bursts are the cause.

**Cause.** Every renewal and every socket operation of the clients and the relay was traced. In each lost session that has a trace of its end (9), the server reported a lease that had really expired:

1. The stream limit reaches a client about 3 s into the burst, behind the responses. By then their backlog fills the link for about 9 s.
2. etcd's client repeats a renewal every 500 ms until the first response. Those renewals reach the server within about 1 s.
3. Their responses are up to 7 s old, and *each* postpones the next renewal by a third of the TTL. So the client sends none for about 10 s, and the link is idle in part of that time.

| Largest value of each run, in seconds; the TTL is 10 | Delay of a timer | Age of a response | Time between two renewals of a client | Failed |
|---|---|---|---|---|
| Unstarved | 0.02 | 5.2 to 6.1 | 8.5 to 9.5 | 0 of 3 |
| About 0.1 cores | 0.8 to 2.0 | 5.9 to 7.7 | 9.4 to 11.1 | 5 of 8 |
| The same busy loops, with the priority; four runs share the core | 0.04 to 0.7 | 5.5 to 6.2 | 9.0 to 9.7 | 0 of 8 |

So the backlog uses most of the TTL, and a starved client's own delays use the remainder. The server cannot recall responses that are in the relay.

**Change.** With root, the test runs in its own process and raises its priority; otherwise it runs as in 0.4. Its workload and limits are unchanged. Without the windows, all 80 sessions end.
Its own process alone was not enough: it only cut the generator's lag beside four other bursts from 239 and 819 ms to 72 and 249.

**The margin** of 0.3 to 1.5 s was the product's, and belongs to the known issue of [TCP relays](link-congestion.md).
The server closed a window about 1 s into the burst, but answered all calls of the next 2 s, which tripled the backlog. It now holds the responses of KV calls from a connection's first closure until the client
acknowledges it. Renewals overtake them, and a call that is canceled meanwhile costs the link only its headers. The longest time between two renewals fell from 8.6 to 9.4 s (six runs) to 7.4 to 7.8 s (twelve), on four busy cores.

**Cost.** After a pause of a client or a rise of its latency, the KV calls that it sends before that acknowledgment take up to one more round trip. That was not measured.
Refusing those calls instead was rejected by reasoning, because it would turn such a pause into errors. `TestResponsesWaitUntilFirstClosureOfWindowIsAcknowledged` checks the rule.
