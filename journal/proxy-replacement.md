# Replacing a running proxy

## Problem

Five restarts of a host proxy gave a Python worker 186 errors and ended its watch. The socket was absent for a moment, and plain `grpcio` resumes no stream.

## Options

Only the last was built.

| Option | Result |
|---|---|
| `SO_REUSEPORT`, or renaming a new socket over the old | Connections in the old backlog are reset, and nothing orders the two proxies' writes |
| systemd's socket activation | It keeps the listener, but every stream still ends, and Kubernetes has no equivalent |
| Pass each connection with its HTTP/2 and watch state | The old process could exit at once. But HPACK tables, windows, partial responses and cursors would become a format between releases, and `crypto/tls` cannot export a session |
| Pass the listeners, send GOAWAY, and let the old process serve what cannot move | Chosen. The cost: it lives as long as the longest such stream |

## Details that a simpler draft lacked

- The new proxy accepts only after the old one's writes have settled, because their sessions are not ordered. After 5 s it goes on, and its registration fences the old session.
- The final GOAWAY follows the first after a fixed 20 ms. Waiting for a PING's acknowledgement would let one frozen worker stall its whole host.
- etcd's Go client resumes an idle watch at its last event, which may be compacted. So a progress notice precedes the end of its stream.
- A kubelet restarts a container that exits, which would take the socket back. That is the reason for `--linger`.

## Measurements

One replica, a rack proxy and a lending host proxy on loopback, with TLS and auth, not as root, on a busy machine. Twenty connections put in a loop without retries: 134,587 calls and no error.

| Replaced | Slowest call during each of five replacements |
|---|---|
| Nothing (the first second, with connection setup) | 120 ms |
| The host proxy | 213, 28, 27, 36, 32 ms. The cause of the first is unknown |
| The only rack proxy | 109, 103, 100, 104, 96 ms |

The units' reload command has run against a stand-in for systemd only.
