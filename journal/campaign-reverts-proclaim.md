# An abandoned Campaign overwrote an acknowledged Proclaim

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** A client was cut off from the replica of its waiting `Campaign`, repeated the call elsewhere, won and proclaimed. In 5 of 10 trials the first call then wrote its own value back.

**Cause.** Calls of one lease share a key, and each rewrites it to become its owner. Every rewrite carried the call's value.

**Fix.** Only a call's first write sets the value. Later ones use `ignore_value`. A call that has written the key also no longer creates it again after a deletion.

**Rejected.** Letting the older call give way: an abandoned call can arrive last, and would then evict the live one.

**Cost.** None. The rewrites are smaller.

**Test.** `TestExistingLockKey/ProclaimedValueIsKept`, on a replica and through a proxy.
