# A record of 30 minutes under faults

Build `67f0a08` ran as five replicas, two rack proxies and three host proxies, with TLS and auth. Testers (models) that wrote none of the code wrote the load and the checker, and showed that it detects planted errors.

The clients used gRPC, JSON and the Go package, for keys, transactions, leases, locks, elections, watches and caches. The 450 faults included kills, pauses, partitions, lost packets, narrow links, emptied disks and replaced proxies.

**Result.** No violation in 9,098,438 calls and 5,208,545 revisions.

**Limits.** The checker judges answers, not availability during a fault. etcd's Go client gave up 80 of 470 leases with a TTL of 6 s; which faults caused that was not traced.
Random faults found few of the bugs in this journal, and none of the [known issues](../README.md#known-issues) is closed by this run.
