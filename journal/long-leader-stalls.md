# A leader with long stalls was never replaced

## Problem

A tester (a model) that wrote none of the code stopped a leader in lease mode for 800 ms of each second, and it still led after 30 s. Its share of stalled time was averaged per probe: a stall was one sample, and the time between two stalls five.

## Fix

A second average weights each sample by its duration, with a time constant of 1 s, and the higher of the two counts. One stall alone keeps it above the threshold for less than the second in which a peer becomes slow.
The same leader was replaced after 3.8 s, in one run.

The threshold is unchanged, so a leader that is stopped for a smaller share of the time stays. So does the successor of a slow leader during its probation.

## Cost

A member counts as delayed for a few tenths of a second longer after a long stall.

## Tests

`TestLeaderWithLongStallsIsReplaced`, with a mutation.
