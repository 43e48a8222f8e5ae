# A token from before an upgrade survived its certificate's revocation

**Found by** a tester (a model) that wrote none of the code, on `0f4185e`.

**Symptom.** A token that was obtained with a certificate before `upgrade finalize` still wrote 20 s after that certificate was revoked. Use extended it without end.

**Cause.** Below cluster version 3 a token cannot name its certificate, so it looks like a password's.

**Fix.** The entry that raises the cluster version to 4 records the auth version. The first revocation ends all tokens below it. If a revocation exists already, that entry ends them.
No state says whether a cluster of version 3 was ever below it, so this applies to every upgrade.

**Options that lost.** A new signing key at `finalize` logs out clusters that never use a certificate, and needs a second entry that a crash can omit.
Marking the tokens that this release issues below version 3 misses those of `5c152d4`.

**Cost.** Once, clients with a token from before the upgrade log in again, and their waiting `Lock` calls fail. Part of cluster version 4; until then `quorate revoke tokens` has the same effect.

**Test.** fsm: `RevocationEndsTokensFromBeforeUpgrade`.

## What remains

Version 3 must apply as released, so there such a token and its watches survive the revocation until `finalize` or `revoke tokens`: `TestKnownIssueVersion2TokenSurvivesRevocationInVersion3`.

Like a password's token, it also gets a [token proof](watch-token-proof.md). On real processes, with a token from version 2 and a watch through a proxy with another certificate:

| Cluster version at the revocation | Before proofs | With proofs |
|---|---|---|
| 4 | The revocation ends the watch | The same |
| 3, after a reconnection with the expired token | The reconnection ends it | It lasts until `finalize` |
| 3, after a reconnection with a token that use has extended | It lasts until `finalize` | Not run: no proof is involved |

Proofs had thus widened the hole, so below version 4 a replica now refuses all of them once a revocation exists (`TestRevocationEndsTokenProofsInVersion3`). Permitted watches with expired tokens then end at a reconnection, as in `0f4185e`. The last row stays open. The lending proxy's own watch received no later event in any run.
