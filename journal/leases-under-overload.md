# Leases under overload

**Found by** benchmarks at the limits: [reconnect-storms](reconnect-storms.md), [starved-proxy](starved-proxy.md) and the known issues' tests.

## Problem

Log time stops for a lost quorum and a stalled apply, but not for renewals in unread sockets or behind handshakes. So a saturated server charged its backlog to the workers. Their leases expired, and the expiries added to the load.
Keeping a lease is only half of the cure, because a holder stops by its own clock.

## Design

A server whose clients wait proposes `KindReportOverload`, from cluster version 6. It sets one replicated value: the log time, 10 s later, at which the overload ends. Until then:

- **Deferral.** A lease expires 20 s after its deadline. The deadline itself does not move. So a deferral needs no mark in the lease, cannot add up over reports, restarts or elections, and ends with the overload. The rule that a worker needs 30% of its TTL for a job already excludes a deferred one. An unrenewable lease is not deferred, because a break has stated its end.
- **Extension.** A renewal lasts three times the TTL, at most 30 s, and its response says so. After the overload, responses state the rest of the extension.

A dead worker's lease therefore ends at most 40 s after its TTL, in log time, whoever reports.

**The signal** is two consecutive samples, 0.5 s apart, with 16 connections that wait for a handshake, or for a poller that has kept one waiting for 100 ms. On a replica, 8,192 pending renewals count too. A proxy reports only if it listens on TCP and its upstream is a replica, so that one starved host delays nobody's expiry. A fault alone is no signal: a failover or restart of a lightly loaded cluster defers nothing.
In one run of the suites e2e, clients, proxy and bench on five shared cores, only `SlowProxyAcceptsBurstOfLargePuts` and `PauseLongerThanDeadlineExecutesNoWriteTwice` met the signal.

**Why no two holders overlap.**

| Schedule | Rule |
|---|---|
| A break, then a longer renewal | The renewal reports the loss revision, so the packages extend the lease but not that lock |
| An extension, then a break | The notice lasts until the lease's deadline |
| A backup, then an extension | No extension exceeds 30 s, the least default delay of a restore, export and promotion. A shorter `--restore-delay` gets a warning. An export with `--keep-locks` gives each lease the longest extension as etcd's `RemainingTTL` |
| A package of release 0.5 | It ignores the TTL of a renewal. It takes that of a grant for all renewals, so a grant is never extended |
| A slow clock of the holder | The packages count 90% of an extension, as `quorate lock` does of the TTL |

The packages add the extension to the renewal's send time, from which every deadline already follows, and renew at 20% of the longer TTL. Proxies pass the response on unchanged.

## Results

**A restart of all replicas under 600,000 direct workers** (`storm.sh`, `FAULT=all DURATION=32`, 32 cores, alternating runs). The two steps were not run apart at this size, and the generator does not renew less often after an extension.

| Build | Steal, cores | Leases lost | Locks lost | Normal again after |
|---|---|---|---|---|
| `ec392a62` | 3.3 | 150,021 | 1,788 | 26 s |
| | 1.7 | The run timed out | | |
| | 1.6 | 232,714 | 2,417 | Not within 32 s |
| `916f8ae4` | 1.2 | 0 | 0 | Not within 32 s |
| | 0.9 | 0 | 0 | Not within 32 s |
| | 0.4 | 0 | 0 | 20 s |

The candidate had less steal. Its recovery is no faster, and may be slower, because no expiry sheds load: the generator kept moving hosts, with 150,000 reconnections. Renewals took up to 50 s there, so holders that stop by their own clocks would have lost their jobs. One replica's death was not run at this size.

**Each step alone,** on five cores of a shared machine. A rack proxy with 0.02 cores has 600 sessions of etcd's client, 100 locks of the Go package and 1,000 calls a second, for 30 s. Nine runs each, four or eight at a time:

| | Runs in which package locks ended | etcd sessions ended, worst run | Leases expired, worst run | A dead worker's lease |
|---|---|---|---|---|
| Neither | 7 | 600 | 212 | 10.1 s |
| Deferral | 7 | 600 | 0 | 30.1 s |
| Extension | 1 | 0 | 0 | 10.1 s |
| **Both** | 0 | 0 | 0 | 30.1 s |

| | `BurstFarAboveReplicaCapacity…`: sessions ended of 300 | `starve.sh`, "Pause": leases lost |
|---|---|---|
| Neither | 96, 58, a timeout | 1,363, 0, 0 |
| Deferral | 171, 104, 1 | 0, 0 |
| Extension | 111, 12, 1 | Not run |
| Both | 56, 0, 1; later 31, 4, 59 | 0, 0, 0 |

## What remains

An extension needs one answered renewal after the report, so it cannot save a holder that gets none.

- `RestartOfSaturatedReplicas…` still ends 169 to 452 of 600 sessions, and 494 before. The handshakes take 18 s, and etcd's client gives up after 10.
- `BurstFarAboveReplicaCapacity…` ends fewer sessions, but still some, probably those whose first renewal is behind their own calls.
- `LockBurstUnderUnreadableQuota…` fails on its rate of successful calls, with or without this change.
- The starved rack proxy passed 10 of 10 runs, five of them beside busy loops, but only 6 of 12 with half its quota. It also passed 3 of 3 with both steps turned off. So its test stays an expected failure.

## Found in review

By a tester (a model) that wrote none of the code:

- **Two holders after `restore --empty`.** That command and `--skip-end` ask for the holders' longest TTL as the delay, and an extended holder worked for 12 s beside its successor. Both now add the longest extension. Test: e2e `EmptyRestoreWaitsForExtensionOfGivenTTL`.
- **The fault suite's check was too lenient.** One extension excused every lease of the run. It now allows a lease its own extension, and the deferral only if some extension overlaps its expiry. The generator checks the bound of an extension.
- **Kept:** the `RemainingTTL` of an export, because an extension can follow the backup; and reports by any holder of a certificate, because a rack proxy has no user. A proxy without one now logs the refusal.

## Rejected

- **A mark in each lease,** which moves its deadline once. `LeaseTimeToLive`, a break and the next renewal would each have to subtract it, and it would outlast a short overload.
- **The pollers' lasting delay as the signal,** at which they refuse calls. It appeared 3.5 s after the rack proxy's burst began, and hardly ever in the burst of `Lock` calls.
- **A deferral after every restart or death.** It would delay expiry on clusters that have no need for it.

## Cost

A dead worker's locks and jobs stay blocked for up to 40 s longer during an overload anywhere in the cluster. Whoever can overload a server, or has a client certificate, can cause that. Without auth, anybody can.
After an export with `--keep-locks`, an etcd without lease checkpoints keeps using `RemainingTTL` for the exported leases.

The generator's `late_expiry` and the fault suite's check allow for the deferral only if they have seen an extended renewal, and both now hold the cluster to each extension. A TTL of 30 s or more shows no extension, so the generator can report a deferral of such leases as late.

**Tests.** lockmodel: the scenarios "under overload". sim: `SeedsWithOverload`, `DeadWorkerExpiresUnderEndlessOverloadAndRestarts`. fsm: `overload_test.go`. backup: `extension_test.go`. clients: `lease_extension_test.go`. Python: `test_extension.py`.
