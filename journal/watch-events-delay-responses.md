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

## More than 1 MiB of reads still starved it

**Found by** another tester (a model) that wrote none of the code.

**Symptom.** Beside 16 readers on that link, a watch of 8% of it got 623 of 1,800 events and ended with `resync required`. So did a watch of 100 B/s beside 40.

**Cause.** A watch that meets a closed window leaves a few bytes in its stream, and sends nothing until they are written. They waited for a quantum of every blocked response, and new responses overtook them all.
Events also got only 64 KiB per turnover of an output of 1 MiB, and nothing if responses had filled it.

**Fix.** A connection counts by how much its events are below a quarter of its output, up to 64 KiB. That many may wait in their streams, and precede the blocked responses.
Events may also take a quarter of the output's backlog, even if responses have filled it. The longest delays in 50 s were:

| Readers, events | Before | After |
|---|---|---|
| 16, 40 KB/s | 18 s, with 692 of 1,000 events | 3.6 s, with 980 |
| 40, 40 KB/s | 17 s, with 436 | 4.7 s, with 971 |
| 40, 100 B/s | 25 s | 5.6 s |
| 40, 10 KB/s, with a lease | 7.2 s | 1.4 s |

**Failed attempt.** Giving a watch the first position only if all windows were open when it blocked changed nothing. The connection's window was usually the closed one.

**Cost.** The events of a connection with unread responses can add a third to its output, and 64 KiB in its streams. Events still wait for the 2 MiB that can precede them there.

**Tests.** `StreamInPartsKeepsItsShareBesideBlockedResponses` in `rpc`; test/overload: `ManyLargeReadsStarveNoWatchOfTheirClient`.

## What remains

Without its exemption of the watching client, `SlowRackProxy` passed twice with the first fix, and then failed in a whole run on a busy machine:
behind a rack proxy's link of 256 kbit/s, which also carries that proxy's upstream traffic, two of the client's writes were acknowledged in a minute.
The exemption and `TestKnownIssueWatchEventsOnNarrowLinkDelayResponses` therefore stay.

Samples of the proxy's sockets and queues show two delays. The link is shared by about 25 connections, with a round trip of 300 ms.

- The byte window of a client that renews leases falls to 1 or 2 KiB per round. Up to 200 small responses of its open-loop reads then wait in the server, although its socket is nearly empty.
- Just after the link narrows, the bytes in flight include lost ones, and earn the events a credit of 23 KB. That is several seconds of the connection's share.

No fix was tried. A larger minimum window would add to the queue from which it protects the renewals.
