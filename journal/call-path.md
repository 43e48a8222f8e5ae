# One path for every call through a proxy

**Problem.** In `5c152d4` a proxy had four ways to forward a call: batched, separate, relayed and keepalive. Only batched linearizable reads waited for
a canceled write, relays and watches never renewed a lent token, and a write was numbered while its cancellation was still in the socket.
The error of an applied write quoted its cause, so a client that looked for `too many requests` repeated the write 15 times.

**Decision.** One type, `forwardedCall`, passes accept, admit, start and send. The transports differ only in the last stage, and a table holds
what differs between RPCs. Package `outcome` owns the errors of applied writes, and the one function that classifies an error.

The merged path is not smaller than the four were. The relay lost its own retries, but the stages and the table took their place.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| The code of "applied, but no response" | `ResourceExhausted`: clients take it for a refusal, and JSON clients get 429. `Internal` or `DataLoss`: the transport drops reads' responses with the same error, and etcd's client should repeat those | `Unavailable`, which already means "may have been executed", with a fixed text |
| When a write is numbered | At the flush alone. A pause can leave more input than one turn reads. Reading all of it in one turn would stall other connections | After its connection has been drained, if the last drain is over 20 ms old. The first 10 MiB bound the wait |
| The revision of a write whose response travels separately | Add it to the protocol. An earlier rack proxy drops it, and a lost response has none either | Such a write makes the next serializable read take the barrier, whose revision then becomes the bound. That also heals the bound after a cluster is replaced |
| A large serializable read | Compare its header. The proxy has begun to pass it on by then | Replicas give every unbatched read of a proxy the barrier |
| Renewals and canceled writes | Wait like reads. One worker's timeouts would delay all leases of its host | Wait only before reporting a missing lease |
| A keepalive stream whose token expires | A flag for "this caller was accepted before". Anyone with an expired token could set it. Refreshing the token would extend it for all other uses | The proxy exchanges the token for one that only renews leases |
| IDs that a sender claims for its clients | Ignore them: the workers of a rack would share one limit. Apply the same share at each tier: a sort behind two proxies would get an eighth of the budget instead of half | Each prefix of a client's path must leave room, and the client's own share is unchanged |
| The URL in a proxy's `MemberList` | The listen address. It can be a wildcard, and need not match the certificate | The address that the client dialed |

A cancellation that the client has not yet written, because its socket is full, is still unknown to the proxy. A PING as a fence would
reveal it for grpc-go, at the cost of a round trip for each large write after an idle period. It was not tried.

## The predictor of large responses, alone

Aggregated topology on loopback, one proxy core, three replicas, mutual TLS and auth, 64 outstanding gets. Medians and ranges of three alternating runs of 3 s:

| Value | With, gets/s | Without |
|---|---|---|
| 64 KiB | 8,185 (7,871 to 8,928); p99 12.7 ms | 6,127 (5,646 to 8,188); p99 18.4 ms |
| 256 KiB, for which it is inactive | 2,432 (2,411 to 2,808) | 2,753 (2,623 to 2,756) |

It won all three pairs at 64 KiB, by 9 to 45%, and stays. The second row shows that the noise is about 12%.
