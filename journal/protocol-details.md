# Small gaps in the protocol and its guards

**Found by** three testers (models) that wrote none of the code.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A chunked JSON keepalive with an invalid request got HTTP 200 and an empty body | The generated handler drops a decoding error | All streams use the handler of watches, which reports it | `TestInvalidRequestsGetTheirReason` |
| `/v3/watch` with an invalid `Grpc-Timeout` panicked in its handler | The nil context of the error was used | The outer context is kept | The same |
| A request whose body never came kept its connection | No deadline covered the first 32 KiB, or net/http's own read of an unused body | The listener sets one for every request with a body | `TestConnectionWithSilentBodyIsClosed` |
| `--listen-health` served other origins and unknown hosts | It lacked the guard of the client port | It has the same guard | `TestHealthPortRefusesOtherOriginsAndUnknownHosts` |
| A certificate could revoke itself through a proxy | The replica sees only the proxy's certificate | Each proxy checks that of its own client | `TestCertificateCannotRevokeItselfThroughProxy` |
| A proxy's watch had a lower term than an earlier read | Its header came from the last probe | It takes the highest term of the batched and streamed responses too | `TestWatchThroughProxyHasTermOfEarlierRead` |

**Cost.** A health check or scrape that names a process by a DNS name needs that name in `--allowed-hosts`, unless it is the replica's advertised host.
