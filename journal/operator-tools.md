# Operator tools

## Problem

Nothing named the client that overloaded a cluster or the prefix that filled the quota. The page showed one replica's
readiness, so it was green with two of five dead, and `status` said ok with expired peer certificates.

## One verdict

`health.EvaluateMembers` is a pure function of the members' reports. The question was how a replica gets the others' reports.

| Option | Result |
|---|---|
| The browser asks every replica | Needs cross-origin requests, which the client port refuses on purpose, and gives no metric |
| A replica calls the others' client ports | It has no client certificate or user |
| Reports ride on heartbeats | Only the leader learns them, there is none when they matter most, and an established connection survives an expired certificate |
| A new peer connection per report (chosen) | Works without a quorum, and tests the addresses and certificates as a restart would. It costs a TLS handshake per peer, at most twice a second, and only while someone looks |

Certificates warn in the last fifth of their lifetime, at most 30 days. A fixed 30 days would never be healthy with short-lived certificates.

## top

Counters per user, host and prefix would cost every request three hash lookups and the verification of its token, all the time. A replica instead samples only while
`top` runs, and otherwise pays one atomic load. A uniform sample would miss the client that lists 100 MB once a second, so it is a priority
sample: a message's weight is 512 plus its bytes, and the threshold doubles whenever 8,192 samples are held. That costs 31 ns per message while it runs.

## du

The first version read every key, which took 1.14 s of CPU for 8 million. The index knows each leaf's key count, so a leaf whose eight evenly spaced samples share a prefix is now counted without reading the rest.

Growth comes from the history: the sum of each event's size minus that of the value that it replaced. Counting recently created keys would name the locks, which only churn.

## Cost

`fleet --scale 0.4 --data-scale 1`, aggregated, mutual TLS and auth, one core per replica: 137,000 requests/s on 8 million keys. One more client sent 10,000 reads/s, and
another wrote about 210 KiB/s under a new prefix. Both commands ran every ten seconds. The shares are those of their functions in 10 s profiles of all five replicas.

| | `top` | `du` | Time of `du` |
|---|---|---|---|
| Every key read, one run | 0.4% or more | 3.5% | 3.0-3.8 s |
| Samples of leaves, three runs | 0.63, 0.56, 0.45% | 0.35, 0.42, 0.31% | 1.2-1.4 s |

All nine `top` runs named that client first, at 9,586 to 10,338 requests/s, in 2.1 s. All nine `du --sort growth` runs named that prefix first. The estimated size of the 2.4 GiB was within 0.07% of `--exact`.
Scale 1 was not measured: the 14 cores could not also generate and proxy it.

## What the work uncovered

- A backup held the key that signs tokens, so a role that may only save backups could have signed root's. Backups now hold a random key, which a restore replaces anyway.
- Kubernetes restarts a container after exit code 78, and a diverged replica would serve again. It now leaves a marker file that stops the next start.
- A proxy reported no host for a worker on a Unix socket, and `127.0.0.1` for one on loopback. The receiver of a batch now substitutes the sender's address. A host name would not have matched the addresses of direct clients.
- The renewal counter missed the renewals that came through proxies.
- A container's umask leaves a Unix socket writable by its owner alone, hence `--socket-mode`.
