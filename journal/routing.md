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

## Not built

- **Hedged renewals.** A renewal has seconds to spare, and its upstream is the leader, which a copy through a follower needs too. A stalled upstream's renewals are repeated at the move.
- **One upstream per core.** It spread one proxy over several replicas, but needed a detector per core. A fleet has more rack proxies than replicas.
