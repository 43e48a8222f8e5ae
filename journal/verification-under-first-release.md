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
