# The cluster version

## Problem

Between `cd45d42` and `237f258` a constant changed how many leases expire per entry. Every format number stayed at 1. Replicas of
the two builds gave different events for the same revisions, and after a full restart all of them exited, because their replayed
hashes contradicted the logged ones. The message advised deleting the data.

## Where the version comes from

| Option for a new cluster | Result |
|---|---|
| The leader proposes the version | Clients' writes can commit first, without version 2's cost limits |
| The identity file gives the initial version | Replay would depend on more than the log, and that file can be lost |
| The founder writes a snapshot, as a restore does | Every first start would need snapshot transfers |
| The founding members in the first entry carry it (chosen) | No new entry or message. `237f258` ignores the JSON field, and it is 1 if any founder runs that release |

An upgraded cluster uses a command instead. `237f258` stops at a command that it does not know, but it would skip an unknown
membership field and diverge.

## Promises

Promises in the log were rejected: `237f258` cannot replay them, so a first promise would stop a member that has not been upgraded.
A promise is the format number of the member's `identity.json`, which `237f258` already checks. It travels in the hello, whose
unknown fields that release ignores. The first design had a request for it. Adopting any peer's promise during each handshake
replaced that, and also covers a member that joins during the finalization or returns with an older disk.

Finalizing asks all members twice. The first round changes nothing, so a forgotten member does not cost the others their rollback.

## Tests

The digests of version 1 come from running the scenarios on `237f258`'s source: 30,000 random commands (a third with altered or
repeated fields, a third with auth changes), 20,000 expiries, and transactions above version 2's limits. A change that
no scenario reaches is not detected.

A wrong guess: the rolling test waited for `237f258` to log why it was refused. It logs only connections that close, because
it accepts the others' dials before they check its hello. The reason is in their logs.

Building `237f258` with `-trimpath` recompiled every dependency, and took about 45 s on a busy machine. Without it the build shares their cache.

## The fleet through an upgrade

`fleet --scale 1` (60,000 leases, 2 GB) connected directly to five replicas of `237f258`, with mutual TLS and a user without the
root role. Each replica was stopped and restarted with the new build, and then the upgrade was finalized. The replicas and the
generator shared 14 cores, and the generator fell up to 24 s behind its schedule, starting before the first restart.
So these runs show correctness under overload, and say nothing about latency.

| New build | Generator shards | Requests/s | Stop to ready | Longest write gap | Violations | Lost leases | Refused | Unprocessed at a closing connection |
|---|---|---|---|---|---|---|---|---|
| `2e8a64b` | 5 | 219,000 | 3-5 s | 18 ms | 0 | 0 | 73 | 11,611 |
| `14f9029` | 8 | 281,000 | 6-7 s | 34 ms | 0 | 0 | 378,977 | 45,150 |

No replica reported a differing state hash.
