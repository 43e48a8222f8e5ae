# After `revoke tokens`, a proxy left the key of a failed waiter

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** A proxied `Lock` failed because its caller had lost access, but its key stayed and then held the lock. That took a `revoke tokens` over 10 s earlier, or two in a row.

**Cause.** The proxy withdraws such a key with the receipt of its put. A replica accepts only the current signing key, and one former key for 10 s.

**Fix.** In a proxy, the [creator ID](lock-withdrawal.md#the-creator-of-a-key) of a new key is a hash of the key and a random secret. If the receipt is refused, the proxy sends that secret.
It deletes only that version of that contender, and depends on no signing key. It also works for a key that was created while auth was disabled.

The same tester then ended the token while a proxy failed over, so that the call got neither its response nor the receipt, and could not read its key. 1 to 7 of 32 failed calls kept a free lock.
Such a call now sends its secret without a revision. On a replica, it looks for its creator ID with the cleanup token.

**Rejected.** Accepting former keys for longer extends what a [leaked key](leaked-signing-key.md) can delete.

**Cost.** One HMAC per proxied call.
A member's removal mistakes one in 2^30 proxied waiters for its own, and fails that call.

**Tests.** `TestProxyWithdrawsWaiterWithoutValidReceipt`, `TestLockThatLosesOutcomeAndAccessIsReleased` and `TestCreatorSecretAuthorizesOnlyItsOwnContenderVersion`.

## Repeated calls

A key that a repeated call had rewritten had no creator ID, and so still needed its receipt. Each version now has the ID of its own put, which takes up to 10 more bytes.
A secret without a revision deletes only a key that was never rewritten, because another call may hold the lock with any other. Test: `TestProxyWithdrawsRepeatedCallAfterTokenRevocation`.

## A search for the secret

Whoever could read a key saw its 62-bit ID. A session uses the same key for each call, so a table of 2^40 secrets would have matched one in 2^22 of its calls, and let a reader delete that key.
This follows from the sizes, and was not run. A range now returns an ID only if the request has it, so each guess takes a request and succeeds once in 2^62.
Two calls of one lease on one replica get the same ID once in 2^32, which matters only if the later one's outcome is also lost. Test: `TestRangeReturnsCreatorIDOnlyIfRequestHasIt`.
