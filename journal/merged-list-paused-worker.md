# One paused worker delayed another's list by 14 s

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** A list that takes 0.2 s through a proxy took 14 s, because a worker with 30 identical lists had stopped reading.

**Cause.** A merged response went to two calls at a time, the oldest first, and each stalled call kept its slot for a second.

**Fix.** A slot belongs to a connection, for all its calls, and a connection that accepts no data for 200 ms loses it.

**Cost.** Many workers that freeze during one list still delay it by 200 ms for each of about 16 rounds. A shorter time would end [the rounds](herds.md) on a saturated host, whose workers wait that long for a core.

**Test.** `TestMergedListDoesNotWaitBehindPausedWorker`.
