# One or two users took all write sessions

**Found by** a reader (a model) of the journal, which had accepted both limits. Two tests then reproduced them.

**Symptom.** One user could hold all 32,768 sessions of clients, or their 32 MiB of outcomes. Everybody else's direct writes then had unknown outcomes at a failover.
Two users could hold all 65,536 sessions of proxies, and a new proxy then refused the writes of all users.

**Cause.** Clients' sessions had no user. Proxies' sessions had one, but a full table kept whoever came first.

**Fix,** from cluster version 6. Proxies and clients have one pool each, of 65,536 sessions, and a user gets at most half of it.
In a full pool, the user with the most sessions loses one to a user who has at least two fewer: the least recently used of eight. Two users therefore never keep evicting each other.
Apply refuses every copy of an evicted session's writes and never assigns its ID again, as after an expiry, so no write runs twice. A write whose executed copy had lost its answer has an unknown outcome.

At every version, a user's outcome buffers grow only while that user has fewer of the pool's 64 MiB than are still free. The 512 bytes that each session may always have do not count.

| Option, by reasoning | Verdict |
|---|---|
| Limit each user to a part of the 32,768 | A fleet of 60,000 workers under one user would lose numbered writes |
| Evict fairly among 32,768 | One other user could take half of that fleet's sessions |
| Admit a session while its user has fewer than are free | No eviction, but 17 users still take all. It is the rule for bytes, which apply cannot evict by, because they differ between replicas |
| Evict the oldest session of any user | [Rejected earlier](older-releases.md): one user could end all others' sessions |
| Exact LRU order | Each write would have to update it |

**Cost.** The pool of clients can take twice the memory, which the quota counts. Two users who both reach the limit of the outcomes get about 21 MiB each, not 32.
A user with more than a third of a pool can lose sessions to two others.

**What remains.** Each user who fills its share of the outcomes halves what is left, so several together can push the others down to 512 bytes per session. Six did not, with one outcome per session.

**Tests.** `TestOneUserCannotTakeAllWriteSessionsOfClients`, `TestTwoUsersCannotTakeAllWriteSessionsOfProxies`, `TestFullPoolIsDividedEvenlyAmongUsers`,
`TestUserAtLimitReplacesOnlyOwnIdleClientSessions`, `TestEvictedProxySessionRefusesAllCopiesOfItsWrites`, `TestGreedyUsersLeaveRoomForOutcomesOfOthers`.

**Unknown outcomes in a full pool.** A tester (a model) kept the pool full without a fault, and 3 of 168,000 puts returned "the write's session has ended". It was not reproduced.
By reading, the Go package returns that only if an earlier copy had no answer, as when it leaves a slow replica, and the session was evicted before the next copy. The outcome is then truly unknown, and the error says so.
