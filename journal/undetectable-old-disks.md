# Old disks that no replica can detect

## Problem

The guarantees except two cases, and a review (by a model) listed them as open bugs. In both, acknowledged writes can be lost.

1. A member moves to a second machine by `trust-disk`, commits there, and returns to the first with its former disk and witness. No replica of the new majority has heard of the second run.
2. All voters of an earlier membership reboot with disks of that time, and reach no current member.

## The arguments hold

[witness-binding.md](witness-binding.md) and [membership-floor.md](membership-floor.md) show that the replicas involved have the disks, memory and messages of a run in which they must elect: a restart with one member down, or a power loss.
Both were checked again against the code. In the first, the lagging voter may have been cut off before the move, so no message can have told it. Only state outside the replicas, or giving up `trust-disk` or that availability, would tell the runs apart.

## What was possible

The first argument covers only replicas that have heard nothing. A process that peers had verified, and that still ran on the first machine, did hear of the trusted copy, through the member's count of verifications, and ignored it.
It now becomes unverified, like one that relies on its witness. `trust-disk` also says to erase or reboot the former machine.

## Cost

A late report of an earlier run's count can make a replica catch up once more.

## Tests

`TestProcessThatHearsOfTrustedCopyStopsCounting`, with a mutation. `TestKnownIssueOldDiskWithWitnessReturnsAfterUnheardTrustedRun` and `TestKnownIssueAllVotersOfEarlierMembershipReturnAlone` show what remains.
