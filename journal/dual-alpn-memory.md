# Connections that offered both `h2` and `http/1.1` had no memory limits

**Found by** two testers (models) that wrote none of the code.

**Symptom.** A replica with 1 GiB was OOM-killed by 16 reads of 50 MiB, by 100 watchers of a delete of 20 MiB, or by 400 incomplete requests without credentials.
The TLS client only had to offer both protocols, as some load balancers do. `--transport grpc-go` had the same gaps.

**Cause.** Such a connection went to Go's HTTP server and from there to grpc-go. That path assembled whole responses and read request bodies without limit, and charged neither to a budget.

**Fix.** The native transport takes every HTTP/2 connection. It runs an `http.Handler` for each stream that is no gRPC call, with flow control in both directions, and ends the request's context as soon as it reads a cancellation.

`--transport grpc-go` reserves each message before it holds it. grpc-go's own HTTP/2 server does not tell when it buffers or frees a message, so that mode now runs grpc-go on Go's HTTP server, with a layer between the two.

Rejected by reasoning: preferring `http/1.1` breaks gRPC for such clients, and choosing by the first request breaks a load balancer that mixes both kinds on one connection.

**Cost.** With `--transport grpc-go`, a response must fit in its client's share of the output budget, which is at most half of it. The native transport has no such limit.

**Tests.** In `rpc`, for both transports: the three tests whose names contain `MixedConnection`, and `TestPlainRequestsAgreeWithNetHTTP`, which gives the same requests to the new handler and to Go's.
