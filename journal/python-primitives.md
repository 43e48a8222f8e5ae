# Suspension, work queues and transfers in Python

Each primitive is a subclass of `Contender` that supplies its first command. The lifecycle, the epochs and the loss checks are [those of the lock](python-coordination.md).

- **Suspension** is a limit on each ownership. Every method that reports the end also reports a suspension, so code that ignores it stops. Separate pause and resume callbacks were rejected: each callback has a thread, so they could swap.
  A lease lasts while any of its contenders may resume. A waiter's limit is infinite.
- **`acquire_any_lock` has its lease to itself.** Its grant creates a key for an unknown name. On a shared lease, the cleanup of another unanswered `Acquire` could find that key and release it.
  Reserving every name would copy the set for each waiter. `try_lock` keeps its reads and `Acquire`, so that many partitions still share a lease.
- **`Complete` and `Transfer`** replace the release, and share one resolution of an unknown outcome. Their own event can precede their response, so events are deferred meanwhile.
  With `claim_next`, the next worker has the same key. A test counts one command for each job, and one watch.
- **A lost `Release` beside a lost lock** was a known issue, because `loss_revision` names no key. A read of the key at that revision now shows that it was intact then.
  If the other lock is lost after the release and before that check, nothing in the cluster tells the two deletions apart, and the result stays `LeaseUnconfirmedError`.
- **Commands stayed on a slow link** after a failover, as they had in Go: the link is drained for as long as it answers probes. Small repeatable calls now end when the client leaves it.

**Replaced test.** `test_waiter_with_unconfirmed_lease_queues_again` required a waiter to give up its position at 70% of the TTL, but waiters now keep it.
`test_suspension.py` has its two assertions for a lease that has really expired, and checks that a waiter otherwise keeps its token.
