# The Lock and Election services

## Problem

A contended lock should change hands at three times etcd's rate with 1,000 waiters, in etcd's key layout so that the stock
`concurrency.Mutex` is excluded. In etcd's algorithm each waiter sorts the whole prefix to find its predecessor, watches it,
sorts the prefix again when it wakes, and then reads its own key. A hand-over is one write, two consistent reads and one scan.

## Decision

Each replica keeps one copy of a contended queue, loaded by one read and maintained by one watch. A deletion moves the head in
O(1) and wakes one goroutine. A lagging copy is late but never wrong: "my key is first" and "my key is deleted" are both final
for a given create revision. A hand-over is the release's write and one read barrier. An uncontended call is one write, whose
transaction also counts the keys.

The services call KV and Watch in-process with the caller's identity, so they contain no authorization code and no replicated state.

## Options

`quorate-bench compare -- lock --duration 3s`: 1,000 clients that unlock at once, five replicas with three cores each, runs
alternated. The machine (32-core AMD EPYC VM) ran other jobs, at a load average of 35 to 50, so a read barrier took 0.8 ms
and an fsync 0.7 ms. Only the ratios mean much.

| Design | Hand-overs/s, three runs | Against etcd |
|---|---|---|
| etcd 3.7.4 | 127, 138, 137 | 1 |
| etcd's algorithm on Quorate ([patch](experiments/lock-predecessor-watch.patch)) | 269, 235, 278 | 1.9x |
| **Shared queue, linearizable confirmation** | 343, 369, 363 | 2.7x |
| Shared queue, no confirmation | 472, 495, 394 | 3.4x |

A second comparison, of two 2 s runs, tried a compromise:

| Design | Hand-overs/s | Against etcd |
|---|---|---|
| etcd 3.7.4 | 151, 170 | 1 |
| **Shared queue, linearizable confirmation** | 359, 408 | 2.4x |
| A local confirmation if the replica reached a quorum within 25 ms ([patch](experiments/lock-recent-quorum.patch)) | 518, 520 | 3.2x |

After the replica's loops moved to dedicated threads, the chosen design gave 290, 352 and 328 against etcd's 130, 140 and 173 (2.3x),
at the same load average.

By itself the shared queue gains 37%, and the confirmation costs about a quarter of the rate.

Both faster designs meet the target, and both are linearizable: the waiter did hold the lock at some revision during its call.
But a replica that wakes from a pause then reports success for a lease whose revocation was acknowledged before the replica
even saw the release (`TestLaggingReplicaDoesNotGrantLostLock`). The compromise limits that to short pauses. It gains 0.7 ms per
hand-over, which matters only to a lock that is held for no time, so the confirmation stays and the target is missed in these runs.

## Overlapping the confirmation

When a hand-over makes a waiter the next in the queue, it now starts its confirming read at once, while the new holder works and
releases. If it becomes the holder within 25 ms of starting that read, it needs no other. After a pause or a longer hold it reads again,
so `TestLaggingReplicaDoesNotGrantLostLock` still holds. Unlike the compromise above, this needs nothing but `Range`, so it also works in a proxy.

`quorate-bench run-local --topology direct -- lock + put --clients 1`, with mutual TLS and auth, five replicas on ten cores of a
machine whose other cores were busy, runs of 1 to 3 s alternated. One client's puts per second are the rate of one commit per hand-over.

| Build | Hand-overs/s | Sequential puts/s |
|---|---|---|
| `237f258`, three runs | 618, 616, 613 | 821-919 |
| **Overlapped**, three runs | 801, 743, 659 | 713-1,030 |
| Earlier and busier: one build with the overlap disabled, two runs | 409, 455 | 677-704 |
| The same build with it | 625, 653 | 586-723 |

By itself the overlap gained 48%. By the medians of the three runs, a hand-over takes 1.17 commits instead of 1.37.

## Wrong guesses

- **The disk limits the rate.** With the data on tmpfs it rose only from about 350 to 500. The chain of about 30 goroutine and
  socket wake-ups takes most of the time, and a third of them belong to the barrier.
- **A canceled call can simply delete its key.** A client that retries on another replica shares that key, and a delayed
  deletion would release a lock that the retry had acquired. So a repeated call writes the key again, a withdrawal is conditional
  on its own write's revision, and a call that did not create the key never deletes a holder.
- **`Unavailable` from the watch means that the replica is cut off.** It also follows a change of permissions. One user's revoked
  role failed every waiter that shared the copy. The copy now reads again, and the read's error goes only to the caller whose
  credentials it used.
- **etcd's `header.revision` is the token.** It is the revision of the confirming read, so a transaction cannot compare it with
  anything. Quorate returns the key's create revision.

## Interruptions and revocations

- **`Observe`** listed the queue again after any interruption, and skipped the values in between. It now resumes its watch. After a cut-off it continues only if
  the same leader has proclaimed at most once since, which proves that nothing was missed. Failing at every cut-off would have ended idle observers after each compaction.
- **A waiter** shared the tracker of whoever came first, so only that caller's revocation was noticed. A tracker per credential would copy a queue of n waiters n times.
  Instead a call that waits for 250 ms opens a watch that excludes all events, and only a revocation ends it.
- **The listing** cannot tell from the keys whether a contender respects a try-lock of the same name. It assumes so if the key has a value, as that of package `client` does.
  That is wrong for an election of etcd's API whose name is also a leased key, and for a `client.Campaign` with an empty value.

## Telling a waiter from a holder

The oldest contender of etcd's API holds its lock, whatever the key `NAME` is. That of package `client` also waits for `NAME`. Their keys were identical, so no listing could be right for both.

| Option | Result |
|---|---|
| A contender with a value waits | Wrong for an election of etcd's API, and for an empty value |
| Another key format | Earlier clients would not see the contender, and a lock could have two holders |
| A tag in the value, or in the lease ID | Changes what observers read, or is only probable |
| **A second key, from the enqueue until the grant** | Exact, with no further request. A contended acquisition has two more events, and an uncontended one none |

The marker also shows a lock without a holder, whose first waiter is paused. Waiters of `5c152d4` write none. `Leader` and `Observe` still name the oldest contender, as etcd does.
