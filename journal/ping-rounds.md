# Distant TCP clients delayed other writers

The PINGs over TCP have since been [removed](tcp-confirmation.md).

**Found by** testers (models) that wrote none of the code. [Write order](write-order.md) has the earlier attempts.

**Symptoms.** The first large writes of hundreds of distant clients delayed a proxy's other large writes by seconds. And one silent TCP client stopped `Lock` for all others.

**Causes.** A first write held its credit for 100 ms while its PINGs measured the connection, one write at a time. A write of the lock service kept its slot while it waited for its client.

**Fix.** Until a TCP connection has answered two PINGs, its writes wait for such a *round* in their lane, for up to 1 s. They have no credit and no position, and delay only their own connection.
A write of the lock service releases its slot when it waits there, or loses its position.

**Still open.** A small proxy refuses a burst of first writes (`TestKnownIssueSmallProxyRefusesFirstWritesOfDistantClients`). Until a connection has answered, it looks like a near one whose cancellation is delayed. So its write must be kept for [a round trip](#the-wait-failed-writes-of-healthy-clients), or refused.

**Cost.** One run each, with real processes, a round trip of 200 ms and puts of 100 KB:

| | `0f4185e` | Before | After |
|---|---|---|---|
| Longest local put beside 300 first writes in 3 s | 13 ms | 884 ms | 17 ms |
| Median of those first writes | 204 ms | 1,181 ms | 608 ms |
| Refused of 600 first writes in 1 s, with a heap limit of 205 MiB | 0 | 374 | 151 |

Up to a round trip of 20 ms, the first write takes two more round trips. It is still confirmed at its position, and at 15 ms holds the others for about 30 ms as before.

**Tests.** `TestFirstWritesOfDistantClientsDelayNoOther`, `TestSilentClientHoldsNoSlotOfLockService`, `TestPipelinedWritesOfSlowTCPConnectionKeepTheirOrder`, `TestHeldRequestDelaysOnlyItsClient`.

## The wait failed writes of healthy clients

**Found by** a tester (a model) that wrote none of the code. The third row was found in review.

| Symptom | Cause | Fix |
|---|---|---|
| A default proxy refused first puts of one fast, distant client | They counted toward the client's 16 MiB, and each waited for PINGs of its own | Those from 1 KiB have 16 MiB more (a threshold of 8 KiB refused 952 of a tester's 3,000 puts of 8,000 bytes; an exemption of all held writes disabled the limit for a connection's first burst, which `TestWritesThatProxyRefusesAreNotExecuted` showed), and all continue when the connection is measured |
| A first write with a timeout below three round trips failed | It waited for the second ACK | If the first ACK took over 40 ms and the second is missing after 40 ms, the verdict is already certain |
| With a timeout below two round trips, *every* write of an otherwise idle client failed | An ACK that arrived without an open stream did not count, so the connection never became slow | It counts if a stream was still open 10 ms after its PING |

One run each, with real processes and a round trip of 200 ms:

| | `0f4185e` | Before | After |
|---|---|---|---|
| Refused of one client's 900 puts of 100 KB in 3 s | 0 | 77 | 0 |
| Timed out of 5 puts with a timeout of 350 ms | 0 | 5 | 1 |
| Refused of 600 clients' first puts of 100 KB in 1 s, with a heap limit of 205 MiB | 0 | 156 | 0 |
| Their median | 208 ms | 621 ms | 446 ms |
| Refused of the same in 0.4 s | 0 | 428 | 256 |

The small proxy's test then passed, so its values grew from 60 to 240 KB. The margin at 60 KB is too small for an ordinary test: 10 of 10 runs passed on four cores, but only 9 of 10 with the race detector.

**Cost.** A slow connection's first write no longer sees a cancellation that arrives during the second round trip. Its later writes never did.

**What remains.** A first write takes two round trips and 40 ms (`TestKnownIssueFirstWriteOfDistantClientNeedsTwoRoundTrips`). To take one, the verdict would have to precede the write,
from the kernel's round trip or from PINGs at the handshake. A near client that was busy or congested at that time would then lose the order of its first write, so neither was built.

**Tests.** `TestFirstWritesOfDistantClientAreNotRefused`, `TestHeldRequestsAreExemptFromClientLimit`, `TestFirstWriteOfDistantClientNeedsUnderThreeRoundTrips`, `TestTimedOutWriteMarksConnectionAsSlow`.

## A crash from that fix

A tester (a model) that wrote none of the code crashed a proxy with one distant client's 5,000 puts a second, before any release.
The end of a stream took its time from the `FlushQueue`, which is nil when the writer ends a response that has waited for flow control.
It now reads the clock, and only for a connection's last stream. The tester's 15,000 puts then succeeded.
Every other function on that path only passes the queue to `scheduleFlushLocked`, which accepts nil.

**Cost.** One clock read when a connection's last stream ends during a PING.

**Test.** `TestBlockedResponseEndsDuringConfirmation`.

## A failed attempt at the order of slow connections

A connection's *confirmed time* is that of the PING before its latest answered one. If a write's stream is open, any call that its client made after giving up arrived later than that.
The time is always at least a round trip old. So a write is safe only after such a gap in the calls that count, and a proxy that has none must hold those calls or fail the write.

Commit `b5f3d29f` counted only other connections' calls on the same keys, in a hash table. A conflicting write waited for up to two rounds. After that, its key got no rounds for 10 s.
At a round trip of 80 ms, 0 of 12 timed-out puts then overwrote a later one, instead of 12. It was undone after a tester's runs at 200 ms:

| Load | Result |
|---|---|
| One connection sends 500 to 4,000 puts a second, and another reads one of its keys each second | Up to 89% were refused, probably because the writes behind a round looked like an overload. Otherwise the median was 480 to 640 ms instead of 205 |
| `Lock` with a timeout of 1 s, beside a reader of the prefix | 12 of 12 timed out |
| 1,000 clients share 2,000 locks | 20,800 cycles instead of 30,200 |
| A client polls an unrelated range with a common prefix, or the later call is `LeaseRevoke` (at 40 ms) | The order was still lost |

The refusals and timeouts looked repairable. The delay is not, because a connection's later writes must wait behind each round.

A round for every write passes the known issue's test and proves nothing, because the last ACK can be delayed as the write was.
Holding only the calls of the same address would stop every client behind a load balancer or NAT, and repeat the [failed first version](write-order.md) on a narrow link.
