# A token from before an upgrade survived its certificate's revocation

**Found by** a tester (a model) that wrote none of the code, on `0f4185e`.

**Symptom.** A token that was obtained with a certificate before `upgrade finalize` still wrote 20 s after that certificate was revoked. Use extended it without end.

**Cause.** Below cluster version 3 a token cannot name its certificate, so it looks like a password's.

**Fix.** The entry that raises the cluster version to 4 records the auth version. The first revocation ends all tokens below it. If a revocation exists already, that entry ends them.
No state says whether a cluster of version 3 was ever below it, so this applies to every upgrade.

**Options that lost.** A new signing key at `finalize` logs out clusters that never use a certificate, and needs a second entry that a crash can omit.
Marking the tokens that this release issues below version 3 misses those of `5c152d4`.

**Cost.** Once, clients with a token from before the upgrade log in again, and their waiting `Lock` calls fail. Part of cluster version 4.

**Test.** fsm: `RevocationEndsTokensFromBeforeUpgrade`.

## At cluster version 3

Version 3 must apply as released, so there such a token and its watches survived the revocation.

**Fix.** Before a revocation, a replica proposes the entry of `revoke tokens`, which `0f4185e` applies too. In that order, no crash leaves a revocation without it.
A signing key that was generated from version 3 on has 33 bytes instead of 32, and is not replaced again.

The rotation ends the caller's token too, so the revocation's entry has no credential version, and a password change between the two entries does not stop it.
The caller gains nothing by that. Its token was valid when the rotation applied, at which index the revocation itself would have succeeded. The fingerprint was fixed before,
the identity serves only that entry, and apply still requires an existing user with the root role. The only visible effect is that this call, begun before the password change, can commit after it.

**Option that lost.** A check in each request would have to refuse unmarked tokens, which the replicas of `0f4185e` in a mixed cluster keep issuing and accepting.

**Cost.** Once, all clients log in again, and their waiting `Lock` calls fail. `finalize` then ends their tokens a second time.

**Tests.** upgrade: `RevocationInVersion3EndsVersion2Token`, `OnlyFirstRevocationInVersion3EndsTokensOnAllReleases`.

## What remains

The token survives a revocation that a replica of `0f4185e` proposed, until `finalize`, `revoke tokens` or a revocation through an upgraded replica: `TestKnownIssueVersion2TokenSurvivesRevocationByEarlierRelease`.
A new key at the first start of an upgraded replica would fail the waiting calls of healthy clients in a rolling upgrade.

Like a password's token, it also gets a [token proof](watch-token-proof.md). On real processes, with a token from version 2 and a watch through a proxy with another certificate:

| Cluster version at the revocation | Before proofs | With proofs |
|---|---|---|
| 4 | The revocation ends the watch | The same |
| 3, after a reconnection with the expired token | The reconnection ends it | It lasts until `finalize` |
| 3, after a reconnection with a token that use has extended | It lasts until `finalize` | Not run: no proof is involved |

Proofs had thus widened the hole, so below version 4 a replica now refuses all of them once a revocation exists (`TestRevocationEndsTokenProofsInVersion3`). Permitted watches with expired tokens then end at a reconnection, as in `0f4185e`. The last row stays open for a revocation by `0f4185e`. The lending proxy's own watch received no later event in any run.

## Streams that ended late

A tester reported streams that ended 7 to 8 s after a revocation. We measured watches and keepalives on seven paths, with and without auth, three times each.
The last event or renewal arrived within 1.1 s, and the streams on the certificate's own connections ended within 1.2 s. Only the local streams of a revoked host proxy's workers lasted longer, up to 6.1 s, without data.
That is the 5 s for which a proxy without an upstream keeps its streams, in which it can reconnect with a new certificate. Nothing was changed.
