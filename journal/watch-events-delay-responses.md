# Responses waited behind watch events on a narrow link

**Found by** the fault suite.

**Symptom.** A client watched three times the events that its link of 50 KB/s carried, and nine of ten reads missed their deadline of 2 s.

**Cause.** Events filled the socket and the connection's output up to the client's flow-control window, and nothing overtakes them there. Only connections that renew leases had a [byte window](direct-clients-on-full-link.md).

**Fix.** While the kernel holds unsent bytes, `Watch` streams may add only enough for 200 ms, or for one more round trip. No delay is measured, so a longer path or a busy client is not throttled.
Beside a backlog of responses, events keep a quarter of the link. The reads now take 0.25 to 0.6 s.

**Cost.** Two system calls per 8 KiB of events, at most 20 times a second for a connection. What enters the socket before the limit starts, such as one very large event, still delays responses.

**Tests.** test/overload: `ResponsesOvertakeWatchEventsOnNarrowLink`.

## Large reads starved their client's watch

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** Beside four readers of 100 KB on 500 KB/s, a watch of 40 KB/s got 369 of 1,200 events and was canceled, against 1,170 on `0f4185e`. Beside eight, a watch of one event a second got 1 or 2 of 60 on both builds.

**Cause.** A watch could write only while the connection's whole output was below 64 KiB, and the credit of the other intervals was lost.

**Fix.** Only events count toward those 64 KiB, an unused share accumulates, and each write takes at least one quantum from the blocked streams. The two watches got 1,184 and 58 events within the minute.

**Cost.** A connection with unread responses can also hold 128 KiB of events. **Test.** test/overload: `LargeReadsOnNarrowLinkStarveNoWatchOfTheirClient`.

## What remains

Without its exemption of the watching client, `SlowRackProxy` passed twice with the first fix, and then failed in a whole run on a busy machine:
behind a rack proxy's link of 256 kbit/s, which also carries that proxy's upstream traffic, two of the client's writes were acknowledged in a minute.
The cause is not established. The exemption and `TestKnownIssueWatchEventsOnNarrowLinkDelayResponses` therefore stay.

Another tester found that events get only about 64 KiB per turnover of an output of 1 MiB. Beside 16 readers, a watch got 623 of 1,800 events and was canceled, against at most 7 on `0f4185e`.
No further fix has been tried: `TestKnownIssueManyLargeReadsStarveWatchOfTheirClient`.
