# Watches behind etcd's grpc-proxy stopped without an error

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** After a password change, a revoked permission, `revoke tokens`, `auth enable`, or a restart after a token's expiry, `etcdctl watch`, `quorate watch` and caches delivered nothing more, also for other users.
`0f4185e` did the same. With etcd as the backend, the watches continued: it does not authorize an open watch again. Expiry alone was harmless.

**Cause.** grpc-proxy carries all watches on one stream, with the token of the first. It resumes them with that token, and drops every refusal.

**Fix.** The only end that it relays is a compaction. A server now answers its refused watch with `created`, and then `canceled` with the start revision as `compact_revision`.
Once all watches have ended, grpc-proxy opens a stream with the next client's token. In all five cases, both commands then exited with an error, and 10 caches of one prefix recovered.

A server recognizes the connection by grpc-proxy's watch of `__lostleader`, and the request by its options and metadata.
That watch can arrive second on a new connection, so a stream's first such refusal waits for 1 s.

**Failed attempt.** Recognizing etcd's Go client by `client-api-version`: grpc-proxy replaces the interceptor that adds it.

**Cost.** Another client with the same options (`prev_kv` and `progress_notify`, without that metadata) gets its first refusal 1 s late.
A lasting refusal repeats the compaction, so the locks of both packages now handle at most two a second for each watch.

**Tests.** `TestWatchesBehindGRPCProxyEndAfterLossOfAccess`, `TestRefusalIsCompactionOnlyOnConnectionOfGRPCProxy`.

## Python's waiters were late

**Found by** a tester (a model) that wrote none of the code. Three contenders behind grpc-proxy waited for a free lock for up to 3 s on Quorate, and until their timeout of 25 s on etcd. A holder also missed a try-lock that followed the deletion of its guard.

**Cause.** A waiter half-closed its watch streams, which grpc-proxy then ends, so each event raced with the end of its stream.

**Fix.** The streams stay open. The longest hand-over then took 0.1 s.

**Cost.** Two more sleeping threads for each waiting call.

**Test.** `test_waiter_keeps_its_watches_behind_grpc_proxy`.

## What remains

grpc-proxy still drops the refusals of etcd and of earlier releases (`TestKnownIssueGRPCProxyDropsRefusalOfEtcd`). By its source, there are two further cases:

- With several endpoints and without auth, only one server sees the watch of `__lostleader`, so another's refusal at its limit of watches is dropped.
- After any compaction, a new watch joins the ended one of the same range while some client has not canceled that. A package therefore cannot recover by restarting a silent watch.

grpc-proxy also drops progress requests. A tester (a model) that wrote none of the code saw an idle cache report itself current in only a third of its samples (`TestKnownIssueIdleCacheIsNotCurrentBehindGRPCProxy`).
Comparing the prefix in each sample could prove that it is unchanged, at the cost of a scan every second. That was not tried.
