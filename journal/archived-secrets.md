# The secrets in an archive

## Problem

The log and the bases held the secret of each proxy's write session. With it, a reader of the archive granted a lease under the proxy's next number.
The proxy's next write then failed, or without auth or valid credentials got that stored success and never ran (`TestReaderOfArchiveCannotWriteInSessionOfProxy`).
A `Join` also named its process by the ID in the log, so a reader could use up that process's call numbers.

## Options

Only the chosen one was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Bind a session to its user | A session carries the writes of all users of a proxy, which may have no identity of its own |
| Redact the stream, as for the signing key | The replay must refuse the same wrong secrets as apply did, which needs a keyed hash. The only shared key rotates |
| Hash by the proposer's cluster version alone | A replica that has not applied the finalization yet would log a new session's secret, and accept its hash |
| Mark hashed sessions in their ID | About 4 more bytes per write, in the log and on the wire |
| An unsalted hash | The secret has 64 bits, which 0.4's proxies fix. One search would cover all sessions: 2^52 hashes with 4,096 |
| **The proposer looks the session up, and logs a hash salted with its name** | Chosen. No format and no proxy changes |

The proposer takes a barrier for a session that it does not know, so a write with a wrong secret no longer reaches the log.
Each stream caches its verified secrets, which keeps the hash and the table's lock off the write path. A read that follows a write costs one hash.
In a microbenchmark on a shared machine, a hit among 128 sessions took 13 to 14 ns and a hash 100 to 107 ns. The effect on a whole run was not measured.
`Join` carries the process's secret, as `Leave` does, and the proposer replaces it.

## What remains

- Replicas of 0.4 log the secret, so cluster version 4 has no protection. The finalization ends all sessions, and each proxy registers again.
  A write that it had sent twice by then has an unknown outcome.
- The hashes of [the packages' sessions](numbered-client-writes.md) have no salt, because apply chooses their IDs after the proposer has hashed the secret.
  With a full table, one search finds some secret in about 2^49 hashes. With auth, that can fail one write of another user, but cannot fake its success.
- A proxy that repeats a registration across the finalization keeps a secret that the first copy may have logged, until that session ends.
