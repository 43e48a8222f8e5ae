# Semaphores and groups in apply

**Problem.** A semaphore needs the sum of its holders' weights, and a group must end when one member does. Both must be equal on all replicas,
but after a large range delete each replica's index holds deleted contenders for a different time ([coordination-state](coordination-state.md)).

## Design

A contender is *admitted* once it and all earlier ones fit, so the admitted ones are a prefix of the queue. The queue keeps their sum and a cursor at the next contender.
Admission is the grant, except for a member of a group, which is granted with the last admission of its group.

| Question | Rejected | Chosen |
|---|---|---|
| A share behind a waiting group | Waiting for that group's grant. One busy lock would stop a whole semaphore | It is granted if it fits beside the group's share |
| A member's admission | Deriving it from the queue. Advancing over 60,000 members would have no charge, and a restored replica would be ahead of the backlog | A flag in its `Origin` |
| The sum after a range delete | Counting deleted holders until a sweep, which puts them into snapshots | A range that covers the queue deletes its head, which every lookup checks. One that ends inside it removes its holders at once, so a name has at most 100,000 |
| Groups that a range delete hits | Ending all at once: 16 deletes of 1,024 keys in one transaction could add 2 million. Finding them in the index, which differs between replicas | A replicated B-tree of members. One revision adds about 1,024 deletions, and a paced sweep of the deleted ranges does the rest |
| A transaction that deletes one member and puts another | Two events for one key in a revision | The sweep ends that group |
| A deleted queue of a million contenders | Removing them at the next command, about 1 s | The queue is set aside in constant time, and the store's visits empty it. The index is local, so this needs no replicated state |

Two stalls remain. A second large range delete removes the deleted contenders of all *names* that it meets, and a command removes a run of deleted waiters if the range ended inside their queue.
The first would need a tree of names that can drop a range.

## Measurements

`BenchmarkHandoverOfEachForm` is a release, its grant and a new request, with responses. One run on a busy machine, in microseconds:

| Waiters | 100 | 10,000 | 60,000 |
|---|---|---|---|
| Lock (`BenchmarkHandover`) | 3.8 | | 3.9 |
| Semaphore with as many holders as waiters | 3.7 | 6.8 | 7.1 |
| Group of two names | 11.8 | 14.4 | 22.1 |

The growth is that of the B-tree of members and of a binary search in the queue, and cache misses. No profile separates them.
`BenchmarkTransferToFullLease` takes 75 µs, for the move of 50,000 entries of the lease's list. The lease's key limit bounds that, so the list stays. A group pays it for each member.

## Checks

- `TestNoScheduleViolatesSharesOrGroups` searches two names with nine kinds of request, and replays every step on the state machine: 2,949 states for three requests, and 26,295 for four with `-thorough`.
  It catches five mutations. Its requests arrive at once, because [lock-model](lock-model.md) covers lost and late ones.
- The random tests compare a reference, a replica with pending deletions, and one that restarts from snapshots. They do not reach the backlog with the real constants.
  So 240 seeds of the second ran once with budgets of one grant, one deletion and two visited contenders, and three sets per name. They found no difference.

## What went wrong

All were found by reading.

- `ReplaceOrigin` removed and inserted the contender. At the head of a queue that moves every entry, which was rare for a mark but would happen at each admission. It now replaces in place.
- A delete skipped all work if the index was empty. With groups that differs between replicas, because a group outlives its deleted members.
