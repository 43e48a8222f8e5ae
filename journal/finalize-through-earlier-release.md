# A refused `upgrade finalize` raised the cluster version

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** On a cluster of version 1 that ran `5c152d4`, the new release's `upgrade finalize` exited with 1, but the version was 2 afterwards, which ended the rollback.

**Cause.** The request names no version, so a replica finalizes to its own newest. The command tested that replica's release only in the response.

**Fix.** If the cluster is more than one version behind, the command first asks every member for its release, and sends nothing if one is earlier or does not answer.

**Cost.** To finalize a cluster of version 1 or 2, the command must reach every member's client address, as `status` does.

**Test.** upgrade: `TestFinalizeThroughEarlierReleaseChangesNothing`.
