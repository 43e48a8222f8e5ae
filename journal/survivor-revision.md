# The manual's rule chose the survivor with the shorter log

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** Of two survivors, `status` showed revision 10 for one with 10 keys, and revision 1 for one with 200. The restore from the first lost 190 acknowledged keys.

**Cause.** `status` shows the applied revision. A restarted replica without a leader applies only up to its saved commit index, which never covers its last batch.
Even the revision of the whole log is the wrong order: a deposed leader can hold more entries than a member with the committed ones.

**Fix.** `snapshot inspect` reads a data directory and prints the term and index of its last entry. The manual's rule is now Raft's own: the highest term, then the highest index.

**Cost.** None. A script that follows the former rule must change.

**Test.** e2e: `TestInspectRanksSurvivorsByTheirWholeLogs`.
