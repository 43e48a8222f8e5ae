# A refused `upgrade finalize` raised the cluster version

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** On a cluster of version 1 that ran `5c152d4`, the new release's `upgrade finalize` exited with 1, but the version was 2 afterwards, which ended the rollback.

**Cause.** The request names no version, so a replica finalizes to its own newest. The command tested that replica's release only in the response.

**Fix.** The command first asks every member for its release, and sends nothing if one is earlier.

**Cost.** A member whose client port drops the command's packets delays it by `--timeout`. Such a member is not checked, so the bug remains if the command reaches only a proxy, and that selects a replica of an earlier release.

**Test.** upgrade: `TestFinalizeThroughEarlierReleaseChangesNothing`.
