# Comparisons between releases on one machine

[measure.py](experiments/one-machine/measure.py) alternated the builds, with mutual TLS and auth. [The manual](../docs/performance.md#on-one-machine) has the method.

## `2f5463d` against both releases

Thousands a second, as the median and range of three runs of 0.7 s, and the median p99 in ms. The order of the builds rotated. A cell without a range is one run.
The first direct run of every system had up to 7 cores of steal. The machine was also slower than for the earlier figures below, without any reported steal:
etcd's `get` fell from 46,500 to 29,200, and `5c152d4`'s through a rack proxy from 475,000 to 374,000. So only differences beyond the ranges mean anything.

| Path | Workload | `2f5463d` | `5c152d4` | `237f258` | etcd 3.7.4 |
|---|---|---|---|---|---|
| Direct | `get` | 893 (334-977); 2.0 | 941 (339-998); 1.9 | 796 (433-894); 5.3 | 29.2 (28.5-32); 67 |
| Direct | `range`, 100 keys | 120 (53.1-145); 5.0 | 137 (62.2-138); 3.7 | 116 (59.8-186); 6.2 | 12.9 (10.4-13.8); 56 |
| Direct | `put` | 218 (126-238); 11 | 109 (104-222); 18 | 182 (146-243); 13 | 15.8 (12.3-17.8); 127 |
| Direct | `txn` | 230 (105-276); 8.6 | 176 (117-215); 17 | 183 (116-186); 18 | 12.8 (10.3-13.7); 133 |
| Direct | `keepalive` | 437 (134-473); 4.1 | 413 (165-419); 4.2 | 427 (187-453); 5.0 | 9.11 (3.15-12.6); 498 |
| Direct | `watch-catch-up` | 23,200 (14,700-24,600); 46 | 22,900 (17,700-24,400); 44 | 10,300 (8,780-11,200); 108 | 597 (588-627); 598 |
| Direct | `lock`, 100 waiters | 0.5 (0.17-0.5); 224 | 0.54 (0.25-0.56); 197 | 0.43 (0.22-0.45); 270 | 0.15 (0.11-0.16); 737 |
| Direct | `get`, 64 KiB | 84 (33.9-91.7); 2.5 | 84.9 (51.5-97.5); 2.6 | 73.9 (31.9-85.4); 2.4 | 9.2 (8.52-13.5); 29 |
| Direct | `get`, 1 MiB | 5.04 (2.67-5.44); 6.8 | 4.41 (2.75-5.5); 8.7 | 3.45 (2.38-3.66); 11 | 1.32 (1.27-1.6); 32 |
| Direct | `put`, 64 KiB | 2.51 (1.98-3.09); 69 | 2.28 (1.87-2.83); 101 | 3.16 (2.39-3.26); 71 | 1.18 (1.18-1.43); 142 |
| Direct | `put`, 1 MiB | 0.21 (0.15-0.27); 201 | 0.23 (0.17-0.24); 158 | 0.21 (0.16-0.22); 114 | 0.084 (0.071-0.09); 285 |
| Direct | `get`, one client | 2.62 (0.79-3.11); 0.8 | 2.9 (1.51-3.13); 0.7 | 1.56 (1.25-1.8); 1.5 | 0.53 (0.28-0.57); 2.8 |
| Direct | `put`, one client | 0.85 (0.31-0.96); 2.4 | 0.9 (0.42-1.01); 1.7 | 0.79 (0.32-0.8); 2.9 | 0.34 (0.21-0.34); 4.1 |
| Direct | `keepalive`, one client | 0.81 (0.46-0.86); 2.7 | 0.72 (0.66-0.93); 3.1 | 0.73 (0.45-0.8); 2.4 | 1.09 (0.89-1.15); 1.8 |
| Direct | `lock`, one client | 0.25 (0.17-0.25); 3.9 | 0.3 (0.16-0.33); 2.4 | 0.25 (0.21-0.29); 2.9 | 0.11 (0.098-0.15); 6.5 |
| Direct | `get`, stock client | 124 (121-131); 59 | 126 (113-128); 59 | 123 (118-138); 56 | 34.7 (29.1-36.4); 57 |
| Direct | `put`, stock client | 104 (98.8-117); 35 | 99.3 (82.2-105); 35 | 94.9 (82.7-112); 30 | 17 (15.2-19.8); 105 |
| Direct | `get`, JSON | 65.4 (52.6-70.4); 15 | 51.6 (44.8-51.9); 16 | 51.3 (48.7-53.8); 17 |  |
| Direct | `put`, JSON | 42 (35.2-42.9); 22 | 43.9 (27.1-50.4); 19 | 44.7 (35.8-50.2); 18 |  |
| Direct, 16 B, 8,000 clients | `txn` | 922 (826-962); 19 | 837 (798-869); 30 | 352; 194 |  |
| Rack proxy | `get` | 277 (210-334); 7.5 | 374 (279-504); 5.5 | 226; 11 | 14.5 (14.4-17.6); 144 |
| Rack proxy | `range`, 100 keys | 14.3 (13.7-17.5); 24 | 14.2 (12.5-17); 26 | 13.9; 26 | 5.35 (5.15-5.84); 135 |
| Rack proxy | `put` | 128 (102-142); 17 | 178 (119-202); 12 | 151; 10 | 12.1 (11.7-12.6); 213 |
| Rack proxy | `txn` | 124 (96.6-134); 17 | 134 (130-168); 16 | 124; 16 | 9.7 (8.69-10.7); 221 |
| Rack proxy | `keepalive` | 244 (206-288); 17 | 303 (257-374); 6.0 | 236; 11 |  |
| Rack proxy | `watch-catch-up` | 3,840 (3,320-4,020); 106 | 3,150 (2,930-4,050); 106 | 841; 518 | 548 (548-549); 573 |
| Rack proxy | `lock`, 100 waiters | 0.5 (0.41-0.53); 242 | 0.57 (0.38-0.62); 199 | 0.51; 219 | 0.17 (0.14-0.19); 655 |
| Rack proxy | `get`, 64 KiB | 6.37 (6.01-6.97); 20 | 7.26 (7-7.82); 19 | 10.1; 13 |  |
| Rack proxy | `get`, 1 MiB | 0.39 (0.38-0.41); 51 | 0.48 (0.46-0.54); 43 | 0.41; 58 |  |
| Rack proxy | `put`, 64 KiB | 2.15 (2.14-2.24); 73 | 1.99 (1.78-2.62); 80 | 2.28; 94 |  |
| Rack proxy | `put`, 1 MiB | 0.17 (0.16-0.18); 194 | 0.18 (0.16-0.22); 140 | 0.17; 156 |  |
| Rack proxy | `get`, one client | 1.74 (1.16-1.8); 1.2 | 1.59 (1.26-1.71); 1.2 | 1.92; 0.9 |  |
| Rack proxy | `put`, one client | 0.53 (0.49-0.7); 3.2 | 0.68 (0.47-0.72); 2.5 | 0.69; 2.3 |  |
| Host proxies | `get` | 391 (352-412); 4.0 | 497 (384-585); 3.2 | 295; 5.5 |  |
| Host proxies | `range`, 100 keys | 39.5 (29.2-43.8); 13 | 39.6 (28.1-47.9); 13 | 32.5; 15 |  |
| Host proxies | `put` | 180 (162-211); 11 | 174 (165-194); 10 | 214; 8.3 |  |
| Host proxies | `txn` | 155 (154-180); 12 | 154 (133-176); 14 | 144; 24 |  |
| Host proxies | `keepalive` | 338 (267-395); 5.2 | 362 (290-369); 4.0 | 223; 12 |  |
| Host proxies | `watch-catch-up` | 9,650 (9,230-10,600); 48 | 9,820 (9,730-11,500); 39 | 2,570; 324 |  |
| Host proxies | `lock`, 100 waiters | 0.54 (0.36-0.57); 199 | 0.61 (0.39-0.65); 198 | 0.51; 206 |  |
| Host proxies | `get`, 64 KiB | 22.7 (22.2-30.6); 10 | 24.7 (22.3-26.8); 8.6 | 23.7; 9.2 |  |
| Host proxies | `get`, 1 MiB | 1.31 (1.24-1.42); 26 | 1.1 (0.98-1.5); 28 | 1.42; 27 |  |
| Host proxies | `put`, 64 KiB | 2.55 (2.45-2.98); 65 | 2.94 (2.91-3.11); 72 | 2.6; 94 |  |
| Host proxies | `put`, 1 MiB | 0.2 (0.18-0.23); 234 | 0.21 (0.2-0.21); 133 | 0.23; 233 |  |
| Host proxies | `get`, one client | 1.59 (1.3-1.91); 1.2 | 1.65 (1.53-1.75); 1.1 | 1.69; 1.0 |  |
| Host proxies | `put`, one client | 0.68 (0.56-0.73); 2.5 | 0.74 (0.43-0.82); 2.0 | 0.73; 2.0 |  |

Slower than a release:

- **A saturated rack proxy with one core.** Large reads are below `5c152d4`'s range, by 12% at 64 KiB and 19% at 1 MiB. The medians of `get`, `put` and `keepalive` are 19 to 28% lower,
  with ranges that overlap, and the p99 of `keepalive` is 17 ms against 6. It was not profiled.
- **Host proxies:** `get` by 21% and the 64 KiB `put` by 13%, with ranges that overlap. The p99 of a 1 MiB `put` is 234 ms against 133.
- **Direct 64 KiB puts** are still a fifth slower than `237f258`'s, with ranges that overlap.

`broadcast` offered 448 million deliveries a second to one replica on 16 cores, which delivered 6.4 million with a p99 of 18 s. `5c152d4` had delivered 158 to 262 million.
That was one run, and its cause is unknown. On 7 cores the two builds were equal: 86 against 82 million with 560 hosts, and 93 against 87 million with 1,120.

The fleet rows of the manual are those of the next section, of builds shortly before `2f5463d`, plus one run of scale 0.02 on `2f5463d` and on etcd.
The failover trials at scale 0.1, the restart and the rebuild ran beside the race and fault suites. The generator dropped 8 to 43% of those trials' requests, and none at scale 0.02.
The busy trials of a shutdown were ended after 230 s, before their history check had finished. No trial lost a lease.
An idle connection took 42 to 45 KiB just after its handshake, garbage included. Mass expiry, stalled streams and the memory with 2 GB were not measured again.

The isolation run with a million keys found that replicas diverged on replay: apply cleared a large command's buffers, to which the next command of a packed entry still referred.
The default size of that test replays too little to split such an entry between two batches. Logging each part of the state hash at every entry, live and in the replay, located it.
In one such run before the fix, a replica with a correct state also ended during the random transactions, shortly after a compaction. Its log was not kept.
That did not recur in 26 runs of the fixed build, 19 of them with 16 times the compactions, and the race detector found nothing.

## The manual's earlier figures

Except for the fleet and the frozen or cut-off leader, these are of `5c152d4` or shortly before it.

### The fleet

Three runs of 3 to 5 s each, in order. Latencies are in ms, and include the generator's send lag. Only Quorate at scale 0.02 met the objective. It had no error, lost lease or violation in any run.

| `fleet` | Read p99 | Lock p99 | Watch p99 | Send lag p99 | Replica cores |
|---|---|---|---|---|---|
| Scale 0.02, stock client: 6,900 requests/s | 2.0, 2.1, 2.0 | 2.8, 2.9, 3.1 | 3.3, 3.0, 2.8 | 1.2 | 2.6-2.8 |
| The same on etcd | 14, 13, 17 | 13, 12, 13 | 17, 18, 16 | 1.0-1.3 | 7.9 |
| Scale 0.1, stock client: 34,400 requests/s | 30, 35, 30 | 30, 34, 30 | 28, 31, 31 | 9-14 | 3.8-4.0 |
| The same on etcd | 434, 289, 301 | 336, 218, 214 | 342, 201, 209 | 36-39 | 13.4-13.6 |
| Scale 0.1, stock client, deployed | 145, 130, 115 | 138, 132, 112 | 134, 117, 114 | 47-53 | 3.5-3.7 |
| Scale 1: 344,000 requests/s, 3,000 connections, 200 MB | 6.4, 8.8, 5.4 | 6.6, 8.5, 4.7 | 38, 39, 37 | 0.3-0.8 | 13.4-13.5 |
| The same with `--client batch --rate 5`: 1,720,000 requests/s | 18, 32, 14 | 18, 31, 14 | 42, 58, 38 | 5-20 | 10.3-10.6 |
| Scale 1, 60,000 connections, 20 MB; four runs with 1.2, 0.4, 0.3 and 0 cores of steal; none refused | 113, 151, 94, 69 | 106, 141, 86, 61 | 348, 328, 307, 266 | 0.7-4.0 | 14.5-14.7 |
| A plaintext TCP echo with those connections and that rate | 1.1, 0.9, 0.8 | | | | 7.1-7.4 |

### Single operations

The median and range of three alternating closed-loop runs of 1 s (0.5 s for one client). Values have 256 B unless stated.

| Workload | Quorate, thousands/s | etcd | Quorate p99, ms | etcd |
|---|---|---|---|---|
| `get` | 909 (900-917) | 46.5 (41.4-47.2) | 1.8 (1.79-1.89) | 41.5 (40.4-47.1) |
| `range`, 100 keys | 164 (160-173) | 19.8 (18.3-21) | 2.58 (2.46-2.7) | 35.8 (32.8-36.9) |
| `put` | 251 (248-277) | 25.4 (23.5-26.2) | 6.01 (5.92-6.37) | 73.7 (69.1-81.9) |
| `txn` | 211 (208-235) | 18.8 (18.8-19.9) | 7.74 (6.3-8) | 91.6 (91.1-100) |
| `txn`, 16 B, 8,000 clients, 3 s | 899 (887-965) | 20.2 (18.2-20.7) | 28.8 (23-50.7) | 635 (590-643) |
| `keepalive` | 448 (435-480) | 28.1 (23.8-33) | 3.41 (2.98-3.5) | 340 (319-360) |
| `watch-catch-up`, deliveries | 23,500 (23,000-24,200) | 864 (774-884) | 53.8 (42.8-54) | 578 (553-610) |
| `lock`, 100 waiters | 0.69 (0.687-0.691) | 0.267 (0.247-0.268) | 156 (153-164) | 442 (436-508) |
| `get`, 64 KiB | 85.9 (85.2-90.1) | 16.9 (16.5-19.2) | 1.77 (1.64-1.81) | 15 (13.2-16.1) |
| `get`, 1 MiB | 6.11 (6.01-6.38) | 2.09 (2.09-2.15) | 5.66 (5.41-6.08) | 20 (19.7-20.5) |
| `put`, 64 KiB | 4.33 (3.91-4.81) | 2.03 (1.83-2.07) | 55 (48.6-72.2) | 111 (97.3-115) |
| `put`, 1 MiB | 0.378 (0.325-0.398) | 0.133 (0.127-0.139) | 62.2 (56.3-81.4) | 213 (208-218) |
| `get`, stock client | 165 (162-172) | 49.2 (46.2-49.9) | 41.7 (41-48.4) | 40.7 (39.9-42.2) |
| `put`, stock client | 145 (138-149) | 25.6 (23.2-25.7) | 19.6 (19.6-21.6) | 74.8 (70.7-76.3) |
| `get`, JSON | 80.2 (78.7-84.8) | - | 10.1 (9.6-10.2) | - |
| `put`, JSON | 60.1 (57.1-60.6) | - | 10.1 (9.21-10.1) | - |
| `get`, one client | 2.57 (2.4-2.97) | 1.15 (0.916-1.26) | 0.555 (0.491-0.583) | 1.25 (1.14-1.53) |
| `put`, one client | 1.11 (0.997-1.12) | 0.732 (0.554-0.791) | 1.25 (1.2-1.42) | 2.04 (1.9-2.94) |
| `keepalive`, one client | 1.05 (1-1.1) | 1.96 (1.88-4.32) | 1.44 (1.18-1.95) | 0.747 (0.373-0.779) |
| `lock`, one client | 0.436 (0.436-0.454) | 0.304 (0.276-0.34) | 1.76 (1.53-1.87) | 2.5 (2.3-2.59) |

etcd answers no JSON request under certificate auth. Its lone `keepalive` is faster because it changes only the leader's memory; Quorate commits it to a majority's disks.

For a lone user, in one run, the `client` package locked and unlocked in a median of 2.0 ms, and a put reached its cache in 1.1 ms.
`quorate get`, `put` and `lock` each took 22-24 ms from start to exit.

### Through proxies

Likewise, with three replicas of two cores each. Each cell is thousands a second, and the median p99 in ms.

| Workload | One rack proxy on one core | Four host proxies on three cores |
|---|---|---|
| `get` | 475 (473-529); 3.12 | 632 (630-633); 2.19 |
| `put` | 250 (224-259); 6.94 | 267 (252-287); 5.92 |
| `keepalive` | 445 (443-476); 3.68 | 467 (441-480); 3.18 |
| `range`, 100 keys | 26.1 (22.7-27.1); 14.3 | 54.8 (52.2-55.3); 10 |
| `get`, 64 KiB | 11.2 (9.89-12.1); 10.8 | 31.3 (30.2-32.2); 6.62 |
| `get`, 1 MiB | 0.768 (0.615-0.773); 30.7 | 1.93 (1.76-1.96); 16.9 |
| `get`, one client | 2.03 (2-2.34); 0.627 | 2.28 (2.21-2.32); 0.579 |

### Failover

The longest gap in one client's writes, in ms, over [20 trials](../docs/fault-suite.md) under `fleet --scale 0.1`, with the default read mode and election timeout. Two clusters ran at once, as root.

| The leader | p50 | p90 | Maximum |
|---|---|---|---|
| Shuts down | 10 | 15 | 18 |
| Is killed | 29 | 42 | 57 |
| Freezes, at scale 0.01 | 198 | 216 | 221 |
| Is cut off, at scale 0.01 | 238 | 281 | 1,184 |

### Recovery and memory

[lifecycle.py](experiments/one-machine/lifecycle.py) measures the first three rows. Each figure is one run.

| Measurement | Result |
|---|---|
| Restart of a follower with 2 GB, at scale 1 | 3.8 s |
| Rebuild of an empty replica, likewise | 11 s |
| Resident memory per idle connection, just after 15,000 TLS handshakes and including their garbage | 43 KiB |
| Resident memory of a replica with 2 GB, before its history is full | 3.9, 3.9, 3.9 GiB |
| 20,000 leases due at once, at scale 1 with 20 MB | p99 32, 83, 56 ms late. Other reads: p99 11, 9, 11 ms |

### Core scaling

One replica, three runs of 1.5 s. On 16 cores, 12 serve clients. The generator has 16 other cores.

| Per second | 2 cores | 16 cores |
|---|---|---|
| `get`, thousands | 612, 654, 654 | 2,920, 2,907, 2,966 |
| `get --client batch`, thousands; the larger replica uses only 9 cores | 2,394, 2,565, 2,800 | 7,082, 8,005, 8,601 |
| `broadcast`, million deliveries | 34, 35, 37 | 249, 158, 262 |

### Watches

Five replicas with mutual TLS and auth have three cores each of one 32-core AMD EPYC VM. Each cell lists three runs.

```sh
taskset -c 16-31 go test ./test/watch -run '^$' -bench 'ResumeStreams|ProxyRestart' -benchtime 1x -replica-cores 0-2,3-5,6-8,9-11,12-14
bin/quorate-bench run-local --topology direct --server-cores 0-14 --client-cores 15-31 --system 'new=bin/quorate --watch-stall-timeout 8s' -- \
  fleet --read-factor 0.5 --data-scale 0.02 --warmup 2s --duration 14s --scenario stalled-streams --scenario-delay 1s --stall-duration 11s
```

| Event | Result | Other clients' p99, ms |
|---|---|---|
| 30,000 direct streams of root resume from a million revisions behind | 0.67, 0.64, 0.77 s | Put 7.9, 6.3, 6.4. Read 7.4, 5.1, 4.9, against an objective of 5 |
| 3,000 idle watches of one Go client resume after their proxy restarts | One read each: 2.3, 2.0, 1.8 s | Not measured |
| 600 direct streams stall | All cut off. Largest RSS 503, 505, 501 MiB | Watch 27, 26, 26. Read 5.9, 4.1, 4.0. Write 6.2, 4.2, 4.3 |
| The same load without them | Largest RSS 508, 502, 490 MiB | Watch 28, 26, 26. Read 7.9, 5.1, 5.1. Write 7.9, 5.2, 5.7 |

### Isolation

The longest latency, in ms, of light clients that write, read and renew beside each load: one on each of three replicas, and one behind a proxy. All use mutual TLS and
auth. The replicas have seven cores each of one 32-core AMD EPYC VM, and share its disk. No light request failed, and no lease was lost.

```sh
printf '%s\n' '#!/bin/bash' 'n=$1; shift' 'case $n in proxy) c=21-22;; light) c=23;; *) c=$((n*7))-$((n*7+6));; esac' 'exec taskset -c $c "$@"' > pin; chmod +x pin
taskset -c 24-30 go test ./test/isolation -v -wrapper $PWD/pin -keys 1000000 -duration 1500ms -memory-mib 4096
taskset -c 24-30 go test ./test/isolation -v -run FullCluster -wrapper $PWD/pin -fill-quota -duration 400ms -memory-mib 3072
```

| Load | 1 million keys, three runs | 10 million keys |
|---|---|---|
| 64 clients copy 7 to 128 MiB per transaction | 36, 32, 50 | 74 |
| 16 clients send writes with 4,032 range compares | 24, 32, 27 | 38 |
| 64 read-only transactions with those compares are canceled | 5, 4, 6 | 6 |
| 16 JSON lists of a million keys | 10, 6, 7 | 14 |
| 64 gRPC lists of a million keys through the proxy | 13, 14, 13 | 43 |
| 15,000 concurrent scans of 400 keys through the proxy | 101, 113, 60 | 88 |
| 64 writers of 500 KB values | 59, 58, 52 | 116, **234**, 66 |
| 300 `Leader` calls over 128 MiB of data, and 1,500 `Campaign` calls of 1 MiB | 27, 24, 27 | 110 |
| 2,000 clients list 60,000 leases | 6, 9, 32 | 13 |
| 10,000 waiters join one lock | 28, 54, 60 | 65 |
| Five leases of 50,000 scattered keys end | 41, 38, 52 | 69 |
| Random expensive transactions | 64, 47, 87 | 78 |
| Peak memory of a replica, in GiB | 1.5, 1.5, 1.4 of 4 | 4.0 of 8 |
| The same during a restart of all replicas | 0.7, 0.7, 0.8 | 2.7 |
| Peak memory of the proxy, in MiB | 64, 72, 73 | 67 |

| Load on an empty cluster, three runs | Latency | Highest peak memory, and at a restart |
|---|---|---|
| Lease grants until a 16 MiB quota refuses them | 3, 3, 3 | 60 MiB |
| 100 B values until the default quota of a 3 GiB `--memory-limit` refuses them, then overwrites | 82, 47, 59 | 1.1 and 1.0 GiB |
| The same with 10 KB values, in transactions of 1 MB | 131, 159, 185 | 1.4 and 1.3 GiB |

One run misses the target of 200 ms: a read through the proxy took 234 ms while a follower was behind. Large writes [wait for such a follower](../docs/architecture.md), which bounds its lag in bytes but not in time.
The 500 KB values on a million keys ran without the preceding loads. Memory is the peak resident size; no cgroup enforced the limits.
Under a cgroup limit of 3 GiB, with all processes on 8 cores, the last two loads peaked at 1.2 GiB and had latencies of 138 and **329** ms (one run).

## `5c152d4` against `237f258`

This is `a167c5f`. The direct and rack figures of `range` and the 64 KiB `get` are of `2f991ef`, which changed their socket writes: before it, `range` had 131 against 137 direct and 16.6 against 23.4 through the rack proxy.
The earlier failover, recovery, expiry, client and 369,000 requests/s overload figures are of `2f991ef` too.

Thousands a second, new / old: the median and range of three alternating runs. The first old direct run had up to 3.1 cores of steal. Bold medians are below the old range.

| | Direct | Rack proxy | Host proxies |
|---|---|---|---|
| `get` | 909 (900-917) / 846 (733-910) | 475 (473-529) / 322 (260-347) | 632 (630-633) / 443 (395-484) |
| `range`, 100 keys | 164 (160-173) / 155 (119-161) | 26.1 (22.7-27.1) / 24.9 (21.8-27.4) | 54.8 (52.2-55.3) / 48.8 (43.1-50.9) |
| `put` | 251 (248-277) / 253 (205-270) | 250 (224-259) / 206 (205-240) | 267 (252-287) / 268 (240-275) |
| `txn` | 211 (208-235) / 197 (177-212) | 214 (197-230) / 161 (153-200) | 216 (214-232) / 225 (205-241) |
| `txn`, 16 B, 8,000 clients, 3 s | 899 (887-965) / 377 (362-395) |  |  |
| `keepalive` | 448 (435-480) / 472 (391-476) | 445 (443-476) / 261 (250-333) | 467 (441-480) / 316 (260-333) |
| `watch-catch-up`, deliveries | 23,500 (23,000-24,200) / 13,000 (12,200-14,500) | 3,970 (3,950-5,110) / 1,300 (1,230-1,450) | 12,100 (12,000-14,000) / 3,860 (3,400-4,130) |
| `lock`, 100 waiters | 0.69 (0.687-0.691) / 0.589 (0.555-0.612) | 0.832 (0.803-0.849) / 0.607 (0.606-0.61) | 0.821 (0.66-0.93) / 0.662 (0.603-0.68) |
| `get`, 64 KiB | 85.9 (85.2-90.1) / 83.3 (76.2-84.4) | 11.2 (9.89-12.1) / 10.3 (10.1-10.4) | 31.3 (30.2-32.2) / 32.5 (31.2-34.1) |
| `get`, 1 MiB | 6.11 (6.01-6.38) / 4.95 (4.72-5.03) | 0.768 (0.615-0.773) / 0.495 (0.464-0.541) | 1.93 (1.76-1.96) / 1.92 (1.69-1.94) |
| `put`, 64 KiB | **4.33 (3.91-4.81) / 5.19 (4.74-5.45)** | **4.47 (3.92-4.47) / 5.44 (5.18-6.04)** | **5.86 (5.45-6.46) / 6.08 (6.05-6.73)** |
| `put`, 1 MiB | 0.378 (0.325-0.398) / 0.331 (0.243-0.359) | 0.402 (0.394-0.408) / 0.324 (0.256-0.337) | 0.404 (0.356-0.428) / 0.382 (0.381-0.395) |
| `get`, stock client | 165 (162-172) / 175 (151-175) |  |  |
| `put`, stock client | 145 (138-149) / 145 (130-148) |  |  |
| `get`, JSON | 80.2 (78.7-84.8) / 77.3 (61.7-77.9) |  |  |
| `put`, JSON | 60.1 (57.1-60.6) / 58.5 (47.1-62.4) |  |  |
| `get`, one client | 2.57 (2.4-2.97) / 2.38 (1.91-2.49) | 2.03 (2-2.34) / 2.19 (1.82-2.22) | 2.28 (2.21-2.32) / 2.39 (2.11-2.44) |
| `put`, one client | 1.11 (0.997-1.12) / 1.01 (0.96-1.04) | 1 (0.969-1.04) / 0.922 (0.914-0.937) | 1.1 (1.1-1.11) / 0.959 (0.95-1.08) |
| `keepalive`, one client | **1.05 (1-1.1) / 1.14 (1.12-1.2)** |  |  |
| `lock`, one client | **0.436 (0.436-0.454) / 0.47 (0.441-0.488)** |  |  |

The direct 64 KiB put also has a worse p99, 49-72 ms against 26-41. Its cause and that of the slower lone clients were not found.

| Three runs | New | Old |
|---|---|---|
| Direct fleet with 2 GB: lock p99, ms | 14.8, 17.0, 19.2 | 12.5, 6.9, 18.4 |
| Read p99 | 18.8, 18.9, 13.4 | 16.9, 9.7, 28.5 |
| Watch p99 | 47, 43, 34 | 45, 40, 39 |
| Replica cores | **13.2, 12.7, 12.9** | 12.3, 12.4, 12.6 |
| Steal, cores | 0.4, 1.3, 0.6 | 1.3, 0.3, 0.1 |
| Largest RSS, MiB | 3,973, 4,032, 4,036 | 4,494, 4,392, 4,491 |
| Scale 0.02: lock p99; cores | 3.0, 3.2, 2.8; 2.5-2.7 | 4.5, 2.9, 2.9; 3.2-3.3 |
| Scale 0.1 | 37, 34, 31; 3.8-4.0 | 41, 35, 41; 6.0-6.1 |
| `get` on 2 cores, thousands a second | 612, 654, 654 | 440, 439, 461 |
| On 16 cores | 2,920, 2,907, 2,966 | 2,144, 2,491, 2,457 |
| `broadcast` on 2 cores, millions a second | 34, 35, 37 | 23, 24, 24 |
| On 16 cores | 249, 158, 262 | 25, 26, 25 |

Reads scale by 4.5 from 2 to 16 cores. There are 2 and 12 pollers, all saturated, so 6 would need no loss at all. Each of the 12 serves 243,000 a second against 327,000; that loss was not profiled.

## Single operations of `b7dbc42`

Thousands a second, new / old. Direct figures are medians of three runs. The proxies' are one run: three more, on a machine that tests saturated, varied by a factor of two or more.

| | Direct | Rack proxy | Host proxies |
|---|---|---|---|
| `get` | 938 / 933 | 459 / 327 | 607 / 340 |
| `range` | 155 / 153 | **11.7 / 22.2** | 47 / 34 |
| `put` | 276 / 274 | 214 / 221 | 258 / 215 |
| `txn` | 222 / 205; **p99 12.7 / 7.9 ms** | 198 / 177 | 200 / 194 |
| `txn`, 16 B, 8,000 clients | 627 / 413 | | |
| `keepalive` | **444 / 489** | 410 / 263 | 416 / 236 |
| `watch-catch-up` | 26,400 / 15,200 | 4,259 / 1,110 | 8,400 / 2,772 |
| `lock` | 0.77 / 0.60 | 0.94 / 0.64 | **0.48 / 0.56** |
| `get`, 64 KiB | 92 / 80 | **7.6 / 10.0** | **13 / 26** |
| `get`, 1 MiB | 5.4 / 5.2 | 0.58 / 0.57 | **0.74 / 1.28** |
| `put`, 64 KiB | **4.1 / 5.8** | **4.3 / 5.8** | **3.4 / 5.1** |
| `put`, 1 MiB | **0.26 / 0.34** | 0.32 / 0.28 | **0.25 / 0.36** |
| `put`, stock client; JSON | **142 / 150; 61 / 66** | | |

Large puts pay for the [limit on the WAL](snapshots.md). A large read that finds its batch stream backlogged is sent again as a call of its own.
Pooling that call's buffers took a rack proxy from 9.1 to 13.3 thousand lists, 5.1 to 8.8 thousand 64 KiB reads and 369 to 620 reads of 1 MiB a second
(one run each; the old build also ran 22 to 41% faster in the second). Yielding before each flush, so that such calls share system calls, gained nothing.

## The direct fleet of `b7dbc42`

| Read p99 at scale 1, ms | New | Old |
|---|---|---|
| 3,000 connections, 2 GB | **244, 791, 717** | 13, 103, 56 |
| Its send lag | 229, 774, 705 | 1.7, 90, 38 |
| Its replica cores | **13.4** | 12.3-12.5 |
| 200 MB, generator not pinned | **31, 20, 21** | 20, 15, 14 |
| Its steal, cores | 1.1, 1.8, 1.2 | 0.2, 0.3, 0.5 |
| 60,000 connections | 528, 416, 481 | 328, 428, 1,147 |

We guessed that the new build sent more and smaller packets. It sends 5% more, but the cause was the instrument: the virtual disk interrupts only core 31,
and a pinned shard of the generator was on it in 16 of 17 runs. With a shard forced onto that core, the lock p99 was 334 ms and the send lag 317 ms.
With none there, the same build had 8.2 and 6.5 ms, against 18.3 and 7.4 ms for `237f258`. Why the old build saturated that shard less was not measured.
The new build always ran first, which may explain its steal.

## Overload without proxies

Three replicas on one core were offered 729,000 requests/s. `b7dbc42` lost 6,349 leases on the idle machine, and 5,533 and 7,325 on the saturated one, where the old build lost none
in either run. Its write p99 was 11 to 12 s against 9 to 10 s, with a TTL of 10 s. An earlier run, whose core answered more, lost none. [overload](overload.md#direct-clients-at-several-times-the-capacity) has the causes.

## `c0d3c90` against `237f258`

Three alternating runs, direct, with at most 0.4 core of steal. The fleet had 3,000 connections and 20 MB, and ran for 5 s.

| | New | Old |
|---|---|---|
| `fleet`: lock p99, ms | 11.2, 13.2, 7.3 | 14.8, 15.2, 13.8 |
| Read p99 | 17.7, 20.7, 10.0 | 25.0, 23.3, 20.0 |
| Watch p99 | 35, 40, 30 | 43, 45, 41 |
| Replica cores | **13.4, 13.3, 13.1** | 12.7, 12.5, 12.4 |
| `keepalive`, thousands a second | 479, 527, 491 | 497, 503, 492 |
| `put`, stock client | 143, 156, 149 | 154, 154, 149 |
| `put`, JSON | **61, 62, 61** | 61, 63, 64 |
| `get` on one replica with 2 cores | 713, 682, 738 | 463, 510, 523 |
| Its cores | **1.9, 2.0, 1.9** | 1.1, 1.0, 1.1 |

The overloading `broadcast` on 16 cores was repeated on an idle machine, alternately: 241, 230 and 228 million deliveries/s, against 223, 229 and 48 for `5c152d4`. So both builds sometimes collapse; the cause is unknown.
