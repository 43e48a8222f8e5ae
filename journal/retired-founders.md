# Retired founders that returned empty together formed a second cluster

**Found by** reading what [the first fix](second-cluster.md) left, and confirmed with processes.

**Symptom.** All three members had moved to other machines. The former machines were erased, rebooted and started with their former `--cluster`. They served an empty cluster at the addresses that clients may still have. No packet was lost.

**Cause.** Members dial only members. A retired machine learned of the cluster only if one of its own seeds answered as a member.

**Fix.** A member of an established cluster queries each address of its own `--cluster` that is no member's, three times per wait for callers. If an empty replica answers, whose list has another machine of this cluster, the member dials it as a peer.
That replica refuses, and saves the sighting. One such seed suffices, because a new cluster needs them all. The protocol is unchanged.

| Option | Verdict |
|---|---|
| Probe every address that was ever a member | Rejected: no operator could end those connections, or ever use the machines for another cluster. The flag is visible, and can be changed |
| Announce to any empty replica at the address | Rejected: it would block an unrelated cluster that reuses one machine ([sighting-propagation.md](sighting-propagation.md)) |
| Dial a waiting replica of release 0.5 often enough to stop it | Not built. It forgets its callers after each round of 50 ms, so one pause of the members would let it form, after any number of handshakes |
| Form a cluster only on a separate, one-time command | This would close the rest, since no restart repeats a command. Not built: every first start of the manual, the units and the manifests would wait for ever. A flag that stays in a unit adds nothing |

**What remains.** While a first start needs no command, an execution in which no member reaches the empty seeds equals it ([membership-floor.md](membership-floor.md)): the members are down or cut off, or none lists such a machine any more
(`TestKnownIssueRetiredFoundersFormClusterWhileMembersAreUnreachable`). Retired machines that all run release 0.5 run none of this code (`TestKnownIssueRetiredFoundersOfCoordinationReleaseFormCluster`).

**Cost.** Each member makes about four connection attempts a second to each such address, and ten on loopback. A first version paused for 1 s after another cluster's answer. That exceeded the wait for callers, so founders that ran a restored copy, and were erased and restarted at once, formed a cluster in 10 of 12 rounds of a tester (a model) that wrote none of the code. Each repeats the lookup of a host name.
A separate cluster on two or more retired machines needs an updated `--cluster` on the members that list one, which its message names.

**Test.** e2e: `TestRetiredFoundersThatReturnEmptyTogetherFormNoCluster`, `TestRetiredFoundersFormNoClusterRightAfterRestoredCopy`.
