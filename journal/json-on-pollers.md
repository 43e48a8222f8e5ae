# JSON reads on the pollers

**Problem.** A one-core rack proxy served 10,000 to 14,000 JSON gets a second over HTTP/1.1, against a target of 25,000. The proxy's own work was 9% of the profile.
`net/http` outside the handler had 47%, its middleware and the bridge to the call about 20%. Each request took a background read, several deadlines and contexts, and at least three goroutine switches.

**Decision.** A connection that has sent five `POST /v3/kv/range` with equal headers moves to a poller. The poller accepts only further requests with those headers, so every check of `net/http`
and of the middleware still holds for them. It parses a head with `http.ReadRequest`, and only if its bytes differ from the previous one's.

At any other request, at an error, at a response above 8 KiB and at a full socket, the connection returns to `net/http` with its unanswered input. A read can be repeated, so errors, large responses,
redirects and slow clients have no second implementation. Each return doubles the number of equal requests before the next move.

| Not chosen | Reason |
|---|---|
| All of HTTP/1.1 on the pollers | A second server: chunked bodies, streams, 100-continue, deadlines and the output budget |
| Writes too | A write cannot be repeated after a return, and needs the check for a hang-up |
| A `net.Conn` below `net/http` that answers reads itself | It cannot tell a request's boundary without relying on the order of that package's calls |

So JSON writes, and connections that mix them with reads, cost what they did.

## Figures

`run-local --topology aggregated -- get --client json`. Three alternating runs on four cores of a busy machine, where the generator's two cores limit the new build:

| Build | Gets a second | Rack proxy, µs per get |
|---|---|---|
| `d507a100` | 9,600, 13,600, 11,800 | 105, 74, 85 |
| New | 17,900, 18,200, **5,300** | 50, 49, 186 |

On a quiet machine with 32 cores, after a warm-up of 3 s, two runs had 37,300 and 42,100 gets a second, at 27 and 24 µs. One run of the former build had 13,600 at 75 µs, after a warm-up of 1 s.

In three further pairs on four cores, under more contention, two runs of the former build and one of the new were as slow as that third one. Their proxies had up to 265 MiB instead of 110, so the probable cause is handshakes:
Go's client dials for every request that finds no idle connection, and the workload starts 1,000 clients at once.

The kernel has 44% of the new profile, decoding the request 9% and encoding the response 7%.
