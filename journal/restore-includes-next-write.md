# A restore to a revision had the write of the next one

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** A try-lock on a held name put `config=bad` in its failure branch, at revision 5. `archive restore --to-revision 4` had that value, and called revision 5 a grant.

**Cause.** The replay stops only between commands, and took a command's later revisions for grants and claims. But a transaction first writes the holder's guard, or adopts a contender, at a revision of its own.

**Fix.** The restore reads the events of the last command. If those up to the target change only keys of locks, and a later one changes data, it replays again and stops before that command. A restore deletes the keys of locks anyway.
It counts steps instead of revisions, so the leases and users that directly precede the command stay.

**Cost.** A second replay in that case. A command that changes data on both sides of the target is still restored whole. By reading, its later changes are then dead letters of ended claims, which a restore creates too.

**Test.** archive: `TestRestoreOfGuardRevisionOmitsItsTransaction`.
