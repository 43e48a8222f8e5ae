# A group of locks ended in parts

**Found by** a tester (a model) that wrote none of the code. One delete took a member from each of 20 groups, and 1,397 other members outlasted its revision. A fence on one of them passed, while the deleted names had new holders.

**Cause.** One revision deleted at most about 1,024 further members, and none if it also put one. A sweep ended the rest.

**Fix,** from cluster version 6. The plan of a write finds the groups that its deletes split. It fails if they have over 1,024 members outside of the ranges, or if it puts one of them. Otherwise they all end in its revision. The end of a lease cannot be refused, so it deletes every group of a member that a put has moved to it. Doing that for deletes too was rejected, because 1,024 keys could take 130,000 others with them.

**Cost.** Such a delete needs several calls. A range that has some, but not all, members of all groups is scanned in apply.

**Tests.** `TestWriteEndsGroupsInOneRevisionOrFails`, `TestLargeRangeDeleteEndsSplitGroupInOneRevision`, `TestEndOfLeaseEndsGroupsOfMovedMembersInOneRevision`.
