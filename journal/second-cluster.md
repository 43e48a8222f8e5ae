# Empty replicas formed a second cluster beside the real one

**Found by** testers (models) that wrote none of the code.

**Symptom.** Spares had replaced two of three founders, whose machines returned empty and waited. When the third lost its disk, the three formed an empty cluster
at the clients' addresses, and granted a held lock again. Three erased founders of five voters did the same when the only running survivor restarted.
A member without `--cluster` needed only its own lost disk.

**Cause.** One round of discovery without a member was taken as proof that no cluster exists. Each round forgot the previous one. The 300 ms for members to dial in
counted from the start of the process, and did not apply to a single seed.

**Fix.**

- A replica without an identity saves each cluster that it sees, with that cluster's members, in `seen-clusters.json`, and names them in its hellos. Only a confirmed membership shortens such a list.
- A new cluster needs a response without data from every member that any responder names. That is transitive, so a stale list leads to the later members.
- Every seed makes that check, also before it joins a cluster that has never had a leader. The first election needs every member, so one refusal suffices, even if the first seed runs release 0.5.
  An established cluster outranks such a one, and the replicas that have joined the latter leave it.
- The wait for callers counts from the first round without an obstacle, for one seed too. Off loopback it is 800 ms, because a dial to a host that was down is repeated only after 500 ms.
- A member of several refuses a `--cluster` that names only itself. A warning would not do: once a spare has replaced that member nobody dials it, so it would form a cluster at its next empty start.

**Rejected.** Forgetting a sighting when `--cluster` changes, as the record beside the witness does: a dropped flag is one of the triggers. Saving the sightings of peers: an operator could then remove them only with all replicas stopped.

[retired-machines-form-cluster.md](retired-machines-form-cluster.md) and [sighting-propagation.md](sighting-propagation.md) correct this fix.

**What remains.** If every seed is empty and rebooted, and none hears from a member before they have formed a cluster, that execution equals a first start ([membership-floor.md](membership-floor.md)).

**Cost.** The first start of a single replica takes 300 ms longer, and that of a cluster up to 800 ms. An empty cluster in place of one that a replica has seen needs all former members, or the removal of a file.
A member that ran without `--cluster` needs the flag. Release 0.5 ignores the file and the field of the hello.

**Tests.** sim: `TestReplacedVotersThatReturnEmptyFormNoCluster`, `TestWaitingFoundersFormNoCluster`, which run the production discovery. peer: `TestSingleSeedWaitsForCallers`,
`TestSightingEndsOnceEveryMemberIsEmpty`, `TestMemberOfExistingClusterJoinsNoNewOne`. e2e: `TestWaitingReplicasRememberClusterAcrossReboot`, `TestSeedsThatContradictDataAreRefused`.
