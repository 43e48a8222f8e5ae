# A stall multiplied the renewals of etcd's Go client

**Found by** reading that client, after [a million workers collapsed](renewal-collapse.md).

**Symptom.** The client repeats an unanswered renewal twice a second, and each repeat became a proposal. So the longer a stall lasted, the more work followed it.

**Fix.** A repeat cannot use the answer of a renewal that was started before it arrived, because a client may count its TTL from when it sent that repeat.
So it waits in its stream, and all repeats of a lease that wait there share one later renewal. Replicas and proxies have the same code.

- A request is a repeat only if its lease has an unanswered renewal, and the stream has had no response for 0.4 s. Other streams pay an append and a comparison.
- Repeats start at the stream's next response, or with its next request for another lease. Responses keep the order of the requests, so that request would otherwise wait for two commits.

Twenty clients with 100 sessions each renewed through a proxy, and the only replica paused for 5 s (`TestRepeats` in [`storm_test.go`](experiments/reconnect-storm/storm_test.go.txt)). Renewals that it proposed until 1 s afterwards, in three runs each:

| Before | After |
|---|---|
| 8,820 to 8,920 | 4,020 |

**Rejected:** giving a repeat the earlier answer. etcd's Go client counts from the arrival of a response and would not notice, but other clients use the same call.

**What remains.** Each repeat is still read and answered, and that is most of its cost on a connection with one lease. At most 1,024 requests of a stream are merged at a time.

**Tests.** keepalive: `RepeatsShareOneRenewalThatFollowsThem`, `RepeatsDelayNoOtherLease`.
