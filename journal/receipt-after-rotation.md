# After `revoke tokens`, a proxy left the key of a failed waiter

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** A proxied `Lock` failed because its caller had lost access, but its key stayed and then held the lock. That took a `revoke tokens` over 10 s earlier, or two in a row.

**Cause.** The proxy withdraws such a key with the receipt of its put. A replica accepts only the current signing key, and one former key for 10 s.

**Fix.** In a proxy, the [creator ID](lock-withdrawal.md#the-creator-of-a-key) of a new key is a hash of the key and a random secret. If the receipt is refused, the proxy sends that secret.
It deletes only that version of that contender, and depends on no signing key. It also works for a key that was created while auth was disabled.

The same tester then ended the token while a proxy failed over, so that the call got neither its response nor the receipt, and could not read its key. 1 to 7 of 32 failed calls kept a free lock.
Such a call now sends its secret without a revision. On a replica, it looks for its creator ID with the cleanup token.

**Rejected.** Accepting former keys for longer extends what a [leaked key](leaked-signing-key.md) can delete.

**Cost.** One HMAC per proxied call. Whoever may read the key can search for its secret, which takes about 2^62 hashes.
A member's removal mistakes one in 2^30 proxied waiters for its own, and fails that call.

**Still open.** A key that a repeated call has rewritten has no creator ID, so it still needs its receipt.
A waiter that loses only its write permission is granted the lock: only a write checks that permission, and would add a commit to every hand-over. No fix was tried (`TestKnownIssueWaiterWithoutWritePermissionIsGranted`).

**Tests.** `TestProxyWithdrawsWaiterWithoutValidReceipt`, `TestLockThatLosesOutcomeAndAccessIsReleased` and `TestCreatorSecretAuthorizesOnlyItsOwnContenderVersion`.
