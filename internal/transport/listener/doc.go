// Package listener is the client port of replicas and proxies: its address, access rules, protocol selection and draining.
//
// It serves gRPC over HTTP/2, and HTTP/1.1, with the same limits on replicas and proxies.
//
// # Protocol selection
//
//   - Plaintext that starts with the HTTP/2 preface: gRPC and plain requests over HTTP/2.
//   - TLS whose ALPN list has h2 but not http/1.1, as gRPC clients send: gRPC.
//   - TLS that offers both, as curl and some load balancers do: gRPC and plain requests over HTTP/2, with the same
//     limits.
//   - Everything else: HTTP/1.1. A connection that repeats one read is served by a poller; see ReadRoute.
//
// A request that RFC 9113 §8 calls malformed, such as one with two :path headers or a `connection` header, is refused
// and not executed. Requests may be compressed with gzip. Responses are not compressed, and carry no custom metadata.
// Replicas and proxies select Reno congestion control for their sockets, because the pacing of BBR delays small
// messages.
//
// # Limits
//
//   - Request message. Value: 4 MiB, also after decompression. The services have a lower limit and their own error.
//     When it is exceeded: ResourceExhausted, with grpc-go's text.
//   - Compressed requests that arrive together. Value: 256 KiB of unary requests are inflated at once, and 8 MiB of
//     stream messages. When it is exceeded: Further unary calls wait their turn. The stream ends with
//     ResourceExhausted.
//   - Header list. Value: 32 KiB. When it is exceeded: ResourceExhausted; a header block over 64 KiB closes the
//     connection.
//   - Connections. Value: The file descriptor limit (`ulimit -Hn`), less 256 that remain for files and peers.
//     --listen-health may use 32 of those, and has at most 256 connections. When it is exceeded: New connections are
//     closed.
//   - Calls per connection. Value: 65,536, or fewer under overload. A canceled unary call counts until the server has
//     finished it. When it is exceeded: REFUSED_STREAM.
//   - Open calls beyond 16 per connection. Value: At 1 KiB each, as much as the output budget in total, in shares per
//     connection. Up to 16 further LeaseKeepAlive streams are exempt. When it is exceeded: ResourceExhausted with `too
//     many requests`.
//   - Status message. Value: 24 KiB as it is encoded. When it is exceeded: It is cut to 2 KiB.
//   - Incomplete requests. Value: As much as the output budget in total, in shares per connection. Requests up to 16
//     KiB are exempt from the total. When it is exceeded: ResourceExhausted; the call was not executed.
//   - Output behind a full socket. Value: 2 MiB. When it is exceeded: The server stops reading from that connection.
//   - Output that clients have not accepted. Value: The output budget; half of it for one connection. When it is
//     exceeded: Unary responses over 512 B become Unavailable; the call was executed. Past the total, a connection with
//     none waiting still gets responses up to 1 MiB, and one that has a large backlog and hardly reads is closed.
//   - Control frames (PING, SETTINGS, resets, empty frames) and rejected calls. Value: 100,000 per second and
//     connection. When it is exceeded: GOAWAY with ENHANCE_YOUR_CALM.
//   - TLS handshake, or the wait for the first bytes, for HTTP headers, or for the first 32 KiB of a body that is no
//     stream. Value: 20 s. When it is exceeded: The connection is closed.
//   - Concurrent TLS handshakes. Value: They share the pollers' cores equally with them, use fewer under a CPU quota,
//     and pause while that throttles the process. When it is exceeded: They wait, newest first. Those whose client has
//     gone are dropped. Once the queue is 8 s old and not draining, and until it is empty, those without HTTP/2 are
//     closed after 0.5 s, unless their reconnections would exhaust the quota.
//   - Connections that have not finished their handshake. Value: 16,384, or one per 16 KiB of a smaller output budget,
//     and at least 1,024. When it is exceeded: Those whose client has delayed them by 1 s are closed. Further
//     connections wait in the kernel.
//   - Time without input. Value: 2 min. When it is exceeded: The server sends a PING, and closes the connection 20 s
//     later.
//
// The server accepts client keepalive at any interval within the control frame limit. It ends a call up to 50 ms after
// its deadline. A unary call that is already executing gets another second for its client to cancel it, and then ends
// with Unavailable, because etcd's Go client repeats a write after a DeadlineExceeded that precedes its own. On
// shutdown it sends GOAWAY, ends streams with Unavailable and lets unary calls finish. It closes an HTTP/2 connection
// or a JSON stream whose client then reads nothing for 1 s. If a call ends in the middle of a large message, gRPC for
// Go reports Internal in place of the server's status. Treat it as Unavailable.
//
// # Access rules
//
// A replica's client port may instead use server-only TLS (--cert-file and --key-file without --trusted-ca-file) with
// passwords. It then refuses other machines until auth is enabled from its own, and refuses `auth disable`. If another
// replica accepts that, it refuses them again, on open connections too. The peer port still needs mutual TLS.
//
// # Web pages
//
// A page in a browser can send requests to a loopback port. Replicas and proxies refuse an HTTP request whose Origin is
// another origin. Against DNS rebinding, a plaintext request's Host must be an IP address, `localhost`, a replica's
// advertised client host, or listed in --allowed-hosts. Both rules also apply to --listen-health.
package listener
