# With auth, `archive verify` skipped the first hash of each auth version

**Found by** reading this journal.

**Symptom.** A replay that differed from the replicas by that hash passed. With frequent changes of users or roles, no hash was verified at all.

**Cause.** A follower lacks the signing key, and derived its effect on the hash from the first one.

**Fix.** Each batch has the replica's hash of the auth settings, by their version, and the segments keep it. That reveals nothing that the state hashes did not.
An auth version that no batch has seen, because the archiver was behind or of release 0.5, is treated as before, and its first hash is not counted as verified.

**Test.** `TestReplayVerifiesFirstHashOfAuthVersion`.
