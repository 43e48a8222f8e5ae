# Writes of direct clients when a replica freezes

## Problem

A client of the packages leaves a frozen leader after about 230 ms. A put that the leader may have received then waited 500 ms more and failed with an unknown outcome,
because a second copy could be executed too. The target is no failure and a gap of at most 300 ms.

## Options

These were decided by reasoning. Only the last was built.

| Option | Verdict |
|---|---|
| Give up at the move, without the 500 ms | The gap closes, but the write still fails |
| Bind each write to a term, and look its ID up once a later term has committed | It needs no replicated state, but does nothing for a frozen follower or a lost connection, where the term stays |
| A table of recent write IDs | A frozen replica can propose its copy after any retention time. Refusing old copies needs a clock in each write, and an idle client has none |
| One session per client, exactly as for a proxy | Concurrent calls arrive in any order, and each gap costs a resend. A canceled write must still use its number. 60,000 clients would take the proxies' sessions |
| **One session per concurrent write, whose sequences may have gaps** | Chosen. It reuses the proxies' numbered command, stored outcomes and snapshot section |

- The number travels as metadata of the ordinary call, so limits, metrics and the audit log see the same methods.
  A proxy would drop it and execute each copy. So a client numbers writes only if the replica has seen that metadata in its probe, without a proxy's marker.
- A replica's refusal of a copy says nothing about the other copies. Apply therefore marks its own errors as final, and any other error leaves a doubt in place.
- A session ends after 10 idle minutes, and a late copy then finds none. When all 32,768 are taken, a new one replaces one that has been idle for a minute.
  Refusing instead would let a script that runs `quorate put` 55 times a second fill the table. Replacing any would cost each write three commits above that number of busy writers.
- The Python package had also kept the 500 ms for reads. It now repeats them at the move, as Go does.

## Result

[measure.py](experiments/frozen-leader/measure.py) freezes the leader of three replicas for 3 s, under 12 Go and 6 Python clients without TLS. Each runs all loops, with 10 ms between calls.
The table has the longest gap of any client in ms, for three freezes on a 32-core machine. The earlier build ran on 12 of its cores and on tmpfs, beside a bulk load on the others.

| Loop | Go, `c64b2df4` | Go, now | Python, `c64b2df4` | Python, now |
|---|---|---|---|---|
| Put | 778, 756, 822 | 266, 233, 264 | 804, 778, 834 | 277, 243, 272 |
| Commit | 778, 754, 821 | 265, 234, 264 | 797, 777, 842 | 279, 249, 279 |
| Add | 780, 754, 822 | 266, 238, 263 | 799, 783, 836 | 276, 248, 273 |
| Failed calls of those three | 9, 12, 30 | 0 | 6, 9, 12 | 0 |
| Get | 269, 239, 313 | 252, 236, 261 | 784, 764, 824 | 271, 237, 267 |
| Lock and unlock | 271, 250, 330 | 276, 238, 275 | 278, 261, 340 | 283, 246, 295 |
| Events of the put's key | 775, 756, 821 | 265, 233, 264 | 804, 777, 838 | 276, 244, 275 |
| Delay of a renewal, with a TTL of 10 s | 998, 1,003, 1,000 | 1,003, 1,002, 1,001 | 311, 327, 317 | 313, 312, 319 |

- With everything on four cores of a busy machine, Go's puts had gaps of 228, 309 and **581** ms, without a failure. The likely cause of the last is an earlier late probe, after which a search waits 500 ms.
- Go's renewals have their own connection, and try another after a tenth of the TTL. A lock has half of the TTL in reserve, so that was not changed.

## Cost

One Go client on two cores saturated a replica on two others with 200 concurrent puts, in three alternating runs on a busy machine.

| | Without numbers | With numbers |
|---|---|---|
| Puts a second | 59,600, 49,800, 57,200 | 47,600, 44,300, 40,200 |
| CPU of the client per put, µs | 29, 33, 30 | 36, 39, 44 |
| CPU of the replica per put, µs | 7.4, 9.8, 8.7 | 11.2, 11.2, 13.2 |

The largest part is HPACK, for a header that differs in each call. A client's first write also takes one more commit. Stock clients and clients of a proxy pay neither.

## Independent test

Three runs under faults, with 679,000 writes from Go and 64,000 from Python, found no write that was executed twice or reported wrongly. They did find a stall:
once a client's idle sessions had been replaced, a write tried each in turn, with a backoff. After a burst of 1,000 writes it did not finish in 100 s. The client now discards all idle sessions at the first unknown one.

One user could fill the table or its 32 MiB of outcomes, until [they were divided among users](session-shares.md). Other clients then write without numbers, as before this change. Sessions age on log time, which stands still in an idle cluster without leases.
