# Herds of lists

## Problem

6,000 clients listed 10,000 keys with a deadline of 5 s, and retried. 50 finished in 25 s, while 18 GB were sent and discarded.
Every read got a time slice in turn, and then an equal share of the sockets, so all missed their deadlines together.

## Decision

**Started reads finish first.** For its first 64 time slices, a read precedes those that have not started. One other task follows 64 preferred ones, so nothing starves.
This replaces the rule that let a started read overtake only its own client's.

**Identical ranges share an evaluation** (`largeread/read_group.go`). A call receives the response of any evaluation that began after its barrier, as reads share a barrier.
A cache by revision was rejected: it must know every change that alters a response without a new revision, such as a compaction.
So one revision can be encoded again for calls that arrive later, but only when no waiting call can use the previous response.

Each caller is authorized after the evaluation. If the auth state has changed since its start, the caller evaluates the range itself.
Each transfer is charged to its own client in full. A charge to the evaluating client would let a stalled reader use up another's share.

**A group transfers 64 MiB at a time.** A cheap evaluation does not help if the link or the clients' cores are the bottleneck. A transfer leaves that window after a second, so slow readers
delay only callers of the same range. A window for all reads was rejected, because 64 stalled clients would then delay every list.

**The first proxy merges identical lists** (`proxy/merged_lists.go`). While one is unanswered, the others wait. Those that wait when it is sent receive its response.
They are unsent, have equal credentials and metadata, and have finished waiting for writes.
After a failure they wait again, and [one goes upstream for all](merged-list-starvation.md). At first each was then sent by itself, so one refusal caused twenty lists.
The response goes to a sixteenth of them at a time.

## Measurements

All runs had four cores of a busy machine: one for a single replica, and three for the generator and all proxies. TLS and auth were on, and a list has 1.4 MB.
Three alternating runs each. The generator needs most of its cores to decode and check the lists, so these figures show a collapse or its absence, not a capacity.

    quorate-bench run-local --replicas 1 --server-cores 0 --client-cores 1-3 --topology direct -- herd --hosts 150 --duration 15s

| 3,000 direct clients | Got their list | The last after, s | Replica's cores | Replica's RSS, MiB (first run) |
|---|---|---|---|---|
| `2c5e5728` | 273, 326, 545 | | 0.99 | 1,382 |
| Order of slices and shared evaluation, without the window | 271, 199, 369 | | 0.99 | 1,278 |
| **With the window** | 3,000, 3,000, 3,000 | 13.4, 11.6, 10.8 | 0.45 | 443 |

The cores are also those of the first run. The guess that sharing the evaluation would be most of the gain was wrong: alone it gained nothing.
Without the window, the transfers filled the output budget, and the other calls fell back to evaluations of their own. The order of slices was not measured by itself.

With `--topology deployed` and 40 workers per host:

| 800 workers, 7 s | The last list after, s | Replica's cores | Rack proxy's cores |
|---|---|---|---|
| Without merging | 5.6, 4.2, 3.6 | 0.34, 0.27, 0.27 | 0.28, 0.26, 0.25 |
| Merged, all transfers at once | 4.3, 5.3, 2.5 | 0.12, 0.11, 0.10 | 0.05, 0.06, 0.06 |

| 3,000 workers, 15 s | Got their list | Leases lost |
|---|---|---|
| `2c5e5728` | 1,856, 2,873, 2,631 | 0, 0, 0 |
| Without merging | 2,630, 2,455, 2,457 | 0, 0, 0 |
| Merged, all transfers at once | 2,614, 2,060, 3,000 | 0, 1, 3 |
| **Merged, a sixteenth at a time** (a later series) | 3,000, 2,401, 2,433 | 0, 0, 0 |

Merging saves the upper tiers' work. It does not help where 75 hosts share three saturated cores, which no proxy can see. The lost leases there led to the rounds.

## A whole machine

32 quiet cores: ten for five replicas, six for the proxies, and the rest for two generator processes. Three alternating runs each. All 6,000 clients got their list in every run.

| Topology | Build | The last after, s | Timeouts |
|---|---|---|---|
| `direct` | | 4.6, 4.3, 3.9 | 0, 0, 0 |
| `deployed` | `d507a100` | 6.2, 4.6, 5.1 | 782, 0, 0 |
| | Calls join a list until it is sent, and stay merged after a failure | 4.6, 4.8, 4.4 | 0, 0, 0 |

The ranges overlap. On seven busy cores with 4,000 workers, that change took the refusals from 578 to none, in one run each.
An earlier 12 s through proxies had 4 to 10 cores of steal, and the proxies shared the generator's cores. The direct run had failed because one process cannot open 30,000 connections. The generator now says so.

## 60,000 clients on separate machines

[That run](where-the-time-goes.md#other-runs) took 25 s. By the logs of its 30 load machines, 20 were done within 10 s and 27 within 15 s. The others took about 18, 20 and 25 s.
The replicas used 3.5 of their 40 cores, and the busiest rack proxy 0.17, both as means of 30 s. So the tail is in a few load machines or their links; which of the two was not found, and nothing was changed.
Each host fetches the list at least twice, because its first call is sent before the others arrive. A rack proxy merges none, since each host is another user.

## A proxy that is short of CPU time

In `TestKnownIssueHerdOnSaturatedHostLeavesListsUnfinished`, a host proxy with 2% of a core can send 200 lists in about 20 s. It sent twelve at once, and they exceeded their timeout of 1 s together.

**The window of transfers starts at two** (`proxy/transfer_window.go`). It doubles every 20 ms up to a sixteenth of the connections, but only if that timer is punctual. The next list goes upstream once the window is full, or all transfers have started.
A fixed window of two was rejected: it would make 3,000 remote clients wait for each other's round trips.

| Build | All 200 lists after, s (limit 60) |
|---|---|
| With the [upstream call that outlives its client](merged-list-starvation.md) | Never: 122 lists |
| And the latest deadline first | Never: 83 lists |
| A fixed window of two, oldest or latest deadline first | 30, 30 |
| The growing window | 25 to 53 in 12 runs |
| **And the delay of the next list** | 23 to 41 in 12 runs |
| The same with two thirds of the quota | 53, 55, 56 |

The test's quota is not scaled to its machine, and one that is twice as slow would probably fail. So it still counts as a known issue.

Where the clients' cores are the bottleneck, nothing changed. Ten hosts of 150 workers on two cores had their last list after 6.5, 6.3 and 6.0 s, against 5.4, 7.8 and 5.5 s with `afa18316`, in alternating runs without steal. No lease was lost.

## What remains

- The target of 60,000 clients through proxies in 15 s does not fit one machine. etcd's client needs about 9 ms to receive and decode a list, which is 36 cores for 15 s, and 3,000 host proxies take about 40 MiB each.
- Only `Range` is shared, up to 32 MiB. Read-only transactions and `RangeStream` gain only the order of time slices.
