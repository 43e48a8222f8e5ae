# A write of a proxy's former process followed the calls of the next

**Found by** testers (models) that wrote none of the code. The case with two users was already known.

**Symptom.** A write was delayed on its way to a replica, and timed out. The proxy was killed, or replaced while it had no upstream. The write then overwrote a later one of another user, or took effect after a read had shown it absent. In an upgrade from `5c152d4` it also overwrote one of the same user.

**Cause.** Anybody can forge a proxy's name, so a new process fenced the former session only for the users who wrote through it, and only with their first write. It fenced the name that `5c152d4` uses only for the first of them.

**Fix.** A proxy keeps its session's ID, secret and range of unsettled numbers in a mapped file on tmpfs. The next process sends a no-op under each of these numbers, and holds its reads and writes until the last is answered. Apply executes either the write or the no-op. That needs no credentials and no new command, so it works from cluster version 2, and through rack proxies of earlier releases. After an unnumbered write the next process waits 2 s.

It also sets a flag in the former file. A replaced or draining process that finds the flag refuses a new write as not executed, except those with which waiting `Lock` and `Campaign` calls adopt or withdraw their keys. From cluster version 4, every writer fences the name of `5c152d4`.

**Rejected.** A command that ends a session by its secret protects only finalized clusters, and fails the withdrawals of a replaced proxy. A mapped file on a disk would let a stalled disk stop the proxy.

**Failed attempt.** The first version honored the flag after any connection to the control socket. A proxy whose socket file had been deleted and created by another then refused the writes of its clients for good.

**Without a file.** An earlier release leaves none, and a new container sees one only beside a Unix socket on a shared tmpfs. Only the fence per user applies then, and only a write raised it.
Each user's first read now follows a numbered revocation of lease 0, which every release applies as a write and answers with "lease not found". An empty Txn is refused before the log.
A process cannot tell whether it had a predecessor, so it always does this. Asking the replicas first was rejected: it needs a new call, which earlier releases lack.

**What is impossible.** Without a file, the new process has only its name and its clients' credentials. Any user on that machine can compute the name, and send the same bytes with their own credentials.
If those bytes stopped the writes of other users in the former session, that user could stop them in a running proxy's session as often as they liked. So a user who has not yet used the new process keeps their delayed writes: `TestKnownIssueReadPrecedesOtherUsersWriteWithoutSessionFile`.
Waiting for the former session to expire would take 10 minutes, and for ever beside another container with the same address.

**Delays of `--replace`.** The successor accepted no connection until the predecessor's writes had settled, for up to 20 s, which could cost leases. To shorten that, the predecessor refused the write of a slow client after 1 s. The successor now accepts after 250 ms, and holds only reads and writes, so a slow client has its usual time.

**Cost.** One page of tmpfs per listen address, which stays until a reboot, and a few atomic stores per write. The first serializable read after a restart takes a barrier. Each user's first read waits for one commit, the first of all for two, and a proxy that only reads has a session for 10 minutes. A frozen client with an unconfirmed write delays the reads and writes of a replacement by 3 s instead of 1 s.

**Tests.** `TestDelayedWriteDoesNotFollowOtherUsersWriteAfterRestart`, `TestReadDoesNotPrecedeWriteOfReplacedProxyWithoutUpstream`, `TestReadDoesNotPrecedeWriteOfKilledProxy`, `TestReadDoesNotPrecedeWriteOfKilledProxyWithoutSessionFile`, `TestNextProcessUsesUpNumbersOfPendingWrites`, `TestNextProcessWaitsOnlyForPendingUnnumberedWrite`, `TestEveryWriterOfRunStopsSessionOfFormerName`, `TestReplacedProxyWithdrawsKeyOfCanceledLockCall`, `TestProxyWhoseSocketFileWasReplacedStillWrites`, `TestSuccessorRenewsLeaseWhileWriteOfPredecessorIsDelayed`, `TestReplacementWaitsForWriteOfSlowClient`.
