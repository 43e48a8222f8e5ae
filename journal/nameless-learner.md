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

**Tests.** e2e: `TestReplaceOfLearnerCanBeRepeatedBeforeReplacementStarts`, `TestAddWithAnotherAddressRemovesOnlyLearnerOfSameName` and `TestInterruptedReplaceWithAnotherAddressRemovesFirstLearner`.

## Replacement by address or ID

**Found** as a recorded limit of the fix above.

**Symptom.** `member replace` with such a learner's address or ID printed a start command with that ID as the name, and the name no longer selected any member.

**Cause.** The hash does not yield the name.

**Fix.** The replica copies the hash into the new ID if the URL's user is the ID of a nameless member. The start command has a shell variable in place of the name, and the output says what to set it to.
Refusing the command was rejected, because members that `etcdctl` has added have no name to pass.
A tester (a model) that wrote none of the code found that `serve` refused that command if the learner was itself to replace a member, whose name then occurred twice. That member is now listed by its ID.

**Cost.** None. A replica of an earlier release does not copy the hash.

**Tests.** e2e: `TestReplaceByAddressKeepsNameOfUnstartedLearner`, `TestReplaceByAddressDoesNotPrintIDAsName` and `TestReplaceOfUnstartedReplacementPrintsItsNameOnlyOnce`.
