# `auth enable` ended an archiver that had a password

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** An archiver with `--user` exited with `user name is empty` when auth was enabled.

**Cause.** Its connection had no token, and that error counted as a permanent refusal.

**Fix.** With a password, that error and the one for an old auth revision lead to a new connection, which logs in.

**Test.** archive: `TestArchiverWithPasswordOutlastsAuthChanges`.
