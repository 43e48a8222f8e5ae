# A host proxy stayed with the rack proxies of a lost site

**Found by** a tester (a model) that wrote none of the code, by reading.

**Symptom.** A host proxy listed one site's racks as `--endpoints`, and the other's as `--standby-endpoints`. After a failover or a failback it refused the new cluster for as long as the former site's racks ran.

**Cause.** Those racks accept connections, so they counted as survivors of the former cluster.

**Fix.** A rack's refusal of a probe says whether its own site is lost, by the rule that it would apply itself: an outage of 2 s, with most addresses unreachable or without a cluster. The host counts such a rack as gone. A frozen rack, a rack of frozen replicas and a rack of release 0.5 still count as survivors.

**Cost.** A rack that is cut off from its replicas now counts as a rack that is cut off from the host always did.

**Test.** archive: `TestHostProxyLeavesRacksWhoseSiteIsLost`.
