# A holder whose watch waited behind writes missed that its lock was broken

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** Within about 0.1 s of a lock's grant, its proxy started to send a write of 1.4 MB at 50 KB/s. After `lock --break`, the holder ran beside the next one until that write ended: for 24.5 s at a TTL of 10 s.
Both packages and `quorate lock` did so, also that of `0f4185e`. If the write started later, the holder stopped at once.

**Cause.** A holder learns of its key's deletion from a watch, which it opens after 0.1 s. A proxy must ask its upstream to authorize a watch, and for its past events.
In a one-core proxy these requests of the feed shared a TCP connection with the writes. Renewals did not, so the lease stayed confirmed.

**Fix.** The feed has its own connection. Its messages and their authorization are unchanged. No order depended on the shared connection, since writes could already use another connection or upstream.
With the write directly after the grant, `quorate lock` had two holders for 25.5 to 25.7 s in 3 of 6 runs before, and in 0 of 6 after.

**Cost.** One more connection per upstream, which is probed about once a second: a one-core proxy has four instead of three.
Events now share a full link with responses instead of preceding them. With events at three times a link's 50 KB/s, 143 arrived in 8 s instead of 180 in about 10 s, and 5 of 5 reads a second succeeded instead of none.
As with every data connection, the feed uses the control connection if a load balancer leads 8 attempts to other servers.

**Failed attempt.** The Go package ended a lock whose watch had not been created for 70% of the TTL. With the write directly after the grant:

| `quorate lock` | Unchanged | Attempt |
|---|---|---|
| Two holders after `lock --break` | 24.5 s in 3 of 3 runs | 3.2 s in 3 of 6 runs, and 24.6 s in the others |
| A lock that nobody broke was lost | 0 of 3 runs | 2 of 6 runs |

In the other runs the watch was created, and probably its past events waited. So a holder would need a periodic proof that its watch is current.
But it receives the same answers whether or not its key was deleted, so any such timeout also ends intact locks in an overload, which the priority of renewals exists to prevent.

**Rejected by reasoning.** If `lock --break` revoked the lease, a renewal would report that. But etcd's clients share a lease among locks and data, and a plain deletion would still be missed.

On the control connection, events would delay renewals. On the connection for large reads, those would delay events.

**Test.** `TestBrokenLockEndsIfWriteBacklogPrecedesItsWatch` in `test/overload`.
