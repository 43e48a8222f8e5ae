# Distant TCP clients delayed other writers, and lost their write order

**Found by** a tester (a model) that wrote none of the code. [Write order](write-order.md) has the earlier attempts.

**Symptoms.** The first large writes of hundreds of distant clients delayed a proxy's other large writes by seconds. And over a slow connection, a timed-out write could overwrite a later one of another connection.

**Causes.** A first write held its credit for 100 ms while its PINGs measured the connection, one write at a time. Once slow, a connection was never asked whether its client still waited.

**Fix.** A write can wait for two PINGs, a *round*, in its lane. It then has no credit and no position, and delays only its own connection. The first write of a connection does that.

A connection's *confirmed time* is the time of the PING before its latest answered one. Each cancellation from before that time has arrived.
So if a write's stream is open, a call that its client made after giving up arrived after the confirmed time.
A hash table records when another connection last used each key or prefix. If none has used the write's keys since the confirmed time, the write is sent at once. Otherwise it waits for a round, which advances that time, and is checked again. The last check is made at its position.

**Another tester** broke the first version twice.
A write of the lock service kept its slot during a round, so one silent client stopped `Lock` for all others for 140 s. It now releases the slot whenever it waits for a round or loses its position (`TestSilentClientHoldsNoSlotOfLockService`).
And at 90,000 reads of other keys a second, collisions made private keys contended, so 13 to 19 of 20 timed-out puts overwrote a later one. A bucket now has an exact record of the key that was checked last, and none does.

**What remains** for a slow connection:

| Case | Why |
|---|---|
| The later call uses only other keys (`TestKnownIssueCanceledWriteOfSlowTCPConnectionFollowsWriteOfOtherKey`) | The confirmed time is always at least a round trip old, and any call since then can be the later one. The write needs such a gap in the calls that count. For all calls, a busy proxy has none, so it would have to hold them or fail the write |
| Other connections use the key during both rounds. It then gets no rounds for 10 s | Likewise: each distant writer would stop all users of a contended key for two or three of its round trips |
| The later call names a lease instead of keys, as `LeaseRevoke` does | The proxy does not know its keys. Counting it for all would make every key contended in a fleet |
| Others poll a range whose bounds share a prefix with the key | A range is recorded as that prefix, so the key becomes contended. A table of intervals was not built |
| The timeout is below 8 round trips | A healthy client could fail at every attempt |

A small proxy still refuses a burst of first writes (`TestKnownIssueSmallProxyRefusesFirstWritesOfDistantClients`). Until a connection has answered, it looks like a near one whose cancellation is delayed. So its write must be kept for two round trips, or refused.

**Rejected.** A round for every write, without the table, passes the former test and proves nothing, because the last ACK can be delayed as the write was.
Holding only the calls of the same address stops every client behind a load balancer or NAT, and repeats the [failed first version](write-order.md) on a narrow link.
Without the 10 s, each write of a contended key took 1.2 s at a round trip of 200 ms, for no gain.

**Cost.** One run each, with real processes, a round trip of 200 ms and puts of 100 KB:

| | `0f4185e` | Before | After |
|---|---|---|---|
| Longest local put beside 300 first writes in 3 s | 13 ms | 884 ms | 17 ms |
| Median of those first writes | 204 ms | 1,181 ms | 606 ms |
| Refused of 600 first writes in 1 s, with a heap limit of 205 MiB | 0 | 374 | 167, and one local put |

1,000 distant clients that share 2,000 locks finished 20,800 cycles instead of 30,200. A conflicting write takes two to six more round trips, and the first write of a near TCP connection two. A TCP proxy has a table of 1.9 MiB, which each call updates; that cost was not measured.
Up to a round trip of 20 ms, the first write is still confirmed at its position, and holds the others for about 30 ms as before.

**Tests.** `TestFirstWritesOfDistantClientsDelayNoOther`, `TestCanceledWriteOfSlowTCPConnectionDoesNotFollowLaterWrite`, `TestCanceledChangeOfSlowTCPConnectionDoesNotFollowReadOfItsKey`, `TestPipelinedWritesOfSlowTCPConnectionKeepTheirOrder`, `TestHeldRequestDelaysOnlyItsClient`.
