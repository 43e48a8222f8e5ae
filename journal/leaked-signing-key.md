# A leaked signing key survived `revoke tokens`

**Found by** a tester (a model) that wrote none of the code, on `0f4185e`. The part on receipts was known, and the manual had been changed to allow it.

**Symptom.** A root token that was signed with the leaked key and credential version 0 stayed valid on each replica that had seen it. For 10 s the former key could also delete any key.

**Cause.** The cache of verified tokens ignored the signing key, and left revocation to the credential version. Version 0 marks a certificate, which has no such bound.
Receipts were issued only for the keys of locks, but verified for any key.

**Fix.** A cache entry holds the key that verified it, and a token of version 0 is malformed. The former key's receipt counts only for a contender's key that was written before the change.

**What remains.** For those 10 s the leaked key can delete the key of a lock's holder, as it could a moment before the change. A failed waiter may have become the holder
when its predecessor was withdrawn, so holders cannot be exempt, and without the period a proxy's failed waiters would block their queues.

**Cost.** A comparison of 32 bytes per token check.

**Tests.** auth: `NoTokenOutlivesItsSigningKey`; fsm: `FormerSigningKeyDeletesOnlyEarlierContenders`. `TestKnownIssueFormerSigningKeyDeletesLockHolder` shows what remains.
