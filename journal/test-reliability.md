# Tests on a slow machine

## Problem

Two tests that passed on an idle machine failed in CI. To find the others, every suite ran on 18 cores that other work held at load averages
of 50 to 280, mostly at a lower priority than that work. The process tests also ran on two of those cores, and with `GOMAXPROCS=32`.

## Failures

| Test | Cause | Fix |
|---|---|---|
| proxy: `ElectionCallsHoldNoDataUnderTheirName`, `LargeResponsesStreamThroughBothTiers` | One context of 60 s bounded all calls of a test | `testutil.NewContext` has five minutes. Each wait keeps its 60 s |
| bench: `PermittedFailuresAreCountedWithoutViolation` | Leases of 2 s expired during setup, while the test dropped the renewals that would have reported it | It drops renewals only while measuring, and runs until the loss is counted |
| bench: `SingleOperationsPassWithEveryClient` | No request completed within 0.5 s | A run without input for a check is repeated with twice the duration. Each run must be clean |
| compat: Kubernetes' `TestCompact` | It polls 100 ms for two commits | 3 s, in the temporary copy |
| Six tests of proxies | An inherited `GOMAXPROCS` set `--cores` | The harness clears it |
| The mutation "unanimous leader resigns during catch-up" | Not speed: its schedule held only snapshots, and a follower now catches up from the WAL | It holds entries too |

Reading found more: a `Status` call had 1 s including its TLS handshake, two isolation tests needed a request to complete within 2 or 3 s,
a cache check assumed a punctual renewal, and a pattern accepted only one digit of a TTL of 10 s.

`make test` itself was much of the load. By default, 32 cores run 32 packages with 32 tests each, and each test starts up to eight processes. The packages
that start processes now run after the others, with at most 50 tests at a time on 32 cores.

## Unchanged

`ConstantLeaderTransfers` took 21 and 32 s of its 60 s at a load average near 200. That limit is its only check of the transfers' speed, so it stays.
Tests that keep a leader or a lease across their steps still assume that no process stalls for an election timeout or a TTL.

## Three weakened tests, restored

| Test | With its original parameter | Change |
|---|---|---|
| `LargeResponsesStreamThroughBothTiers`, without `GOGC=100` | The rack proxy peaked at 244 MiB of the 288 allowed, and the test failed under the race detector | A heap with few pointers is collected after 32 MiB of growth, not 256. The peak under the race detector is 192 MiB |
| `RoundsArePacedOnlyUnderLoad`, at 20 µs | Its load lasts 100 ms, and pacing needed two full windows of 50 ms | The windows are 25 ms. The test runs both intervals |
| Kubernetes' `TestCompact`, with 100 ms | Its embedded etcd and five replicas each passed 50 of 50 alternating runs, at a load average of 78 to 100 on 22 cores | None |

## Latency tests beside other packages

`TestFirstWritesOfDistantClientsDelayNoOther` limits the longest of 40 puts to 150 ms. With the race detector it passed 20 of 20 runs with a core for each, and failed 23 of 24 with a third of a core.
`make test` ran it beside 40 tests of four other packages. It and `TestBurstOfDistantClientsDelaysNoOther` now run by themselves.

`TestFleetScenariosPass/mass-expiry` has leases of 3 s. With the race detector it passed 16 of 16 runs with a core for each, and failed 1 of 8 when four processes ran all scenarios on two cores,
with the generator 8 s late. Nothing was changed: with three tests at a time, the race run of internal/bench had not ended after 300 s, against 25 s with 32.

## The duration of CI

A cold run took 27 to 30 minutes on 32 cores, most of which were idle for most of that time. The Python suite is one process of 350 s, the race run of internal/state waits 166 s for one goroutine,
and the third-party clients take 165 s. These now run one after another on a quarter of the cores. The simulator, the mutations, the fuzzers and then the other race runs use the remaining ones.
The Python tests therefore no longer share cores with the simulator. `-p 1` had also made the compiler use one core, so each such package now has its own `go test`.

Dividing the Python suite among several processes was rejected, because all of its timed tests would then have run while the simulator saturates the machine.

## Three failures at a load average of 60

`TestConcurrentListsAreCurrentAndAuthorized` had found [a bug](revoked-list-reset.md).

`TestBurstOfDistantClientsDelaysNoOther` measured the wait for a core. Beside ten busy loops on two cores, its longest put took 84 to 263 ms in five runs, and 55 to 217 ms with clients that are not distant at all. Deducting the longest run-queue wait of one thread in each process made it pass there. A reviewer found that this can hide a real delay, so it was undone: the test needs cores that are not oversubscribed.

In `test_lock_ends_without_renewals` the stopped replica vanished without a log line, just as the shell that had started the run exited. A process group that loses its parent while a member is stopped gets SIGHUP. A parent that exits at that moment reproduced the same failure, and the replica's status was SIGHUP. With that signal ignored, the replica survived. Why pytest itself outlived the signal was not traced. Nothing was changed: run the tests in the foreground, or under `setsid`.

## A burst that faster replicas served

After the [cheaper batched reads](poller-work.md), replicas with 0.7 of the quota served all 9,000 requests a second of `TestBurstAtReplicasBehindProxiesLosesNoLease` on a fast machine. It failed, because it requires an overload.
Its least quota is now 0.5, so it is stricter. Four runs then served 3,500 to 5,400 a second, and lost no lease.

## The race detector's memory

`TestLargeResponsesStreamThroughBothTiers` failed in the race suite on an Intel machine with Linux 7.3: a rack proxy had 328 MiB, and the limit is 288. It had 318 to 347 in all twelve runs there, and 318 to 338 before the changes for speed.
Its live heap was at most 19 MB and its whole heap 88, as designed. An idle rack proxy of that build had 116 MiB. Why earlier machines stayed below the limit was not traced.
Deducting a race build's initial memory was not enough: the rest was 249 to 298 MiB in nine runs. The test measured the detector, so both builds now limit the heap's largest size to 192 MiB. The ordinary build also keeps its absolute limit of resident memory.
A rack proxy's `HeapSys` is 126 to 139 MiB in both builds, and was 123 to 131 at `afa18316`. Its difference from the 88 above was not traced. So the race build's limit is looser in numbers than before. No proxy that buffers whole responses was run against it.

## A random interval in a unit test

`TestApplyStartsNoSnapshotOfAHistoryAboveTheMemory` failed once in a whole run. Its setup took a periodic snapshot at an interval with a random part. In about 3% of the runs that fell on the last put, so no further snapshot was due. The setup now takes none, and the assertions are unchanged.
