# A holder whose watch waits behind writes misses that its lock is broken

**Found by** a tester (a model) that wrote none of the code. **Fixed in 0.5** for Go by [loss revisions and a connection for renewals](go-package-on-coordination.md).

**Symptom.** Within about 0.1 s of a lock's grant, its proxy starts to send a write of 1.4 MB at 50 KB/s. After `lock --break`, the holder runs beside the next one until that write ends: for 24.5 s at a TTL of 10 s.
Both packages and `quorate lock` do so, also that of `0f4185e`. If the write starts later, the holder stops at once.

**Cause.** A holder learns of its key's deletion from a watch, which it opens after 0.1 s. A proxy must ask its upstream to authorize a watch, and for its past events.
These requests wait behind the write. Renewals do not, so the lease stays confirmed.

**Failed attempt.** The Go package ended a lock whose watch had not been created for 70% of the TTL. With the write directly after the grant:

| `quorate lock` | Unchanged | Attempt |
|---|---|---|
| Two holders after `lock --break` | 24.5 s in 3 of 3 runs | 3.2 s in 3 of 6 runs, and 24.6 s in the others |
| A lock that nobody broke was lost | 0 of 3 runs | 2 of 6 runs |

In the other runs the watch was created, and probably its past events waited. So a holder would need a periodic proof that its watch is current.
But it receives the same answers whether or not its key was deleted, so any such timeout also ends intact locks in an overload, which the priority of renewals exists to prevent.

**Rejected by reasoning.** If `lock --break` revoked the lease, a renewal would report that. But etcd's clients share a lease among locks and data, and a plain deletion would still be missed.

**Second failed attempt.** Commit `0472840a` gave the proxy's feed its own connection. `quorate lock` then had two holders in 0 of 6 runs instead of 3.
It was undone, because another tester (a model) that wrote none of the code showed two regressions that need no such timing:

| Case | With the attempt | Without |
|---|---|---|
| Events take 80% of a link of 100 KB/s, beside four readers. TCP gave the feed only 40% | Two holders for 11 s after `lock --break`; the watch is cut off | 1.2 s; the watch keeps up |
| Six rack proxies behind a round-robin balancer, and events above the link's rate | The feed used the control connection in 40 of 55 starts, and an intact lock then ended in 4 of 4 runs | 0 of 24 starts |

**Not tried.** Only the feed's requests could use another connection. They share one stream with its events, so that needs a new protocol.
