# Audit of release 0.5

The [fault suite](../docs/fault-suite.md) was written together with the code that it checks, so both can share a misunderstanding.
This audit took the promises from the project's requirements and the manual, and checked them with a recorder and checkers that share no code with the suite.
They use only the binary and the clients, and are not part of this repository.

No record showed a lost write or a wrong answer. Two sentences of the manual were wrong.

## Method

**Deployment.** Five replicas, three rack proxies, two host proxies and an archiver run in network namespaces on one machine, with mutual TLS and auth.
Four Go processes use etcd's client and the Go package, and two use the Python package, with a TTL of 5 s. They connect to a host proxy, to the rack proxies with a password, or to the replicas.
One more client is bound to each replica, so that a minority is always asked. The load is about 1,000 calls a second, on a few keys and names with uneven use.

**Upgrade.** Each run starts on release 0.4. Under load and between faults, it upgrades the replicas, rolls them back, upgrades them again, finalizes, and replaces the proxies.
The packages start after the finalization.

**Faults.** They follow each other at intervals of up to 3 s, and each kind occurs before any repeats:

| Target | Faults |
|---|---|
| Replicas | SIGKILL of one, two or all; SIGSTOP of one, of three, and of the leader for 12 s; an empty disk; a partition of one or two; a one-way partition; isolation; 20% packet loss |
| Replicas, first run | A restart of all without their witnesses |
| Replicas, later runs | A disk from a few seconds earlier; a power loss on two or all, by a shutdown of their ext4 file systems without a flush |
| Proxies | SIGKILL, SIGSTOP, isolation, `--replace` |
| Workers | SIGKILL, SIGSTOP, isolation, `lock --break` |
| Archiver | SIGKILL |

**Checks.** Each process records a write before it sends it, and each response with its monotonic time. An observer records every event of the store.
That history is not trusted: its revisions must be consecutive, it must hold each acknowledged write, and a call must explain each change of a data key.
The order of revisions is then a linearization if no call takes effect below a revision that any client had received before that call began. This needs no search, so it covers every call.

A holder also records up to every 100 ms that its client lets it work, and until when. Exclusion is checked on those times, and again on the contenders at the revision of each fenced write.
The times of a Go holder that has just continued after SIGSTOP are skipped if its deadline has passed, as the [guarantees](../docs/guarantees.md#what-you-must-handle) allow.

**The checks can fail.** After each run, each check is repeated on a copy of the record with one corrupted line, and must report a further violation.
Two faulty builds were also run. One without the read barrier of `Range` failed three checks, with 3,512 stale reads in three minutes. One without `fdatasync` never became ready after its first power loss on all replicas.

## Results

| | First run | Second run | Release |
|---|---|---|---|
| Commit | `c64b2df4` | `00557de5` | `857fb813` |
| Minutes under load | 31 | 30 | 31 |
| Calls | 2,036,808 | 1,925,512 | 2,701,240 |
| Faults, with 21 steps of the upgrade | 355 | 340 | 367 |
| Writes with an unknown outcome | 3,661 | 2,750 | 2,200 |
| Locks and jobs that were held | 123,143 | 117,195 | 178,393 |
| Suspensions, and those that resumed | 91, 73 | 67, 50 | 76, 65 |
| Dead letters | 1,868 | 1,715 | 2,145 |

Each check found no violation, and detected its corruption. The numbers are the cases that it examined. An *outage* is a fault that the manual lets a worker notice: the loss of a majority, packet loss, or a failure of a worker's host proxy, network or process.

| Promise | First run | Second run | Release |
|---|---|---|---|
| Revisions are unique and consecutive | 1,492,819 | 1,405,838 | 2,087,350 |
| Acknowledged writes survive | 671,103 | 636,163 | 947,843 |
| A write is executed at most once, whole, and never after a refusal | 673,775 | 639,691 | 933,762 |
| Writes and compares are linearizable | 671,403 | 637,615 | 931,856 |
| Reads are linearizable | 895,548 | 850,126 | 1,178,586 |
| A minority answers no read or write | 2,685 | 2,548 | 2,479 |
| Watches deliver every event once, in order, in whole revisions | 7,839,795 | 8,232,783 | 11,305,823 |
| No watch stays 25 s behind without an error | 498 | 500 | 525 |
| A cache is exact, and current when it says so | 11,993 | 11,295 | 11,683 |
| Leases expire, never early, and in one revision | 4,849 | 4,743 | 5,091 |
| Locks of all forms exclude each other (shared, group, try, transfer) | 59,661 | 52,361 | 87,361 |
| A semaphore stays within its capacity | 11,739 | 11,427 | 19,561 |
| LockAny gives a name to one holder | 9,504 | 9,372 | 16,062 |
| An election has one leader | 6,749 | 11,091 | 18,234 |
| No suspended or broken holder works beside a successor | 939 | 877 | 922 |
| An item has one worker at a time | 42,175 | 39,472 | 49,073 |
| Tokens grow in the order of arrival, and a transfer keeps them | 131,021 | 124,817 | 191,410 |
| A fenced write needs the lock at its revision | 80,588 | 77,395 | 129,015 |
| A group is granted and lost whole | 5,820 | 5,617 | 9,657 |
| A lock lasts until its release, deadline or process exit | 123,143 | 117,195 | 178,393 |
| Release at exit takes under 2 s | 34 | 23 | 38 |
| A broken holder stops within one TTL | 286 | 269 | 291 |
| A failed call leaves no lock behind | 48,615 | 45,913 | 70,533 |
| GetLeader returns the current leader | 17,921 | 28,367 | 32,615 |
| An item is completed once, or is a dead letter after its attempts | 35,552 | 33,318 | 41,382 |
| A barrier opens only after all arrivals | 14,483 | 12,050 | 17,560 |
| A counter adds once and returns the sum | 85,980 | 80,251 | 104,710 |
| A removed permission ends reads, writes and watches | 945 | 1,947 | 2,085 |
| Host proxies hide failures of replicas and rack proxies | 233,764 | 218,694 | 351,662 |
| Live workers keep their locks unless there is an outage | 254 | 217 | 197 |
| Every replica ends with the recorded state | 179,840 | 170,390 | 210,880 |
| The archive restores the recorded state, without locks | 56,546 | 55,056 | 66,107 |
| Finalize, verify and restore succeed; lock history has every holder | 27,750 | 26,891 | 45,588 |
| No process crashes, and the cluster recovers from each fault | 355 | 340 | 367 |

The last run has the release's code. The first had no elections of etcd's client, no removed permissions behind a rack proxy, and no packages behind proxies of 0.4.
Five runs of 3 to 8 minutes found no violation either. In the first of them, two corruptions were not detected: one changed a lock of another check, and the other found no suitable line. Those were faults of the recorder's self-test.

## Probes

These promises were tried once or twice through the command line, and held:

- **Upgrade.** `upgrade finalize` refuses while a member runs 0.4 or is down. Holders of both releases exclude each other, also across the finalization. Release 0.4 refuses a finalized data directory.
- **Security.** Listeners refuse a public address without TLS. The backup role reads no key. No lock, queue, dead-letter prefix, completion, counter or barrier passes a missing permission. A revoked certificate gets no further event, directly or as a proxy's identity. A rotated certificate is served. Files are private. Foreign origins and host names are refused.
- **Locks.** Nested names are independent. A group has up to 128 names. A heavy share is not overtaken, a particular waiter precedes `--any`, and a transfer precedes waiters. A process whose main thread has exited keeps its lock.
- **Queues.** The order is by priority and age. A repeated ID adds nothing, and neither does a put. A delete cancels an item. Workers empty a queue beyond its quota. A counter does not overflow, and a barrier can be reset.
- **Outages.** `quorate lock` stops or suspends its command in time. A lease of 4 s survives a longer outage. A stopped watcher is cut off with an error, while another gets all 1,500 events.
- **Disaster recovery.** A standby refuses its promotion while the former cluster answers. Afterwards a running proxy follows, watches are compacted, locks wait for the restore delay, and tokens do not repeat. A damaged or missing segment is named. The lock history shows five of its reasons correctly. A proxy refuses a new cluster at the same addresses.

## Findings

| Finding | Action |
|---|---|
| The manual said that a client is the user of its certificate. A proxy ignores that name, so such a client gets `user name is empty` | Corrected in `docs/security.md` |
| The manual said that locks and queues fail through a proxy of 0.4. They work, and fail only through a proxy of 0.5 behind one of 0.4 | Corrected in `docs/upgrade.md`, and added to the later runs |
| A client with a revoked certificate reports a failed handshake and a timeout, but not the revocation | Stated in `docs/security.md` |
| `queue work` exits with the quota's error if the queue is empty and the quota has no room for a waiting worker | Stated in `docs/queues.md`. The queue is emptied first |

## Not checked

- Overload, throughput, latency and memory, and any size near the intended fleet. Everything ran on one machine.
- Jumps of the wall clock, `--read-mode lease`, and stalled, full or damaged disks.
- Membership changes, spares, archives in a bucket, and a standby under load.
- The JSON gateway's data calls, `quorate.aio`, transfers in Python, transfers of jobs, and the Go and Python packages of 0.4.
- Two faults at once, except within one kind.
- A waiter's position if it gave up before its grant, and whether `ErrLocked` or `ErrNoLeader` was justified.
