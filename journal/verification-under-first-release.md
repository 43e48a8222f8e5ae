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
[pointer file](witness-binding.md) and the witness no binding.
`TestKnownIssueRebootAfterRollbackToFirstReleaseCostsWitness` shows it.

Accepting that witness would lose writes. Take the voters M, n2 and n3, and stop M where the test upgrades it. Cut n3 off, and snapshot M's volume. Run `237f258` on M with another witness directory and `trust-disk`,
and commit a write with n2. Then stop both, roll the volume back, and upgrade M. Its disk, its witness directory and n3 are as in the test, so a rule that passes the test elects a leader without that write.

Another tester found that `trust-disk` refuses a disk that `237f258` rebuilt after a rollback, once the machine has rebooted. That release saves no count of verifications, and does not clear the
[evidence of a loss](data-loss-evidence.md). If the evidence says that the disk was empty, a second empty disk also blocks the unanimous election, and only a restore helps.
`TestKnownIssueTrustDiskRefusesDiskRebuiltByFirstRelease` shows the refusal.

No rule accepts only the complete disk. Where the test stops the third voter, cut the peer off instead, and let the other two commit a write. Erase the rebuilt disk again, and reboot when `237f258` has copied the log up to its former end, without that write.
The witness was the only sign that a catch-up had ended, so this disk has the same log as in the test, and the peer the same records. `trust-disk` would accept a disk that has lost an acknowledged write, which it refuses today.

## `trust-disk` had to be repeated

**Found by** a tester (a model) that wrote none of the code, as a lead.

**Symptom.** A disk of `237f258` was trusted while no peer ran. When a peer started, the replica was unverified again, and the cluster went on waiting.

**Cause.** It then first heard of its own earlier catch-up, which `237f258` had not saved, and took it for a later run.

**Fix.** A trusted disk accepts every verification up to the end of its log, as one with a witness of `237f258` does. A later one, or a higher count, still revokes the trust.
For a stopped replica, a field in `floor` carries that to its next start.

**Cost.** None. A further restart before any peer has answered can still need the command again.

**Test.** `TestTrustedDiskOfFirstReleaseStaysVerified`, with a stopped and a running replica.
