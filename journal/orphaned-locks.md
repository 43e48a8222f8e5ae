# Orphaned locks

## Problem

A worker that keeps its lease after a failed call can own a key that it does not know of, and then the job never runs.
`237f258` left such a key after a shutdown, an expired token and a write that committed after its timeout. A delayed call also
deleted the key of its own retry. The fault suite saw none of this, because its workers gave up their lease at the first error.

## The Lock service

Calls with one lease share one key, and the service has no replicated state, so the key's modification revision is the only
record of who relies on it. **The last writer owns the key**: only it reports success or deletes the key.

| Schedule | Rule | Rejected |
|---|---|---|
| A paused replica wakes with a canceled call whose retry waits elsewhere | A call that finds the key writes it only in a second transaction, by when it has seen the cancellation | Checking the context before one write races with the parsing of the reset frame |
| Two live calls, and the owner is canceled | A displaced call writes the key again after 200 ms, and a shared key is deleted after 800 ms. Two such calls cost five writes a second | Only the creator deletes: a creator that died leaves the key for ever. The survivor queues again: it loses its position, and a call whose client has vanished retakes a released lock |
| The write times out without a quorum, and commits later | The replica and the proxy exempt this write from their timeouts. The call fails, and its goroutine waits for the outcome | Reading the key afterwards cannot tell this write from a retry's. A nonce needs the value, which `Campaign` uses |
| The caller has lost access | A replica deletes the key with a root token that never leaves the process | A proxy must not have that right. There, the key ends with a lease that the caller cannot renew |

What remains: a process that dies, a success that is lost in transit, and a write whose outcome a snapshot hides. No server can resolve the first two.

## Package `client`

| Option against a delayed write | Verdict |
|---|---|
| Read the key after a timeout | The write can land after the read |
| A per-session counter key that every write compares | Needs a writable key outside the lock, and orders all of a session's locks |
| Watch every key that a timed-out write could create | Unbounded state, and the orphan exists until it is seen |
| **One lease per held lock, revoked after any unanswered write** | A put with a revoked lease fails, on etcd too. If the revocation cannot be sent, the lease expires. Reuse keeps a lock at one write to take and one to release |

etcd's `Client` logs in for every stream, and spreads requests over a frozen
endpoint, so the package uses etcd's request types on a connection of its own. Sending a slow request to a second replica would
double the load of a slow cluster, so only a small probe is repeated. With one of five replicas paused, the 15 of 60 clients
that used it had their answer from another after 612 to 617 ms.

**Both lock forms.** The holder of the queue also creates the try-lock's key. The token must stay the queue key's create revision, to
grow across `concurrency.Mutex` holders. A try-lock that is granted between two queued holders has a higher one, so a waiter watches for
that and queues again. A contended hand-over in the package therefore takes two commits, against one in the service.

## Without a session

Before an upgrade is finalized, apply cannot order a proxy's writes. With `-founding-build`, one of four runs orphaned a lock, by a write that committed 6 to 12 s after its retry.
A cut-off replica does not see that the proxy has closed the connection, and there were three ways to be late:

| Path | Fix |
|---|---|
| A follower retransmits a proposal when it returns in the same term, even after the request's timeout | After an election timeout it retransmits an empty payload under the same sequence number. Whichever copy the leader appends decides, and a leader of `237f258` needs no change. This also serves direct clients |
| The write waits for a leader, or is proposed again in a new term | A replica drops an unnumbered write that is 500 ms old. A proxy that still waits sends it again |
| The retry overtakes within those bounds | The proxy holds later writes while a canceled one is unanswered, and for 2 s after one has lost its connection |

The cost is 2 s without writes per failover, for a proxy that was upgraded before the documented step. Renewals do not wait.

This is a bound in time, and a longer delay in the network or in a paused rack proxy defeats it. Nothing better exists while the leader may be `237f258`: it appends a
forwarded proposal whenever that arrives, version 1 applies every entry, and the proxy cannot tell a delayed copy from a lost one. It must either wait for ever or risk the order.
Binding each write to a term would be exact with a leader of this release, but every lost connection would have to force an election.

## The check

`orphaned-locks` uses each lock name once, because the next call with the same lease would adopt an orphan and hide it. Its first
version gave the package a 2 s TTL, equal to the tolerance, so an orphan expired before it could be reported.
With a 10 s TTL and the revocation removed from the package, one run of `TestLeaderIsolated` reported the maximum of ten orphans.
