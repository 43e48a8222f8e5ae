# Single operations beside etcd

**Problem.** `fleet` exercises small values on the batched paths. A store that is fast only there would hide slow paths, so each
operation was timed alone, at several sizes and through each client. The target is 3x etcd's throughput with a p99 no worse,
and one idle client no slower.

## The first matrix

[docs/performance.md](../docs/performance.md) has the current one.

Five replicas on 3 cores each and the generator on 16 or 17 other cores of one 32-vCPU AMD EPYC VM, over loopback, all on one disk.
Each figure is the median and range of three alternating runs of 1 to 4 s against etcd 3.7.4. No run had an error or a
violation. Unless a row says otherwise: 256 B values, 100,000 uniform keys, 100 connections, a closed loop of 1,000 clients
(256 for `range`, 64 for `watch-catch-up`). Flags in parentheses belong to `compare`. Ratios below the target of 3 are bold.

```sh
bin/quorate-bench compare --repeats 3 --server-cores 0-14 --client-cores 15-31 -- put --duration 2s --warmup 0.5s + get --duration 2s --warmup 0.5s
```

| Workload | Quorate, per second | etcd, per second | Ratio | Quorate p99, ms | etcd p99, ms |
|---|---|---|---|---|---|
| `put` | 205,000 (184,000-328,000) | 29,500 (20,400-38,400) | 6.9 | 10 (4.67-13.8) | 75.3 (53-134) |
| `get` | 822,000 (694,000-1,010,000) | 100,000 (93,800-111,000) | 8.2 | 3.13 (1.75-5.31) | 24.1 (22.3-24.7) |
| `range` | 114,000 (94,300-118,000) | 19,400 (16,300-20,400) | 5.9 | 4.89 (4.7-6.24) | 45.6 (42.8-47.1) |
| `txn` | 269,000 (181,000-276,000) | 27,000 (22,300-31,000) | 10.0 | 6.66 (5.92-14.8) | 71.7 (67.6-84.5) |
| `keepalive` | 491,000 (470,000-524,000) | 52,500 (42,200-60,500) | 9.4 | 3.23 (2.99-3.54) | 45.8 (40.2-56.3) |
| `lock` (acquisitions) | 519 (488-523) | 134 (134-184) | 3.9 | 1,950 (1,930-2,060) | 5,770 (4,950-6,030) |
| `watch-catch-up` (deliveries) | 18,800,000 (17,200,000-22,200,000) | 482,000 (445,000-501,000) | 39.0 | 153 (132-212) | 2,920 (2,720-2,980) |
| `put --client stock` | 200,000 (174,000-220,000) | 31,100 (25,300-37,500) | 6.4 | 14.5 (12.9-15.2) | 69.6 (58.1-80.4) |
| `get --client stock` | 286,000 (256,000-311,000) | 76,800 (62,000-109,000) | 3.7 | 14.3 (13.4-16.2) | 33.3 (22.5-50.4) |
| `range --client stock` | 87,000 (83,400-97,400) | 17,400 (14,200-21,800) | 5.0 | 11.4 (10.7-11.6) | 44.8 (41.5-47.6) |
| `txn --client stock` | 204,000 (152,000-221,000) | 24,700 (23,500-31,600) | 8.3 | 14 (13.8-17.4) | 78.8 (64-88.6) |
| `keepalive --client stock` | 397,000 (298,000-446,000) | 47,800 (41,200-55,600) | 8.3 | 4.64 (3.74-7.17) | 55 (49.9-57.9) |
| `put --client json --clients 200` | 56,900 (43,900-60,400) | 15,100 (9,830-15,800) | 3.8 | 8.77 (7.84-10.4) | 31.2 (31.1-46.8) |
| `get --client json --clients 200` | 82,600 (73,900-91,800) | 32,700 (20,700-34,500) | **2.5** | 7.74 (6.88-8.51) | 14.3 (13.4-24.8) |
| `get --value-size 16` | 826,000 (821,000-869,000) | 107,000 (102,000-134,000) | 7.7 | 2.19 (2.11-2.24) | 22.3 (18.8-22.5) |
| `put --value-size 16` | 406,000 (392,000-425,000) | 41,300 (39,100-43,000) | 9.8 | 3.81 (3.58-3.9) | 56.1 (53.5-58.9) |
| `get --hot-keys` | 827,000 (794,000-829,000) | 116,000 (111,000-117,000) | 7.1 | 2.24 (2.13-2.3) | 21.8 (21.1-23.2) |
| `put --hot-keys` | 306,000 (287,000-336,000) | 37,300 (36,900-39,500) | 8.2 | 5.82 (4.61-5.98) | 62.2 (61.2-67.1) |
| `get --connections 1` | 344,000 (324,000-346,000) | 57,300 (53,000-57,700) | 6.0 | 5.66 (5.18-5.76) | 38.1 (36.9-41.7) |
| `put --connections 1` | 267,000 (262,000-271,000) | 33,400 (29,000-35,600) | 8.0 | 5.82 (5.66-6.37) | 55.3 (55.3-66) |
| `get --connections 60000` (`--processes 4`) | 332,000 (313,000-366,000) | 61,400 (57,300-62,500) | 5.4 | 13.1 (10.6-17.5) | 112 (44.3-140) |
| `put --connections 60000` (`--processes 4`) | 193,000 (191,000-204,000) | 28,800 (26,600-29,900) | 6.7 | 11.5 (10.6-13.1) | 187 (184-226) |
| `get` (`--tls`) | 843,000 (818,000-855,000) | 52,200 (50,600-56,400) | 16.1 | 2.22 (2.17-2.64) | 38.4 (36.9-41.2) |
| `put` (`--tls`) | 324,000 (251,000-324,000) | 25,200 (25,100-27,100) | 12.9 | 4.96 (4.93-9.47) | 76.3 (74.2-81.4) |
| `get --value-size 1024 --keys 2000000` | 873,000 (869,000-885,000) | 83,900 (72,500-88,600) | 10.4 | 2.22 (2.19-2.3) | 27 (24.7-29.8) |
| `put --value-size 1024 --keys 2000000` | 208,000 (188,000-212,000) | 26,800 (16,600-28,500) | 7.8 | 10.8 (9.79-18.4) | 87.6 (83.5-140) |
| `get --value-size 65536 --clients 100 --keys 1000` | 86,300 (85,000-88,600) | 26,900 (25,800-28,500) | 3.2 | 2.43 (2.11-2.72) | 9.79 (9.66-11.7) |
| `put --value-size 65536 --clients 100 --keys 1000` | 4,940 (4,500-5,200) | 2,420 (1,030-2,640) | **2.0** | 30.1 (29.4-34.3) | 104 (96.8-295) |
| `get --value-size 1048576 --clients 16 --keys 64` | 5,720 (5,520-5,870) | 4,130 (2,960-4,210) | **1.4** | 5.57 (5.38-5.79) | 15.9 (14.3-41.2) |
| `put --value-size 1048576 --clients 16 --keys 64` | 251 (243-279) | 171 (73-179) | **1.5** | 135 (113-142) | 219 (194-553) |

One idle client (`--clients 1 --connections 1`), in ms:

| Workload | Quorate p50 | etcd p50 | Quorate p99 | etcd p99 |
|---|---|---|---|---|
| `put` | 0.983 (0.943-1.13) | 1.48 (1.43-1.5) | 1.4 (1.35-1.66) | 2.4 (2.16-2.85) |
| `get` | 0.397 (0.377-0.477) | 0.911 (0.835-0.923) | 0.643 (0.615-0.867) | 1.37 (1.33-1.5) |
| `keepalive` | 0.911 (0.899-0.935) | 0.433 (0.211-0.471) | 1.33 (1.3-1.38) | 0.663 (0.409-0.763) |
| `lock` | 1.26 (1.21-2.64) | 2.64 (2.11-3.49) | 1.8 (1.61-11.8) | 4 (2.8-8.03) |

**20 GB on one replica** (5 million keys of 4 KiB, 8 cores, data on tmpfs, one load, etcd not run): loaded in 65 s; `get` 383,000
(382,000-428,000) a second with a p99 of 5.7 ms; `put` 78,000 with a p99 of 29 ms in one run; 22.4 GiB resident.

**A point read against the TCP floor** (one server on 3 cores, 600 connections, one request per packet, a busy machine), in µs of server CPU:

| Load | Epoll echo | Goroutine echo | `get` | Ratio to epoll |
|---|---|---|---|---|
| 68,000/s, a replica's share of `fleet` | 18.7 (17.2-19.8) | 24.2 (22.1-27.9) | 23.5 (22.9-25.1) | 1.3 |
| Saturated by 600 clients | 9.7 (9.6-12.3) | 18.8 (15.9-20.6) | 22.4 (19.3-23.9) | **2.3** |

```sh
bin/quorate-bench compare --system floor=echo-server --replicas 1 --server-cores 0-2 --client-cores 3-8 -- echo --connections 600 --requests-per-second 68000 --value-size 128
bin/quorate-bench run-local --replicas 1 --server-cores 0-2 --client-cores 3-8 -- get --connections 600 --requests-per-second 68000 --value-size 64
```

Pipelined on 100 connections, a `get` costs the five replicas 9.7 µs against etcd's 97 µs: a tenth, with no margin.

## What the first matrix found

| Gap | Cause | Change | Gain by itself (3 alternating runs, a busy machine) |
|---|---|---|---|
| JSON `get` 2.1x, `put` 2.5x | The generated gateway matched routes, copied the request, translated headers and parsed the body twice | Plain key-value POSTs call the method directly | Server CPU per `get` 175 (152-201) → 128 (119-133) µs; per `put` 241 (222-302) → 200 (195-227) µs |
| 1 MiB `get` 1.1x | A response buffer above 256 KiB was dropped after use, so each read allocated and zeroed 2 MiB | Buffers up to 4 MiB are reused | 1,262 (1,221-1,629) → 883 (878-911) µs; a 2,000-key range 1,188 → 992 µs |
| Stock `get` 2.0x | Not the server: the client used 8.6 of its 10 cores, and the replicas 6.3 of 15 | 17 client cores | 188,000 → 286,000 a second. The client is still the limit |

## What remained

- **1 MiB `get`, 1.4x.** It moves 6 GB/s. Before the buffer fix, the kernel's send path was 42% of the profile and two copies in user
  space 27%. Sending straight from the store's slabs would remove those copies, for at most 1.4x more. Not built.
- **Large `put`, 2.0x and 1.5x.** Both sizes stop near 300 MB/s per replica, and five replicas share one disk. That points to the disk,
  but it was not profiled, nor measured on separate disks.
- **JSON `get`, 2.5x.** The rest is `net/http`, `protojson` and a goroutine wake-up per call, which etcd pays too.
- **One idle `keepalive`, 0.91 against 0.43 ms.** Quorate commits a renewal to a majority's disks before it answers. etcd changes only
  its leader's memory. This is the price of the durability promise.
- **A saturated point read, 2.3x the floor.** 78% of that profile is the kernel, and 18% is waking other threads. Why a send costs more
  here than in the echo server was not found.

## Large values and JSON

The figures below are from otherwise idle 32-vCPU VMs. Each comparison alternated its variants on one VM; the VMs differ by 20% and more.
"Before" is `f455ba1`. A range without a median is of two runs.

### Large puts: not the disk

The guess was write amplification on the shared disk. Three measurements refuted it:

- With the data on tmpfs, 1 MiB puts ran at 198 a second, against 202 on the disk.
- Five writers append 2.1 to 2.9 GB/s to that disk and overwrite 3.6 to 4.4 GB/s ([disk-bandwidth](experiments/disk-bandwidth)). The replicas wrote 1.1 GB/s.
- Over 25 s, the disk took 1.03 bytes per byte and replica (with the zero fill already suspended, and the first snapshot still paced over 20 s).

The second guess was the first touch of memory, which was half of a profile on the development VM. One thread there makes 230 MB/s resident
([first-touch](experiments/first-touch)), almost exactly the put rate. It was a coincidence: another VM touches 13 GB/s and had the same rate.

The limit was one core. Of a replica's three, two belong to pollers, and consensus, storage and apply share the third. The leader used 0.97 cores.
For each of four followers it copied every value three times, checksummed it and sent it.

Three runs, each variant without one change:

| Variant | 1 MiB puts/s | 64 KiB puts/s | Server CPU per 1 MiB put |
|---|---|---|---|
| Before | 250, 231, 199 | 4,750, 4,010, 4,070 | 18.1 ms |
| **All three changes** | 234, 440, 350 | 4,270, 7,180, 6,590 | 14.7 ms |
| Large messages sent by the consensus loop, not by a goroutine per follower | 218, 323, 314 | 4,160, 5,620, 4,910 | 13.2 ms |
| Peer frames copied twice, not written as vectors | 356, 380, 324 | 4,310, 6,550, 5,910 | 16.4 ms |
| The WAL's zero fill not suspended during a bulk load | 376, 388, 296 | 6,000, 7,250, 5,780 | 16.5 ms |

The first round was disturbed, and the ranges overlap. In the other two, the background sender gains 11% to 36%. The other two changes each save
a tenth of the CPU, and their effect on the rate is within the noise. The zero fill is at most 32 MiB/s per replica. It stops when the mean batch
reaches 512 KiB, so that one large put among small ones does not cost those their pre-written segment.

The rate is now 65% to 85% of the disk's appending roofline. In one 25 s run it fell from 260 to 90 a second for 9 s, after about 13 GB.
Other sustained runs, and etcd's, dropped too. It is a limit in the host's storage: see [restart](restart.md#sustained-1-mib-puts).

### Large gets

A point read now refers to the value in its slab. If the connection is plaintext and has no backlog, one `sendmsg` takes the headers,
the frames and the trailers, and only what the socket refuses is copied. No reference outlives the call, so there is no lifetime to manage.

| 1 MiB `get` | Before | After | Server CPU per read |
|---|---|---|---|
| 16 clients | 5,830, 5,100, 5,500 | 8,340, 6,870, 5,990 | 1,470 → 923 µs |
| 64 clients | 7,220, 6,820, 7,010 | 12,500, 12,300, 11,800 | 1,620 → 827 µs |
| 16 stock clients | 4,650, 4,700, 4,440 | 4,760, 5,760, 5,690 | 1,600 → 1,060 µs |

At 64 KiB the rate is unchanged and the CPU falls from 94 to 86 µs. The generator is not the limit: it used 4.3 of its 17 cores.
What is left is the kernel's copy. `vmsplice` could avoid it, but the kernel would then read a slab that the collector may have reused. Not built.

### JSON

Range and put responses are encoded without reflection; a test compares them with `protojson` on random messages. A bridged call runs its
completion on the goroutine that waits for it, and allocates less. Together: 93,900, 90,700, 99,800 → 88,200, 123,000, 130,000 gets a second, and
134 → 110 µs. They were not timed separately; `protojson`'s encoding had been 6% of the profile. The ratio to etcd was 3.5 in those runs, and 2.7 to 2.9
in an earlier pair without the smaller allocations, so the margin is thin. Half of the rest is `net/http`, its system calls and the scheduler.

That encoder was later deleted, because the transcoder of large responses gives the same text without decoding. For a `get` of 256 bytes they took 3.2 to 3.3 µs and 3.3 to 4.9 µs on a busy machine, before the transcoder stopped allocating for numbers.
One replica on three cores, with TLS and auth, used 72 (60-78) and 75 (71-80) µs per request in three alternating runs.

### Lock

A hand-over takes 1.9 ms. An idle put and an idle read barrier, which it must contain, take 1.3 ms, so the roofline is about 750 a second against
the 518 measured. Nothing was changed: dropping the barrier is the only large gain, and [lock-service.md](lock-service.md) says why it stays.

### Memory under saturating puts

A paced save held every slab of its capture until it ended, including those that compaction freed meanwhile. It now drops each chunk that
is on disk. The collector's headroom of 15% was another 630 MiB, and is now at most 448 MiB, or 8% of a larger heap. One replica, 4 million keys of 512 B, 20 s,
one run each: 5,549 MiB before, 5,135 MiB with the first change, 4,977 MiB with both. The largest of five replicas had 4,950 MiB.
The price is up to 1.4 times as many collections at 4 GiB.

### Tried and dropped

| Design | Result |
|---|---|
| 1 MiB reads on the poller instead of a goroutine | 8,880-8,980 against 8,100-8,360 a second. Each would stall the poller's small reads for 0.5 ms |
| `--pin-threads=false` for large puts | 288-289 against 267-327: the consensus thread was itself nearly saturated |
| Four threads that prefault the heap ([patch](experiments/parallel-prefault.patch)) | 267-327 against 287-307 puts a second, on the VM whose first touch is fast. Not measured on the slow one |
| No wake-up of a follower whose read request is in flight ([patch](experiments/read-wake-suppression.patch)) | JSON `get` 90,200-93,400 against 94,900-108,000, at equal CPU |
| A JSON generator without `http.Transport`'s goroutines (`1b269b2`) | 97,000-107,000 against 111,000 in a separate run. The replicas were the limit, at 12.8 of 15 cores |

## Large values, second attempt

"Before" is `73a65fb`. The generator had 15 cores, and other work ran on the VM's last two. The same binary varied by 20% between runs, so small effects were
measured by alternating the variants every 40 ms inside one run ([patch](experiments/large-read-variants.patch)). That resolves about 5%.

| Workload | Before | After | etcd | Ratio of medians | `baseline` tag, on another day |
|---|---|---|---|---|---|
| 64 KiB `get` | 94,800, 114,000, 86,100 | 123,000, 130,000, 162,000 | 47,300, 41,500, 32,400 | 3.1 | 84,400 (82,200-84,800) |
| 64 KiB `put` | 5,000, 4,010, 4,540 | 3,850, 4,170, 4,700 | 988, 1,150, 979 | 4.2 | 4,500 (4,040-4,500) |
| 1 MiB `get` | 10,700, 8,580, 8,710 | 10,000, 9,040, 11,500 | 6,320, 4,900, 4,630 | 2.0 | 3,580 (3,440-3,940) |
| ... 64 clients | 12,300, 14,900, 15,900 | 13,500, 14,200, 17,400 | 9,050, 6,410, 6,840 | 2.1 | 6,460 (5,600-6,650) |
| ... stock client | 7,230, 6,650, 7,850 | 6,220, 6,480, 7,220 | 5,020, 3,830, 4,220 | 1.5 | 3,880 (2,810-4,000) |
| ... stock client, TLS | 3,780, 3,700, 4,790 | 3,880, 4,300, 5,050 | 2,290, 2,770, 1,980 | 1.9 | 3,150 (3,100-3,180) |
| 1 MiB `put` | 277, 228, 209 | 255, 257, 240 | 104, 125, 115 | 2.2 | 260 (242-261) |
| ... stock client | 244, 241, 295 | 263, 221, 259 | 53, 81, 95 | 3.2 | 254 (237-272) |

The plaintext 1 MiB `get` runs the same code before and after, so its rows show the noise and the effect of other changes. Six more pairs with the stock client had medians of 7,450 before and 7,650 after.

### 64 KiB gets: the poller slept

The barrier took 0.7 ms of a read's 1.0 ms, and the pollers were half idle. They saw enough events to be paced, so a confirmed barrier waited for the next interval.
Pacing saves a wake-up per event, which matters beside a 10 µs response but not beside a 40 µs one. Each 16 KiB of vectored output now cancels one event in the pacer's count.
With pacing switched off and nothing else that touches this size: 100,000, 98,400, 96,700 → 119,000, 136,000, 141,000 a second.

### 1 MiB gets: where the time goes

Means from counters in the server and the generator, with 16 clients: 0.55 ms in the barrier, 0.33 ms until a goroutine has a slot (0.13 ms of it is the wake-up),
0.5 to 0.6 ms in `sendmsg`, and about 0.3 ms for the request and the client's check. The client reads while the server sends. The socket never refused a byte.
Of `sendmsg`, a quarter is the copy, a tenth the allocation and clearing of pages, and the rest TCP, the receiver's wake-ups and BBR's pacing timer.

The earlier guess that the copy dominates was wrong. [send-cost](experiments/send-cost) times the sender's system calls for one response, in µs, in three runs:

| Method | 16 KiB frames | 256 KiB frames |
|---|---|---|
| `sendmsg` | 647, 408, 285 | 693, 312, 339 |
| `MSG_ZEROCOPY` | 938, 529, 370 | |
| `vmsplice` and `splice` | 677, 561, 448 | 317, 292, 163 |
| `splice` from a pipe that was filled earlier, as it could be during the barrier | 854, 844, 598 | |

Only `vmsplice` with large frames wins. grpc-go accepts no frame above 16 KiB, so the stock client would gain nothing, and the slabs' pages could never be reused. Not built.
Fifteen such pairs with `sendmsg` move 25,000 to 36,000 responses a second.

| Design | Result |
|---|---|
| Slices of 100 kB per system call | Committed as `326e167` and reverted; see below |
| A tier of three slots for single values, instead of two | -2% and +8% with 16 clients, +9% with 64. The median of concurrent small reads rose from 0.72-0.79 to 0.81-1.06 ms |
| Several read requests in flight per follower | -4% to +2% |
| Two read rounds in flight on the leader | 9,850, 9,900, 9,470 against 11,100, 12,400, 11,000 |
| The poller sends the value if no other send is running | No gain over three slots |
| `--read-mode lease`, the bound of any shorter barrier | 12,900 against 11,600 in one pair |
| Reno instead of BBR | 8,640, 9,620, 7,660 against 9,830, 9,860, 8,200 |
| A generator that never sleeps | No gain over three slots |
| Slices, Reno, several read requests, and a poller that sends until the goroutine is awake | 10,300, 9,850, 11,700 against 9,480, 9,430, 8,270. It overrides the operator's congestion control for a tenth |

**Slices.** The kernel runs with `preempt=none`, so a loop that wakes on a sender's core waits for the end of a 0.5 ms `sendmsg`. Slices cut the barrier to 0.4 ms and
the median of concurrent small reads to 0.62-0.67 ms, and looked like a gain of 15% in two 1 s runs. Longer runs had a p99.9 of 46 to 94 ms instead of 7, and a sixth less throughput.
`ss` showed a connection paced at 55 MB/s among others at 1,300 or more, and the stalls vanish with Reno or CUBIC. Presumably BBR takes its rate from a sample that spans
a preemption between two slices. The comparison had printed only the p99.

**TLS** responses now take the vectored path too: one `sendto` of the whole ciphertext instead of 256 KiB pieces, of which the poller wrote the last. The medians above differ by 14%, but the ranges overlap.

### 1 MiB puts: three limits

| Limit | Evidence | Puts per second |
|---|---|---|
| The first touch of memory, until the heap stops growing at 1.9 GB | One thread makes 244 MB/s resident on this VM, and prefaulting was half of the profile | 273-324 without WAL writes; 115-123 without prefaulting |
| The shared disk | Five plain writers append 1.4 to 1.7 GB/s in 1 MiB writes, and 1.9 to 2.3 GB/s in 8 MiB writes. `fallocate` adds nothing | 251-355 with a warm heap, a 64 MiB history and no snapshots |
| CPU | The leader used 2.7 of its 3 cores, and each follower 0.7 of its service core | 391-617 with neither of the above |

Three times etcd's rate is 345 to 410. The first two limits are each at or below that, so removing one alone cannot reach it.

The leader copied each value once per follower and checksummed the cold copy. It now sends from the entries' memory. With a warm heap: 251, 254, 276 → 323, 263, 300 a second,
and 16.9 → 14.2 ms of CPU per put. Without WAL writes it gained nothing: 471, 617, 415 → 473, 439, 408.

| Design | Result |
|---|---|
| 16 MiB in flight per follower instead of 8, for larger disk writes | 355, 271, 297 against 323, 263, 300 |
| Three prefault threads, now on the VM whose first touch is slow | 277, 221 against 251, 200, at a fifth more CPU |
| No snapshot during the run | 218, 181, 250 against 253, 228, 200. Writing a value only once would therefore help only longer runs; not built |
