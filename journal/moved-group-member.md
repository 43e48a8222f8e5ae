# A holder was not told that a key of its group had left its lease

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** After a put of a group's second key, or of the key of `LockAny`, with another lease, the lock's context had not ended after two TTLs.

**Cause.** The watch and the listing checked one key. Python had the same mistake.

**Fix.** A listing must show all keys. An event of the first key no longer verifies the others, because it would hide their loss.

**Cost.** The notice takes until the next renewal.

**Test.** `TestHolderLearnsThatAnyOfItsKeysHasLeftItsLease`, `test_holder_learns_that_any_key_has_left_its_lease`.
