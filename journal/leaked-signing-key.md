# A leaked signing key survived `revoke tokens`

**Found by** a tester (a model) that wrote none of the code, on `0f4185e`. The part on receipts was known, and the manual had been changed to allow it.

**Symptom.** A root token that was signed with the leaked key and credential version 0 stayed valid on each replica that had seen it. For 10 s the former key could also delete any key.

**Cause.** The cache of verified tokens ignored the signing key, and left revocation to the credential version. Version 0 marks a certificate, which has no such bound.
Receipts were issued only for the keys of locks, but verified for any key.

**Fix.** A cache entry holds the key that verified it, and a token of version 0 is malformed. The former key's receipt counts only for a contender's key that was written before the change.

**Cost.** A comparison of 32 bytes per token check.

**Tests.** auth: `NoTokenOutlivesItsSigningKey`; fsm: `FormerSigningKeyDeletesOnlyEarlierContenders`.

## The key of a holder

For those 10 s the leaked key could still delete the key of any lock's holder. Holders cannot be exempt, because a failed waiter becomes one when its predecessor is withdrawn.

**Fix.** From cluster version 4, each write of a proxy's call has a [secret](receipt-after-rotation.md), so it needs no former key. That key now counts only for a version that has nothing but a receipt:
one from before version 4, or one whose put asked for a receipt without a creator ID, as the proxies of earlier releases do. Apply marks the latter.

**Rejected.** Ending the period for those versions too. Their proxy and a forger send the same bytes, so `revoke tokens` would leave the key of each of its waiters, which `0f4185e` withdraws.

**Cost.** One refused request per proxied waiter after `revoke tokens`.

**Tests.** `TestFormerSigningKeyCannotDeleteLockHolder`, `TestReceiptOfFormerSigningKeyIsRefused` and `TestProxyOfVersion3WithdrawsWaiterAfterTokenRevocation`.
