# A replica that had once run alone ignored a later `--cluster`

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** Three replicas ran with the same list and `status` was healthy, but all writes were on the disk of the first, which had run once without the flag.

**Cause.** A start compared only the name with the identity.

**Fix.** A replica whose cluster was created with one member refuses a list of several, and names the ways out. The membership at its creation decides,
because a cluster that has shrunk to one member must restart with its unchanged command.

**Cost.** A replica that runs in this state needs a corrected flag, or a restore, before its upgrade.

**Test.** e2e: `TestSeedsThatContradictDataAreRefused`.
