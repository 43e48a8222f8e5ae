# grpc-go's stubs got the header revision 2^63 - 2

**Found by** the author of [the workaround for grpc-proxy](watches-behind-grpc-proxy.md), and shown on real processes by a tester (a model) that wrote none of the code.

**Symptom.** A watch from grpc-go's stubs with `prev_kv` and `progress_notify` got that revision in its compaction response, where etcd has 0.

**Cause.** The server took every such request for one of grpc-proxy, whose later watches stay silent without that header.

**Fix, in part.** A capture of both clients' calls showed one difference: etcd's program announces gzip, which its tracing exporter registers. The sources of etcd 3.5.21 and 3.6.4 import that exporter too. From grpc-go 1.71 on, a request without the announcement is now answered as etcd does. An older library keeps the former rule, because a silent watch is the worse error.

**What remains.** A program that uses the stubs with exactly those options, and registers a compressor or has an older grpc-go, is still taken for grpc-proxy. With a compressor it sends the same bytes, so no rule on the request can separate them: `TestKnownIssueStubsWithCompressorAreTakenForGRPCProxy`.

| Rejected | Reason |
|---|---|
| A small header revision for all | grpc-proxy then merges later watches into the ended one. With the revision 0, the known issue passed, and `TestWatchBehindGRPCProxyDoesNotJoinEndedWatch` had not ended after 100 s |
| Ask the client: etcd's library cancels a response with an unknown watch ID | The stubs would get a response for a watch that they never made, and a slow grpc-proxy would count as stubs |

**Cost.** A later grpc-proxy without a compressor would lose the workaround. The tests with the real program would show that when the pinned version changes.

**Test.** `TestStubsWithOptionsOfGRPCProxyGetCompactionHeaderOfEtcd`. The two tests that imitate grpc-proxy now send its header too.
