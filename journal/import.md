# Import from etcd

## Problem

`import` paged through the keys with `Range` at one revision. From an etcd with auth it made a cluster that anyone could read,
and it omitted every write after its first page. It exited with 0 in both cases.

## Options

| Option | Result |
|---|---|
| `UserGet` and `RoleGet` beside the pages | The API returns no password hash |
| Pages for the keys, and the snapshot for auth | Transfers the keys twice, and leases and auth are of other times than the keys |
| Everything from the snapshot (chosen) | One point in time, no call per lease, and a compaction cannot fail it. It needs the root role, bbolt, and disk space for etcd's database |

etcd takes a snapshot without a read barrier, so a cut-off member would give an old one. The import reads the key and auth
revisions through the quorum before and after. The snapshot must reach the first pair, and the second must equal the first
unless `--point-in-time` is given.

## Tokens after a restore

A token holds the auth version at which it was issued, and a replica refuses versions above its own. A restored cluster
kept the signing key and counted through the same versions again, so a token from after the backup became valid, even
across a password change. Raising the version would need a bound on what the former cluster reached. A restore or an import
now draws a new signing key.
