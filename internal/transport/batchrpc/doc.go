// Package batchrpc is the protocol between a proxy and its upstream, which is a replica or another proxy.
//
// One long-lived gRPC stream carries many requests per message, with no headers or trailers per request.
// Requests are numbered implicitly, from 0 in stream order, and are answered in any order.
//
// # Streams and windows
//
// A proxy sends reads, writes and renewals on long-lived gRPC streams, many per message and with no headers per
// request. Responses return in any order, and the reads of one message share a barrier. A large read travels in a call
// of its own, so that it does not delay the stream. On a busy stream the upstream sends a reference instead of a
// response body that the proxy already has. It still evaluates and authorizes each read. Each end states its version of
// the protocol, and sends only what the other knows. One table, batchrpc.commands, lists the commands of the
// Coordination service for replicas and proxies.
//
// Reads go to one upstream, and writes to the leader. A busy stream sends a few messages per upstream latency, so
// congestion makes batches larger. A rack proxy merges its hosts' batches without decoding the requests. Only a replica
// authorizes or answers them.
//
// Between the messages of busy streams, a proxy leaves its clients' sockets unread. Its pollers then share one stream
// of reads, up to that stream's capacity.
//
// Each stream of reads or writes has a window, which the sender derives from the latency, and a fair queue for the
// requests that do not fit. Renewals and probes bypass both. To tell a queue from a slower path, all proxies that see a
// standing delay empty their windows briefly at the same time. `route` compares the upstreams' probes and late reads
// with each other. Only reads are hedged.
package batchrpc
