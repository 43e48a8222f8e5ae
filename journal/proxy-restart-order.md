# A write of a proxy's former process followed the calls of the next

**Found by** testers (models) that wrote none of the code. The case with two users was already known.

**Symptom.** A write was delayed on its way to a replica, and timed out. The proxy was killed, or replaced while it had no upstream. The write then overwrote a later one of another user, or took effect after a read had shown it absent. In an upgrade from `5c152d4` it also overwrote one of the same user.

**Cause.** Anybody can forge a proxy's name, so a new process fenced the former session only for the users who wrote through it, and only with their first write. It fenced the name that `5c152d4` uses only for the first of them.

**Fix.** A proxy keeps its session's ID, secret and range of unsettled numbers in a mapped file on tmpfs. The next process sends a no-op under each of these numbers, and holds its reads and writes until the last is answered. Apply executes either the write or the no-op. That needs no credentials and no new command, so it works from cluster version 2, and through rack proxies of earlier releases. After an unnumbered write the next process waits 2 s.

It also sets a flag in the former file. A replaced or draining process that finds the flag refuses a new write as not executed, except those with which waiting `Lock` and `Campaign` calls adopt or withdraw their keys. From cluster version 4, every writer fences the name of `5c152d4`.

**Rejected.** A command that ends a session by its secret protects only finalized clusters, and fails the withdrawals of a replaced proxy. A mapped file on a disk would let a stalled disk stop the proxy.

**Failed attempt.** The first version honored the flag after any connection to the control socket. A proxy whose socket file had been deleted and created by another then refused the writes of its clients for good.

**What remains.** An earlier release leaves no file, and a new container sees one only beside a Unix socket on a shared tmpfs. The next process then has nothing that a forger lacks, so only the fence per user applies: `TestKnownIssueReadPrecedesWriteOfKilledProxyWithoutSessionFile`.

**Delays of `--replace`.** The successor accepted no connection until the predecessor's writes had settled, for up to 20 s, which could cost leases. To shorten that, the predecessor refused the write of a slow client after 1 s. The successor now accepts after 250 ms, and holds only reads and writes, so a slow client has its usual time.

**Cost.** One page of tmpfs per listen address, which stays until a reboot, and a few atomic stores per write. The first serializable read after a restart takes a barrier. A frozen client with an unconfirmed write delays the reads and writes of a replacement by 3 s instead of 1 s.

**Tests.** `TestDelayedWriteDoesNotFollowOtherUsersWriteAfterRestart`, `TestReadDoesNotPrecedeWriteOfReplacedProxyWithoutUpstream`, `TestReadDoesNotPrecedeWriteOfKilledProxy`, `TestNextProcessUsesUpNumbersOfPendingWrites`, `TestNextProcessWaitsOnlyForPendingUnnumberedWrite`, `TestEveryWriterOfRunStopsSessionOfFormerName`, `TestReplacedProxyWithdrawsKeyOfCanceledLockCall`, `TestProxyWhoseSocketFileWasReplacedStillWrites`, `TestSuccessorRenewsLeaseWhileWriteOfPredecessorIsDelayed`, `TestReplacementWaitsForWriteOfSlowClient`.
