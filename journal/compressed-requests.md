# Compressed requests escaped every limit on input

**Found by** two testers (models) that wrote none of the code.

**Symptom.** 400 gzip puts of 1 MiB that arrived during a pause got a proxy of 256 MiB OOM-killed. On a replica with 15% of a core, one connection with such puts delayed the others' renewals by 6 s, and once cost 14 of 40 leases.

**Cause.** A read of 128 KiB can hold a hundred such requests. The poller inflated them all at once, and fair queuing and the limits on held input counted only the compressed bytes.

**Fix.** One read inflates 256 KiB of unary requests. The others stay compressed, charged to the input budget, and their connections take turns with one large request per iteration of the poller.
So admission sees each request before the next is inflated, and a cancellation that follows is read first. Messages of a stream are ordered, so more than 8 MiB of them in one read end the stream.

Ending the poller's quantum inside the input was rejected by reasoning: a request would start before the cancellation behind it was parsed.

**Result**, one run each: the proxy peaks at 100 MiB. The longest renewal takes 1.6 s, and no lease is lost.

**Cost.** A compressed request above 256 KiB waits for the next iteration, and uncompressed calls of its connection can overtake it.

**Tests.** `TestCompressedRequestsOfOneReadAreInflatedInTurns` and `TestCompressedStreamMessagesOfOneReadAreLimited` in `rpc`.
