# A preferred member that could not win

## Problem

A tester (a model) that wrote none of the code gave the only member of `--leader-zone` a path to the leader and to no other voter. The leader handed over to it, it lost, the former leader won again, and so on:
193 terms in 90 s, in which four healthy voters committed 72 puts. The leader judged the member by its own link, and its penalty applied only to a transfer that timed out.
The leadership also returned to a preferred member that was shutting down.

## Fix

A member announces its preference only while it reaches a majority, its disk works and it is not shutting down, and must have done so for 3 s. That also restrains leaders of earlier releases.
A leader remembers the target of its handover across terms, and applies the penalty if anyone else becomes the next leader. That covers the causes that probes do not show.

## Cost

None measured. The same partition now causes no new term in 30 s.

## Tests

`TestPreferredMemberWithoutMajorityGetsNoLeadership`, `TestFailedTransferToPreferredMemberIsNotRepeatedAtOnce` and `TestLeadershipDoesNotReturnToMemberThatShutsDown`, each with a mutation.
