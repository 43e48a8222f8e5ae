# Only the previous release runs beside this one

**Problem.** Release 0.4 could run beside 0.1, 0.2 and 0.3. That took records of legacy processes in `raft`, a quarantine of their connections, a second batch encoding, writes without a session, a grace for the former signing key, and version checks in most layers.
It still left seven expected-failure tests: a split brain, a token that survived its revocation, three ways to delete a holder's key, and two to lose a witness. None could be fixed, because the old program makes the wrong decision itself.

**Decision.** Refuse those programs, keep their data, and serve only from cluster version 4.

## Raising older data

| Option | Result |
|---|---|
| Serve at the old version until `upgrade finalize` | Keeps every check outside `state`, and writes without sessions |
| Raise to 5 at the start | Ends the rollback to 0.4 unasked, and has no operator for the ambiguous keys that could be marked as locks |
| Raise to 4, after all members have promised it | A cluster with one dead member could neither serve nor remove that member |
| **Raise to 4 with a majority** | Chosen. A member promises version 4 in the handshake, so whoever receives the entry has promised it |
| Promise at the process's start | One replica that is started by mistake could not return to its release. With the promise in the handshake it can (`OlderPeerIsRefused`) |

The entry is the one with which 0.4 finalizes, so no rule was added. If the data has ambiguous contenders, the replica exits instead of waiting: log time would run, and all leases would expire while nobody can renew them.

## Recognizing older programs

Peers state their newest cluster version. Proxies were harder, because 0.3 and 0.4 state the same batch version and send the same probe.

- Only 0.4 names its probed cluster when it opens a batch stream. The older proxy discards the stream's error, so the upstream logs the refusal.
- Only 0.4 refuses a call that names another cluster. So a proxy sends an upstream of batch version 2 one more probe per connection, for cluster 0.
- A wrong guess: that this covered 0.1. Its proxy has no batch stream, and the first test run wrote through it. It is the only one that marks a call as proxied without naming the client.

## A full session table

Evicting the oldest session would let one user end the sessions of others, and turn their unanswered writes into unknown outcomes. So the write is refused with `ResourceExhausted`, and is known not to be executed.
A proxy of 0.4 still falls back to unnumbered writes, which 0.5 refuses with the same error. A proxy that replaces one of 0.4 still waits 2 s for such a write.

## What stays

- A process still ends its incarnation with the marker, because 0.4 takes any other for a legacy process.
- Stored records of legacy processes load as verifications of no member (`OlderDataOfUnfinalizedPreviousReleaseIsRaised`).
- The rules for a witness and a commit bound that release 0.1 left on a disk.
- Release 0.1 saves no record of a replacement's catch-up. So the former machine's disk still counts while its witness exists, under 0.1, 0.4 and 0.5 alike (`KnownIssueSupersededDiskOfFirstReleaseCountsAtUpgrade`). Those of 0.2 and 0.3 do not.

## Tests withdrawn

| Behavior | Tests |
|---|---|
| Older peers | raft: `SupersededLegacyProcessCountsTowardNoMajority`, `LegacyProcessCountsAfterRollbackOfReplacement`, `KnownIssueLegacyProcessCountsAfterRestartOnFormerMachine`, `LeaderOfFirstReleaseVerifiesAgain`, `Version1LeaderLimitsUnsavedEntries`. peer: the three of the quarantine, `EarlierReleaseOnSupersededDiskIsRefused`. upgrade: `KnownIssueRebootAfterRollbackToFirstReleaseCostsWitness`, `KnownIssueTrustDiskRefusesDiskRebuiltByFirstRelease`. The simulator's check of message versions, and four mutations |
| Older proxies and upstreams | upgrade: `LargeSerializableReadOfEarlierReplicaSeesOwnWrite`, `KeepAliveStreamOfNewProxyContinuesOnEarlierRelease`, `KnownIssueProxyOfVersion3DeletesKeyOfConcurrentStockMutex`. watchsim: `UpstreamWithoutFeedMethodIsNamedInError` |
| Writes without a session | batchrpc: `DroppedUnnumberedWriteIsSentAgain`, `LaterWriteWaitsForAbandonedUnnumberedWrite`, `ReadWaitsForLostUnnumberedWrite`. upgrade: `WriteWithoutSessionDoesNotFollowProxyToOtherCluster` and its rack form, `ProxyWithoutSessionAcceptsWriteThatNamesItsCluster` |
| Serving below version 4 | upgrade: `RevocationEndsTokenProofsInVersion3`, `OnlyFirstRevocationInVersion3EndsTokensOnAllReleases`. The cases for versions 1 to 3 of the proposer's cost check, conditional writes, compression, linked values, reads of moved contenders and the proxy simulation |

The tests of a rolling upgrade, witnesses, replaced processes, `--replace` and a waiter's withdrawal through an old proxy now start from 0.4. That of the memory limit starts from 0.3 and 0.4.
The two expected failures of the former signing key and that of the version 2 token pass, as ordinary tests.

With probes at every version, one mutation survived: a follower that never asks other voters for their term. Its schedule had run at version 2, and the probes now avoided the frozen voters first. `FollowerAsksOtherVotersAfterLostTermAnswers` catches it.

## The test of the upgrade

`UpgradeRollBackAndFinalizeUnderLoad` adds three locks to the fault suite's workload. For each, 0.4's Go package, Python package and `quorate lock`, a `concurrency.Mutex` and the Lock service contend throughout, directly and through every pairing of the two releases' proxies.
Each holder appends its entry and its exit to one file, so the check of exclusion and of growing tokens uses no clock. `finalize` runs while a different kind of 0.4 worker holds each lock and all others wait, and 0.5's three kinds then join.
A replica that lets a contender of Acquire pass the older forms fails this test, and `RecordedDataOpensWhole`.
