# Distant TCP clients delayed other writers

**Found by** testers (models) that wrote none of the code. [Write order](write-order.md) has the earlier attempts.

**Symptoms.** The first large writes of hundreds of distant clients delayed a proxy's other large writes by seconds. And one silent TCP client stopped `Lock` for all others.

**Causes.** A first write held its credit for 100 ms while its PINGs measured the connection, one write at a time. A write of the lock service kept its slot while it waited for its client.

**Fix.** Until a TCP connection has answered two PINGs, its writes wait for such a *round* in their lane, for up to 1 s. They have no credit and no position, and delay only their own connection.
A write of the lock service releases its slot when it waits there, or loses its position.

**Still open.** A small proxy refuses a burst of first writes (`TestKnownIssueSmallProxyRefusesFirstWritesOfDistantClients`). Until a connection has answered, it looks like a near one whose cancellation is delayed. So its write must be kept for two round trips, or refused.

**Cost.** One run each, with real processes, a round trip of 200 ms and puts of 100 KB:

| | `0f4185e` | Before | After |
|---|---|---|---|
| Longest local put beside 300 first writes in 3 s | 13 ms | 884 ms | 17 ms |
| Median of those first writes | 204 ms | 1,181 ms | 608 ms |
| Refused of 600 first writes in 1 s, with a heap limit of 205 MiB | 0 | 374 | 151 |

Up to a round trip of 20 ms, the first write takes two more round trips. It is still confirmed at its position, and at 15 ms holds the others for about 30 ms as before.

**Tests.** `TestFirstWritesOfDistantClientsDelayNoOther`, `TestSilentClientHoldsNoSlotOfLockService`, `TestPipelinedWritesOfSlowTCPConnectionKeepTheirOrder`, `TestHeldRequestDelaysOnlyItsClient`.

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
