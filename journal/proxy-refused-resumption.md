# A refusal ended a large Range after a failover

**Found by** the author, while checking a report of a tester (a model) that wrote none of the code.

**Symptom.** A proxy's replica was killed during four lists of 10 MiB, while slow readers filled the other replicas' output budgets for 3 s. All four ended with a reset, which gRPC reports as `Internal`.

**Cause.** The proxy repeats the read on its next upstream. One refusal for load or memory was final there, and five answers such as `server stopped` used up its attempts without a pause.

**Fix.** It repeats those attempts with a backoff of 20 to 500 ms, until the client leaves, the cluster is unavailable or the transfer's timeout ends. All four lists then completed.

**Cost.** Such a call keeps its slot and its share of the proxy's output budget while it waits.

**Test.** test/proxy: `LargeResponseContinuesAfterRefusalsOfNextUpstream`.

## The report

The call that the tester's record named a large range was a transaction with a put and a range of 6 MB. It was reset 4.1 s after the leader's input was cut, which matches the proxy's timeout of 4 s for unacknowledged output.
A write's response [cannot continue elsewhere](../docs/proxy.md#writes) once its client has a part of it.
