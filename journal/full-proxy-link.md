# Writes fail on a full, lossy link between proxies

**Found by** [a measurement of the feed's connection](calls-behind-events.md#a-full-link). **It is not fixed.**

**Symptom.** The events of 20 hosts exceed the 50 Mbit/s from their only rack proxy. With packets of 9,000 bytes and a queue of 40 or 20, a quarter to two fifths of the packets are dropped, acknowledgments too.
Puts then fail with `no replica is available` or `request timed out`, although overload should only delay or refuse them.

**Cause.** The first explanation, that one connection's acknowledgment timeout ends all to that upstream, is only half of it. At that loss, TCP's backoff can stop any connection for seconds, and two verdicts follow:

1. After 4 s on any connection, the proxy leaves the upstream. Four new handshakes must then cross the same link, within 3 s each.
2. After 5 s without an answered probe, the proxy fails its calls. That needs no ended connection, and input on other connections does not count.

The cells have the failed puts of each run, of about 5,000. The script is the `link` case of [backlog.sh](experiments/fan-out/backlog.sh), with an MTU of 9,000 and a queue of 40.
All ran on three cores of a busy machine, mostly beside other runs, so only the difference between none and some counts. The test's second unchanged runs made Reno the default of the namespace, which the servers select anyway.

| Variant | Script | Test, queue of 40 | Test, queue of 20 |
|---|---|---|---|
| Unchanged | 146, 32 | 242, 79 | 2,149, 2,243 |
| An acknowledgment timeout of 60 s | 0, 106, 134; no connection ended by it | | |
| `TCP_THIN_LINEAR_TIMEOUTS` wherever the retransmission timeout is shortened | 0, 173, 327 | 281 | 1,161 |
| 60 s for both verdicts | | 0 | 0 |

The last row confirms the cause, but is no fix: those timeouts end a connection whose packets alone are dropped, and report a real outage.
Replacing only the ended connection was not built, because the second row shows that it would not suffice.
A fix must suspend both verdicts while the only upstream still delivers bytes on some connection, or slow the feeds until the link drops few packets.

**Wrong start.** The test first used values of one repeated byte. The link then carried 8 MB in 25 s and dropped nothing, presumably because the feed compresses them.

**Test.** `TestKnownIssueFullLinkBetweenProxiesFailsWrites` in test/overload.
