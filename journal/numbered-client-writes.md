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
