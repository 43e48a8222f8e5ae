# Requests without credentials killed a replica or a proxy

**Found by** a tester (a model) that wrote none of the code. Most inputs made the process hold memory that no budget counted.

| Input | Cause | Fix | Test |
|---|---|---|---|
| One batch message of 2 MiB whose renewals alternate between two callers with tokens of 1 MiB | The upstream's table of callers overflowed at each request, which then carried its token again | A proxy refuses a caller that no proxy would send, and counts a large one in the cost of each request | `TestLargeCallersOfBatchStayWithinProxyMemory` |
| A JSON transaction of 8 MiB with 2.8 million empty compares | The decoder built them all before any limit was checked | Objects are counted first, refused above 65,536, and reserved | `TestInvalidRequestsGetTheirReason` |
| 150 incomplete chunked requests of 7 MiB for `/v3/watch` | A chunked stream skipped the reservation and its deadline | Each request of a stream is reserved before it exceeds 32 KiB. The limit of 8 MiB now applies to each, not to their sum | `TestChunkedStreamReservesEachLargeRequest` |
| 28 connections with 65,000 idle streams each | A stream was charged to no budget | Streams beyond 16 per connection have a limit, in shares | `TestIdleStreamsAreLimitedToTheirShare` |
| 256 connections to `--listen-health` while the client port is full | They took the descriptors that are reserved for files | That port gets an eighth of the reserve | `TestHealthPortLeavesDescriptorsForFiles` |
| A request whose error quotes 120,000 digits | The trailers exceeded the header limit of the rack proxy, which closed the connection that its hosts share | A status is cut to fit | `TestLongErrorFailsOnlyItsCall` |

Incomplete requests on a connection that offers two protocols have [their own entry](dual-alpn-memory.md).
Reading the code showed one more: a watch with a large body kept that body's reservation for as long as it was open (`TestOpenWatchDoesNotHoldMemoryOfItsBody`).

**Failed attempt.** Streams first drew on the budget of incomplete requests. Another tester (a model) showed that 50 slow uploads then got the keepalive stream of a client with 16 watches refused, which lost its lease.
They now have a counter of their own, and renewals are exempt (`TestIncompleteRequestsOfOthersGetNoStreamRefused`).

**Cost.** One connection can have 512 open calls per MiB of the output budget, so 65,536 need a memory limit of 2 GiB. A connection with many calls updates a shared counter once per 16 that it gains or loses.
