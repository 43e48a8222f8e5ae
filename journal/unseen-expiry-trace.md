# The generator missed the expiry of lost hosts' leases

**Found by** a run of `endurance` on separate machines, in which "up to 4,614 leases of the lost hosts were not seen to expire" ([where-the-time-goes](where-the-time-goes.md)). The same run had no `late_expiry` violation, which is the check that uses a linearizable read.

**Cause.** The generator learns of an expiry only from a watch on the presence keys. If that watch was cut off, it started again at the current revision without reading the keys, so it never saw the deletions in between. A starved generator loses its connection, and its resumption is then compacted. The reported number also included every lease before the last unseen one.

**Reproduction,** with `5fa978d6`, one replica and `endurance --scale 0.002 --duration 20s`. One second after `lose-hosts` the generator was stopped for 16 s, and the replica restarted.

| Generator | Compaction before it continues | Leases in the cluster | Result |
|---|---|---|---|
| Former | Yes | 0 | "up to 640 leases ... were not seen to expire", and no violation |
| Former | No | 0 | The fault ends |
| Fixed | Yes | 0 | The fault ends |

That has the signature of the first run, whose logs no longer exist. Leases that really expire late, with millions of keys or while apply lags, are another matter, and fail `late_expiry`.

**Fix.** After a cut-off, the generator reads the presence keys, and the count is exact.

**Test.** `TestExpiryDuringCutOffOfPresenceWatchIsSeen`.
