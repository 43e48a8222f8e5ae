# Two holders, and lost healthy locks, behind etcd's grpc-proxy

**Found by** a tester (a model) that wrote none of the code.

**Symptoms.** Without a fault, locks of both packages ended as unconfirmed at TTLs of 2, 3 and 5 s, and in some runs at 9 and 10 s.
If the link from etcd delayed two responses by 8 s and was then cut, the command of `lock --ttl 30s` ran for 5 s beside the next holder.

**Cause.** grpc-proxy renews a lease by itself, every third of the TTL rounded up to 0.5 s, and answers all waiting requests when a response of etcd arrives.
The packages counted from when their request was sent. That can be a period before etcd's renewal, or any time after it.

**Failed attempt.** Repeating an unanswered renewal every 10% of the TTL kept all healthy locks, but one delayed response then sufficed for two holders.

**Fix.** Behind grpc-proxy, each response is followed by `LeaseTimeToLive`, which it forwards. The deadline counts from that call's send time and its remaining TTL.
A renewal of lease 0 identifies grpc-proxy: it answers with TTL -1, and etcd with 0.

**Result.** With one or two delayed responses, the command ends 4 s before the next holder starts. Healthy locks of both packages held for 30 s at TTLs of 4, 5, 6, 9 and 10 s.

## Three further faults

The first two were recorded limits of the fix above. The last was found by another tester (a model) that wrote none of the code.

| Symptom | Cause | Fix |
|---|---|---|
| After a failover from Quorate to grpc-proxy, a lock could outlive its lease | A client that had identified its cluster as Quorate never looked for grpc-proxy | Each stream renews lease 0 first, without waiting. A response counts by itself only after that stream has answered with TTL 0 |
| Healthy locks with a TTL of 2 or 3 s ended | The remaining TTL is rounded down to seconds, so it lasted less than grpc-proxy's period | While such a renewal is unanswered, the remaining TTL is read every 5% of the TTL |
| Python lost 283 to 500 of 500 healthy locks at a round trip of 10 ms | It read the remaining TTLs sequentially | The calls are concurrent |

**Cost.** One renewal for each stream, also on Quorate. Behind grpc-proxy, one call for each renewal, and up to 10 a second for a lease with a TTL below 4 s.
By calculation, a TTL of 2 s tolerates a delay of only 0.3 s there.

**Tests.** `TestSessionThroughGRPCProxyCountsOnlyExecutedRenewals`, `TestSessionDetectsGRPCProxyAfterFailoverFromQuorate`, `TestShortSessionsLastBehindGRPCProxy`, `TestSessionDoesNotRepeatUnansweredRenewal`,
`test_session_through_grpc_proxy_counts_only_executed_renewals`, `test_session_detects_grpc_proxy_beside_quorate`, `test_short_and_many_sessions_last_behind_grpc_proxy`.

## The probe blocked renewals

**Found by** a third tester (a model) that wrote none of the code. No release has the probe.

**Symptom.** A new lock of either package ended while another client wrote 1 MB through a Quorate proxy with an uplink of 125 kB/s, or occupied etcd's apply loop for 10 s.

**Cause.** Both servers report a missing lease only after earlier writes, and answer a stream in order.

**Fix.** If a renewal has waited behind the probe for 5% of the TTL, the lease is also renewed by a half-closed stream, which on the wire is a unary call.
grpc-proxy ends each such stream with an error, so its success proves the renewal. Both cases now keep their locks.

**Cost.** Up to 64 concurrent calls for each client while a new stream is unanswered.

Python started only 64 in each 2% of the TTL. With the stream's responses discarded inside the client, it lost 788 of 3,000 leases. Each success now starts the next call, and none was lost (`test_bypass_of_probe_is_not_limited_by_its_period`).

Isolated leases rely on the same proof. Python trusted the probe of another stream for them, and behind grpc-proxy repeated their calls until they ended. Now they return to the shared stream.

**Tests.** `TestSessionWithUnansweredProbeCountsExecutedRenewals`, `test_sessions_last_with_unanswered_probe`, `test_isolated_lease_lasts_behind_grpc_proxy`.

## No login through grpc-proxy

A tester (a model) that wrote none of the code found that neither package connected with auth. grpc-proxy reports auth errors with the code `Unknown`, so a probe without a token failed, and the client closed the link during its login.
Both packages now restore the code from the message. Leases still expire there, as those of `etcdctl` do: grpc-proxy renews them without the client's token.

**Cost.** A look-up of the message for each error with the code `Unknown`.

**Tests.** `TestClientLogsInThroughGRPCProxy`, `test_client_logs_in_through_grpc_proxy`.

## Two grpc-proxies in a chain

A tester (a model) that wrote none of the code lost healthy locks there at the default TTL. Each proxy answers after its own next renewal, so a response could be a period old, and the next one came too late.
Now the remaining TTL is polled for every TTL, from 50% of it on. By calculation, that costs up to three calls for each renewal at TTLs of 4 to 9 s.

**Tests.** `TestSessionLastsBehindTwoGRPCProxies`, which failed in 1 of 2 runs before, and `test_session_lasts_with_late_responses_of_grpc_proxy`.

## Open: a TTL of 2 s behind a distant grpc-proxy

That tester lost such locks at a round trip of 80 ms. etcd reports a remaining TTL of at most 1 s, and the work must stop 0.6 s before expiry, so each reading lasts 0.4 s from its send time.
More margin than that would shorten the time to stop. Overlapping calls could approach it, and were not tried. `TestKnownIssueShortSessionEndsBehindDistantGRPCProxy` shows it.

Behind two grpc-proxies, another tester lost 8 of 100 such locks at a round trip of 8 ms.

A scheduling delay has the same effect, and failed `TestShortSessionsLastBehindGRPCProxy` in 1 of 24 runs on saturated cores.
A version that repeated such runs was undone, because a tester (a model) that wrote none of the code showed that it passed with losses in five of six runs.

## The remaining TTL on a slow disk

`LeaseTimeToLive` counted from the applied log time. With each fsync delayed by 0.3 s, a lease expired 0.27 s before the end of its reported TTL in 5 of 5 runs.
By calculation, the limit is half an election timeout plus one step of log time, 0.75 s by default. The packages use that value only behind grpc-proxy.
Their margin of 30% covers it from a TTL of 3 s, and the SIGKILL of `lock` at 90% from 8 s.

**Fix.** It counts from the log time that the leader would give an entry now. Appends and heartbeats carry that, in a position that earlier releases ignore.
The value never goes below 0, and only an applied expiry gives -1. Subtracting the limit instead would end every session of 2 s behind grpc-proxy.
Under a leader of an earlier release, a follower counts from its last entry, so entries that it has yet to receive can still be missing.

**Cost.** Up to 8 bytes per append. On healthy disks the value falls up to 100 ms earlier. Sessions of 2 to 10 s lasted behind grpc-proxy in 12 of 12 runs.

**Tests.** `TestRemainingTTLIsNotOverstatedOnSlowDisk` failed before. `TestReadBarrierCarriesLogTimeOfUncommittedEntries` covers followers, and fails without the new field.

## Open: a TTL of 3 s on a slow disk

A tester (a model) that wrote none of the code found a further cost of that fix. With each fsync delayed by 250 to 600 ms, `lock --ttl 3s` behind grpc-proxy stopped its command for 12 of 12 locks, and for none before.
Delays up to 200 ms, a direct connection, and TTLs of 4, 5 and 10 s kept their locks. A TTL of 2 s failed at 200 to 400 ms both before and after.

By the code, the remaining TTL counts from the leader's log time to the applied deadline, which omits a renewal that is being committed. It therefore stays at 1 s for the commit latency longer, and the client reaches its limit.
The fix stays, because the earlier value was overstated and this failure is safe. No remedy was tried. `TestKnownIssueShortSessionEndsBehindGRPCProxyOnSlowDisk` showed it in 2 of 3 runs.
