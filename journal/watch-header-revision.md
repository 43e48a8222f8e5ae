# A watch's header passed undelivered events

**Found by** a tester (a model) that wrote none of the code, on `0f4185e`.

**Symptom.** After a restart of its replica, a watcher of npm's etcd3 had 158 of 300 events. One behind etcd's grpc-proxy had 16 of 501 without any fault. Neither got an error.

**Cause.** A catch-up response holds one page, but its header had the current revision, in imitation of etcd. etcd's response holds up to 1,000 revisions,
so its header is rarely ahead. npm's etcd3 and grpc-proxy take `header.revision + 1` as the watch's position. Every check here used the Go client's rule, the last event plus 1.

**Fix.** A header has the revision through which the watch is complete.

- A response with events: the revision before the watcher's cursor. A fragment has its events' revision, because the Go client keeps the first fragment's header.
- `created`: the start revision minus 1. npm resumes from this header too. The current revision would skip the backlog after a second disconnection, and that of a lagging replica would repeat events.
- `canceled`, on request: the revision before the cursor.

A proxy of `237f258` keeps its headers: it takes `created` for the current revision.

**Cost.** No time. It differs from etcd: a client cannot learn the current revision from the `created` response of a watch with a start revision.

**Tests.** test/watch: `ResumingAfterHeaderRevisionSkipsNoEvent`. `test/watchsim` checks every response through its header revision, and a mutation restores the bug.
`test/differential` expects the new `created` header.
