# Replacing a proxy reordered writes and failed large puts

**Found by** testers (models) that wrote none of the code.

**Symptoms and causes.**

- A timed-out JSON write overwrote a later one. Each idle HTTP/1.1 connection could start one more write in the replaced process, at any time, and nothing ordered it against the successor's session.
- A read through the successor showed a timed-out write absent, which then took effect. The predecessor waited only 5 s for its writes.
- Puts of 300 KiB failed for a client 30 ms away. The final GOAWAY followed the first after a fixed 20 ms, and grpc-go repeats no refused call above 256 KiB.

**Fix.** After the handover, a POST over HTTP/1.1 gets 307 with `Connection: close`, and is not executed. The final GOAWAY waits until each client has answered a PING behind the first, and the predecessor then waits for the requests that are still arriving; each step ends after 1 s. While an upstream works, it waits up to 20 s for its writes, which outlasts a silent connection, and tells the successor so each second.

**Failed attempt.** The first version redirected at once, also the first request of a connection that had just been accepted, and `curl -f` takes a 307 for a success. The predecessor now serves those first.

**Rejected.** Relaying a late request to the successor delays its cancellation again. Closing idle connections fails the requests that are on their way.

A write that outlasts these waits stayed unordered until [the successor learned its number](proxy-restart-order.md).

**Cost.** An HTTP client that follows no redirect sees one refusal per idle connection. A frozen client delays a replacement by up to 2 s. A successor of an earlier release still waits only 5 s.

**Tests.** `TestReplacedProxyRedirectsJSONWrite`, `TestReplacedProxyServesFirstRequestOfAcceptedConnection`, `TestReplacementWaitsForLargePutOfDistantClient`, `TestSuccessorWaitsForWriteOnSlowConnection`.
