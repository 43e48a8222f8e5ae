# Raising the limits of a request

**Problem.** etcd has `--max-txn-ops` and `--max-request-bytes`, and some of its users need them. Here the limit of 128 was part of the decoder, which apply also runs.

**Decision.** A flag decides only what its own process admits. From cluster version 5, apply accepts a constant 8,192 operations, which is the number of puts within its cost limit.
Before that, a replica refuses a write above the default limits, because release 0.4 would fail the entry where a new replica executes it.

| Limit | Reason |
|---|---|
| A long transaction has no nested ones | The check for duplicate keys is quadratic in their number |
| 3 MiB | A batch carries one such request, 64 KiB of others and their callers, within the 4 MiB that every server accepts. A larger message would end a stream that all workers of a proxy share. The cost limit would allow almost 8 MiB |
| A proxy has the size flag too | A rack proxy of 0.4 refuses a larger write after the first proxy has numbered it |

A replicated setting was rejected by reasoning. It needs a command and a place in the snapshot, and proxies would have to learn it.
