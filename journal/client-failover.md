# How the client libraries choose a server

## Problem

Package `client` of `5c152d4` had one gRPC channel per endpoint, and left an endpoint only when it was silent for 350 ms longer than another.

- It stayed on a server that answered 50 ms late, and on a frozen one behind a load balancer.
- A channel reconnects by itself, so a write could reach another cluster that had started at the same address.
- It took any error that contained `too many requests` for a refusal. Beside 16 sorted lists of 300,000 keys, three puts gave version 9 on a server of `5c152d4`.
  With `outcome.Classify` they give version 3 on the same server, and two of them report an unknown outcome.

## Decision

The unit is a *link*: one connection that never reconnects. Its first call is `AuthStatus`, the only call that needs no token, follows a read barrier and returns
the cluster ID. `Status` and `MemberList` need a login, and a denied read has no header. A late or failed request starts a search, which probes the current link and then spares,
and moves if a spare is over twice as fast three times in a row. A single endpoint has four spares, so a load balancer needs no code of its own.

Another cluster is adopted only if the client's own does not answer and the other has a majority of the spares. Adopting whichever answers would move a client during every election, and never
adopting would need a restart of all workers after a restore. A *new* client still takes the first cluster that answers.

Five replicas of `5c152d4`, TLS and auth, direct, on loopback. A TCP relay delays one server's responses. Time until the last slow read of a sequential reader ends, in three alternating runs:

| Fault | `5c152d4` | Now |
|---|---|---|
| 50 ms, five endpoints or one balancer | Never leaves | 151-153 ms |
| Silent, five endpoints | 615-616 ms | 600-602 ms |
| Silent, one balancer | Not within 1.5 s; gRPC's pings need 15 s | 598-601 ms |
| None: median read | 0.81-0.98 ms | 0.75-0.91 ms |

The move itself takes about 100 ms. The request that is in flight waits 500 ms more, because canceling a write on a server that is only slow would make its outcome unknown.
Occasional packet loss wins no three rounds, so it causes no move.

### A frozen leader

The target is no failed request and a gap of at most 300 ms. Three replicas and 12 direct clients with warm spares shared two cores of a busy machine. Each client ran a loop of gets, one of puts,
and one of `Lock` and `Unlock`. These are the ranges of each loop's longest gap in ms, over three freezes by SIGSTOP before the change and three after it.

| Loop | Clients of a follower | Clients of the leader, before | After |
|---|---|---|---|
| Get | 175-227 | 767-794 | 220-253 |
| Lock | 183-226 | 256-291 | 224-253 |
| Put | 173-230 | 770-800, one failure each | 729-769, one failure each |

A read waited for the 500 ms of silence that only a write needs. It is now repeated when the client moves, and so is the grant of a lease.
Puts missed the target until they [got numbers](numbered-client-writes.md).

## The wrong guess: that probes are cheap

A probe is, but a spare's TLS handshake is not, and all clients of an overloaded cluster become suspicious together. 300 clients each hold a session and keep three calls outstanding
for 15 s, and each replica has 5% of a core. The machine was shared, so the runs vary widely. The clients start just before the overload, except in the last two rows.

| Client | Calls/s | Sessions lost |
|---|---|---|
| No failover at all, as a bound; nine runs | 3,218-4,087 | 0 |
| `5c152d4`; three runs beside the last design | 752, 1,017, 1,070 | 300, 300, 300 |
| Late after 30 ms, or four times the last latency; a further spare every 250 ms | 110, 180, 241 | 300, 300, 300 |
| Each comparison quadruples that delay | 177, 231, 325 | 300, 300, 300 |
| Each late probe doubles it, to at least 500 ms | 1,107, 1,335, 1,637; earlier as low as 95 | 59, 0, 0; earlier up to 300 |
| And a search starts with the spare that answered last | 1,278, 1,524, 2,790 | 300, 300, 15 |
| Only silence of 500 ms counts, so a slow server is not left | 2,736, 2,818, 3,607 | 0, 0, 0 |
| **One spare connects at a random time within 10 s. Without it, only silence counts** | 955, 2,317, 2,346 | 300, 0, 0 |
| The same, with clients that are 11 s old | 2,160, 2,459, 2,576 | 0, 0, 0 |
| `5c152d4`, likewise | 457, 1,294, 1,408 | 300, 112, 51 |

The cost is a second idle connection per client, and up to 10 s on a slow server for a client that has just started or moved. A client of one Unix socket has no spare and sends no probes.
Renewals also stay on one stream now, because a server's stream limit would queue a new one behind all other calls. That was not measured alone.

## Python

The package ports this code, with threads instead of `grpc.aio`, so that a blocking job cannot stop the renewals. Each lock has a new lease: reuse saves Go one write in three, but a Python lock
and release take 7 ms anyway. grpcio cannot forbid a reconnection, so a link is dropped when its channel leaves `READY`; a call in the moment between is caught only by its response's header.
A client in a forked child hung with grpcio 1.83 and crashed 1.51, so it is refused. Forks that do not use gRPC work. An idle client with a lock and a cache used 2-3% of a core.

The tests once aborted with grpcio 1.51, and no log remains. That did not recur in 5 runs of the suite, 375 runs of tests that start a grpcio server, or 921 exits of a program with an open or just closed client.
At first the history checker did not notice a package that repeated every write, or one that ignored its deadline. The test now loses the responses of writes, and pauses a worker while it holds the lock.

## The command of `quorate lock`

| Option | Why not |
|---|---|
| `Pdeathsig` | It reaches only the direct child |
| A pipe with `F_SETSIG`, whose closing makes the kernel kill the process group | It needs no process, but `timeout` leaves the group, and a stopped `lock` signals nothing |
| A cgroup or a PID namespace | Needs privileges |
| **A guard process that is a subreaper and has its own deadline** | Chosen. It keeps the pipe, for the case that both processes are killed |
