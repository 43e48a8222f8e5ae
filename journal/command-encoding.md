# Commands are the client's own request bytes

## Problem

Every replica decodes and applies every write, about 45,000 a second in the fleet workload, on one
goroutine. The generated code of etcd 3.7 has no fast marshal methods and allocates every message.

## Options

`go test -bench TryLock ./internal/wire` decodes a lock acquisition. Three runs on a loaded AMD EPYC VM:

| Option | ns | Allocations | |
|---|---|---|---|
| `proto.Unmarshal` | 1,300, 1,319, 1,371 | 11 | As much as the rest of apply |
| The request's bytes, read with `protowire` into reused structs, validation included | 112, 129, 133 | 0 | Chosen |
| A private binary format | not built | | Could save at most the 130 ns, and needs a second codec |

A command is one byte of kind, the caller's identity (one byte without auth) and the request. The receiving
replica and apply use the same decoder, so they cannot disagree about what a request means. Only what must
not depend on a replica is settled before proposing: a random lease ID, the minimum TTL, the quota, password
hashes and the token signing key.

Responses are encoded by the one replica whose client waits. The other four skip the ranges of a transaction
altogether. A nested message reserves one length byte and moves its content if that was too few, which avoids
a sizing pass. The header of a write comes last, since its revision is known only then.

## Cost of apply

`go test -bench Apply ./internal/fsm`, 60,000 leases, store and compaction included, one run on the same VM:

| Command | ns without auth | ns with auth |
|---|---|---|
| Renewal | 430 | 346 |
| Lock acquisition or release | 1,555 | 1,998 |
| Put of 128 bytes | 1,361 | 1,483 |

The renewal row shows the noise, and a later run without auth gave 519, 2,081 and 2,062 ns. The fleet's mix
averages 1.0 to 1.4 µs, or 0.7 to 1.0 million commands a second. At the fleet's rate that is 5 to 6% of a core.
The profile is flat and consists mostly of cache misses in the key index and the lease table.

## No rollback

The store cannot undo a write. A transaction is therefore authorized, then planned (all compares, against the
state before it, and every check of the chosen operations), and only then executed. `FuzzApply` checks that a
refused command leaves the state hash unchanged.

Reading etcd's duplicate-key check showed that it misses a delete without an upper bound, and a delete in a
later nested transaction. "Delete everything, then put" works on etcd, so Quorate accepts the same requests.
A put with `ignore_value` can then follow the delete of its key, so the plan copies the kept value and lease
before anything is written.

A transaction can ask for 128 copies of the whole store. A response stops growing at 1 GiB; the writes still
finish, and the error says so.

## What the differential test found

`test/differential` agreed with etcd 3.7.4 over 180,000 requests (three seeds), after three cases were
excluded. Each was kept as it is:

- etcd's `prev_kv` in a watch event is the value before the revision. Quorate's is the value before the event.
  They differ when one transaction changes a key twice.
- With auth enabled, etcd answers an empty transaction without credentials.
- etcd denied a range whose end is below its key. Quorate checks the key and returns no keys.

Two oddities were copied from etcd's source: `keys_only` omits the lease, and sort order `NONE` with a sort
target applies the limit before sorting.
