# A simulation of the proxies

**Problem.** Five wrong answers of `5c152d4` were in the proxy's call path and session handling. The simulation of that time ran only `batchrpc.Session`,
without restores or pauses, and the fault suite reached none of them.

**Decision.** `test/proxysim` runs whole proxies on one goroutine. Nearly every function of a proxy already takes a `Batch`, so the batch supplies the clock and
the scheduler. Only dialing and randomness needed further seams.

| Rejected | Reason |
|---|---|
| `testing/synctest` | It fakes time but not the order of goroutines, so a seed would not replay |
| Real replicas from `test/sim` | Package `api` starts goroutines and reads the clock. The model can also reorder responses far more often than a replica does |

Not simulated: package `api`, HTTP/2 flow control, a poller's limit of turns per iteration, auth, the lock service, member discovery, responses of over one chunk, and unnumbered writes.

## What it found

| Seeds | Fault | Fix |
|---|---|---|
| 6 of 100 | With two cores, a read passed a put whose cancellation was unread in the other poller's socket | Calls wait unless all pollers have read their sockets in the last 50 ms. An exact order would cost each batch a wake-up of every poller, and gRPC clients send a cancellation asynchronously anyway. The checker allows that delay between connections, and none within one |
| 1 of 600 | "Unknown session" for a later write overtook an earlier write's response, which then failed with an unknown outcome | Earlier writes wait for their own responses |
| 3 of 1,500 | That fix stopped all writes for good: a canceled write of the ended session counted as an unnumbered one | One more condition |
| 2 of 600 | A write's separate response stayed on a cut-off replica, and was lost if that one died | A no-op copy requests a new ticket from any replica |
| 3 of 1,000 | Calls stayed for 3 to 5 s on an upstream that froze after it had lost its role or one of its connections | It is still compared with the others. Once disconnected, its calls move after 500 ms |
| 2 of 300 | After earlier stalls had raised the failure threshold, a `RangeStream` stayed on a frozen replica for over 3 s | Dedicated streams leave an upstream that has stalled for 500 ms |
| 4 of 3,000 | After the round trip rose to 160 ms, a window stayed at its minimum for 5 s. Its responses missed the 100 ms in which a drain could start | A drain can start within one latency |
| 7 of about 2,500 | Three idle seconds after an overload, a small burst was still refused | An idle second ends the overload |
| 3 of 3,000 | With 50 ms of delay on the leader, fetches followed the current write route to a replica without their ticket | A fetch uses the link that delivered its ticket |

It missed a panic that a run between machines found: rebalancing without an active upstream, above 2,000 reads a second. Bursts of reads now reach it.

Three checks were wrong at first. A response may be lost once 1 MiB of later outcomes has displaced it. A `RangeStream` that has started may fail with its connection. And a limit of 3 s on a call does not hold while the host's
own link loses packets, since no route avoids that: 2 of 3,000 seeds took 3.0 and 3.1 s, with 200 ms per lost frame and several ended sessions.
Nor does it hold while restores follow each other faster than a proxy accepts a new cluster (3 seeds, up to 3.4 s).

Separate responses used no window, and shared a connection with the writes of a one-core proxy. On a link of 100 KB/s, one seed executed no write for seconds.
Separate reads have since got [a window](separate-read-window.md) and [connections of their own](large-reads-starve-writes.md).

## The remaining late calls

Of 1,500 seeds from 4100000, none needed the allowance for a displaced outcome, so it was removed. One each needs the allowances for packet loss (3.6 s) and for restores (3.1 s).

Three failed with 3.1 to 3.2 s. Their round trip has risen to over 100 ms, which the window takes for a queue until a drain, up to 6.5 s later.
Meanwhile it holds only the former rate, so a burst or a stall leaves a backlog that never shrinks. No attempt was kept:

| Attempt, while nothing is refused | Result |
|---|---|
| The usual rate fits up to 400 ms | Two seeds still fail, and the backlog of an outage is refused |
| No reduction below 200 ms | Two seeds still fail |
| A target latency of 200 ms | All three pass, but an outage's backlog is refused, and heavy clients delay light ones |
| Six times the usual rate, up to 64, below 200 ms | One still fails, and so does 4100451 |

A trace of each lane then showed a cause outside the window. Since [reads wait for all earlier writes](read-after-timed-out-write.md), a read's latency included that wait.
On a path of 100 ms the reads measured 200 ms, and 460 to 1,220 ms while the writes registered a session. Their window fell to 4, which shortened no write. A separate read waited for the writes again after each credit, so seeds 87 and 116 failed too once [those had a window](separate-read-window.md).

A read's latency now starts when it is sent, and a separate read waits once. All earlier late seeds pass, those of writes only because their schedules changed (`TestSlowWritesLeaveWindowOfReads` has those of reads).
Of seeds 0 to 299 and the same 1,500, no read is late without a restore, and none needs the allowance for packet loss, which was removed. Three remained:

| Seeds | Cause |
|---|---|
| 4100451, 4100854 (`TestKnownIssueCallExceedsLatencyBoundUnderSeveralFaults`) | A put, on a path that has just risen to 155 ms. The session ends four or five times, which costs three round trips each, and the window holds only the former rate, as above |
| 4101212 ([fixed](#the-backoff-delayed-a-change-of-cluster)) | Four restores in 1.7 s, of which each tier must see a majority. The allowance now ends 3 s after the latest restore; it had no bound |

A trace of the first two showed one more cause. The backlog counts as an overload before any drain has measured the new path, so the usual rate no longer fits, and the window falls to 4. No attempt was kept:

| Attempt | Result |
|---|---|
| The usual rate fits until the first drain, also in an overload | 4100854 still fails. In 900 seeds, 605 calls took over 2 s instead of 822 |
| The same, and a drain need not wait for the usual rate to expire | Both fail |
| The same as the first, with room for three latencies below 200 ms | Both pass, but an outage's backlog is refused |
| That room only while the latency is constant | One fails, and that backlog is refused |
| A target of 200 ms for windows below 64, until the first drain | 4100451 still fails |
| Room for three latencies, up to a window of 128 | Both pass, but one fails again at 192. In the model of 300 hosts at three times the capacity, light clients get a p99 of 322 ms instead of 127, and 82 refusals instead of 30 |

## The backoff delayed a change of cluster

**Found by** seed 4101212. A read took 3.2 s across three restores.

**Cause.** A proxy follows a restore without a wait only when all its endpoints have named the new cluster. Each such answer counted as a failure, and doubled a delay of up to 1.5 s before that endpoint was asked again.

**Fix.** If no upstream responds and an endpoint names a cluster that differs from its previous answer, all delays start again at 50 ms. The rule for the change is the same.

**Result.** In 600 seeds, no call near a restore took over 2 s, instead of those of three seeds. With real processes, a host behind two racks served 0.4 to 1.2 s after the restored cluster instead of 1.0 to 2.0 s (three restores each).
It costs a few connections per endpoint and restore. `TestFirstAnswerOfRestoredClusterEndsBackoff` shows it, and `TestFormerlyLateSeedsMeetLatencyBound` has the seed.
