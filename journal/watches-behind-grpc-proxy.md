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
A lasting refusal repeats the compaction, so the locks of both packages now handle at most two a second for each watch. The exception is the stream that all held locks of a Python client share: it reopens after 0.1 s, because a longer delay would also postpone the detection of a broken lock.

**Tests.** `TestWatchesBehindGRPCProxyEndAfterLossOfAccess`, `TestRefusalIsCompactionOnlyOnConnectionOfGRPCProxy`.

## Python's waiters were late

**Found by** a tester (a model) that wrote none of the code. Three contenders behind grpc-proxy waited for a free lock for up to 3 s on Quorate, and until their timeout of 25 s on etcd. A holder also missed a try-lock that followed the deletion of its guard.

**Cause.** A waiter half-closed its watch streams, which grpc-proxy then ends, so each event raced with the end of its stream.

**Fix.** The streams stay open. The longest hand-over then took 0.1 s.

**Cost.** Two more sleeping threads for each waiting call.

**Test.** `test_waiter_keeps_its_watches_behind_grpc_proxy`.

## Namespaces, and watches that joined an ended one

Another such tester found two further causes of silence, both also in `0f4185e`.

**Namespace.** `--namespace` also prefixes `__lostleader`, so no server recognized the connection. The comparison now accepts any prefix. Test: `TestWatchBehindNamespacedGRPCProxyEndsAfterLossOfAccess`.

**Ended watches.** Clients that canceled, listed and watched again stayed silent: 10 to 25 of 500 after `revoke tokens`, and all after a lasting refusal had ended.
grpc-proxy retains an ended watch until its last client cancels, and merges into it every watch of that range that starts after the last header revision. A compaction response had revision 0, as in etcd.

**Fix.** Every compaction response to grpc-proxy has the header revision 2^63 - 2. In four of the tester's cases, with 3 to 500 clients, all of them recovered. Test: `TestWatchBehindGRPCProxyDoesNotJoinEndedWatch`.
The current revision would not suffice: later watches start after it too.

**Cost.** grpc-proxy relays that header. Like 0, it is no revision to resume after. A watch that does so through grpc-proxy is refused as compacted, unless it joins the ended one.
By its source, grpc-proxy can instead merge the ended watch into a live one, so a client that never cancels it can get further responses with its ID.

## A compaction during a restart

**Found by** a tester (a model) that wrote none of the code. If the cluster compacted while grpc-proxy's only endpoint restarted, 200 of 200 clients listed, watched again and stayed silent, in 3 of 3 runs. `0f4185e` did the same.

**Cause.** The resumed watch preceded that of `__lostleader` on the new connection. Only a refusal waited for it, so the compaction response had the header revision 0.

**Fix.** A compacted start revision waits too. All 200 clients then recovered in 3 of 3 runs.

**Cost.** On an unrecognized connection, a creation with grpc-proxy's options and metadata gets its compaction response 1 s late, once per stream. Later requests of that stream wait behind it.
etcd's Go client, which Kubernetes uses, sends other metadata, and the packages send other options.

**Test.** `TestCompactionResponseWaitsForIdentificationOfGRPCProxy`.

## Several endpoints

Only the server that got the watch of `__lostleader` recognized grpc-proxy. The others answered as etcd does, so a watch joined an ended one and stayed silent.

| Option | Result |
|---|---|
| Refuse the watch of `__lostleader`, so that grpc-proxy repeats it on each endpoint in turn | A prototype passed 10 of 10 runs. It costs 10 refused watches a second for ever, and a new connection still races with the next attempt |
| Recognize each request by its options, the missing `client-api-version` and the user agent `grpc-go/` | Chosen. The earlier objection was that clients in other languages can send the same options; their user agent differs |

The set of connections and the delay of 1 s are gone, with `TestRefusalIsCompactionOnlyOnConnectionOfGRPCProxy` and `TestCompactionResponseWaitsForIdentificationOfGRPCProxy`, which tested them.
`TestRefusalIsCompactionOnlyForGRPCProxy` and `TestCompactionResponseHasHighestRevisionOnlyForGRPCProxy` require the same responses on a connection's first watch. `TestGRPCProxyIsRecognizedAtEachEndpoint` was the known issue.

**Cost.** A program that calls grpc-go's stubs itself with exactly those options gets a refusal as a compaction with the reason in `cancel_reason`, and the header revision 2^63 - 2. Neither is silent.

**Wrong guess.** I expected that refusing `__lostleader` would make grpc-proxy fail every watch that requires a leader, and wrote a test of its report of a lost leader. The test hung: grpc-proxy 3.7.4 looks for that
requirement in the outgoing metadata of the incoming call, so it reports a lost leader to no client. `TestWatchBehindGRPCProxyContinuesAfterLossOfLeader` checks that the watch resumes instead.

## What remains

grpc-proxy still drops the refusals of etcd and of earlier releases (`TestKnownIssueGRPCProxyDropsRefusalOfEtcd`). After their compaction responses, a new watch still joins the ended one, so a package cannot recover by restarting a silent watch.

grpc-proxy also drops progress requests. A tester (a model) that wrote none of the code saw an idle cache report itself current in only a third of its samples (`TestKnownIssueIdleCacheIsNotCurrentBehindGRPCProxy`).
A sample could instead compare the key count and filter by `min_mod_revision`. That was not implemented: every cache with a stalled watch would scan its prefix each second (7 ms for 100,000 keys, against 2 ms for the present sample, both over JSON).
It also misses a key that was created and deleted, which a lagging cache would later show while it counts as current.
