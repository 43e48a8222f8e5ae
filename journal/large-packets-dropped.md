# A link that dropped large packets stopped the commits

**Found** once, as a leader that stayed for over 7 s without a commit. Network namespaces repeat it, with jumbo frames of which those above 4,000 bytes are silently dropped.

**Symptom.** If the leader's outgoing packets were dropped, a follower's put of 1 MiB took 4 to 5 s, and over 7 s in one of eight runs. If its incoming ones were, or both, the put did not commit in 20 s.

**Cause.** The connection for entries stalled, and was replaced after a second. The hello and the first short messages passed, which reset every estimate, and the next large message stalled it again.
Probes and heartbeats use the control connection, and never failed.

**Fix.** If the connection for entries fails twice within five timeouts while one control connection lasts, both ends dial with a maximum segment size of 1,024 bytes. That includes snapshots.
A tester (a model) that wrote none of the code then lowered an MTU of 1,500 to 1,450. There the hello is dropped too, so no second connection could fail, and a follower served nothing in 7 of 12 runs.
A dial that stalls for a timeout now counts as a failure.
Replacing the leader was rejected: one follower whose proposals stall cannot tell whose link is at fault, and no majority would agree with it.

**Cost.** Two resets under overload also select small segments, which add about 2% of headers to an MTU of 1,500. They stay in use until the control connection ends and the link is dialed again.
Cluster versions 1 and 2 have no control connection, and a path that drops the hello counts as a partition once the control connection has ended.

**Tests.** `TestLinkUsesSmallSegmentsWhenHelloIsDropped`, and `TestWritesCommitWhenLinkOfLeaderDropsLargePackets`, in which the put took 2.4 to 3.9 s in 12 runs.

## Short partitions were diagnosed as a black hole

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** With a follower cut off for 0.1 to 1 s about every 1.4 s, 58 partitions caused 10 warnings about the path's MTU, and connections with small segments.

**Cause.** TCP's backoff extended a partition beyond the timeout on one connection, while the control connection recovered in time.

**Fix.** A failure does not count if, within the last timeout, the control connection had no TCP acknowledgement for a third of a timeout. 115 partitions then caused no warning.
Under a real black hole the put took 2.4 to 3.6 s in six runs. Counting missing pings worked too, but a peer with a longer timeout would always look partitioned.

**Cost.** One system call per peer and tick. A black hole is not detected while its path also drops short messages for that long in every timeout.

**Test.** `TestFailuresDuringPartitionAreIgnored`.
