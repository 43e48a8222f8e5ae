// Package gateway serves etcd's HTTP interface: the v3 API as JSON, the version and the health checks.
//
// It differs from etcd's gateway as follows.
//
// The client port also serves HTTP/1.1. Every RPC of etcd except RangeStream has its JSON form at the same path under
// /v3/, the older /v3/kv/lease/ paths included.
//
//   - Numbers: A revision or an ID of a million or more whose notation omits digits, such as 1.7994001910711e+15, is
//     refused. Pass on the string that you received.
//   - Enums: An unknown name is refused instead of being read as the first value.
//   - Prefixes: /v3beta/ and /v3alpha/ both work.
//   - Streams: Each message is one HTTP chunk, except large ones under memory pressure. There is no WebSocket form.
//   - Identity: The Authorization header, or else the common name of the client certificate.
//   - Browsers: Requests from other origins are refused. There is no CORS setting.
//   - Size: A request body is at most 8 MiB, 65,536 objects, and 262,144 fields and list elements. In a chunked
//     stream these limits apply to each request.
//   - A renewal that a server cannot serve: Over HTTP/1.1 the connection closes without a response, instead of HTTP
//     503, so that Patroni tries another endpoint. /readyz gives the reason.
//   - End of a watch: The response ends once the request body has ended and its last watch is canceled.
//   - A late watch of Python's `requests`: If it is the only request of its body, it continues without a gap after the
//     `canceled` of --watch-stall-timeout, which python3-etcd3gw ignores.
//   - A watch without a quorum: It gets {"result":{},"error":...} every 5 s, and continues when the quorum returns. To
//     move to another server, close it at that `error`. With the header `Grpc-Metadata-Hasleader: true` it ends
//     instead.
//   - Health checks: /livez and /readyz have no sub-paths, and /health ignores alarms.
package gateway
