# JSON watchers went silent

**Found by** two testers (models) that wrote none of the code. The clients share the fault, but the manual lists them as working.

| Symptom | Cause | Fix |
|---|---|---|
| After a pause of its host, a Patroni standby kept a stale cache, and was never promoted | Its watch was canceled as compacted or too slow. Patroni ignores `canceled`, and the response stayed open without any watch | The response ends once its body has ended and its last watch is canceled. Patroni then reloads |
| After a loss of the quorum, python3-etcd3gw delivered nothing more and raised nothing | The stream ended with an `error` document. That library's thread dies unnoticed at a document without `result`, and at the end of the response | A JSON watch that does not require a leader stays open, as on etcd, and continues afterwards |
| The same library lost a value of 1.2 MB behind a proxy of 256 MiB | It parses each chunk as a document, and the response was split | [A chunk needs less memory](json-watchers-hold-budget.md) |

Silence during an outage would have taken from other clients their signal to move to another replica. So the open stream gets `{"result":{},"error":...}` every 5 s, which both kinds of client accept.

**A response without memory was still split.** Go's HTTP server needs a whole chunk in memory. For `python-requests`, the gateway now writes the chunked encoding itself: it announces an upper bound of the document's length, streams it, and pads it with spaces.
Such a response takes up to 8 times its gRPC size on the wire, and the connection is not reused. Several smaller documents were rejected, because a client that resumes after part of a revision skips the rest. So was a temporary file, because a proxy may have no disk.

**A watch that was cut off for its lag stayed silent,** although the library's reader was alive and the events were still stored. For `python-requests`, the gateway now sends `canceled` and then creates the watch again from its first undelivered revision.
It does so if the body was one creation of at most 8 KiB, as that library's is. Such a client can then lag until a compaction, as on etcd.
A tester found that this failed through a proxy once the token had expired, because the upstream forgets a caller with its last subscription.
Such a stream now keeps the late watch's grant, and so its subscription, until the next creation is answered (`TestPythonJSONWatchWithExpiredTokenContinuesAfterStall`).

**What no server can fix.** In python3-etcd3gw 2.0, `_watch` runs in a future that nobody reads, and passes only events to the iterator's queue. Only the caller's own `cancel` ends the iterator, and nothing reconnects.
So a compaction, an error, a malformed document and a closed connection all leave it blocked. The one signal left is an invented event, which would be a wrong answer. `TestKnownIssueEtcd3gwIgnoresEndOfWatch` shows it.

**Cost.** A program that waits for the end of the response, instead of reading `error`, must now send `Grpc-Metadata-Hasleader: true` to leave a cut-off replica.

**Tests.** `TestJSONWatchResponseEndsWithItsLastWatch`, `TestPythonJSONWatchContinuesAfterStall` and `TestJSONWatchReportsAndOutlastsLossOfQuorum` in `test/proxy`; `TestWatchResponseWithoutMemoryIsOneChunkForPython` in `gateway`.
