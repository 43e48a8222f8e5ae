# A put that no request explained

Once in five runs of `237f258`, 60,000 grpc-go clients on a saturated network left a put in the history that matched no acknowledged or timed-out request.
They had 2 s timeouts, and closed their connection after a failure. That program is not in this repository. **The fault has not been reproduced.**

## The test

`test/unique` runs stock clients with three writers, a watch and reads on each connection. Every value names its writer and sequence number, and one in 128 spans several frames.
One call in eight is canceled or times out after 30 µs to 1 s. One socket write in 100 stalls at a random byte, and half of those end the connection, with FIN or a reset.
A client closes its connection, with calls in flight, after one failure in four. Three replicas with two processors each are paused at random for up to 3 s.

Each change must be the exact key and value of one request. No request may appear twice, a refused one not at all, and an acknowledged one at its revision.

```sh
go test ./test/unique -v -clients 6000 -duration 200s [-tls] [-other-build PATH]
```

| Build | Runs | Changes | Connections | Mismatches |
|---|---|---|---|---|
| `237f258` | 7, two with TLS | 23,851,078 | 917,840 | 0 |
| `cb8be18`, a quarter of the connections through a proxy | 4, two with TLS | 5,717,913 | 318,499 | 0 |

Two more runs of `237f258` gave no verdict: the test's own watch fell out of the 1 GiB history. The test now keeps 16 GiB.

## When a client sends a put again

From the source of grpc-go 1.83.2 and clientv3 3.7.4:

| Layer | Condition | Safe if |
|---|---|---|
| grpc-go | The HEADERS frame was never written | Always |
| | `REFUSED_STREAM`, or a stream above the last ID of a GOAWAY; once | The server did not dispatch that stream |
| clientv3 | `Unavailable` with "there is no address available" or "there is no connection available" | The server never sends these texts |
| | An invalid or missing token, or an old auth revision | The write was not executed |
| | **`Canceled` or `DeadlineExceeded` while the caller's context is live** | The server never sends these codes, or `RST_STREAM(CANCEL)`, for a dispatched write |

`237f258` could break the last condition: it reset a stream with `CANCEL` when the response was still behind flow control after the deadline. That is closed.
It needs a server whose deadline passes a second before the client's, so it is an unlikely cause. The test counted 120-810 repeated attempts per run, and none was executed twice.

## The likeliest cause

A call that fails with an error other than a timeout may also have been executed. In one 120 s run of `237f258`:

| The call | Calls | Executed |
|---|---|---|
| Timed out | 328,875 | 223,571 |
| Was canceled by its context | 124,434 | 90,537 |
| Failed otherwise, as when its connection closed | 7,378 | 1,565 |

A checker that misses one of those errors reports a legal history. This is a guess, because the original checker was not available.
