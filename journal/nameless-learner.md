# Repeated member commands did not recognize their own learner

**Found by** a tester (a model) that wrote none of the code.

**Symptoms.** A second `member replace NAME` of a learner failed with "no member has the name" until the new replica ran.
A `member add` or `replace` that was repeated with a corrected address left the first learner in the cluster.

**Cause.** A member has no name until it runs, so nothing tied a learner to the name in the command.

**Fix.** The command passes the name as the user of the peer URL, and the replica puts a 24-bit hash of it into the member ID. The name then selects a member that has none,
and `add` and `replace` remove a nameless learner of that name at another address. If it is a voter already, they refuse.

**Rejected.** Storing the name at once: the old member still holds it, and etcd's tools take a named member for started. A new field of the membership: an earlier leader
drops it, and `MemberList` has no room for it. Removing every nameless learner: two learners may be added before either starts.

**Cost.** Such an ID has 40 random bits instead of 64. A replica of an earlier release ignores the name, so a learner that it adds behaves as before. So does one that `etcdctl` adds.

**Open.** The hash does not yield the name. So `member replace` with such a learner's address or ID prints a start command with that ID as the name. With the name as its argument, it keeps it.
`TestKnownIssueReplaceByAddressLosesNameOfUnstartedLearner` shows it. Refusing the command would also affect the members that `etcdctl` has added, which have no name to pass.

**Tests.** e2e: `TestReplaceOfLearnerCanBeRepeatedBeforeReplacementStarts`, `TestAddWithAnotherAddressRemovesOnlyLearnerOfSameName` and `TestInterruptedReplaceWithAnotherAddressRemovesFirstLearner`.
