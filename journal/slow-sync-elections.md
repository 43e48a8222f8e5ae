# Elections with slow syncs preempted each other

## Problem

A tester (a model) that wrote none of the code killed the leader of five replicas whose syncs took 225 to 600 ms. The first commit took 12 to 40 s and up to 88 terms. After a reboot with syncs of 100 ms it took 9 s.
The timers of candidates and voters started before the saves that they waited for, and any leader reset the backoff, however short its term.

## Fix

A vote's timer restarts when the vote is saved, and includes twice the duration of the latest write. Voters back off like candidates, until an entry of the current term commits.
With only that, the simulator still needed five or six terms: a pre-candidate that learned a term from a rejection campaigned at once, while that term's candidate was still saving.
It now waits, and a voter with an unsaved vote rejects rivals.

On real processes, in one run each, the first commit took 1.8 s and one term with syncs of 450 ms, and 2.0 s after a reboot with syncs of 100 ms.

## Cost

After a failed campaign, the next starts two or three syncs later.

## Tests

`TestElectionWithSlowSyncsEndsAfterFewSyncs`, with a mutation. In `TestClusterRecoversWhileSyncsTakeUpToElectionTimeout`, syncs of up to an election timeout last through a restart, an erased disk, a reboot of all replicas and the final checks.
