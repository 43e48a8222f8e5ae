# A pause of all replicas caused an election

## Problem

A tester (a model) that wrote none of the code paused all replicas with `--election-timeout 150ms`, and 15 of 16 pauses caused an election. A node charged the first 200 ms of its own pause as the leader's silence, whatever the timeout.

## Fix

It charges a fifth of the election timeout.

## Cost

None at the default timeout or above.

## Tests

`TestPauseOfAllNodesKeepsLeaderWithShortElectionTimeout`, with a mutation.
