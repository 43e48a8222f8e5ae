# An upgraded replica stayed unverified under the first release

## Problem

A tester (a model) that wrote none of the code upgraded a replica that had rebooted under `237f258`, which saves no verifications. It started with its witness, heard of the verification that it lacked, and gave the witness up.
Its leader, still `237f258`, never verifies an incarnation that it has seen verified, so the replica served nothing and the rolling upgrade waited.

## Fix

If a leader takes an unverified follower for verified for an election timeout, the follower sends one unverified response under another incarnation. Every release then forgets the peer, and verifies it at its next response.
A new incarnation for the process itself was rejected, because pending proposals carry the old one.

## Cost

One election timeout and two empty entries, in that case only.

## Tests

`TestLeaderOfFirstReleaseVerifiesAgain`, with a mutation.

## The lost witness

The replica still gave up its witness, so with another replica down the cluster waited for `trust-disk`. A disk that has a witness and no verification of its own now accepts every verification up to
the end of its log, because it ran as the member after those. A later one, or any count, still revokes the witness. That costs nothing.

`TestFollowerThatRebootedUnderNewerLeaderKeepsWitnessAtUpgrade` failed with `237f258` before. `TestWitnessOfFirstReleaseHoldsOnlyIfLogCoversVerification` also covers an old disk.

## After a rollback (open)

A tester found that a replica still loses its witness if it was upgraded, rolled back to `237f258`, rebooted, and is then upgraded again. It catches up as after any reboot, but with another voter down the cluster waits for `trust-disk`.

The suspected cause was the stale verification on its disk. Marking that as stale by the WAL's disk ID changed nothing, because the start has invalidated the witness before: the disk has a
[pointer file](witness-binding.md) and the witness no binding. That is also the state of an old copy of a disk whose member has since run with another witness directory, so the check stays.
`TestKnownIssueRebootAfterRollbackToFirstReleaseCostsWitness` shows it.

Another tester found that `trust-disk` refuses a disk that `237f258` rebuilt after a rollback, once the machine has rebooted. That release saves no count of verifications, and does not clear the
[evidence of a loss](data-loss-evidence.md). If the evidence says that the disk was empty, a second empty disk also blocks the unanimous election, and only a restore helps.
No fix was tried: the witness was the only sign that the catch-up had ended, so an interrupted one leaves the same files, and trusting that disk loses writes. `TestKnownIssueTrustDiskRefusesDiskRebuiltByFirstRelease` shows the refusal.
