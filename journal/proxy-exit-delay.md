# Watchers delayed a proxy's exit by 5 s

**Found by** a known-issue test.

**Symptom.** A draining proxy renews no lease, and a service manager starts the next only after its exit. One watcher that did not read made that take 5 s.

**Cause.** The stream's status waited behind its unread events. Also, nothing ended a proxy's JSON streams before the timeout.

**Fix.** In a shutdown, an HTTP/2 connection is closed once it has only waited for its client for 1 s without progress. JSON streams end after 0.5 s, in which a renewal completes, and have 0.5 s more to be read. Replicas do the same.

**Cost.** A client that accepts nothing for 1 s of a shutdown loses its unsent unary responses, for which it had the whole drain.

**Also found.** Plaintext HTTP/2, as of `curl --http2-prior-knowledge`, was served only as gRPC. It now reaches the JSON API.

**Test.** `TestStalledAndJSONWatchersDoNotDelayExitOfProxy` in `test/watch`.
