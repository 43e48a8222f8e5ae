# Locks are granted in apply

**Problem.** In release 0.4 a lock was a convention on keys. Each waiter read the queue and decided for itself, so a handover woke all waiters: 94, 48 and 5-18 handovers a second
with 100, 1,000 and 10,000 of them. The same inference let a broken holder run beside its successor, let a holder with a stuck watch miss its loss, and made the lock write the key `NAME`, which users read as data.

## Design

A contender is still a key on a lease. Its state is in its record, and a grant is a put at a revision of its own, so history, watches and snapshots needed nothing new.
`state/coord` indexes all contenders, also those of other clients. Its only state of its own is each contender's `Origin`, the backlog of grants and one revision. Epochs and loss revisions belong to the lease.

The hard part was the lazy range delete, after which the index holds deleted contenders for a time that differs between replicas.

| Option | Why not, or why |
|---|---|
| Remove them from the index in the deleting command | Time in proportion to the contenders. The end of a lease shows the rate: 58-107 ms for 50,000 |
| A replicated, paced sweep of each deleted range | Snapshots would have to hold deleted contenders, and grants would wait for the sweep |
| **Check each indexed contender against the store, and handle only the range's bounds** | A lock that the range covers entirely needs no grant. Any other lock that loses a key has a name that is a prefix of one of the two bounds. Deleting 100,000 contenders blocks apply for 0.6-0.9 ms |

The price: a command can meet many deleted contenders at the head of its queue, and removes them all without a charge. Above 1,024 contenders the delete also raises the loss revision
of every lease that has one, so each such client lists its locks once.

| Question | Rejected | Chosen |
|---|---|---|
| How apply recognizes its guard | A revision in the holder's `Origin`, which a restore could not see | The key `NAME` has a lease, and the holder's key as its value. A put of data over it ends that |
| When the guard is deleted | With the holder's key: a transaction that releases and then writes `NAME` would have two events for one key | Last in the transaction, if it is still a guard |
| The hash of the `Origin`s | A sum over the table, which differs during a range delete | Each change is added to the sum of changes |
| A stock client takes a marked key, or a put moves it | Keeping the deadline, which that client can outlast | The deadline is dropped, and the lease becomes unrenewable. If the lease has other keys, the break must be repeated with `force` |
| The permission at the grant | The stored credential, which would drop every waiter of a user who changed a password | The user's name |

[shares-and-groups](shares-and-groups.md) and [lock-any-in-apply](lock-any-in-apply.md) build on this, and reduce that price.

## A second range delete

A large delete counts the contenders in its range, and so met, and removed at about 1 µs each, all that an earlier one had left in the index: 20,000 of 20,000 in the test.

| Option | Why not, or why |
|---|---|
| Stop after a number of deleted contenders | Their number differs between replicas |
| Raise every lease's loss revision at each large delete | Every opening of a barrier would make all clients list their locks |
| **Jump over the ranges of pending deletes, and index the names that get a contender inside one** | It finds exactly the live names on every replica. Their order differs, so the losses are recorded only after the count |

A delete that ends inside one name leaves deleted and live contenders interleaved by token, and no index separates those. It is now refused above 100,000 contenders, which bounds the next command's work to about 0.1 s.

## Measurements

The machine ran other builds throughout, with a load of 25 to 60 on 32 cores, so only the ratios carry over.

`BenchmarkHandover` is a `Release`, its grant and an `Acquire`, with responses and without prefetching. Microseconds, three alternating runs:

| Names × queue length, leases | Two B-trees of all contenders, generated codecs | A list per name and per lease, codecs in `wire` |
|---|---|---|
| 1 × 100, 100 | 5.6-8.0 | 2.7-4.5 |
| 1 × 60,000, 60,000 | 8.2-8.9 | 3.8-6.2 |
| 8,000 × 8, 100 | 16.1-18.1 | 7.5-10.9 |
| 8,000 × 1, 100 | 9.7-11.3 | 5.3-7.3 |
| 50,000 × 1, 1 | 14.0-18.3 | 8.9-11.7 |

The right column also detaches a key from a large lease by its ID. One run with the lists alone gave 15.4 instead of 17.7 for 8,000 × 8, and no gain that the noise would show for the other shapes.
What remains is mostly cache misses, the largest part in the sorted keys of large leases. The lists cost a copy of one pointer per contender at each snapshot, 0.2 ms for 100,000,
and a move of the later entries when a contender is transferred to a lease. A waiter with its own lease takes 595 bytes in the state machine; it took 485 with the trees.

For other writes, alternating runs of `BenchmarkWriteMix` varied by 60%. So two binaries ran at the same time on one core, and the median time of a step was compared, three times:

| Comparison | First version | Now |
|---|---|---|
| `fleet`, against release 0.4 | 4 to 8% slower | 0 to 3% faster |
| `swaps`, against release 0.4 | 3 to 8% slower | 1 to 4% slower |
| `acquired`, where each of the 60,000 leases also has a lock, against `fleet` | 18 to 22% slower | 7 to 18% slower |

`kv.IsContenderKey` formatted each lease ID twice, which was 5% of apply; it now compares digits from the end. In `acquired`, each try-lock still misses the cache in the map of names.

## What went wrong

- A lookup that only selected names for inspection used the index unchecked, on the guess that an extra inspection is harmless. It is not: a name in the backlog was granted early on the replica that still had the deleted contender.
- The first loss revision of a lease was 1. A client of an ended lease that renewed a new one with the same ID would have kept its lost lock. It now starts at the current revision.
- The search for a compare of each put's key was not charged, so a nested transaction had a quadratic cost.
- All three were found by reading. The random test against a reference found no difference in 150 logs, but at first it reached neither a large delete nor the backlog. Only its count of the cases showed that.
