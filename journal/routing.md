# Routing: leaving a slow upstream

## Problem

A proxy left only a dead or frozen upstream, after 600 ms, by [two detectors](proxy-failover.md) that had to tell a frozen process from a backlog.
A follower with 3% loss multiplied the read p99 by seven, and hosts moved onto a slow rack proxy because its load was low.

## Decision

One state machine, `proxy/route`, compares the active upstream with a standby. Probes have a connection without a backlog, which removed the socket sampler and the echo.

| Verdict | Evidence | Action |
|---|---|---|
| Stalled | Another upstream answered three probes during one of its own, over 45 ms | Reads and the feed move, and numbered writes are sent again |
| Failed | Ten such probes, over 800 ms | Dedicated streams move too |
| Outlier | Its reads keep taking over twice the standby's expected latency | Reads and the feed move; writes follow once they are answered |

In the package's simulation, 12 proxies leave a frozen upstream within 100 ms, one with 50 ms of delay or a duty cycle of 25% within 1 s, and one with 3% loss within 3 s.

## What was wrong at first

| First version | Observation | Change |
|---|---|---|
| An interval is late from 5% of its reads, because hedging hides fewer | On separate machines, racks stayed on a follower with 3% loss. The feed is not hedged, and its p99 was 220 to 250 ms | From 1%, and a retransmission timeout counts twice |
| A trial of 50 probes before a rebalancing | A lossy upstream has no load, and passes 22% of such trials | 150 probes, or 15 when the active one is late or leads |
| Unused connections close after 2 s, and a slow probe opens others | With replicas at 10% of a core, no write succeeded for 15 s. The suspected cause is their TLS handshakes | Nothing closes for an interval after an overdue probe, and each verdict doubles the thresholds |
| A request is late by the clock | A throttled rack proxy blamed its replicas for its own pauses | Lateness counts from the end of the proxy's own delay |
| After 600 ms of silence, the only endpoint gets another connection, in case it is a load balancer | A rack proxy at 2% of a core went from 34 to 134 connections, and their handshakes left it no time for requests. Its longest write gap was 2.2 to 12 s in 11 of 12 runs | The wait grows with the upstream's former latency, to 3 s. The gap was at most 0.9 s in 8 runs |
| Late reads and trials count while the proxy itself is throttled | That rack proxy made one to three moves in 30 s between healthy replicas. It served 500 to 3,200 requests/s in six runs | No optional move after a late timer: 1,350 to 5,100 |
| All reads of a proxy go to one upstream | On separate machines at `--rate 10`, a replica's stall filled the window, which was worse than `5c152d4` | A read that the window has no room for goes to the standby, if that is faster |
| A busy proxy samples one endpoint every 2 s, starting after 10 s | Reads stayed on the leader for a whole run: 83 MB/s against 27 to 66 | Every second, and only among the endpoints that can be better |
| The standby is any second upstream | That was nearly always the leader, which has a connection anyway. At `--rate 20` it sent 128 MB/s, and one follower 35 | A busy proxy keeps a third upstream |
| Rebalancing evens out the request rates | At `--rate 10`, 30 racks moved 99 times in 18 s, onto a follower with 1.4 cores of steal and off it again | A busy proxy does not move to a replica whose reads are slower |
| Every feed moves after 45 ms | A feed of 23,000 subscriptions needs about 200 ms of its next upstream | The thresholds grow with the feed |
| Writes leave a deposed leader when it stops answering probes | A leader on a narrow link answers them, and kept its proxies' writes for 1.5 s. After a cut, three further probes added 100 ms to the election | Slow writes make the proxy ask the others every 100 ms. It sends them again 100 ms after a move, or at once if the former leader is silent |

## Lost packets

Moving away took 1 to 3 s, in which every retransmission timeout cost TCP's minimum of 200 ms. Linux 6.15 has `TCP_RTO_MIN_US`, and links between proxies and replicas now set 20 ms.
The kernel keeps delayed acknowledgments below that value (`tcp_delack_max`), so both ends must set it; a stock client's 40 ms would cause spurious retransmissions.

| 3% loss at `--rate 3`; worst second's p99 in ms, one run each | Before | After | Seconds without a fault, after |
|---|---|---|---|
| A follower: watches | 232 | 98 | 60-126 |
| The leader: locks | 639 | 98 | 41-124 |

In `bulk`, which saturates the leader's link, it had 7 and 40 timeouts in three million segments instead of none, and the same throughput.

A frozen follower still delays watches by 200-270 ms: about 50 until reads are late, 60 for three probes of the standby, and the rest for the subscriptions and the replay.
Only a second, live feed avoids the first two. It would double the feeds' bytes and the replicas' subscriptions, and was not built.

## Not built

- **Hedged renewals.** A renewal has seconds to spare, and its upstream is the leader, which a copy through a follower needs too. A stalled upstream's renewals are repeated at the move.
- **One upstream per core.** It spread one proxy over several replicas, but needed a detector per core. A fleet has more rack proxies than replicas.
