# The failed check `orphaned_lock` was a stall, not a lost grant

**Found by** the release's own benchmark, once: a semaphore with 1,050 package clients, on two cores with its three replicas. The run did not record which of the check's two conditions had failed ([release-0.5](release-0.5.md)).

**Attempts,** all with `5fa978d6`, and `queued-locks --lock-client package --capacity 50 --hold 100ms --duration 5s`:

| Conditions | Runs | Result |
|---|---|---|
| Two cores, 1,000 to 2,600 waiters | 26 | No violation. The flag does not raise the 1,000 clients, whose handshakes are the load |
| One core | 2 | Both stalled for the 300 s that they were given, and never reached the check |
| Two cores, with 2 to 9 busy loops for about 20 to 35 s after the join | 23 | Stalls of up to two minutes. The check waited 0.1 to 6.7 s in five runs, and **failed in one** |

For the last row, the generator was changed to go on after a violation, and to compare its own record with a linearizable read:

| Seconds after the load | The read took | Keys in the cluster | Holders in the generator (valid) | Its waiters | Of the 50 oldest keys, unknown to it |
|---|---|---|---|---|---|
| 17.9 | 2.9 s | 330 | 38 (17) | 769 | 14, from token 3384 |
| 25.2 | 1.8 s | 487 | 44 (44) | 739 | 8, from token 3542 |
| 27.3 | | | 50 | | |

**Cause.** The failed condition was the free slot. Leases had expired during the stall, so over half of the waiters had no key, and were trying to queue again through saturated replicas. The keys that the generator had not yet seen granted were different ones at each read, and the semaphore filled by itself after 27 s. No key stayed, and no grant was lost. The check takes any 15 s with a free slot for a lost grant, also if calls take seconds.

**What this shows.** One reproduction had no wrong answer behind it. It cannot prove that the first run had the same cause. The check stays as strict as it is, because the stall is a bug: `TestKnownIssueFailoverHandshakesOnSaturatedReplicasEndLocks`.
