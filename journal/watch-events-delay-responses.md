# Responses waited behind watch events on a narrow link

**Found by** the fault suite.

**Symptom.** A client watched three times the events that its link of 50 KB/s carried, and nine of ten reads missed their deadline of 2 s.

**Cause.** Events filled the socket and the connection's output up to the client's flow-control window, and nothing overtakes them there. Only connections that renew leases had a [byte window](direct-clients-on-full-link.md).

**Fix.** While the kernel holds unsent bytes, `Watch` streams may add only enough for 200 ms, or for one more round trip. No delay is measured, so a longer path or a busy client is not throttled.
Beside a backlog of responses, events keep a quarter of the link. The reads now take 0.25 to 0.6 s.

**Cost.** Two system calls per 8 KiB of events, at most 20 times a second for a connection. What enters the socket before the limit starts, such as one very large event, still delays responses.

**Tests.** test/overload: `ResponsesOvertakeWatchEventsOnNarrowLink`. test/fault: `SlowRackProxy`, which no longer exempts the watching client.
