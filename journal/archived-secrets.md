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

## The hashes of the packages' secrets had no salt

A reader (a model) of this journal listed it. Apply chooses the ID of [a package's session](numbered-client-writes.md) after the proposer has hashed its secret, so the ID could not be the salt.
With a full table, one search found some secret in about 2^49 hashes. With auth, that could fail one write of another user.

From cluster version 6 the proposer draws a salt of 21 bits, and apply puts it into the highest bits of the ID. Any replica still hashes a write's secret without the table or a barrier,
the packages do not change, and an earlier ID means the salt 0. Among 65,536 sessions, a salt is shared by a few at most, so a search takes about 2^62 hashes. Each write takes 3 more bytes of log.
A salt in the table, as for proxies, was not built: a follower would need a barrier for the first write of each session. `TestLogHoldsSaltedHashOfClientSecret` shows it.

## What remains

- Replicas of 0.4 log the secret, so cluster version 4 has no protection. The finalization ends all sessions, and each proxy registers again.
  A write that it had sent twice by then has an unknown outcome.
- A proxy that repeats a registration across the finalization keeps a secret that the first copy may have logged, until that session ends.

Neither is fixed. These options were rejected by reasoning:

| Option | Verdict |
|---|---|
| Log a hash at version 4 | Replicas of 0.4 may propose at that version. They log the secret itself, and compare it with the table, so the log cannot change |
| Redact the archiver's stream at version 4 | See above. It would not cover what is already archived either. Finalizing ends those sessions, and is the remedy |
| Refuse a secret that a session had at the finalization | It changes how version 5 applies, and misses a first copy that was refused or is applied later |
| A new secret for each attempt to register | It closes the gap, but a late copy is then a later run, which fences the living session. Every failover of every cluster would pay for one moment of one upgrade |
| Register once more after a repeated attempt | The second registration can be repeated across the finalization too. Repeating until a first attempt succeeds could starve under overload |
| Do either only while the upstream reports version 4 | The replica that proposes can lag behind the one that reported |

Restarting the proxies after the finalization replaces any such secret.
