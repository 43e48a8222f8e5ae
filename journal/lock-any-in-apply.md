# Any one lock of a set, in apply

**Problem.** With 8,000 names and 10,000 waiters, a freed name must find a waiter, and a new waiter a free name, without a scan. The choice must be equal on all replicas.

| Question | Rejected | Chosen |
|---|---|---|
| Finding a free name | A replicated free list, which a large range delete would have to update name by name | A local bitmap of the names that *may* be free. Each candidate is checked against the store, so any superset gives the same answer, and a restore sets all bits |
| Which free name | The lowest. With fewer clients than names, the others would never be taken | The first from a start that the waiter's token selects |
| Which set gets a name | The set of the releasing holder, whose own waiters could starve the others | The oldest waiter of all sets with that name, which is why a name is in at most 32 |
| A set's lifetime | A count of references, which differs during a range delete | A set exists while its queue has a waiter that the store still has |
| Many clients send the names at once | Sorting and hashing them in apply each time | The proposer appends the ID, and apply skips the names of a set that it has |
| Permissions of a call by ID | A check of each name | One check of the range from the lowest to the highest name. Otherwise each name once per user and auth revision |

`BenchmarkHandoverOfEachForm` is a release, its grant and a new request by ID. One run on a busy machine, in microseconds:

| Waiters | 100 | 10,000 | 60,000 |
|---|---|---|---|
| 8 names | 6.9 | 10.7 | 13.2 |
| 8,000 names | 23.8 | 29.4 | 24.4 |

A client that is alone stores and drops its set with each lock, which takes 2.3 ms for 8,000 names (`BenchmarkSetOfOneClient`). Keeping unused sets would need a replicated expiry.

**A limit of the layout.** A waiter's key is under the lowest name, so that permissions for the names cover it. etcd's `concurrency.Mutex` on that name waits for every older key there,
and the waiter needs an empty queue. So the mutex waits until the waiter has had another name, and with a set of one name they wait for each other, which [release 0.6 ends](mutex-any-deadlock.md).
